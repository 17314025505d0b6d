package protocol_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestParsedLiteralKeepsItsTimeZone(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const getEpoch = "SELECT extract(epoch FROM timestamptz '1970-01-02 00:00')::int"
		require.Equal(t, []string{"SET", "86400", "SELECT 1", "54000", "SELECT 1"}, f.First.ListResponses(&pgproto3.Parse{Name: "epoch", Query: getEpoch},
			"SET TIME ZONE 'Asia/Tokyo'", &pgproto3.Bind{PreparedStatement: "epoch"}, &pgproto3.Execute{}, getEpoch, &pgproto3.Sync{}))
	})
}

func TestErrorOfOutdatedStatementNamesTheRoutineThatDriversExpect(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, c := range []struct{ statement, change, routine string }{
			{"SELECT * FROM accounts WHERE id = $1", "ADD note int", "RevalidateCachedQuery"},
			{"UPDATE accounts SET note = $1", "DROP note, ADD note date", "transformAssignedExpr"},
		} {
			_, err := f.First.Exec(t.Context(), c.statement, 1)
			require.NoError(t, err)
			f.Second.Run("ALTER TABLE accounts " + c.change)
			_, err = f.First.Exec(t.Context(), c.statement, 1)
			var failure *pgconn.PgError
			require.ErrorAs(t, err, &failure)
			require.Equal(t, c.routine, failure.Routine)
		}
	})
}

func TestRowDescriptionNamesTheOriginOfEachColumn(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (dropped int, body text); ALTER TABLE notes DROP dropped; CREATE VIEW balances AS SELECT balance + 1 AS total FROM accounts")
		f.First.Run("CREATE TABLE replaced (id int); PREPARE read_replaced AS SELECT * FROM replaced")
		f.First.Run("DROP TABLE replaced; CREATE TABLE replaced (id int)")
		for sql, expected := range map[string]string{
			"SELECT balance AS b, id + 1, id FROM accounts ORDER BY 2, 1 LIMIT 1":         "accounts.balance - accounts.id",
			"SELECT * FROM notes LEFT JOIN (SELECT id, 1 FROM accounts) a ON true":        "notes.body accounts.id -",
			"WITH a AS (SELECT DISTINCT balance FROM accounts) SELECT * FROM a, balances": "accounts.balance balances.total",
			"SELECT balance, max(id) FROM accounts GROUP BY ROLLUP (balance)":             "accounts.balance -",
			"SELECT id FROM accounts UNION SELECT id FROM accounts":                       "-",
			"SELECT id FROM accounts EXCEPT SELECT balance FROM accounts":                 "-",
			"SELECT relname FROM pg_class":                                                "pg_class.relname",
			"INSERT INTO notes VALUES ('a') RETURNING *":                                  "notes.body",
			"UPDATE accounts SET balance = 1 RETURNING balance, -id":                      "accounts.balance -",
			"EXECUTE read_replaced":                                                       "replaced.id",
		} {
			reader := f.First.PgConn().Exec(t.Context(), sql)
			require.True(t, reader.NextResult(), sql)
			var lookups []string
			for _, field := range reader.ResultReader().FieldDescriptions() {
				lookups = append(lookups, fmt.Sprintf(
					"SELECT coalesce(min(attrelid::regclass::text || '.' || attname), '-') FROM pg_attribute WHERE attrelid = %d AND attnum = %d",
					field.TableOID, field.TableAttributeNumber))
			}
			require.NoError(t, reader.Close())
			assert.Equal(t, expected, strings.ReplaceAll(f.First.Run(strings.Join(lookups, ";")), "\n", " "), sql)
		}
	})
}
