package sqltest

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var logicDirectory = flag.String("logic-directory", "testdata/logic", "directory of *.test files in the sqllogictest format")

// readLogicFile returns the SQL of the records that apply to PostgreSQL. Their
// expected results are not read: the reference server supplies them.
func readLogicFile(t *testing.T, path string) (statements []statement) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for record := range strings.SplitSeq(strings.ReplaceAll(string(text), "\r", ""), "\n\n") {
		record, _, _ = strings.Cut(record, "\n----")
		lines := strings.Split(strings.TrimSpace(record), "\n")
		header := slices.IndexFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, "statement ") || strings.HasPrefix(line, "query ")
		})
		if header >= 0 && !slices.ContainsFunc(lines[:header], excludesPostgreSQL) {
			statements = append(statements, statement{sql: strings.Join(lines[header+1:], "\n"), hasTies: !strings.Contains(lines[header], "nosort")})
		}
	}
	return statements
}

func excludesPostgreSQL(condition string) bool {
	return strings.HasPrefix(condition, "skipif postgresql") ||
		(strings.HasPrefix(condition, "onlyif ") && !strings.HasPrefix(condition, "onlyif postgresql"))
}

// runLogicFiles requires the same result for every record that PostgreSQL runs without an error.
func runLogicFiles(t *testing.T, newSubject func(*testing.T) engine) {
	for _, path := range listFiles(t, filepath.Join(*logicDirectory, "*.test")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			reference, subject := startReference(t), newSubject(t)
			comparedCount, differenceCount := 0, 0
			for _, s := range readLogicFile(t, path) {
				expected, actual := reference.execute(t.Context(), s), subject.execute(t.Context(), s)
				if expected.err != nil {
					continue
				}
				comparedCount++
				if difference := describeDifference(s, expected, actual); difference != "" {
					differenceCount++
					t.Error(difference)
				}
			}
			require.Positive(t, comparedCount)
			t.Logf("%d of %d records agree", comparedCount-differenceCount, comparedCount)
		})
	}
}

func TestLogicFilesInMemory(t *testing.T) {
	t.Parallel()
	runLogicFiles(t, func(*testing.T) engine { return newMemoryEngine(*seed) })
}
