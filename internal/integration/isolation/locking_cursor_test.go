package isolation_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestLimitedLockingCursorRefusesToReturnAChangedRow(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE; DELETE FROM accounts WHERE id = 2")
		f.First.RequireResult("FETCH 1 FROM c", "1")
		f.First.RequireError("FETCH 1 FROM c", sqlerror.FeatureNotSupported)

		const declare = "ROLLBACK; BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id OFFSET 1 FOR UPDATE;"
		f.First.RequireResult(declare+"FETCH 1 FROM c; DELETE FROM accounts WHERE id = 1; FETCH 1 FROM c", "2\n3")
		f.First.RequireError(declare+"DELETE FROM accounts WHERE id = 1; FETCH 1 FROM c", sqlerror.FeatureNotSupported)
	})
}

func TestLockingPortalSkipsRowsChangedSinceItsBind(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE queue (id int PRIMARY KEY, attempts int); INSERT INTO queue SELECT i, 0 FROM generate_series(1, 6) i")
		for _, rowLimit := range []uint32{0, 10} {
			f.First.ListResponses("BEGIN", "UPDATE queue SET attempts = attempts + 1 WHERE id = 6",
				&pgproto3.Parse{Query: "SELECT id FROM queue ORDER BY id FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.First.Run("DELETE FROM queue WHERE id = 1; UPDATE queue SET attempts = attempts + 1 WHERE id IN (3, 4); SELECT FROM queue WHERE id >= 4 FOR UPDATE")
			require.Equal(t, []string{"2", "5", "6", "SELECT 3", "ROLLBACK"},
				f.First.ListResponses(&pgproto3.Execute{Portal: "p", MaxRows: rowLimit}, "ROLLBACK", &pgproto3.Sync{}), "row limit %d", rowLimit)
		}
	})
}

func TestLockingPortalReturnsRowWhoseChangeIsRolledBack(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue SELECT generate_series(1, 3)")
		for _, limit := range []string{"", "LIMIT 3"} {
			f.First.ListResponses("BEGIN", &pgproto3.Parse{Query: "SELECT id FROM queue ORDER BY id " + limit + " FOR UPDATE"},
				&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.First.Run("SAVEPOINT s; DELETE FROM queue WHERE id = 3")
			require.Contains(t, f.First.ListResponses(&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{}), "1")
			f.First.Run("ROLLBACK TO s")
			require.Equal(t, []string{"2", "3", "SELECT 2", "ROLLBACK"}, f.First.ListResponses(&pgproto3.Execute{Portal: "p"}, "ROLLBACK", &pgproto3.Sync{}))
		}
	})
}

func TestLockingPortalLocksRowsThatItFetchesAfterARollback(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			f.First.ListResponses("BEGIN ISOLATION LEVEL "+isolation, &pgproto3.Parse{Query: "SELECT id FROM accounts WHERE id < 3 ORDER BY id FOR UPDATE"},
				&pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{})
			f.First.ListResponses("SAVEPOINT s", &pgproto3.Execute{Portal: "p", MaxRows: 1}, "ROLLBACK TO s", &pgproto3.Sync{})
			require.Equal(t, []string{"2", "SELECT 1"}, f.First.ListResponses(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}))
			f.Second.RequireError("SELECT FROM accounts WHERE id = 2 FOR UPDATE NOWAIT", sqlerror.LockNotAvailable)
			f.RunPastRowLocks("UPDATE accounts SET balance = balance + 1 WHERE id = 2")
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
		}
	})
}
