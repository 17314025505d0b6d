package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestJoinThatRepeatsALongValueReturnsItInPages(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE facts (id int PRIMARY KEY); INSERT INTO facts SELECT generate_series(1, 20000);
			CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT i, repeat(i::text, 200000) FROM generate_series(0, 1) i`)
		// The result has 4 GB, and a node's limit is 256 MiB.
		f.First.Run("ANALYZE; BEGIN; DECLARE bodies CURSOR FOR SELECT body FROM facts JOIN documents ON documents.id = facts.id % 2")
		f.First.Run("MOVE 100 IN bodies")
		require.Len(t, f.First.Run("FETCH 1 FROM bodies"), 200000)
	})
}

func TestLookUpOfLongRowsReadsThemInParts(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const rowCount = 40
		f.First.Run("CREATE TABLE documents (id int PRIMARY KEY, body text)")
		ids := make([]string, rowCount)
		for i := range ids {
			ids[i] = fmt.Sprint(i)
			f.First.Run(fmt.Sprintf("INSERT INTO documents VALUES (%d, repeat('x', 1000000 + %[1]d))", i))
		}
		f.First.RequireResult("SELECT count(*), sum(length(body) - id) FROM documents WHERE id IN ("+strings.Join(ids, ",")+")", "40|40000000")
	})
}

func TestOpenCursorsExhaustThePoolUntilTheyAreClosed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 3000) i")
		f.First.Run("BEGIN")
		var err error
		for i := 0; i < 100 && err == nil; i++ {
			_, err = f.First.Exec(t.Context(), fmt.Sprintf("DECLARE c%d CURSOR FOR SELECT * FROM documents; MOVE 1 IN c%[1]d", i))
		}
		require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
		f.First.Run("ROLLBACK")
		f.First.RequireResult("SELECT count(*) FROM (SELECT * FROM documents OFFSET 1) rest WHERE body > ''", "2999")
	})
}

func TestStatementThatThePoolCannotHoldIsRefusedBeforeItIsParsed(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		newQuery := func(valueCount int) string {
			return "SELECT count(*) FROM accounts WHERE id IN (" + strings.Repeat("1,", valueCount) + "2)"
		}
		f.First.RequireError(newQuery(1_000_000), sqlerror.OutOfMemory)
		f.First.RequireResult(newQuery(10_000), "2")
		// A long literal is one token.
		f.First.RequireResult("SELECT length('"+strings.Repeat("1,", 1_000_000)+"')", "2000000")
	})
}

func TestMessageThatThePoolCannotHoldFailsOnlyItsStatement(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		value := strings.Repeat("x", 50<<20)
		_, err := f.First.Exec(t.Context(), "SELECT length($1::text)", value)
		require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
		f.First.RequireError("SELECT '"+value+"'", sqlerror.OutOfMemory)
		f.First.RequireResult("SELECT 1", "1")
	})
}

func TestPreparedStatementsHoldMemoryUntilTheyAreClosed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// Each statement retains its text of 8 MB, of a pool of 161 MB.
		query := "SELECT /*" + strings.Repeat("x", 8_000_000) + "*/ 1"
		var err error
		for i := 0; i < 20 && err == nil; i++ {
			_, err = f.First.Prepare(t.Context(), fmt.Sprint("statement_", i), query)
		}
		require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
		f.First.Run("DEALLOCATE ALL")
		f.First.RequireResult(query, "1")
	})
}

func TestRetainedSyntaxTreeHoldsMemoryUntilItIsClosed(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// The tree is estimated at 8 MB, and the text has 1 MB.
		_, err := f.First.Prepare(t.Context(), "statement", "SELECT /*"+strings.Repeat("x", 1_000_000)+"*/ 1")
		require.NoError(t, err)
		require.Greater(t, f.SumGauge("tessel_memory_pool_used_bytes"), 7e6)
		f.First.Run("DEALLOCATE ALL")
		require.Less(t, f.SumGauge("tessel_memory_pool_used_bytes"), 4e6)
	})
}

func TestCallsReportTheirWorkingMemoryBeforeTheyAllocateIt(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE lists (id int PRIMARY KEY, list int[] CHECK (cardinality(list) > 0))")
		for _, call := range []string{
			"string_to_array(repeat('1', %d), NULL)::int[]", "regexp_split_to_array(repeat('1', %d), '')::int[]",
			"('{' || repeat('1,', %d - 1) || '1}')::int[]", "ARRAY[jsonb_array_length(('[' || repeat('1,', %d) || '1]')::jsonb)]",
		} {
			f.First.RequireError("SELECT "+fmt.Sprintf(call, 5_000_000), sqlerror.OutOfMemory)
			f.First.RequireError("INSERT INTO lists VALUES (1, "+fmt.Sprintf(call, 5_000_000)+")", sqlerror.OutOfMemory)
			f.First.RequireResult("SELECT cardinality("+fmt.Sprintf(call, 100_000)+") > 0", "t")
		}
	})
}

func TestLongExpressionsRunOnAFewRowsAtATime(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("INSERT INTO accounts SELECT i, i FROM generate_series(4, 5000) i")
		var branches, terms []string
		for i := range 2000 {
			branches, terms = append(branches, fmt.Sprintf("WHEN id = %d THEN id + 1", 2*i)), append(terms, fmt.Sprintf("%d - id", 4*i))
		}
		for _, source := range []string{"accounts", "generate_series(1, 5000) series (id)"} {
			f.First.RequireResult(fmt.Sprintf("SELECT count(c), sum(c) FROM (SELECT CASE %s END c FROM %s) cases", strings.Join(branches, " "), source), "1999|3999999")
			f.First.RequireResult(fmt.Sprintf("SELECT count(*), sum(id) FROM %s WHERE id > 10 AND id IN (%s)", source, strings.Join(terms, ",")), "1994|3997970")
		}
	})
}

func TestEmptyRegionsHaveOneSegmentFile(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		// A store that has served a scan builds the segments of all its regions.
		countFiles := func() (maxCount int) {
			for _, store := range f.ListNames("store") {
				names, err := f.GetDisk(store).List("/data/segments")
				require.NoError(t, err)
				maxCount = max(maxCount, len(names))
			}
			return maxCount
		}
		f.First.Run("CALL tessel.presplit('accounts', 5, 10, 1000)")
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "300")
		time.Sleep(5 * time.Second)
		f.WaitUntil("the regions have one segment", func() bool { return countFiles() == 1 })
	})
}

func TestCustomSettingsExhaustThePoolOfTheirSessionOnly(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		setValues := func(getName func(index int) string) (err error) {
			for i := 0; i < 20 && err == nil; i++ {
				_, err = f.First.Exec(t.Context(), "SELECT octet_length(set_config($1, repeat('x', 10000000), false))", getName(i))
			}
			return err
		}
		require.NoError(t, setValues(func(int) string { return "app.value" }))
		require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(setValues(func(index int) string { return fmt.Sprint("app.value", index) })))
		harness.Client{Conn: f.Connect("gateway-1"), T: t}.RequireResult("SELECT balance FROM accounts WHERE id = 1", "100")
		f.First.Run("DISCARD ALL")
		require.NoError(t, setValues(func(int) string { return "app.value" }))
	})
}

func TestEndOfTransactionNeedsNoMemoryForItsSettings(t *testing.T) {
	for statement, expectedBalance := range map[string]string{"COMMIT AND CHAIN": "7", "ROLLBACK AND CHAIN": "100", "ROLLBACK TO first": "100"} {
		t.Run(statement, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN; SAVEPOINT first; UPDATE accounts SET balance = 7 WHERE id = 1")
				f.First.Run("SELECT octet_length(set_config('app.value', repeat('x', 10000000), true))")
				for _, sizeBytes := range []int{3_000_000, 500_000} {
					var err error
					for err == nil {
						_, err = f.Connect("gateway-1").Exec(t.Context(), "SET app.value = '"+strings.Repeat("x", sizeBytes)+"'")
					}
					require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
				}
				f.First.Run(statement)
				f.First.RequireResult("SELECT balance FROM accounts WHERE id = 1", expectedBalance)
			})
		})
	}
}

func TestPlanningIsChargedForTheViewsThatItExpands(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE VIEW terms AS SELECT '" + strings.Repeat("x", 1<<20) + "'::text AS body")
		f.First.RequireError("SELECT 1 FROM terms"+strings.Repeat(" UNION SELECT 1 FROM terms", 30), sqlerror.OutOfMemory)
		// Each plan displaces an earlier one.
		for i := range 6 {
			f.First.RequireResult(fmt.Sprintf("SELECT %d FROM terms", i%3), fmt.Sprint(i%3))
		}
	})
}

func TestShortInputsWithHugeResultsAreRefused(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("SELECT ('[' || repeat('1e-16000,', 2000) || '1]')::jsonb IS NULL", sqlerror.ProgramLimitExceeded)
		f.First.RequireError("SELECT length(concat_ws(repeat('x', 1000000)"+strings.Repeat(", 1", 80)+"))", sqlerror.ProgramLimitExceeded)
		f.First.RequireError("SELECT ('accounts' || repeat(' ', 100000))::regclass", sqlerror.InvalidName)
		f.First.Run("CREATE TABLE names (name text PRIMARY KEY)")
		f.First.RequireError("CALL tessel.split_at('names', repeat('x', 10000))", sqlerror.ProgramLimitExceeded)
	})
}

func TestWideDefaultKeepsItsTableOutOfSegments(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD COLUMN terms text[] DEFAULT '{" + strings.Repeat("x", 48<<10) + "}'")
		f.First.RequireResult("SELECT sum(balance), sum(length(terms[1])) FROM accounts", "300|147456")
		time.Sleep(5 * time.Second)
		builtRowCount, isPresent := f.SumCounters()["tessel_segment_built_rows_total"]
		require.True(t, isPresent)
		require.Zero(t, builtRowCount)
	})
}

func TestTransactionThatAStoreCannotHoldIsRolledBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
		f.EditConfig("store-1", func(config *server.Config) { config.MemoryLimit = 128 << 20 })
		f.Restart("store-1")
		f.First.Run("CREATE TABLE documents (id int PRIMARY KEY, body text)")
		f.First.Run("SET tessel.staging_threshold = '1GB'") // Staged rows need no memory on the store.
		f.First.RequireError("INSERT INTO documents SELECT i, repeat('x', 500000) FROM generate_series(1, 150) i", sqlerror.OutOfMemory)
		f.First.RequireResult("INSERT INTO documents SELECT i, repeat('x', 500000) FROM generate_series(1, 10) i", "INSERT 0 10")
		f.Second.RequireResult("SELECT count(*) FROM documents", "10")

		f.Second.RequireResult("INSERT INTO documents SELECT i, repeat('x', 500000) FROM generate_series(11, 160) i", "INSERT 0 150")
		f.First.RequireError("UPDATE documents SET body = repeat('y', 500000)", sqlerror.OutOfMemory)
		f.First.RequireResult("SELECT count(*) FROM documents WHERE body LIKE 'x%'", "160")
		f.Second.RequireResult("UPDATE documents SET body = repeat('y', 500000)", "UPDATE 160")
	})
}
