package gateway_test

import (
	"testing"

	"tessel/internal/knownbug"
)

func TestStoredRegclassOutlastsTheDropOfAnotherIndex(t *testing.T) {
	if knownbug.ExpectFailure(t, "K135", `actual  : "third_index"`) {
		return
	}
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, name := range []string{"first_index", "second_index", "third_index"} {
			f.first.run("CREATE INDEX " + name + " ON accounts (balance)")
		}
		f.first.run("CREATE TABLE saved (relation regclass); INSERT INTO saved VALUES ('second_index')")
		f.first.run("DROP INDEX first_index")
		f.second.requireResult("SELECT relation::text FROM saved", "second_index")
	})
}
