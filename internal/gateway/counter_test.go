package gateway_test

import (
	"fmt"
	"testing"

	"tessel/internal/sqlerror"
)

func TestStatementsCannotNameHiddenKey(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE audit (reference text UNIQUE); INSERT INTO audit VALUES ('a'), ('b')")
		for _, sql := range []string{
			"INSERT INTO audit (tessel_row_id, reference) SELECT i, 'new' || i FROM generate_series(0, 99) i ON CONFLICT DO NOTHING",
			"INSERT INTO audit VALUES ('a') ON CONFLICT (reference) DO UPDATE SET tessel_row_id = 1",
			"UPDATE audit SET tessel_row_id = 1000 WHERE reference = 'a'",
			"COPY audit (tessel_row_id) FROM STDIN",
			"CREATE INDEX ON audit (tessel_row_id)",
			"ALTER TABLE audit RENAME COLUMN tessel_row_id TO id",
			"ALTER TABLE audit ALTER COLUMN tessel_row_id SET DEFAULT 1",
		} {
			f.first.requireError(sql, sqlerror.UndefinedColumn)
		}
		f.first.requireError("ALTER TABLE audit ADD COLUMN tessel_row_id int", sqlerror.DuplicateColumn)
		f.first.requireResult("SELECT * FROM audit ORDER BY 1", "a\nb")
	})
}

func TestRepeatedRestoresDoNotWrapHiddenKeys(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run("CREATE TABLE events (amount int); INSERT INTO events SELECT generate_series(1, 10)")
		// A counter that doubles in each round is a multiple of 2^64 after these.
		for round := range 59 {
			arguments := fmt.Sprintf("('/backups/%d', '', '', '')", round)
			f.first.run("CALL tessel.create_backup" + arguments)
			f.first.run("DROP TABLE events")
			f.first.run("CALL tessel.restore_backup" + arguments)
		}
		f.first.run("INSERT INTO events SELECT generate_series(11, 20) ON CONFLICT DO NOTHING")
		f.first.requireResult("SELECT count(*), sum(amount) FROM events", "20|210")
	})
}

func TestGatewayLeavesMostOfSmallSequenceToOthers(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 1)
		f.first.run(`CREATE TABLE branches (id smallserial PRIMARY KEY, code int);
			CREATE SEQUENCE slots MAXVALUE 3; CREATE SEQUENCE steps INCREMENT -1000000 MINVALUE -3000000`)
		f.first.run("INSERT INTO branches (code) SELECT generate_series(1, 11000)")
		const insertBranch = "INSERT INTO branches (code) VALUES (0) RETURNING id BETWEEN 11001 AND 11100"
		f.second.requireResult(insertBranch, "t")
		f.first.requireResult("SELECT nextval('slots'), nextval('steps')", "1|-1")
		f.second.requireResult("SELECT nextval('slots'), nextval('steps')", "2|-1000001")
		f.first.requireResult("SELECT nextval('slots'), nextval('steps')", "3|-2000001")
		f.second.requireError("SELECT nextval('slots')", sqlerror.SequenceGeneratorLimitExceeded)
		f.second.requireError("SELECT nextval('steps')", sqlerror.SequenceGeneratorLimitExceeded)

		f.first.run(createBackup)
		f.first.run("DROP TABLE branches; DROP SEQUENCE slots, steps")
		f.first.run(restoreBackup)
		f.first.requireResult(insertBranch, "t")
	})
}
