package changefeed_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestRestoreKeepsPublicationsAndIsPublished(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const listSQL = "SELECT pubname, schemaname, tablename, attnames::text, rowfilter FROM pg_publication_tables WHERE pubname <> 'everything' ORDER BY 1, 3"
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run(harness.AccountsSchema + `; CREATE SCHEMA archive; CREATE TABLE archive.notes (body text); CREATE TABLE dropped (id int);
			CREATE PUBLICATION ids FOR TABLE dropped, accounts (id) WHERE (balance > 0); CREATE PUBLICATION schemas FOR TABLES IN SCHEMA public, archive;
			DROP TABLE dropped`)
		source.First.Run(createSlotSQL)
		source.First.Run(harness.CreateBackup)

		target.First.Run("CREATE TABLE unrelated (id int);" + publishAllSQL)
		c := startConsumer(target, "everything")
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult(listSQL, "ids|public|accounts|{id}|(balance > 0)\nschemas|public|accounts|{id,balance}|NULL\n"+
			"schemas|archive|notes|{body}|NULL\nschemas|public|unrelated|{id}|NULL")
		c.requireTransactions("Insert accounts 1|100; Insert accounts 2|100; Insert accounts 3|100")
	})
}
