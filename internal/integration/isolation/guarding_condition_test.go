package isolation_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestGuardOnAnotherTableCoversEveryError(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE guards (id int PRIMARY KEY, is_valid bool); INSERT INTO guards VALUES (1, true), (2, false);
			CREATE TABLE inputs (id int PRIMARY KEY, name text); INSERT INTO inputs VALUES (1, 'guards'), (2, 'missing')`)
		f.First.RequireResult("SELECT id FROM guards JOIN inputs USING (id) WHERE is_valid AND name::regclass::oid > 0", "1")
	})
}
