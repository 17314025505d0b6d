package auth_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestPrivilegeFunctionsFollowRevocationAtOldSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const query = "SELECT (SELECT count(*) > 0 FROM audited), has_table_privilege('accounts', 'UPDATE')"
		f.First.Run(`CREATE ROLE auditors; CREATE USER ann; GRANT auditors TO ann; GRANT UPDATE ON accounts TO auditors;
			CREATE VIEW audited AS SELECT * FROM accounts WHERE pg_has_role('auditors', 'MEMBER'); GRANT SELECT ON audited TO ann`)
		ann := f.ConnectAs("ann")
		ann.Run("SET tessel.read_timestamp = " + f.First.Run("SHOW tessel.last_commit_timestamp"))
		ann.RequireResult(query, "t|t")
		f.First.Run("REVOKE auditors FROM ann")
		ann.RequireResult(query, "f|f")
	})
}
