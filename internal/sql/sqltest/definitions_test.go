package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var definitionCount = flag.Uint64("definitions", 12, "number of generated tables whose definitions change, in each layout")

// definitionGenerator produces a script for all layouts, whose statements may fail.
type definitionGenerator struct{ random *rand.Rand }

func (g definitionGenerator) choose(options ...string) string {
	return options[g.random.IntN(len(options))]
}

func (g definitionGenerator) chooseTable() string { return g.choose("items", "items_own") }

func (g definitionGenerator) generateDefinition() string {
	switch g.random.IntN(4) {
	case 0:
		return fmt.Sprintf("CREATE UNIQUE INDEX ON %s (id, %s)", g.chooseTable(), g.choose("to_hex(code)", "(code << 30)", "(rate > '1.4')"))
	case 1:
		return fmt.Sprintf("ALTER TABLE %s ADD CHECK (%s)", g.chooseTable(), g.choose("length(to_hex(code)) <= 8", "rate <> '1.5'", "starts >= '2026-01-01'"))
	default:
		return fmt.Sprintf("ALTER TABLE %s ALTER %s", g.chooseTable(), g.choose(
			"code SET DEFAULT '-07'", "code SET DEFAULT -1", "code DROP DEFAULT", "rate SET DEFAULT '2.5'", "rate DROP DEFAULT",
			"starts SET DEFAULT '2026-01-01'", "starts SET DEFAULT '2026-01-01 05:00'", "rate SET NOT NULL", "rate DROP NOT NULL"))
	}
}

func (g definitionGenerator) generateTypeChange() string {
	return "ALTER TABLE items ALTER " + g.choose(
		"code TYPE bigint", "code TYPE bigint", "code TYPE int", "rate TYPE int", "rate TYPE numeric", "starts TYPE date", "starts TYPE timestamp", "starts TYPE timestamptz")
}

func (g definitionGenerator) generateWrites() []string {
	id := g.choose("1", "2")
	if g.random.IntN(4) == 0 {
		return []string{
			"BEGIN", fmt.Sprintf("INSERT INTO %s (id, owner_id) VALUES (3, %s)", g.chooseTable(), g.choose("1", "404")),
			"UPDATE items SET id = " + g.choose("4", "400") + " WHERE id = 3", "COMMIT", "DELETE FROM items WHERE id > 2",
		}
	}
	return []string{fmt.Sprintf("INSERT INTO %s (id, code, rate, starts) VALUES (%s, %s, %s, %s)", g.chooseTable(), id,
		g.choose("DEFAULT", "-1", "1"), g.choose("DEFAULT", "1", "2"), g.choose("DEFAULT", "'2025-12-31 20:00'", "'2026-01-02'"))}
}

func (g definitionGenerator) generateScript() []string {
	const stepCount = 25
	script := []string{
		"DROP TABLE IF EXISTS items",
		"CREATE TABLE items (id int, code int, rate numeric, starts timestamptz, owner_id int REFERENCES owners INITIALLY DEFERRED) PARTITION BY RANGE (id)",
	}
	for range stepCount {
		switch g.random.IntN(5) {
		case 0, 1:
			script = append(script, g.generateDefinition())
		case 2:
			// A copy of a row violates each unique index whose entries are right.
			script = append(script, g.generateTypeChange(), "INSERT INTO items SELECT * FROM items ORDER BY 1, 2, 3, 4 LIMIT 1")
		default:
			script = append(script, g.generateWrites()...)
		}
	}
	return append(script, "TABLE items")
}

func TestGeneratedDefinitionsInEachLayout(t *testing.T) {
	runInEachLayout(t, func(t *testing.T, reference, subject engine, convert func(string) []string) {
		for _, sql := range []string{"SET TimeZone = 'Asia/Tokyo'", "CREATE TABLE owners (id int PRIMARY KEY)", "INSERT INTO owners VALUES (1)"} {
			mustExecute(t, reference, sql)
			mustExecute(t, subject, sql)
		}
		for number := range *definitionCount {
			var history []string
			for _, template := range (definitionGenerator{rand.New(rand.NewPCG(*seed, number))}).generateScript() {
				for _, sql := range convert(template) {
					s := statement{sql: sql}
					history = append(history, sql)
					difference := describeDifference(s, reference.execute(t.Context(), s), subject.execute(t.Context(), s))
					require.Empty(t, difference, "table %d:\n%s", number, strings.Join(history, ";\n"))
				}
			}
		}
	})
}
