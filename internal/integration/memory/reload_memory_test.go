package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/testcluster"
)

func TestLoadOfChildrenKeepsNoMemoryForTheRowsOfATruncatedOrLockedParent(t *testing.T) {
	const rowCount, batchRowCount = 4000, 100
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1, ConfigureNode: func(config *server.Config) {
			if strings.HasPrefix(config.Name, "gateway") {
				config.MemoryLimit = server.MinMemoryLimit
			}
		}})
		f.First.Run("CREATE TABLE parents (name text PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY, name text REFERENCES parents)")
		f.First.Run("SET tessel.staging_threshold = '64kB'")
		insertRows := func(prefix string) {
			for offset := 0; offset < rowCount; offset += batchRowCount {
				f.First.Run(fmt.Sprintf("%s i || repeat('x', 8000) FROM generate_series(%d, %d) i", prefix, offset+1, offset+batchRowCount))
			}
		}
		for _, reloadsParents := range []bool{true, false} {
			if reloadsParents {
				f.First.Run("BEGIN; TRUNCATE parents, children")
				insertRows("INSERT INTO parents SELECT")
			} else {
				f.First.Run("BEGIN; LOCK TABLE parents; TRUNCATE children")
			}
			insertRows("INSERT INTO children SELECT i,")
			f.First.RequireResult("COMMIT; SELECT count(*) FROM children", fmt.Sprint(rowCount))
		}
	})
}
