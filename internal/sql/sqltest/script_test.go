package sqltest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
)

// scriptStatement is a statement of a script. A statement ends with a semicolon
// at the end of a line. These comment lines may precede it:
//
//	-- parameters: 1 | text | NULL    the values of $1, $2, ...
//	-- fails                          PostgreSQL reports an error, and Tessel the same SQLSTATE
//	-- unsupported                    Tessel reports 0A000; PostgreSQL is not asked
type scriptStatement struct {
	statement
	fails, isUnsupported bool
}

func readScript(t *testing.T, path string) (statements []scriptStatement) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for sql := range strings.SplitSeq(strings.TrimSuffix(string(text), ";\n"), ";\n") {
		s := scriptStatement{statement{sql: sql}, strings.Contains(sql, "-- fails\n"), strings.Contains(sql, "-- unsupported\n")}
		if _, rest, hasParameters := strings.Cut(sql, "-- parameters: "); hasParameters {
			line, _, _ := strings.Cut(rest, "\n")
			s.parameters = strings.Split(line, " | ")
		}
		statements = append(statements, s)
	}
	return statements
}

func startReference(t *testing.T) connectionEngine {
	t.Helper()
	reference := connectionEngine{pgtest.Start(t).Connect(t).PgConn()}
	mustExecute(t, reference, "SET jit = off")
	return reference
}

func mustExecute(t *testing.T, subject engine, sql string) result {
	t.Helper()
	r := subject.execute(t.Context(), statement{sql: sql})
	require.Nil(t, r.err, sql)
	return r
}

// runScript runs each statement once on reference, and once on each of subjects.
func runScript(t *testing.T, path string, reference engine, subjects ...engine) {
	t.Helper()
	compareStatements(t, path, readScript(t, path), reference, subjects...)
}

// compareStatements is runScript for the statements of the script at path.
func compareStatements(t *testing.T, path string, statements []scriptStatement, reference engine, subjects ...engine) {
	t.Helper()
	for _, s := range statements {
		expected := result{err: sqlerror.Unsupported("this statement")}
		if !s.isUnsupported {
			if expected = reference.execute(t.Context(), s.statement); (expected.err != nil) != s.fails {
				t.Errorf("%s: %s\nPostgreSQL returned error %v, which contradicts the script", path, s, expected.err)
			}
		}
		for _, subject := range subjects {
			if difference := describeDifference(s.statement, expected, subject.execute(t.Context(), s.statement)); difference != "" {
				t.Errorf("%s: %s", path, difference)
				break
			}
		}
	}
}

func listFiles(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no file matches %s", pattern)
	return paths
}

func TestQueryScriptsInMemory(t *testing.T) {
	t.Parallel()
	const planCount = 8
	var subjects []engine
	for i := range uint64(planCount) {
		subjects = append(subjects, newMemoryEngine(*seed+i))
	}
	reference := startReference(t)
	runScript(t, "testdata/schema.sql", reference, subjects...)
	for _, path := range listFiles(t, "testdata/queries/*.sql") {
		runScript(t, path, reference, subjects...)
	}
}
