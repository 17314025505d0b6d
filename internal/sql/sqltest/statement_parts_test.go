package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// partTemplates take the ID of an existing row, an unused ID, and a reference. Each writes at most one row, and returns a column id.
var partTemplates = []string{
	"DELETE FROM owners WHERE id = %[1]d RETURNING id",
	"UPDATE owners SET id = %[2]d WHERE id = %[1]d RETURNING id",
	"INSERT INTO owners VALUES (%[2]d) RETURNING id",
	"INSERT INTO items VALUES (%[2]d, %[3]s) RETURNING owner AS id",
	"INSERT INTO items VALUES (%[2]d, %[3]s) RETURNING owner AS id",
	"UPDATE items SET owner = %[3]s WHERE id = %[1]d RETURNING owner AS id",
	"DELETE FROM items WHERE id = %[1]d RETURNING owner AS id",
}

// generateStatementWithParts returns a WITH of writes, some of which read the result of an earlier one.
func (g *generator) generateStatementWithParts() string {
	var items []string
	ids := g.random.Perm(4)
	for index := 0; ; index++ {
		reference := fmt.Sprint(1 + pick(g, ids...) + pick(g, 0, 0, 10))
		if index > 0 && g.isChosen(30) {
			reference = fmt.Sprintf("(SELECT min(id) FROM part%d)", g.random.IntN(index))
		}
		part := fmt.Sprintf(pick(g, partTemplates...), 1+ids[index], 11+ids[index], reference)
		if index == len(ids)-1 || index > 0 && g.isChosen(50) {
			return "WITH " + strings.Join(items, ", ") + " " + part
		}
		items = append(items, fmt.Sprintf("part%d AS (%s)", index, part))
	}
}

func TestGeneratedStatementPartsWithForeignKeys(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	requireSameResults := func(texts ...string) {
		t.Helper()
		for _, sql := range texts {
			s := statement{sql: sql}
			require.Empty(t, describeDifference(s, reference.execute(t.Context(), s), subject.execute(t.Context(), s)), texts)
		}
	}
	g := &generator{random: rand.New(rand.NewPCG(*seed, 0))}
	requireSameResults("CREATE TABLE owners (id int PRIMARY KEY)", "INSERT INTO owners VALUES (1), (2), (3), (4)")
	for _, action := range []string{"CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "CASCADE INITIALLY DEFERRED"} {
		foreignKey := fmt.Sprintf("REFERENCES owners ON DELETE %s ON UPDATE %s", strings.TrimSuffix(action, " INITIALLY DEFERRED"), action)
		for _, layout := range []string{"plain", "parent"} {
			requireSameResults(tableLayouts[layout]("CREATE TABLE items (id int PRIMARY KEY, owner int DEFAULT 1 " + foreignKey + ") PARTITION BY RANGE (id)")...)
			requireSameResults("INSERT INTO items VALUES (1, 2), (2, 3), (3, 3), (4, NULL)")
			for range *queryCount / 100 {
				requireSameResults("BEGIN", g.generateStatementWithParts(), "TABLE owners", "TABLE items", "SET CONSTRAINTS ALL IMMEDIATE", "ROLLBACK")
			}
			requireSameResults("DROP TABLE items")
		}
	}
}
