package ddl_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const createCards = `CREATE TABLE cards (id int PRIMARY KEY, email text, visits int, is_active bool, doubled int GENERATED ALWAYS AS (2 * visits) STORED);
	INSERT INTO cards SELECT i, 'User' || i, i % 7, i % 2 = 0 FROM generate_series(1, 2000) i`

var createComputedIndexes = []string{
	"CREATE UNIQUE INDEX by_email ON cards (lower(email)) INCLUDE (visits)",
	"CREATE INDEX active_visits ON cards (doubled) WHERE is_active",
	"CREATE INDEX frequent ON cards ((id + visits)) WHERE visits > 5",
}

func TestComputedIndexesCoverConcurrentWrites(t *testing.T) {
	harness.RunVerifyTest(t, 3, func(t *testing.T, f harness.Fixture) {
		f.First.Run(createCards)
		stop := f.KeepRunning(func(i int) string {
			return fmt.Sprintf(`UPDATE cards SET visits = visits + 3 WHERE id = %d; UPDATE cards SET is_active = NOT is_active, email = email || 'X' WHERE id = %d;
				DELETE FROM cards WHERE id = %d; INSERT INTO cards VALUES (%d, 'New%[4]d', 6, true)`, 1+i%5, 1+i%9, 100+i, 3000+i)
		})
		for _, sql := range createComputedIndexes {
			time.Sleep(time.Second)
			f.First.Run(sql)
		}
		time.Sleep(time.Second)
		stop()
		f.First.RequireResult("SELECT count(*) > 50, bool_and(doubled = 2 * visits) FROM cards WHERE id >= 3000 OR id < 10", "t|t")
		require.Contains(t, f.VerifyReplicas(false, sqlerror.SuccessfulCompletion), "4 indexes match their tables")
	})
}

func TestQueriesUseRestoredComputedIndexes(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run(createCards)
		for _, sql := range createComputedIndexes {
			source.First.Run(sql)
		}
		source.First.Run(harness.CreateBackup)
		target.First.Run(harness.RestoreBackup)
		restored := target.First
		restored.RequireError("INSERT INTO cards VALUES (0, 'USER7')", sqlerror.UniqueViolation)
		restored.RequireResult("UPDATE cards SET visits = visits + 50 WHERE id = 8 RETURNING doubled", "102")
		for indexName, condition := range map[string]string{
			"by_email": "lower(email) = 'user8'", "active_visits": "doubled = 102 AND is_active", "frequent": "id + visits = 59 AND visits > 5",
		} {
			require.Contains(t, restored.Run("EXPLAIN SELECT id FROM cards WHERE "+condition), indexName)
			restored.RequireResult("SELECT id FROM cards WHERE "+condition, "8")
		}
		require.NotContains(t, restored.Run("EXPLAIN SELECT id FROM cards WHERE doubled = 102"), "active_visits")
	})
}
