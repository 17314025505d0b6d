package sqltest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// operatorTemplates maps the type of the operand @ to expressions, each followed by its own type.
// The lower-case letters p, q, m, n and s are further operands.
var operatorTemplates = map[string][]string{
	"bool": {
		"NOT @ => bool", "@ AND q => bool", "q OR @ => bool", "@ IS NULL => bool", "@ IS NOT TRUE => bool", "@ = q => bool", "q < @ => bool",
		"@ IS DISTINCT FROM q => bool", "q IS NOT DISTINCT FROM @ => bool", "@ IN (p, q) => bool", "@ BETWEEN p AND q => bool",
		"p BETWEEN @ AND q => bool", "p BETWEEN q AND @ => bool", "@ = ANY (ARRAY[q]) => bool", "@::int => int", "@ || s => text",
	},
	"int": {
		"- @ => int", "~ @ => int", "@ * n => int", "n - @ => int", "@ & n => int", "n | @ => int", "@ < n => bool", "@ ISNULL => bool", "@::text => text",
	},
	"text": {"@ || s => text", "@ LIKE s => bool", "s NOT ILIKE @ => bool", "@ SIMILAR TO s => bool", `@ COLLATE "C" => text`},
}

// listOperatorPairs returns each of operatorTemplates as the operand of each other one that accepts its type.
func listOperatorPairs() (expressions []string) {
	operands := map[string]string{"bool": "p", "int": "m", "text": "s"}
	for _, operandType := range slices.Sorted(maps.Keys(operatorTemplates)) {
		for _, template := range operatorTemplates[operandType] {
			inner, innerType, _ := strings.Cut(strings.Replace(template, "@", operands[operandType], 1), " => ")
			for _, outerTemplate := range operatorTemplates[innerType] {
				outer, _, _ := strings.Cut(outerTemplate, " => ")
				expressions = append(expressions, strings.Replace(outer, "@", "("+inner+")", 1))
			}
		}
	}
	return expressions
}

func TestStoredExpressionsKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	compare := func(sql string) {
		expected := mustExecute(t, reference, sql)
		require.Empty(t, describeDifference(statement{sql: sql}, expected, subject.execute(t.Context(), statement{sql: sql})))
	}
	compare(`CREATE TABLE operands AS SELECT * FROM unnest(ARRAY[true, false, NULL]) p, unnest(ARRAY[true, false, NULL]) q,
		(VALUES (3, 5, 'a'), (-6, 2, '%')) v (m, n, s)`)
	constants := strings.NewReplacer("p", "true", "q", "NULL::bool", "m", "3", "n", "5", "s", "'a'::text")
	for batch, expressions := range slices.Collect(slices.Chunk(listOperatorPairs(), 100)) {
		var targets, columns []string
		for i, expression := range expressions {
			// Each check holds only if it means the same as the default.
			constant := constants.Replace(strings.ReplaceAll(expression, "::int", "::INT"))
			targets = append(targets, fmt.Sprintf("%s AS c%d", expression, i))
			columns = append(columns, fmt.Sprintf("c%d text DEFAULT (%s) CHECK (c%[1]d IS NOT DISTINCT FROM (%[2]s)::text)", i, constant))
		}
		compare(fmt.Sprintf("CREATE VIEW view_%d AS SELECT %s FROM operands", batch, strings.Join(targets, ", ")))
		compare(fmt.Sprintf("TABLE view_%d", batch))
		compare(fmt.Sprintf("CREATE TABLE table_%d (%s)", batch, strings.Join(columns, ", ")))
		compare(fmt.Sprintf("INSERT INTO table_%d DEFAULT VALUES RETURNING *", batch))
	}
}

// compareOnCluster runs a script of testdata/sessions on one connection to PostgreSQL and one to a cluster.
func compareOnCluster(t *testing.T, name string) {
	t.Helper()
	t.Parallel()
	runScript(t, "testdata/sessions/"+name+".sql", startReference(t), startCluster(t).withSegments)
}

func TestStoredDefinitions(t *testing.T) { compareOnCluster(t, "stored_definitions") }

func TestParameterOfADomainIsNotTruncated(t *testing.T) { compareOnCluster(t, "domain_parameters") }

func TestPublications(t *testing.T) { compareOnCluster(t, "publications") }

func TestStoredLiteralWithSeveralTypes(t *testing.T) { compareOnCluster(t, "stored_literals") }

func TestRegclassInParametersAndWrites(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	runScript(t, "testdata/sessions/regclass.sql", startReference(t), subject)
	require.Equal(t, [][]string{{"renamed"}}, mustExecute(t, subject, "DELETE FROM links RETURNING target").rows)
}
