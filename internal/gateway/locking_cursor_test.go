package gateway_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestLimitedLockingCursorRefusesToReturnAChangedRow(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE; DELETE FROM accounts WHERE id = 2")
		f.first.requireResult("FETCH 1 FROM c", "1")
		f.first.requireError("FETCH 1 FROM c", sqlerror.FeatureNotSupported)

		const declare = "ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id OFFSET 1 FOR UPDATE;"
		f.first.requireResult(declare+"FETCH 1 FROM c; DELETE FROM accounts WHERE id = 1; FETCH 1 FROM c", "2\n3")
		f.first.requireError(declare+"DELETE FROM accounts WHERE id = 1; FETCH 1 FROM c", sqlerror.FeatureNotSupported)
	})
}

func TestLockingPortalSkipsRowsChangedSinceItsBind(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE queue (id int PRIMARY KEY, attempts int); INSERT INTO queue SELECT i, 0 FROM generate_series(1, 6) i")
		for _, rowLimit := range []uint32{0, 10} {
			f.first.listResponses("BEGIN", "UPDATE queue SET attempts = attempts + 1 WHERE id = 6",
				&pgproto3.Parse{Query: "SELECT id FROM queue ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.first.run("DELETE FROM queue WHERE id = 1; UPDATE queue SET attempts = attempts + 1 WHERE id IN (3, 4); SELECT FROM queue WHERE id >= 4 FOR UPDATE")
			require.Equal(t, []string{"2", "5", "6", "SELECT 3", "ROLLBACK"},
				f.first.listResponses(&pgproto3.Execute{Portal: "p", MaxRows: rowLimit}, "ROLLBACK", &pgproto3.Sync{}), "row limit %d", rowLimit)
		}
	})
}

func TestLockingPortalReturnsRowWhoseChangeIsRolledBack(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue SELECT generate_series(1, 3)")
		for _, limit := range []string{"", "LIMIT 3"} {
			f.first.listResponses("BEGIN", &pgproto3.Parse{Query: "SELECT id FROM queue ORDER BY id " + limit + " FOR UPDATE"},
				&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.first.run("SAVEPOINT s; DELETE FROM queue WHERE id = 3")
			require.Contains(t, f.first.listResponses(&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}), "1")
			f.first.run("ROLLBACK TO s")
			require.Equal(t, []string{"2", "3", "SELECT 2", "ROLLBACK"}, f.first.listResponses(&pgproto3.Execute{Portal: "p"}, "ROLLBACK", &pgproto3.Sync{}))
		}
	})
}

func TestLockingPortalLocksRowsThatItFetchesAfterARollback(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			f.first.listResponses("BEGIN ISOLATION LEVEL "+isolation, &pgproto3.Parse{Query: "SELECT id FROM accounts WHERE id < 3 ORDER BY id FOR UPDATE"},
				&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.first.listResponses("SAVEPOINT s", &pgproto3.Execute{Portal: "p", MaxRows: 1}, "ROLLBACK TO s", &pgproto3.Sync{})
			require.Equal(t, []string{"2", "SELECT 1"}, f.first.listResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
			f.second.requireError("SELECT FROM accounts WHERE id = 2 FOR UPDATE NOWAIT", sqlerror.LockNotAvailable)
			f.runPastRowLocks("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
			f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		}
	})
}
