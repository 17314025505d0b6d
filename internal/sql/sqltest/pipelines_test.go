package sqltest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
)

// pipelinedWrites change at most one value of a unique index each, so that PostgreSQL's checks by row find the same duplicates.
var pipelinedWrites = []string{
	"UPDATE items SET amount = amount + $2 WHERE code = $1 AND kind = $1::int % 2",
	"UPDATE items SET amount = amount * 2 % 1000, note = note || $2::int WHERE code = $1 AND kind = $1::int % 2 AND amount % 3 > 0 RETURNING id, amount, note",
	"UPDATE items SET batch = $2 WHERE lower(name) = 'n' || $1::int AND amount >= 0 AND kind = $1::int % 2 RETURNING id",
	"UPDATE items SET amount = amount - $2 % 7 WHERE batch = $1 % 40 RETURNING id, amount",
	"UPDATE items SET amount = amount + 1 WHERE id = $1 AND kind = $2::int % 2",
	"UPDATE items SET code = nullif($2 + 1000 * id, 1000 * id + 7) WHERE id = $1 AND kind = $1::int % 2 RETURNING code",
	"UPDATE items SET id = id + 1000 * $2, name = NULL WHERE code = $1 AND kind = $1::int % 2 AND id < 1000",
	"UPDATE items i SET amount = (SELECT max(amount) FROM items WHERE batch = $2 % 40) WHERE code = $1 AND kind = $1::int % 2 RETURNING amount",
	"UPDATE items SET amount = 1 / (amount - 77) WHERE code IN ($1, $2) AND kind IN (0, 1)",
	"DELETE FROM items WHERE code = $1 AND kind = $1::int % 2 AND $2 > 90 RETURNING id",
	"INSERT INTO notes SELECT $2, id, kind FROM items WHERE code = $1 AND kind = $1::int % 2 ON CONFLICT (id) DO UPDATE SET item = excluded.item, kind = excluded.kind",
	"DELETE FROM items WHERE id = $1 AND kind = $1::int % 2 AND $2 > 90",
	"INSERT INTO items VALUES ($1, $1::int % 2, $1, 'N' || $1::int, $2 % 40, 0, '') ON CONFLICT DO NOTHING",
	"INSERT INTO items VALUES ($1 + 500, $1::int % 2, $1, NULL, $2, 5, '') ON CONFLICT (code, kind) DO UPDATE SET amount = items.amount + excluded.amount WHERE $2 > 9 RETURNING id",
	"INSERT INTO items VALUES ($1, $1::int % 2, -$1 * 1000 - $2, NULL, 0, 0, '') ON CONFLICT (id, kind) DO UPDATE SET code = excluded.code, amount = items.code RETURNING amount",
	`INSERT INTO items SELECT i + 300, i % 2, i, NULL, $2, 1, '' FROM generate_series($1::int, $1 + 20) i
		ON CONFLICT (code, kind) DO UPDATE SET amount = items.amount + 1, name = CASE WHEN items.id % 9 > 0 THEN items.name END`,
}

// runPipeline returns the tags and rows of statements, which are sent together, up to the first error.
func (e connectionEngine) runPipeline(ctx context.Context, statements []statement) (lines []string) {
	var batch pgconn.Batch
	for _, s := range statements {
		var values [][]byte
		for _, parameter := range s.parameters {
			values = append(values, []byte(parameter))
		}
		batch.ExecParams(s.sql, values, []uint32{pgtype.Int4OID, pgtype.Int4OID}[:len(values)], nil, nil)
	}
	results, err := e.connection.ExecBatch(ctx, &batch).ReadAll()
	for i, result := range results {
		var rows []string
		for _, row := range result.Rows {
			rows = append(rows, fmt.Sprintf("%q", row))
		}
		if slices.Sort(rows); result.Err == nil {
			lines = append(lines, fmt.Sprintf("%s: %s %s", statements[i], result.CommandTag, strings.Join(rows, " ")))
		}
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return append(lines, "error "+serverError.Code)
	}
	return append(lines, fmt.Sprint("error ", err))
}

