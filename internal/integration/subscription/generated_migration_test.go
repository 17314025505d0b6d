package subscription_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const (
	migrationsPerSeed = 5
	unloggedLoad      = "ALTER TABLE entries SET UNLOGGED; %s; ALTER TABLE entries SET LOGGED"
)

// migrationGenerator changes the type of one column on both sides, in either order, between writes, purges and pauses of the subscription.
type migrationGenerator struct {
	*fixture
	random  *rand.Rand
	actions string
	// expected has the amount of each row that the table here must have, by its ID. sourceIDs has those that the publisher has too.
	expected  map[int]int
	sourceIDs []int
	lastID    int
	// isDisabled is the last choice of the generator. mayStop is set once no stream of messages keeps the table equal.
	isDisabled, mayStop, hasUnloggedRows, hasLoadedArchive bool
}

func (g *migrationGenerator) run(client harness.Client, format string, arguments ...any) {
	sql := fmt.Sprintf(format, arguments...)
	g.t.Log(map[bool]string{true: "source:", false: "target:"}[client.Conn == g.source.Conn], sql)
	client.Run(sql)
}

func (g *migrationGenerator) addRow() (insertSQL string) {
	g.lastID++
	g.expected[g.lastID], g.sourceIDs = g.lastID, append(g.sourceIDs, g.lastID)
	return fmt.Sprintf("INSERT INTO entries VALUES (%d, %[1]d)", g.lastID)
}

// removeRows returns sql, which removes all rows with the given action.
func (g *migrationGenerator) removeRows(action, sql string) string {
	if strings.Contains(g.actions, action) {
		maps.DeleteFunc(g.expected, func(id, _ int) bool { return action == "truncate" || slices.Contains(g.sourceIDs, id) })
	}
	g.sourceIDs = nil
	return sql
}

func (g *migrationGenerator) setDisabled(isDisabled bool) {
	g.isDisabled = isDisabled
	g.run(g.target, "ALTER SUBSCRIPTION follower %s", map[bool]string{true: "DISABLE", false: "ENABLE"}[isDisabled])
}

// waitForMarker returns once the subscription has stopped, or has applied a new row of another table.
func (g *migrationGenerator) waitForMarker() (isApplied bool) {
	g.lastID++
	g.run(g.source, "INSERT INTO markers VALUES (%d)", g.lastID)
	condition := fmt.Sprintf("EXISTS (SELECT FROM markers WHERE id = %d)", g.lastID)
	g.waitForResult("SELECT state = 'stopped' OR " + condition + " FROM tessel.subscriptions")
	return g.target.Run("SELECT "+condition) == "t"
}

// requireExpectedRows accepts an unreadable table if mayBeUnreadable is set.
func (g *migrationGenerator) requireExpectedRows(mayBeUnreadable bool) {
	g.target.Run("SET lock_timeout = '100ms'") // That also bounds the wait for an unreadable table.
	defer g.target.Run("RESET lock_timeout")
	var actual map[int]int
	err := g.target.QueryRow(g.t.Context(), "SELECT coalesce(jsonb_object_agg(id, amount::int), '{}') FROM entries").Scan(&actual)
	if !mayBeUnreadable || harness.GetCode(err) != sqlerror.ObjectNotInPrerequisiteState {
		require.NoError(g.t, err)
		require.Equal(g.t, g.expected, actual)
	}
}

func (g *migrationGenerator) runRandomSteps(allowsUnlogged bool) {
	for range g.random.IntN(4) {
		switch choice := g.random.IntN(12); {
		case choice == 0:
			g.run(g.source, "%s; %s", g.addRow(), g.removeRows("delete", "DELETE FROM entries"))
		case choice == 1:
			g.run(g.source, "%s; %s", g.removeRows("truncate", "TRUNCATE entries"), g.addRow())
			g.mayStop = g.mayStop || g.actions == "insert, update, delete" // The publisher's catalog is the same after a delete of an unlogged period.
		case choice == 2:
			g.run(g.source, "VACUUM FULL entries")
		case choice == 3 && allowsUnlogged:
			g.run(g.source, unloggedLoad, g.addRow())
			g.mayStop, g.hasUnloggedRows = true, true
			return
		case choice < 7:
			g.setDisabled(!g.isDisabled)
		case choice < 9 && !g.isDisabled:
			g.waitForMarker()
		default:
			g.run(g.source, "%s", g.addRow())
		}
	}
}

