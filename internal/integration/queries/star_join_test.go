package queries_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestRewritesOfStarJoinsKeepTheirAnswers(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// Customers share names, and some sales have no customer or no amount.
		f.First.Run(`CREATE TABLE customers (id int PRIMARY KEY, name text); CREATE TABLE sales (id int PRIMARY KEY, customer int, year int, amount numeric(10, 2));
			INSERT INTO customers SELECT i, nullif('name ' || i % 7, 'name 0') FROM generate_series(1, 11000) i;
			INSERT INTO sales SELECT i, nullif(i % 50 * 300, 600), 2020 + i % 3, nullif(i % 11, 5) / 4.0 FROM generate_series(1, 3000) i`)
		f.First.Run("ANALYZE customers, sales")
		const (
			calls = "count(*), count(amount), sum(amount), avg(amount), min(amount)"
			// FROM_JOIN stands for the join, or for a form of it that no rewrite recognizes.
			join, opaqueJoin = "sales JOIN customers c ON c.id = customer", "(SELECT name, year, amount FROM sales JOIN customers c ON c.id = customer OFFSET 0) joined"
		)
		for query, expectedText := range map[string]string{
			"SELECT name, year, " + calls + " FROM FROM_JOIN GROUP BY 1, 2 ORDER BY 1, 2":                                                                "Group Key: year, customer",
			"SELECT name, year, " + calls + ", stddev(amount) FROM FROM_JOIN GROUP BY CUBE (1, 2) ORDER BY 1, 2, 3":                                      "Work Table",
			"SELECT year, " + calls + " FROM FROM_JOIN WHERE amount * 2 = -1 GROUP BY ROLLUP (year, name) ORDER BY 1":                                    "Work Table",
			"WITH totals AS (SELECT year, sum(amount) FROM FROM_JOIN GROUP BY 1) SELECT * FROM totals a, totals b WHERE a.year = 2020 AND b.year = 2021": "(year = 2020) OR (year = 2021)",
		} {
			rewritten := strings.Replace(query, "FROM_JOIN", join, 1)
			require.Contains(t, f.First.Run("EXPLAIN "+rewritten), expectedText)
			f.First.RequireResult(rewritten, f.First.Run(strings.Replace(query, "FROM_JOIN", opaqueJoin, 1)))
		}
		f.First.RequireResult("SELECT year, count(*), sum(amount) FROM "+join+" WHERE amount * 2 = -1 GROUP BY ROLLUP (year, name)", "NULL|0|NULL")
	})
}