func TestGeneratedPipelinesOfWrites(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments.(connectionEngine)
	requireSameResults := func(statements ...statement) {
		t.Helper()
		require.Equal(t, reference.runPipeline(t.Context(), statements), subject.runPipeline(t.Context(), statements))
	}
	run := func(texts ...string) {
		t.Helper()
		for _, sql := range texts {
			requireSameResults(statement{sql: sql})
		}
	}
	const createTable = "CREATE TABLE items (id int, kind int, code int, name text, batch int, amount int, note text, PRIMARY KEY (id, kind), UNIQUE (code, kind))"
	for layoutIndex, definitions := range [][]string{
		{createTable},
		{createTable + " PARTITION BY RANGE (kind)", "CREATE TABLE even PARTITION OF items FOR VALUES FROM (0) TO (1)", "CREATE TABLE odd PARTITION OF items DEFAULT"},
	} {
		run(append(definitions, "CREATE UNIQUE INDEX ON items (lower(name), kind) WHERE amount >= 0", "CREATE INDEX ON items (batch)")...)
		run("CREATE TABLE notes (id int PRIMARY KEY, item int, kind int" + []string{", FOREIGN KEY (item, kind) REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE)", ")"}[layoutIndex])
		for index := range *queryCount / 200 {
			g := &generator{random: rand.New(rand.NewPCG(*seed, 2*index+uint64(layoutIndex)))}
			run("DELETE FROM items", "INSERT INTO items SELECT i, i % 2, nullif(i, 50), 'N' || i, i % 40, i, '' FROM generate_series(1, 100) i")
			writes := pipelinedWrites
			if g.isChosen(60) {
				writes = []string{pick(g, writes...), pick(g, writes...), pick(g, writes...)}
			}
			begin := pick(g, "BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT")
			run(begin)
			for range 2 {
				statements := make([]statement, 8+g.random.IntN(60))
				for i := range statements {
					statements[i] = statement{sql: pick(g, writes...), parameters: []string{fmt.Sprint(1 + g.random.IntN(120)), fmt.Sprint(1 + g.random.IntN(120))}}
				}
				requireSameResults(statements...)
			}
			if begin != "SELECT" {
				run("COMMIT")
			}
			run("SELECT * FROM items", "SELECT * FROM notes", "SELECT id FROM items WHERE code > 0 AND code < 200", "SELECT id FROM items WHERE batch = 7")
		}
		run("DROP TABLE notes, items")
	}
}

func TestWritesByAUniqueIndexOfEachType(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	for typeName, values := range map[string][2]string{
		"char(4)": {"a", "b "}, "bpchar": {"a ", "b"}, "varchar(4)": {"", "b "}, "numeric": {"1.50", "NaN"}, "float8": {"-0", "NaN"}, "int2": {"-1", "2"},
		"interval": {"24 hours", "1 mon"}, "bytea": {`\x00`, ""}, "inet": {"10.0.0.1/8", "::1"}, "date": {"infinity", "2024-01-01"}, "bool": {"true", "false"},
	} {
		for _, s := range []statement{
			{sql: fmt.Sprintf("CREATE TABLE items (id %s PRIMARY KEY, code %[1]s UNIQUE, amount int)", typeName)},
			{sql: fmt.Sprintf("INSERT INTO items VALUES ('%s', '%s', 0), ('%[2]s', '%[1]s', NULL)", values[0], values[1])},
			{sql: "ALTER TABLE items ADD note text DEFAULT 'old'"},
			{sql: "UPDATE items SET note = note || id WHERE code = $1 RETURNING *", parameters: values[:1]},
			{sql: "UPDATE items SET note = NULL WHERE code = $1 AND amount = 0 RETURNING *", parameters: values[:1]},
			{sql: "UPDATE items SET amount = 1 / amount WHERE code = $1", parameters: values[1:]},
			{sql: "UPDATE items SET amount = 1 / amount WHERE code = $1 AND amount <> 0", parameters: values[1:]},
			{sql: "DELETE FROM items WHERE code = $1", parameters: []string{nullText}},
			{sql: "DELETE FROM items WHERE code = $1 RETURNING *", parameters: values[1:]},
			{sql: "SELECT * FROM items"},
			{sql: "DROP TABLE items"},
		} {
			require.Empty(t, describeDifference(s, reference.execute(t.Context(), s), subject.execute(t.Context(), s)), typeName)
		}
	}
}
