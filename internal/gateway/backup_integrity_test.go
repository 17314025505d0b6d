package gateway_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/sqlerror"
)

func TestAtMostOneOfTwoBackupsToOneLocationSucceeds(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run(accountsSchema)
		volume.accessDelay.Store(int64(time.Second))
		codes := make(chan sqlerror.Code)
		for _, connection := range []client{f.first, f.second} {
			go func() { codes <- getCode(connection.PgConn().Exec(context.Background(), createBackup).Close()) }()
		}
		outcomes := []sqlerror.Code{<-codes, <-codes}
		require.Contains(t, outcomes, sqlerror.ObjectInUse)
		require.Subset(t, []sqlerror.Code{sqlerror.ObjectInUse, getCode(nil)}, outcomes)
	})
}

func TestManifestWithoutFormatVersionIsDamaged(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run(createBackup)
		volume.editFile(t, archive.ManifestName, func(content []byte) []byte {
			return bytes.Replace(content, []byte("format_version"), []byte("gormat_version"), 1)
		})
		f.first.requireError(checkBackup, sqlerror.DataCorrupted)
	})
}

func TestRestoreAcceptsRowThatIncrementGrewBeyondLimit(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 1), volume.startCluster(t, 1)
		source.first.run("CREATE TABLE totals (id int PRIMARY KEY, amount numeric, note text)")
		source.first.run("INSERT INTO totals VALUES (1, 0, repeat('x', 8 * 1024 * 1024 - 100))")
		source.first.run("UPDATE totals SET amount = amount + 1e2000 WHERE id = 1")
		source.first.run(createBackup)
		target.first.run(restoreBackup)
		target.first.requireResult("SELECT amount = 1e2000, length(note) FROM totals", "t|8388508")
	})
}

func TestRestoredRegclassValuesNameTheSameRelations(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 1), volume.startCluster(t, 1)
		source.first.run("CREATE TABLE eur (id int); CREATE TABLE dropped (id int); CREATE TABLE usd (id int PRIMARY KEY)")
		source.first.run("CREATE TABLE ledgers (owner regclass PRIMARY KEY, name text UNIQUE, parent regclass, others regclass[])")
		source.first.run("CREATE INDEX ON ledgers (parent)")
		source.first.run(`INSERT INTO ledgers VALUES ('eur', 'eur', 'usd', ARRAY['usd'::regclass, NULL, 'pg_class']),
			('usd', 'usd', 'usd_pkey', NULL), ('dropped', 'dropped', NULL, NULL)`)
		source.first.run("ALTER TABLE ledgers ADD COLUMN fallback regclass DEFAULT 'eur'::regclass")
		source.first.run("DROP TABLE dropped")
		source.first.run(createBackup)
		// This table shifts the restored IDs, so that the one of the dropped table is in use.
		target.first.run("CREATE TABLE earlier (id int)")
		target.first.run(restoreBackup)
		for _, query := range []string{
			"SELECT owner, name, parent, others[1], others[2], others[3], fallback FROM ledgers WHERE name <> 'dropped' ORDER BY name",
			"SELECT name FROM ledgers WHERE owner = 'usd'::regclass",
			"SELECT owner FROM ledgers WHERE name = 'eur'",
			"SELECT owner FROM ledgers WHERE parent = 'usd'::regclass",
			"SELECT count(*) FROM ledgers",
		} {
			target.first.requireResult(query, source.first.run(query))
		}
	})
}

func TestRestoreOfFileWhoseRowsGrowBeyondTransactionLimit(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run("CREATE TABLE ledgers (id int PRIMARY KEY, owner regclass); INSERT INTO ledgers SELECT i, 'ledgers' FROM generate_series(1, 5200) i")
		f.first.run("ALTER TABLE ledgers ADD COLUMN note text DEFAULT repeat('x', 104000)")
		f.first.run(createBackup)
		f.first.run("DROP TABLE ledgers")
		f.first.run(restoreBackup)
		f.first.requireResult("SELECT owner, length(note) FROM ledgers WHERE id = 5200", "ledgers|104000")
	})
}
