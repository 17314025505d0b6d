package changefeed_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomChangesKeepASubscriberEqual")
	seedCount = flag.Uint64("seeds", 16, "the number of its seeds")
)

const (
	dayCount, transactionCount = 3, 40
	// conversionOffset is what a conversion adds to a column. It is even, and above all values that the generator inserts.
	conversionOffset = 10_000
)

// generatedTable is the generator's state of a published table.
type generatedTable struct {
	name, amountName      string
	hasKey, isPartitioned bool
	hasTextAmount         bool
	// partitions has the name of each day's partition, or "".
	partitions [dayCount]string
	// isWritten is set once the open transaction has changed rows.
	isWritten bool
}

// generatedCommit is a transaction with what a subscriber does and has at its commit.
type generatedCommit struct {
	statements []string
	// migrations precede the transaction at the subscriber.
	migrations []func(map[string]*modelTable)
	// allowsEarlierName has the tables whose changes may precede a conversion, and then have the earlier definition as in PostgreSQL.
	allowsEarlierName map[string]bool
	endLSN            pglogrepl.LSN
	expected          map[string][]string
}

// changeGenerator mixes writes with changes of schemas, partitions and publications. It removes only empty partitions, and attaches
// only rows of the same transaction, so a subscriber that runs the same conversions must stay equal.
type changeGenerator struct {
	*rand.Rand
	writer harness.Client
	tables []*generatedTable
	// hasDeletes is unset if neither the publication nor the writes have deletes or truncations.
	hasDeletes              bool
	filter, publicationName string
	hasPublication          bool
	// hasStableDefaults lets it replace columns. unfilledColumns has the new ones, which the subscriber leaves NULL.
	hasStableDefaults bool
	unfilledColumns   []string
	lastNumber        int
	commit            *generatedCommit
}

func (g *changeGenerator) takeNumber() int {
	g.lastNumber++
	return g.lastNumber
}

func (g *changeGenerator) add(format string, arguments ...any) {
	g.commit.statements = append(g.commit.statements, fmt.Sprintf(format, arguments...))
}

func (g *changeGenerator) createPublication() {
	var members []string
	for _, table := range g.tables {
		members = append(members, fmt.Sprintf("%s WHERE (%s)", table.name, g.filter))
	}
	actions := map[bool]string{true: "insert, update, delete, truncate", false: "insert, update"}[g.hasDeletes]
	g.publicationName, g.hasPublication = fmt.Sprint("ledger_", g.IntN(2)*g.takeNumber()), true
	g.add("DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %[1]s FOR TABLE %s WITH (publish_via_partition_root, publish = \"%s\")",
		g.publicationName, strings.ReplaceAll(strings.Join(members, ", "), " WHERE (true)", ""), actions)
}

func (g *changeGenerator) changePublication() {
	switch choice := g.IntN(3); {
	case !g.hasPublication || choice == 0:
		g.createPublication()
	case choice == 1:
		g.add("DROP PUBLICATION %s", g.publicationName)
		g.hasPublication = false
	default:
		name := fmt.Sprint("ledger_", g.takeNumber())
		g.add("ALTER PUBLICATION %s RENAME TO %s", g.publicationName, name)
		g.publicationName = name
	}
}

func (g *changeGenerator) insertRows(table *generatedTable, name string, day int) {
	for range 1 + g.IntN(3) {
		id, copyCount := g.takeNumber(), 1
		if !table.hasKey {
			copyCount += g.IntN(2)
		}
		g.add("INSERT INTO %s (day, id, %s, code) SELECT %d, %d, %d, %[4]d FROM generate_series(1, %[6]d)", name, table.amountName, day, id, g.IntN(100), copyCount)
	}
	table.isWritten = true
}

func (g *changeGenerator) write(table *generatedTable, day int) {
	condition := fmt.Sprintf("id %% 3 = %d", g.IntN(3))
	switch choice := g.IntN(7); {
	case choice == 0 && g.hasDeletes:
		g.add("DELETE FROM %s WHERE %s", table.name, condition)
	case choice == 1 && g.hasDeletes:
		g.add("UPDATE %s SET id = id + %d WHERE %s", table.name, conversionOffset, condition)
	case choice == 2:
		g.add("UPDATE %s SET %s = '%d' WHERE %s", table.name, table.amountName, g.IntN(100), condition)
	case choice == 3: // Each code passes to a neighbor, in a chain or a cycle.
		g.add(`UPDATE %s SET code = next_code FROM (SELECT id AS row_id, CASE WHEN lead(id) OVER by_id IS NULL THEN %s ELSE lead(code) OVER by_id END AS next_code FROM %[1]s
			WHERE day = %[3]d WINDOW by_id AS (ORDER BY id %s)) passed WHERE id = row_id AND %t`,
			table.name, []string{"NULL", "first_value(code) OVER by_id"}[g.IntN(2)], day, []string{"ASC", "DESC"}[g.IntN(2)], table.hasKey)
	case !table.isPartitioned || table.partitions[day] != "":
		g.insertRows(table, table.name, day)
	}
	table.isWritten = true
}

