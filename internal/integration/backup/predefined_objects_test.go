package backup_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestRestoreKeepsWhatClusterHasSetOnPredefinedObjects(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const describePublic = "SELECT pg_get_userbyid(nspowner), obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'public'"
		source, hardened, fresh := volume.StartCluster(t, 1), volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run("CREATE ROLE founder; ALTER SCHEMA public OWNER TO founder; COMMENT ON SCHEMA public IS 'old'; GRANT CREATE ON SCHEMA public TO PUBLIC")
		source.First.Run(harness.CreateBackup)

		hardened.First.Run(`CREATE ROLE analyst LOGIN; CREATE ROLE migrator; ALTER SCHEMA public OWNER TO migrator; COMMENT ON SCHEMA public IS 'new';
			REVOKE TEMPORARY ON DATABASE tessel FROM PUBLIC; REVOKE CREATE ON SCHEMA public FROM PUBLIC`)
		hardened.First.Run(harness.RestoreBackup)
		hardened.First.RequireResult(describePublic, "migrator|new")
		hardened.ConnectAs("analyst").RequireDenied("CREATE TEMPORARY TABLE scratch (id int)", "CREATE TABLE notes (id int)")

		fresh.First.Run("CREATE ROLE analyst LOGIN")
		fresh.First.Run(harness.RestoreBackup)
		fresh.First.RequireResult(describePublic, "founder|old")
		fresh.ConnectAs("analyst").Run("CREATE TEMPORARY TABLE scratch (id int); CREATE TABLE notes (id int)")
	})
}
