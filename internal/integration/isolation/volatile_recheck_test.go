package isolation_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

const holdPayment = "BEGIN; UPDATE payments SET note = 'checked' WHERE id = 2"

func createUnbatchedPayments(f harness.Fixture) {
	f.First.Run("CREATE SEQUENCE batches; CREATE TABLE payments (id int PRIMARY KEY, note text, batch text); INSERT INTO payments VALUES (1), (2), (3)")
}

func TestRecheckReusesTheResultOfAVolatileSubquery(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createUnbatchedPayments(f)
		for _, call := range []string{"nextval('batches')::text", "gen_random_uuid()::text"} {
			f.First.Run("DROP VIEW IF EXISTS new_batch; CREATE VIEW new_batch AS SELECT " + call + " AS value")
			for _, template := range []string{
				"UPDATE payments SET batch = (SELECT CALL) RETURNING batch",
				"UPDATE payments SET batch = (ARRAY(SELECT CALL))[1] RETURNING batch",
				"UPDATE payments SET (batch, note) = (SELECT CALL, 'sent') RETURNING batch",
				"UPDATE payments SET batch = b.value FROM (SELECT CALL AS value) b RETURNING batch",
				"UPDATE payments SET batch = value FROM unnest(ARRAY[CALL]) value RETURNING batch",
				"UPDATE payments SET batch = value FROM concat(CALL) value RETURNING batch",
				"UPDATE payments SET batch = value FROM new_batch RETURNING batch",
				"WITH b AS (SELECT CALL AS value) UPDATE payments SET batch = (SELECT value FROM b) RETURNING batch",
				"WITH b AS (SELECT CALL AS value) UPDATE payments SET batch = b.value FROM b RETURNING batch",
				"WITH changed AS (UPDATE payments SET batch = (SELECT CALL) RETURNING batch) TABLE changed",
				"SELECT (SELECT CALL) FROM payments ORDER BY id FOR UPDATE",
				"SELECT b.value FROM payments, (SELECT CALL AS value) b ORDER BY id LIMIT 3 FOR SHARE OF payments",
			} {
				sql := strings.ReplaceAll(template, "CALL", call)
				f.First.Run(holdPayment)
				lines := strings.Split(f.RunBesideLockHolder(sql), "\n")
				require.Len(t, lines, 4, "%s: %v", sql, lines)
				require.Equal(t, []string{lines[1], lines[1]}, lines[2:], sql)
			}
		}
	})
}

func TestRecheckReusesTheRowsOfAVolatileSubquery(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createUnbatchedPayments(f)
		for sql, expected := range map[string]string{
			"UPDATE payments p SET batch = n FROM (SELECT id, nextval('batches') n FROM payments ORDER BY id) s WHERE s.id = p.id RETURNING batch::int - p.id": "UPDATE 3\n0\n0\n0",
			"UPDATE payments SET batch = '' WHERE id IN (SELECT nextval('batches') FROM generate_series(1, 3))":                                                "UPDATE 3",
			// The condition precedes the call.
			"UPDATE payments p SET batch = n FROM (SELECT id, nextval('batches') n FROM payments) s WHERE s.id = p.id AND s.id = 2 RETURNING batch": "UPDATE 1\n1",
			// These rows exceed the memory limit.
			"WITH s AS (SELECT nextval('batches') n, md5(i::text) m FROM generate_series(1, 40000) i) UPDATE payments SET batch = m FROM s WHERE n = id": "UPDATE 3",
		} {
			f.Second.Run("DROP SEQUENCE batches; CREATE SEQUENCE batches; SET tessel.query_memory_limit = '2MB'")
			f.First.Run(holdPayment)
			require.Equal(t, expected, f.RunBesideLockHolder(sql), sql)
		}
	})
}

func TestRecheckRunsACorrelatedVolatileSubqueryAgain(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createUnbatchedPayments(f)
		f.First.Run(holdPayment)
		require.Equal(t, "UPDATE 3", f.RunBesideLockHolder("UPDATE payments SET (batch, note) = (SELECT gen_random_uuid()::text, note || '!')"))
		f.First.RequireResult("SELECT count(DISTINCT batch), max(note) FROM payments", "3|checked!")
	})
}

func TestRecheckKeepsTheRowsOfATableSample(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createUnbatchedPayments(f)
		f.First.Run("INSERT INTO payments SELECT generate_series(4, 1000)")
		f.First.Run("BEGIN; UPDATE payments SET note = 'checked'")
		result := f.RunBesideLockHolder("UPDATE payments p SET batch = '' FROM payments s TABLESAMPLE BERNOULLI (50) WHERE s.id = p.id")
		rowCount, err := strconv.Atoi(strings.TrimPrefix(result, "UPDATE "))
		require.NoError(t, err)
		// One sample has 500 rows on average, and two share 250. The tolerance is over 7 standard deviations.
		require.InDelta(t, 500, rowCount, 125)
	})
}