func (g *changeGenerator) changeSchema(table *generatedTable) {
	name, choice := table.name, g.IntN(6)
	switch {
	case choice == 0 && g.hasStableDefaults && len(g.commit.statements) == 0:
		amountName := fmt.Sprint("amount_", g.takeNumber())
		g.add("ALTER TABLE %s DROP %s, ADD %s int DEFAULT length(current_user)", name, table.amountName, amountName)
		table.amountName, table.hasTextAmount, table.isWritten = amountName, false, true
		g.unfilledColumns = append(g.unfilledColumns, name+"."+amountName)
		g.commit.migrations = append(g.commit.migrations, func(tables map[string]*modelTable) {
			tables[name].amountName = amountName
			for _, row := range tables[name].rows {
				delete(row, "amount")
			}
		})
	case choice == 0:
		amountName := fmt.Sprint("amount_", g.takeNumber())
		g.add("ALTER TABLE %s RENAME %s TO %s", name, table.amountName, amountName)
		table.amountName, g.unfilledColumns = amountName, append(g.unfilledColumns, name+"."+amountName)
		g.commit.migrations = append(g.commit.migrations, func(tables map[string]*modelTable) { tables[name].amountName = amountName })
	case (choice == 1 || choice == 2) && !table.isWritten && !table.hasTextAmount:
		column, modelColumn := table.amountName, "amount"
		if choice == 2 {
			column, modelColumn = "id", "id"
		}
		g.add("ALTER TABLE %s ALTER %s TYPE int USING %[2]s + %d", name, column, conversionOffset)
		g.commit.migrations = append(g.commit.migrations, func(tables map[string]*modelTable) {
			for _, row := range tables[name].rows {
				value, _ := strconv.Atoi(row[modelColumn]) // The column is an integer and not NULL.
				row[modelColumn] = strconv.Itoa(value + conversionOffset)
			}
		})
	case choice == 3:
		table.hasTextAmount = !table.hasTextAmount
		g.add("ALTER TABLE %s ALTER %s TYPE %s USING %[2]s::%[3]s", name, table.amountName, map[bool]string{false: "int", true: "text"}[table.hasTextAmount])
		g.commit.allowsEarlierName[name] = g.commit.allowsEarlierName[name] || !table.hasKey && table.isWritten
	case choice == 4:
		g.add("ALTER TABLE %s ALTER id TYPE int USING id + 0", name)
		g.commit.allowsEarlierName[name] = g.commit.allowsEarlierName[name] || table.isWritten
	case choice == 5 && g.hasDeletes:
		g.add("TRUNCATE %s", name)
		table.isWritten = true
	}
}

func (g *changeGenerator) changePartition(table *generatedTable, day int) {
	name := table.partitions[day]
	if name == "" {
		name = fmt.Sprint("partition_", g.takeNumber())
		table.partitions[day] = name
		// The table exists before the transaction, with another order of columns and perhaps without the key.
		g.writer.Run(fmt.Sprintf("CREATE TABLE %s (code int, id int NOT NULL, day int NOT NULL%s)", name, []string{"", ", PRIMARY KEY (day, id)"}[g.IntN(2)*map[bool]int{true: 1}[table.hasKey]]))
		g.add("ALTER TABLE %s ADD %s %s", name, table.amountName, map[bool]string{false: "int", true: "text"}[table.hasTextAmount])
		g.insertRows(table, name, day)
		g.add("ALTER TABLE %s ATTACH PARTITION %s FOR VALUES FROM (%d) TO (%d)", table.name, name, day, day+1)
	} else if g.hasDeletes {
		g.add([]string{"DELETE FROM %s", "TRUNCATE %s"}[g.IntN(2)], name)
		if choice := g.IntN(3); choice < 2 {
			g.add([]string{"DROP TABLE %[2]s", "ALTER TABLE %s DETACH PARTITION %s"}[choice], table.name, name)
			table.partitions[day] = ""
		}
		table.isWritten = true
	}
}

