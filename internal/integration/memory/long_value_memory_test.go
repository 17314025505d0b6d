package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestValuesThatAreLongerThanTheirStorageAreCharged(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE documents (id int PRIMARY KEY, body text); INSERT INTO documents VALUES (1, repeat('x', 1000000));
			CREATE TABLE padded (id int PRIMARY KEY, code char(1000000)); INSERT INTO padded SELECT i, 'a' FROM generate_series(1, 200) i;
			CREATE TABLE measurements (id int PRIMARY KEY CHECK (id > 0), samples numeric[]);
			INSERT INTO measurements SELECT 1, ARRAY(SELECT 1e-16000 FROM generate_series(1, 12500))`)
		// Each result has 200 MB, and the gateway's pool 161 MB.
		wideRow := "SELECT body" + strings.Repeat(", body", 199) + " FROM documents"
		for _, query := range []string{
			wideRow,
			"COPY (SELECT array_agg(code) FROM padded) TO STDOUT",
			"DECLARE codes CURSOR FOR SELECT array_agg(code) FROM padded; FETCH codes",
			"SELECT array_agg(code) FROM padded",
			"SELECT length(json_agg(code)::text) FROM padded",
			"SELECT cardinality(array_agg(code)::bpchar[]) FROM padded",
			"SELECT count(*) FROM measurements WHERE length(samples::text) > 0",
			"SELECT samples FROM measurements",
			"SELECT cardinality(percentile_disc(ARRAY(SELECT 1::float8 FROM generate_series(1, 200))) WITHIN GROUP (ORDER BY body)) FROM documents",
			"SELECT count(joined) FROM (SELECT string_agg(repeat('x', 10000), '') OVER (ORDER BY i) joined FROM generate_series(1, 200) i) running",
			"SELECT count(total) FROM (SELECT sum(1e130000) total FROM generate_series(1, 4000) i GROUP BY -i) totals",
		} {
			_, err := f.First.PgConn().Exec(t.Context(), query).ReadAll()
			assert.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err), "%.100s", query)
		}
		f.First.RequireError("SELECT array_agg(code::char(10000000)) FROM padded", sqlerror.ProgramLimitExceeded)
		_, err := f.First.Exec(t.Context(), "UPDATE measurements SET id = 0")
		assert.Contains(t, fmt.Sprintf("%#v", err), "Failing row contains (0, ...)")
		assert.Len(t, f.First.Run("SELECT array_agg(code) FROM padded WHERE id <= 10"), 10*len(`"",`)+10_000_001)
		assert.Len(t, f.First.Run("SELECT body"+strings.Repeat(", body", 19)+" FROM documents"), 20_000_019)
	})
}

func TestExplainIsChargedForEachUseOfAConstant(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		formatQuery := func(useCount int) string {
			return "EXPLAIN SELECT 1" + strings.Repeat(", body", useCount) + " FROM (SELECT '" + strings.Repeat("x", 500_000) + "'::text body) source"
		}
		_, err := f.First.Exec(t.Context(), formatQuery(400))
		assert.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
		assert.Greater(t, len(f.First.Run(formatQuery(4))), 2_000_000)
	})
}

func TestOneLongValueIsNotCopiedForEachOfItsUses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const useCount, valueBytes = 1000, 1_000_000
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE items (tenant text, id int, PRIMARY KEY (tenant, id))")
		var rows, calls []string
		for i := range useCount {
			rows, calls = append(rows, fmt.Sprintf("($1, %d)", i)), append(calls, fmt.Sprintf("length(max(coalesce(body, '%d')))", i))
		}
		for statement, expected := range map[string]sqlerror.Code{
			"INSERT INTO items VALUES " + strings.Join(rows, ", ") + " ON CONFLICT DO NOTHING": sqlerror.ProgramLimitExceeded,
			"SELECT " + strings.Join(calls, ", ") + " FROM unnest(ARRAY[$1::text]) body":       sqlerror.OutOfMemory,
		} {
			initialBytes := harness.ReadHeapStatistics().TotalAlloc
			_, err := f.First.Exec(t.Context(), statement, strings.Repeat("x", valueBytes))
			assert.Equal(t, expected, harness.GetCode(err))
			assert.Less(t, harness.ReadHeapStatistics().TotalAlloc-initialBytes, uint64(useCount*valueBytes/2), expected)
		}
	})
}

func TestWindowResultsNeedNotFitInMemoryTogether(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireResult(`SELECT sum(cardinality(recent)), sum(position) FROM (
			SELECT array_agg(repeat('x', 1000)) OVER (ORDER BY i / 3 ROWS 29 PRECEDING) recent, dense_rank() OVER (ORDER BY i / 3) position
			FROM generate_series(0, 8999) i) moving`, "269565|13504500")
	})
}
