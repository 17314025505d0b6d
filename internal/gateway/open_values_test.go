package gateway_test

import (
	"testing"
	"testing/synctest"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestUnconstrainedBpcharKeepsTrailingSpaces(t *testing.T) {
	if knownbug.ExpectFailure(t, "K10", `actual  : "a\|"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("CREATE TABLE codes (code bpchar); INSERT INTO codes VALUES ('a  ')")
		f.first.requireResult("SELECT concat(code, '|') FROM codes", "a  |")
	})
}
