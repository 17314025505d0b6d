package sqltest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionDefinitions(t *testing.T) { compareOnCluster(t, "partition_definitions") }

func TestPartitionWrites(t *testing.T) { compareOnCluster(t, "partition_writes") }

const generatedColumns = "id integer, k bigint, s smallint, n numeric(8,2), t text, f boolean, d date, ts timestamptz"

// listPartitionStatements creates a partition between each two of bounds, and a default one. The second has its columns in reverse order.
func listPartitionStatements(table, columns, key string, bounds ...string) (statements []string) {
	for i := range len(bounds) - 1 {
		name, clause := fmt.Sprintf("%s_%d", table, i), fmt.Sprintf("FOR VALUES FROM (%s) TO (%s)", bounds[i], bounds[i+1])
		if i != 1 {
			statements = append(statements, fmt.Sprintf("CREATE TABLE %s PARTITION OF %s %s", name, table, clause))
			continue
		}
		reversed := strings.Split(columns, ", ")
		slices.Reverse(reversed)
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (%s%s)", name, strings.Join(reversed, ", "), key),
			fmt.Sprintf("ALTER TABLE %s ATTACH PARTITION %s %s", table, name, clause))
	}
	return append(statements, fmt.Sprintf("CREATE TABLE %s_default PARTITION OF %[1]s DEFAULT", table))
}

// listPartitionedTableStatements replaces a CREATE TABLE of schema.sql. key is empty, or a clause that starts with a comma.
func listPartitionedTableStatements(table, columns, key, partitionKey string, bounds ...string) []string {
	return append([]string{fmt.Sprintf("CREATE TABLE %s (%s%s) PARTITION BY RANGE (%s)", table, columns, key, partitionKey)},
		listPartitionStatements(table, columns, key, bounds...)...)
}

// listHourBounds returns count timestamps from the start of 2024.
func listHourBounds(count, hourCount int) (bounds []string) {
	for i := range count {
		bounds = append(bounds, fmt.Sprintf("timestamptz '2024-01-01 00:00+00' + interval '%d hours'", i*hourCount))
	}
	return bounds
}

// The tables of schema.sql are partitioned, so that all scripts and generated queries apply to them.
func TestQueriesOnPartitionedTables(t *testing.T) {
	t.Parallel()
	varcharColumns := strings.Replace(generatedColumns, "t text", "t varchar(10)", 1)
	layouts := map[string]map[string][]string{
		"declared keys": {
			"a": listPartitionedTableStatements("a", generatedColumns, ", PRIMARY KEY (id)", "id", "MINVALUE", "0", "3", "4", "9"),
			"b": listPartitionedTableStatements("b", generatedColumns, ", PRIMARY KEY (k, ts, id)", "ts", listHourBounds(13, 4)...),
			"c": listPartitionedTableStatements("c", varcharColumns, ", PRIMARY KEY (t, d, s)", "t", "'a'", "'ab'", "'b'", "MAXVALUE"),
		},
		"hidden keys": {
			"a": append(listPartitionedTableStatements("a", generatedColumns, "", "id", "1", "5", "8", "20"), "CREATE UNIQUE INDEX ON a (id)"),
			"b": append(listPartitionedTableStatements("b", generatedColumns, "", "k", "0", "1", "3", "4"), "CREATE UNIQUE INDEX ON b (k, ts, id)"),
			"c": append(listPartitionedTableStatements("c", varcharColumns, "", "d", "'2024-01-01'", "'2024-01-02'", "'2024-01-04'"), "CREATE UNIQUE INDEX ON c (t, d, s)"),
		},
	}
	for i, name := range slices.Sorted(maps.Keys(layouts)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The reference has plain tables, because PostgreSQL returns the rows of partitions in another order.
			reference, c := startReference(t), startCluster(t)
			for _, s := range readScript(t, "testdata/schema.sql") {
				mustExecute(t, reference, s.sql)
				statements := []string{s.sql}
				for table, replacement := range layouts[name] {
					if strings.Contains(s.sql, "CREATE TABLE "+table+" ") {
						statements = replacement
					}
				}
				for _, sql := range statements {
					mustExecute(t, c.withSegments, sql)
				}
			}
			c.waitForSegments(t, "a", "b", "c")
			for _, path := range listFiles(t, "testdata/queries/*.sql") {
				if name == "declared keys" { // The scripts group by primary keys.
					runScript(t, path, reference, c.withSegments, c.withoutSegments)
				}
			}
			count := *queryCount / 10
			first := 2**queryCount + uint64(i)*2*count
			compareGeneratedQueries(t, reference, c.withSegments, first, count)
			mustExecute(t, c.withSegments, "ANALYZE")
			compareGeneratedQueries(t, reference, c.withoutSegments, first+count, count)
		})
	}
}

