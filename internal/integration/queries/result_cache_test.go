package queries_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

const resultHitsMetric = "tessel_segment_result_hits_total"

// createPayments loads 4 daily partitions of 5,000 rows, and waits for their segments.
func createPayments(f harness.Fixture) {
	f.First.Run(`CREATE TABLE shops (id int PRIMARY KEY, region text);
		INSERT INTO shops SELECT id, 'region ' || id % 3 FROM generate_series(0, 49) AS id;
		CREATE TABLE payments (shop int, at timestamptz, amount numeric(12,2), kind text, PRIMARY KEY (shop, at)) PARTITION BY RANGE (at)`)
	for day := 1; day <= 4; day++ {
		f.First.Run(fmt.Sprintf(`CREATE TABLE payments_%[1]d PARTITION OF payments FOR VALUES FROM ('2025-01-0%[1]d') TO ('2025-01-0%[2]d');
			INSERT INTO payments SELECT i %% 50, '2025-01-0%[1]d'::timestamptz + i * interval '17 s', i * 7 %% 1000, nullif('kind ' || i %% 4, 'kind 0')
			FROM generate_series(0, 4999) AS i`, day, day+1))
	}
	time.Sleep(harness.LeaderBalancingTime)
	f.First.Run("SELECT count(*) FROM payments")
	f.WaitUntil("each store has the segments", func() bool { return f.SumCounters()["tessel_segment_built_rows_total"] >= 3*20000 })
}

func TestResultCacheServesAMovingBound(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createPayments(f)
		countHits := func(sql, expected string) float64 {
			hitCount := f.SumCounters()[resultHitsMetric]
			f.First.RequireResult(sql, expected)
			return f.SumCounters()[resultHitsMetric] - hitCount
		}
		const query = "SELECT count(*), count(kind) FROM payments WHERE at >= '2025-01-01'::timestamptz + interval '%d s'"
		require.Zero(t, countHits(fmt.Sprintf(query, 1), "19999|15000"))
		require.EqualValues(t, 4, countHits(fmt.Sprintf(query, 18), "19998|14999"))

		f.Second.Run("INSERT INTO payments VALUES (7, '2025-01-04 23:59:59', 1, 'new')")
		require.EqualValues(t, 4, countHits(fmt.Sprintf(query, 35), "19998|14999"), "a new row leaves the others' result valid")
		f.Second.Run("DELETE FROM payments WHERE shop = 0 AND at = '2025-01-02'")
		require.EqualValues(t, 3, countHits(fmt.Sprintf(query, 52), "19996|14998"))
		require.EqualValues(t, 3, countHits(fmt.Sprintf(query, 69), "19995|14998"))
		require.EqualValues(t, 4, countHits(fmt.Sprintf(query, 86), "19994|14997"), "the changed partition has been read twice")

		f.First.Run("SET tessel.use_result_cache = off")
		require.Zero(t, countHits(fmt.Sprintf(query, 86), "19994|14997"))
		f.First.Run("RESET tessel.use_result_cache")
		for range 3 {
			require.Zero(t, countHits("SELECT count(*) FROM payments WHERE random() < 2", "20000"))
			require.Zero(t, countHits("SELECT count(*) FILTER (WHERE random() < 2) FROM payments", "20000"))
		}
	})
}

func TestResultCacheAgreesWithRowStore(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createPayments(f)
		// $1 is a time, and $2 a small number.
		queries := []string{
			"SELECT kind, count(*), sum(amount), avg(amount), min(at) FROM payments WHERE at >= $1 AND $2 > 0 GROUP BY 1 ORDER BY 1",
			"SELECT count(*), sum(amount * $2), max(kind) FROM payments WHERE at < $1",
			"SELECT date_trunc('day', at)::text, count(DISTINCT kind) FROM payments WHERE shop % 5 < $2 AND at <> $1 GROUP BY 1 ORDER BY 1",
			"SELECT region, sum(amount) FROM payments JOIN shops ON id = shop WHERE at >= $1 AND id > $2 GROUP BY 1 ORDER BY 1",
			"SELECT sum(amount) FILTER (WHERE at + $2 * interval '9000 days' < now() + interval '40 years') FROM payments WHERE at >= $1",
			"SELECT count(*) FROM (SELECT amount FROM payments WHERE amount >= $2 AND at >= $1 GROUP BY 1) AS amounts",
			"SELECT tableoid::regclass::text, count(*) FROM payments WHERE shop >= $2 AND at >= $1 GROUP BY tableoid ORDER BY 1",
		}
		for i, query := range queries {
			f.First.Run(fmt.Sprintf("PREPARE query_%d (timestamptz, int) AS %s", i, query))
		}
		random := rand.New(rand.NewPCG(1, 1))
		drawTime := func() string {
			return time.Date(2025, 1, 1, 0, 0, random.IntN(4*86400), 0, time.UTC).Format("'2006-01-02 15:04:05Z'")
		}
		comparedHitCount := 0.0
		for round := range 30 {
			writes := []string{
				fmt.Sprintf("INSERT INTO payments VALUES (%d, %s, 5, 'new') ON CONFLICT DO NOTHING", random.IntN(50), drawTime()),
				fmt.Sprintf("UPDATE shops SET region = 'region %d' WHERE id = %d", random.IntN(4), random.IntN(50)),
				fmt.Sprintf("UPDATE payments SET amount = amount + 1 WHERE shop = %d AND at >= '2025-01-04'", random.IntN(50)),
				fmt.Sprintf("DELETE FROM payments WHERE shop = %d AND at < '2025-01-02'", random.IntN(50)),
			}
			f.Second.Run(writes[random.IntN(len(writes))])
			time.Sleep(time.Duration(random.IntN(3)) * time.Second)
			f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL TimeZone = " + []string{"'UTC'", "'Asia/Tokyo'"}[random.IntN(2)])
			if round%5 == 0 {
				f.First.Run(fmt.Sprintf("DELETE FROM payments WHERE shop = %d", random.IntN(50)))
			}
			var statements []string
			for i := range queries {
				statements = append(statements, fmt.Sprintf("EXECUTE query_%d (%s, %d)", i, drawTime(), 1+random.IntN(2)))
			}
			// A bound that cuts a partition is cached at its second run.
			for range round % 3 {
				runEach(f, statements)
			}
			previousHitCount := f.SumCounters()[resultHitsMetric]
			actual := runEach(f, statements)
			comparedHitCount += f.SumCounters()[resultHitsMetric] - previousHitCount
			f.First.Run("SET LOCAL tessel.use_segments = off")
			require.Equal(t, runEach(f, statements), actual, strings.Join(statements, "\n"))
			f.First.Run("ROLLBACK")
		}
		require.Greater(t, comparedHitCount, 100.0, "cached results in the compared runs")
	})
}

func runEach(f harness.Fixture, statements []string) (results []string) {
	for _, statement := range statements {
		results = append(results, f.First.Run(statement))
	}
	return results
}
