package backup_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestAtMostOneOfTwoBackupsToOneLocationSucceeds(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(harness.AccountsSchema)
		volume.AccessDelay.Store(int64(time.Second))
		codes := make(chan sqlerror.Code)
		for _, connection := range []harness.Client{f.First, f.Second} {
			go func() {
				codes <- harness.GetCode(connection.PgConn().Exec(context.Background(), harness.CreateBackup).Close())
			}()
		}
		outcomes := []sqlerror.Code{<-codes, <-codes}
		require.Contains(t, outcomes, sqlerror.ObjectInUse)
		require.Subset(t, []sqlerror.Code{sqlerror.ObjectInUse, harness.GetCode(nil)}, outcomes)
	})
}

func TestManifestWithoutFormatVersionIsDamaged(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(harness.CreateBackup)
		editFile(volume, t, archive.ManifestName, func(content []byte) []byte {
			return bytes.Replace(content, []byte("format_version"), []byte("gormat_version"), 1)
		})
		f.First.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
	})
}

func TestRestoreAcceptsRowThatIncrementGrewBeyondLimit(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run("CREATE TABLE totals (id int PRIMARY KEY, amount numeric, note text)")
		source.First.Run("INSERT INTO totals VALUES (1, 0, repeat('x', 8 * 1024 * 1024 - 100))")
		source.First.Run("UPDATE totals SET amount = amount + 1e2000 WHERE id = 1")
		source.First.Run(harness.CreateBackup)
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult("SELECT amount = 1e2000, length(note) FROM totals", "t|8388508")
	})
}

func TestRestoredRegclassValuesNameTheSameRelations(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run("CREATE TABLE eur (id int); CREATE TABLE dropped (id int); CREATE TABLE usd (id int PRIMARY KEY)")
		source.First.Run("CREATE TABLE ledgers (owner regclass PRIMARY KEY, name text UNIQUE, parent regclass, others regclass[])")
		source.First.Run("CREATE INDEX ON ledgers (parent)")
		source.First.Run(`INSERT INTO ledgers VALUES ('eur', 'eur', 'usd', ARRAY['usd'::regclass, NULL, 'pg_class']),
			('usd', 'usd', 'usd_pkey', NULL), ('dropped', 'dropped', NULL, NULL)`)
		source.First.Run("ALTER TABLE ledgers ADD COLUMN fallback regclass DEFAULT 'eur'::regclass")
		source.First.Run("DROP TABLE dropped")
		source.First.Run(harness.CreateBackup)
		// This table shifts the restored IDs, so that the one of the dropped table is in use.
		target.First.Run("CREATE TABLE earlier (id int)")
		target.First.Run(harness.RestoreBackup)
		for _, query := range []string{
			"SELECT owner, name, parent, others[1], others[2], others[3], fallback FROM ledgers WHERE name <> 'dropped' ORDER BY name",
			"SELECT name FROM ledgers WHERE owner = 'usd'::regclass",
			"SELECT owner FROM ledgers WHERE name = 'eur'",
			"SELECT owner FROM ledgers WHERE parent = 'usd'::regclass",
			"SELECT count(*) FROM ledgers",
		} {
			target.First.RequireResult(query, source.First.Run(query))
		}
	})
}

func TestRestoreOfFileWhoseRowsGrowBeyondTransactionLimit(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run("CREATE TABLE ledgers (id int PRIMARY KEY, owner regclass); INSERT INTO ledgers SELECT i, 'ledgers' FROM generate_series(1, 5200) i")
		f.First.Run("ALTER TABLE ledgers ADD COLUMN note text DEFAULT repeat('x', 104000)")
		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE ledgers")
		f.First.Run(harness.RestoreBackup)
		f.First.RequireResult("SELECT owner, length(note) FROM ledgers WHERE id = 5200", "ledgers|104000")
	})
}