// generatePartitionedQuery returns a query of the table events whose result depends on the pruning and on the order of its partitions.
func generatePartitionedQuery(random *rand.Rand) statement {
	var s statement
	choose := func(options ...string) string { return options[random.IntN(len(options))] }
	newTime := func() string {
		text := fmt.Sprintf("2024-01-%02d %02d:00+00", 1+random.IntN(8), random.IntN(8)*3)
		switch random.IntN(5) {
		case 0:
			s.parameters = append(s.parameters, choose(text, text, text, "NULL"))
			return fmt.Sprintf("$%d::timestamptz", len(s.parameters))
		case 1:
			return fmt.Sprintf("(SELECT timestamptz '%s')", text)
		case 2:
			return fmt.Sprintf("date '%s'", text[:len("2024-01-01")])
		default:
			return fmt.Sprintf("timestamptz '%s'", text)
		}
	}
	conditions := []string{"true"}
	for range random.IntN(3) {
		conditions = append(conditions, []func() string{
			func() string { return "ts " + choose("<", "<=", "=", ">", ">=", "<>") + " " + newTime() },
			func() string { return "ts BETWEEN " + newTime() + " AND " + newTime() },
			func() string { return "ts IN (" + newTime() + ", " + newTime() + ")" },
			func() string { return "(ts < " + newTime() + " OR ts >= " + newTime() + ")" },
			func() string { return fmt.Sprintf("(ts, id) < (%s, %d)", newTime(), random.IntN(600)) },
			func() string { return fmt.Sprint("account = ", random.IntN(6)) },
			func() string { return fmt.Sprintf("account IN (%d, %d)", random.IntN(6), random.IntN(6)) },
			func() string { return fmt.Sprint("id ", choose("=", "<", ">"), " ", random.IntN(600)) },
			func() string {
				return choose("amount % 7 = 0", "amount IS NULL", "ts IS NULL", "tableoid <> 'events_3'::regclass")
			},
		}[random.IntN(9)]())
	}
	from, direction := " FROM events WHERE "+strings.Join(conditions, " AND "), choose("", " DESC")
	switch random.IntN(6) {
	case 0:
		s.sql = "SELECT " + choose("min(ts)", "max(ts)", "min(account)", "max(id)", "count(*), sum(amount)") + from
	case 1:
		s.sql = "SELECT tableoid::regclass::text, count(*), sum(amount)" + from + " GROUP BY 1"
	default:
		order := strings.ReplaceAll(choose("ts@, id@", "account@, ts@, id@", "id@", "amount@, id@", "ts@, account@, id@"), "@", direction)
		s.sql = fmt.Sprintf("SELECT *%s ORDER BY %s LIMIT %d OFFSET %d", from, order, random.IntN(1+random.IntN(200)), random.IntN(3))
	}
	return s
}

func TestPruningAndOrderedLimitsMatchPostgreSQL(t *testing.T) {
	t.Parallel()
	const columns = "account int, id int, amount int, ts timestamptz"
	for name, key := range map[string]string{"time second": ", PRIMARY KEY (account, ts, id)", "time first": ", PRIMARY KEY (ts, id)", "hidden key": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reference, c := startReference(t), startCluster(t)
			statements := append(listPartitionedTableStatements("events", columns, key, "ts", listHourBounds(28, 6)...),
				"DROP TABLE events_5, events_20", "CREATE INDEX ON events (id)", "CREATE INDEX ON events (ts, account, id)", "CREATE INDEX ON events (amount, id) INCLUDE (ts)",
				`INSERT INTO events SELECT i % 5, i, nullif(i * 37 % 101, 3), timestamptz '2023-12-31 18:00+00' + i * 7 % 190 * interval '1 hour'
				FROM generate_series(1, 600) i WHERE i * 7 % 190 NOT BETWEEN 60 AND 130 OR i % 9 = 0`)
			if key == "" {
				statements = append(statements, "INSERT INTO events VALUES (1, 601, 5, NULL), (2, 602, 6, NULL)")
			}
			random := rand.New(rand.NewPCG(*seed, 3))
			for _, phase := range [][]string{statements, {"ANALYZE events"}, {"BEGIN", "UPDATE events SET ts = ts + interval '20 hours' WHERE id % 3 = 0", "DELETE FROM events WHERE id % 11 = 0"}} {
				for _, sql := range phase {
					mustExecute(t, reference, sql)
					mustExecute(t, c.withSegments, sql)
				}
				for range *queryCount / 20 {
					s := generatePartitionedQuery(random)
					expected := reference.execute(t.Context(), s)
					require.Nil(t, expected.err, s.sql)
					require.Empty(t, describeDifference(s, expected, c.withSegments.execute(t.Context(), s)))
				}
			}
		})
	}
}
