package isolation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// Only the first rerun's result exceeds the output buffer, and its digest lacks the version. A second rerun would store version 3 after sending version 2.
func TestTableChangeDoesNotRepeatARerunThatHasSentRows(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE receipts (version int, body text); CREATE TABLE drafts (version int, account_id int, body text);
			INSERT INTO drafts VALUES (1, 1, repeat('x', 200000))`)
		migrator := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		migrator.Run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 2")
		f.Second.Run("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 3; UPDATE drafts SET version = 2, account_id = 2, body = repeat('y', 300000)")
		pending := f.First.Send(`BEGIN ISOLATION LEVEL REPEATABLE READ;
			INSERT INTO receipts SELECT version, body FROM drafts UNION ALL SELECT 0, repeat('a', 20000) ORDER BY 1 RETURNING body, version;
			UPDATE accounts SET balance = balance * 2 WHERE id = (SELECT account_id FROM drafts); UPDATE accounts SET balance = balance * 2 WHERE id = 3; COMMIT`)
		require.Equal(t, harness.WaitingResult, pending.GetResult())
		f.Second.Run("COMMIT")
		require.Equal(t, harness.WaitingResult, pending.GetResult())
		migrator.Run("UPDATE drafts SET version = 3; " + harness.AddNote + "; COMMIT")
		require.Equal(t, "error 40001", pending.GetResult())
		f.Second.RequireResult("SELECT count(*) FROM receipts", "0")
	})
}
