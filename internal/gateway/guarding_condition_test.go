package gateway_test

import "testing"

func TestGuardOnAnotherTableCoversEveryError(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE TABLE guards (id int PRIMARY KEY, is_valid bool); INSERT INTO guards VALUES (1, true), (2, false);
			CREATE TABLE inputs (id int PRIMARY KEY, name text); INSERT INTO inputs VALUES (1, 'guards'), (2, 'missing')`)
		f.first.requireResult("SELECT id FROM guards JOIN inputs USING (id) WHERE is_valid AND name::regclass::oid > 0", "1")
	})
}
