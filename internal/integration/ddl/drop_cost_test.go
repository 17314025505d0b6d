package ddl_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// The test is not parallel, because it counts the allocations of the process.
func TestDropBindsEachDefaultOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
		createTable := func(name, columnType string, columnCount int) {
			columns := make([]string, columnCount)
			for i := range columns {
				columns[i] = fmt.Sprintf("c%d %s", i, columnType)
			}
			f.First.Run("CREATE TABLE " + name + " (" + strings.Join(columns, ", ") + ")")
		}
		createTable("kept", "int DEFAULT 1 + 2 + 3", 500)
		createTable("narrow", "serial", 1)
		createTable("wide", "serial", 50)
		countAllocations := func(sql string) uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			f.First.Run(sql)
			runtime.ReadMemStats(&after)
			return after.Mallocs - before.Mallocs
		}
		f.First.Run("BEGIN; SELECT FROM kept")
		require.Less(t, countAllocations("DROP TABLE wide"), 10*countAllocations("DROP TABLE narrow"))
	})
}
