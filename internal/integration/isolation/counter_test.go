package isolation_test

import (
	"fmt"
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestStatementsCannotNameHiddenKey(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE audit (reference text UNIQUE); INSERT INTO audit VALUES ('a'), ('b')")
		for _, sql := range []string{
			"INSERT INTO audit (tessel_row_id, reference) SELECT i, 'new' || i FROM generate_series(0, 99) i ON CONFLICT DO NOTHING",
			"INSERT INTO audit VALUES ('a') ON CONFLICT (reference) DO UPDATE SET tessel_row_id = 1",
			"UPDATE audit SET tessel_row_id = 1000 WHERE reference = 'a'",
			"COPY audit (tessel_row_id) FROM STDIN",
			"CREATE INDEX ON audit (tessel_row_id)",
			"ALTER TABLE audit RENAME COLUMN tessel_row_id TO id",
			"ALTER TABLE audit ALTER COLUMN tessel_row_id SET DEFAULT 1",
		} {
			f.First.RequireError(sql, sqlerror.UndefinedColumn)
		}
		f.First.RequireError("ALTER TABLE audit ADD COLUMN tessel_row_id int", sqlerror.DuplicateColumn)
		f.First.RequireResult("SELECT * FROM audit ORDER BY 1", "a\nb")
	})
}

func TestRepeatedRestoresDoNotWrapHiddenKeys(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run("CREATE TABLE events (amount int); INSERT INTO events SELECT generate_series(1, 10)")
		// A counter that doubles in each round is a multiple of 2^64 after these.
		for round := range 59 {
			arguments := fmt.Sprintf("('/backups/%d', '', '', '')", round)
			f.First.Run("CALL tessel.create_backup" + arguments)
			f.First.Run("DROP TABLE events")
			f.First.Run("CALL tessel.restore_backup" + arguments)
		}
		f.First.Run("INSERT INTO events SELECT generate_series(11, 20) ON CONFLICT DO NOTHING")
		f.First.RequireResult("SELECT count(*), sum(amount) FROM events", "20|210")
	})
}

func TestGatewayLeavesMostOfSmallSequenceToOthers(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(`CREATE TABLE branches (id smallserial PRIMARY KEY, code int);
			CREATE SEQUENCE slots MAXVALUE 3; CREATE SEQUENCE steps INCREMENT -1000000 MINVALUE -3000000`)
		f.First.Run("INSERT INTO branches (code) SELECT generate_series(1, 11000)")
		const insertBranch = "INSERT INTO branches (code) VALUES (0) RETURNING id BETWEEN 11001 AND 11100"
		f.Second.RequireResult(insertBranch, "t")
		f.First.RequireResult("SELECT nextval('slots'), nextval('steps')", "1|-1")
		f.Second.RequireResult("SELECT nextval('slots'), nextval('steps')", "2|-1000001")
		f.First.RequireResult("SELECT nextval('slots'), nextval('steps')", "3|-2000001")
		f.Second.RequireError("SELECT nextval('slots')", sqlerror.SequenceGeneratorLimitExceeded)
		f.Second.RequireError("SELECT nextval('steps')", sqlerror.SequenceGeneratorLimitExceeded)

		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE branches; DROP SEQUENCE slots, steps")
		f.First.Run(harness.RestoreBackup)
		f.First.RequireResult(insertBranch, "t")
	})
}