// runCommit runs the statements that fill adds.
func (g *changeGenerator) runCommit(fill func()) *generatedCommit {
	g.commit = &generatedCommit{allowsEarlierName: map[string]bool{}, expected: map[string][]string{}}
	if fill(); len(g.commit.statements) > 0 {
		g.writer.Run(strings.Join(g.commit.statements, ";\n"))
	}
	var err error
	g.commit.endLSN, err = pglogrepl.ParseLSN(g.writer.Run("SELECT pg_current_wal_lsn()"))
	require.NoError(g.writer.T, err)
	for _, table := range g.tables {
		rows := g.writer.Run(fmt.Sprintf("SELECT day, id, %s, code FROM %s WHERE %s", table.amountName, table.name, g.filter))
		g.commit.expected[table.name], table.isWritten = slices.Sorted(strings.FieldsSeq(strings.TrimPrefix(rows, "SELECT 0"))), false
	}
	return g.commit
}

func (g *changeGenerator) addRandomStatements() {
	table := g.tables[g.IntN(len(g.tables))]
	if g.IntN(8) == 0 {
		g.add("SET LOCAL tessel.staging_threshold = 1")
	}
	for range 1 + g.IntN(6) {
		switch choice, day := g.IntN(20), g.IntN(dayCount); {
		case choice == 0:
			g.changePublication()
		case choice == 1:
			table = g.tables[g.IntN(len(g.tables))]
		case choice < 8:
			g.changeSchema(table)
		case choice < 13 && table.isPartitioned:
			g.changePartition(table, day)
		default:
			g.write(table, day)
		}
	}
}

func TestRandomChangesKeepASubscriberEqual(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) { checkRandomChanges(t, f, seed) })
		})
	}
}

func checkRandomChanges(t *testing.T, f harness.Fixture, seed uint64) {
	g := &changeGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), writer: f.First, hasDeletes: seed%4 != 3, filter: []string{"true", "true", "id % 2 = 0"}[seed%3]}
	if g.hasStableDefaults = seed%16 >= 12; g.hasStableDefaults {
		// Each conversion of id moves rows across the filter. The dates differ by 1 day, or by 31 if the month came first.
		g.filter = "id % 3 <> ('02/01/2000'::date - '2000-01-01') / 31"
		f.First.Run("SET DateStyle = 'ISO, DMY'")
	}
	models := map[string]*modelTable{}
	for i, name := range []string{"keyed", "keyed_days", "keyless", "keyless_days"} {
		table := &generatedTable{name: name, amountName: "amount", hasKey: i < 2, isPartitioned: i%2 == 1}
		f.First.Run(fmt.Sprintf("CREATE TABLE %s (day int NOT NULL, id int NOT NULL, amount int, code int%s) %s", name,
			map[bool]string{true: ", PRIMARY KEY (day, id), UNIQUE (day, code)"}[table.hasKey], map[bool]string{true: "PARTITION BY RANGE (day)"}[table.isPartitioned]))
		g.tables, models[name] = append(g.tables, table), &modelTable{hasKey: table.hasKey, amountName: "amount"}
	}
	commits := []*generatedCommit{g.runCommit(g.createPublication)}
	f.First.Run(createSlotSQL)
	for range transactionCount {
		commits = append(commits, g.runCommit(g.addRandomStatements))
	}
	if !g.hasPublication {
		g.runCommit(g.createPublication)
	}

	c := openConsumer(f, "gateway-2")
	if g.hasStableDefaults {
		c.run(fmt.Sprintf("SET tessel.unfilled_columns = '%s'", strings.Join(g.unfilledColumns, ",")))
	}
	require.NoError(t, c.Start(t.Context(), "warehouse", 0, g.publicationName))
	transactions, _ := c.receiveAll()
	for _, commit := range commits {
		description := strings.Join(commit.statements, ";\n")
		for _, migrate := range commit.migrations {
			migrate(models)
		}
		for ; len(transactions) > 0 && transactions[0].EndLSN <= commit.endLSN; transactions = transactions[1:] {
			description += fmt.Sprint("\nhas sent ", transactions[0].Changes)
			for _, change := range transactions[0].Changes {
				name := change.Relation.RelationName
				require.NoError(t, models[name].apply(change, commit.allowsEarlierName[name]), description)
			}
		}
		for name, model := range models {
			require.Equal(t, commit.expected[name], model.formatRows(), "%s after\n%s", name, description)
		}
	}
}
