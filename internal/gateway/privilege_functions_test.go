package gateway_test

import "testing"

func TestPrivilegeFunctionsFollowRevocationAtOldSnapshot(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		const query = "SELECT (SELECT count(*) > 0 FROM audited), has_table_privilege('accounts', 'UPDATE')"
		f.first.run(`CREATE ROLE auditors; CREATE USER ann; GRANT auditors TO ann; GRANT UPDATE ON accounts TO auditors;
			CREATE VIEW audited AS SELECT * FROM accounts WHERE pg_has_role('auditors', 'MEMBER'); GRANT SELECT ON audited TO ann`)
		ann := f.connectAs("ann")
		ann.run("SET tessel.read_timestamp = " + f.first.run("SHOW tessel.last_commit_timestamp"))
		ann.requireResult(query, "t|t")
		f.first.run("REVOKE auditors FROM ann")
		ann.requireResult(query, "f|f")
	})
}
