package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// In payments, 10 rows are disputed and the others settled, each card has 2 rows, and 5 rows have no device.
const paymentsSchema = `
	CREATE TABLE payments (id int PRIMARY KEY, status text, card int, device int, created_at timestamptz, amount int);
	CREATE INDEX by_status ON payments (status);
	CREATE INDEX by_card ON payments (card);
	CREATE INDEX by_time ON payments (created_at);
	INSERT INTO payments
	SELECT i, CASE WHEN i % 500 = 0 THEN 'disputed' ELSE 'settled' END, i % 2500, nullif(i % 1000, 0), now() - i * interval '1 hour', i
	FROM generate_series(1, 5000) i`

func explainPayments(c harness.Client, condition string) string {
	c.T.Helper()
	return c.Run("EXPLAIN SELECT sum(amount) FROM payments WHERE " + condition)
}

func TestStatisticsChooseTheIndex(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(paymentsSchema)
		f.First.Run("ANALYZE payments")
		for condition, expected := range map[string]string{
			"status = 'disputed'":                      "Scan on by_status",
			"status = 'settled'":                       "Scan on payments",
			"status = 'settled' AND card IN (7, 8)":    "Scan on by_card",
			"card BETWEEN 100 AND 103":                 "Scan on by_card",
			"card BETWEEN 100 AND 1000":                "Scan on payments",
			"created_at > now() - interval '5 hours'":  "Scan on by_time",
			"created_at > now() - interval '100 days'": "Scan on payments",
		} {
			assert.Contains(t, explainPayments(f.Second, condition), expected, condition)
		}
		f.Second.RequireResult("SELECT null_frac, n_distinct FROM pg_stats WHERE attname = 'device'", "0.001|999")
		f.Second.RequireResult("SELECT most_common_vals, most_common_freqs FROM pg_stats WHERE attname = 'status'", "{settled,disputed}|{0.998,0.002}")
	})
}

func TestTinyTableIsNotReadThroughAnUnrelatedIndex(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE tiny (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE); INSERT INTO tiny VALUES (1, 1, 1)")
		f.First.Run("ANALYZE tiny")
		assert.Contains(t, f.First.Run("EXPLAIN SELECT * FROM tiny"), "Scan on tiny\n")
		assert.Contains(t, f.First.Run("EXPLAIN SELECT b FROM tiny ORDER BY b LIMIT 100"), "Scan on tiny_b_key")
	})
}

func TestStatisticsChooseTheJoinMethod(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(paymentsSchema)
		f.First.Run("ANALYZE")
		const query = "EXPLAIN SELECT sum(b.amount) FROM payments a JOIN payments b ON b.id = a.amount WHERE a.device IS "
		assert.Contains(t, f.First.Run(query+"NULL"), "Lookup")
		assert.NotContains(t, f.First.Run(query+"NOT NULL"), "Lookup")
	})
}

func TestStatisticsAreRefreshedAutomatically(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(paymentsSchema)
		require.Contains(t, explainPayments(f.Second, "status = 'settled'"), "Scan on by_status")
		time.Sleep(time.Minute)
		f.First.RequireResult("SELECT table_name FROM tessel.regions WHERE size_bytes > 100000", "payments\nby_status\nby_card\nby_time")
		require.Contains(t, explainPayments(f.Second, "status = 'settled'"), "Scan on payments")
		require.Contains(t, explainPayments(f.Second, "status = 'new'"), "Scan on by_status")

		f.First.Run("INSERT INTO payments SELECT i, 'new', i, i, now(), i FROM generate_series(5001, 10000) i")
		time.Sleep(time.Minute)
		require.Contains(t, explainPayments(f.Second, "status = 'new'"), "Scan on payments")
	})
}
