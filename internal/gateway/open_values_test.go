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

func TestGuardOnAnotherTableCoversEveryError(t *testing.T) {
	if knownbug.ExpectFailure(t, "K182", `relation "missing" does not exist`) {
		return
	}
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE TABLE guards (id int PRIMARY KEY, is_valid bool); INSERT INTO guards VALUES (1, true), (2, false);
			CREATE TABLE inputs (id int PRIMARY KEY, name text); INSERT INTO inputs VALUES (1, 'guards'), (2, 'missing')`)
		f.first.requireResult("SELECT id FROM guards JOIN inputs USING (id) WHERE is_valid AND name::regclass::oid > 0", "1")
	})
}