func (g *migrationGenerator) runMigration() {
	g.actions = []string{"insert, update, delete, truncate", "insert, update, delete", "insert, update"}[g.random.IntN(3)]
	typeNames := [][2]string{{"int", "bigint"}, {"numeric(10, 2)", "numeric(18, 2)"}, {"money_amount", "numeric(18, 2)"}, {"numeric(10, 2)", "numeric"}}[g.random.IntN(4)]
	g.expected, g.sourceIDs, g.isDisabled, g.hasUnloggedRows = map[int]int{}, nil, false, false
	g.runOnBoth("CREATE TABLE entries (id int PRIMARY KEY, amount " + typeNames[0] + ")")
	g.run(g.source, "%s; TRUNCATE markers; ALTER PUBLICATION all_tables SET (publish = '%s')", g.addRow(), g.actions)
	g.target.Run("TRUNCATE markers")
	g.target.Run(g.formatCreate("all_tables"))
	g.requireEqualTables("entries")

	factor, alterSQL := 1, "ALTER TABLE entries ALTER amount TYPE "+typeNames[1]
	if g.mayStop = g.random.IntN(2) == 0; g.mayStop {
		factor, alterSQL = 100, alterSQL+" USING amount * 100"
	}
	g.runRandomSteps(false)
	if g.random.IntN(4) > 0 {
		isSourceFirst := g.random.IntN(2) == 0
		if !isSourceFirst {
			g.run(g.target, "%s", alterSQL)
			g.runRandomSteps(false)
		}
		g.run(g.source, "%s", alterSQL)
		for id := range g.expected {
			g.expected[id] *= factor
		}
		if isSourceFirst {
			if g.runRandomSteps(false); !g.isDisabled && g.waitForMarker() {
				g.requireExpectedRows(true)
			}
			g.run(g.target, "%s", alterSQL)
		}
	}
	g.runRandomSteps(true)
	g.resume(typeNames[1] != "numeric" && !g.hasUnloggedRows)
	g.target.Run("DROP SUBSCRIPTION follower")
	g.runOnBoth("DROP TABLE entries")
}

// resume takes mayAccept if the table here has no wrong row yet, so that copy_data = false may accept it.
func (g *migrationGenerator) resume(mayAccept bool) {
	if mayAccept && g.random.IntN(2) == 0 {
		g.run(g.target, "ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
	}
	// The subscription may be about to store an error from before the last ALTER TABLE.
	g.setDisabled(true)
	g.setDisabled(false)
	g.waitForMarker()
	if message := g.waitUntilApplied(); message == "" {
		g.requireExpectedRows(false)
		g.loadUnloggedRowsOnce()
	} else {
		require.True(g.t, g.mayStop, message)
		require.Contains(g.t, message, "entries")
	}
}

// loadUnloggedRowsOnce requires a stop at an unlogged period of an archive that no other comparison accompanies.
func (g *migrationGenerator) loadUnloggedRowsOnce() {
	if !g.hasLoadedArchive && g.actions == "insert, update" {
		g.hasLoadedArchive = true
		g.run(g.source, unloggedLoad, g.addRow())
		g.waitForMarker()
		require.Contains(g.t, g.waitUntilApplied(), differentRows)
	}
}

func TestGeneratedMigrations(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := startFixture(t, "CREATE TABLE markers (id int); CREATE DOMAIN money_amount AS numeric(10, 2)")
			g := &migrationGenerator{fixture: f, random: rand.New(rand.NewPCG(seed, 0))}
			for range migrationsPerSeed {
				g.runMigration()
			}
		})
	}
}
