package isolation_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/vector"
)

const (
	stagedRowCount    = 2*vector.BatchSize + 100
	stagingSettings   = "SET tessel.staging_threshold = 1; SET statement_timeout = '5s'"
	wholeUpdateFormat = "BEGIN ISOLATION LEVEL %s; UPDATE items SET fee = %s; COMMIT"
)

func createStagedItems(f harness.Fixture) {
	f.First.Run(fmt.Sprintf("CREATE TABLE items (id int PRIMARY KEY, balance int, fee int); INSERT INTO items SELECT generate_series(1, %d), 0, 0", stagedRowCount))
	f.First.Run("CREATE SEQUENCE attempts; " + stagingSettings)
	f.Second.Run(stagingSettings)
	delayLinks(f, "gateway-1", "", 5*time.Millisecond)
}

// startItemWriter keeps updating items on the second gateway, and skips the locked ones. stop returns the number of its commits.
func startItemWriter(t *testing.T, f harness.Fixture) (stop func() (commitCount int)) {
	const stride = vector.BatchSize + 7 // Successive items are in different batches of a statement.
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	commitCount := 0
	f.Second.Run("SET lock_timeout = 1")
	writer.Go(func() {
		for index := 0; timeutil.Sleep(ctx, time.Millisecond); index += stride {
			_, err := f.Second.Exec(t.Context(), "UPDATE items SET balance = abs(balance) + 1 WHERE id = $1", 1+index%stagedRowCount)
			if err == nil {
				commitCount++
			} else {
				assert.Equal(t, sqlerror.LockNotAvailable, harness.GetCode(err))
			}
		}
	})
	return func() int {
		cancel()
		writer.Wait()
		return commitCount
	}
}

func TestWholeStagedUpdateCommitsBesideAWriter(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createStagedItems(f)
		stop := startItemWriter(t, f)
		result := <-f.First.Send(fmt.Sprintf(wholeUpdateFormat, "REPEATABLE READ", "(SELECT nextval('attempts'))"))
		commitCount := stop()
		require.Equal(t, "COMMIT", result)
		f.First.RequireResult("SELECT sum(balance), count(DISTINCT fee), max(fee) BETWEEN 4 AND 6 FROM items", fmt.Sprint(commitCount, "|1|t"))
	})
}

func TestRerunWithoutStagingReportsALackOfMemoryAsAConflict(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const fee = "(SELECT length(repeat('x', CASE WHEN nextval('attempts') > 4 THEN 900000000 ELSE 1 END)))"
		createStagedItems(f)
		defer startItemWriter(t, f)()
		sql := fmt.Sprintf(wholeUpdateFormat, "REPEATABLE READ", fee)
		f.First.RequireError(sql, sqlerror.SerializationFailure)
		f.First.RequireResult("ROLLBACK; SELECT currval('attempts'), sum(fee) FROM items", "5|0")
		f.First.RequireError(sql, sqlerror.ProgramLimitExceeded)
		f.First.Run("ROLLBACK")
	})
}

func TestTwoWholeStagedUpdatesCommit(t *testing.T) {
	for _, secondLevel := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(secondLevel, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				createStagedItems(f)
				writer := harness.Client{Conn: f.Connect("gateway-2"), T: t}
				writer.Run(fmt.Sprintf("BEGIN; UPDATE items SET balance = 5 WHERE id = %d", stagedRowCount-10))
				first := f.First.Send(fmt.Sprintf(wholeUpdateFormat, "REPEATABLE READ", "fee + sign((SELECT nextval('attempts')))"))
				require.Equal(t, harness.WaitingResult, first.GetResult())
				second := f.Second.Send(fmt.Sprintf(wholeUpdateFormat, secondLevel, "fee + 1"))
				require.Equal(t, harness.WaitingResult, second.GetResult())
				writer.Run("COMMIT")
				require.Equal(t, []string{"COMMIT", "COMMIT"}, []string{<-first, <-second})
				f.First.RequireResult("SELECT sum(balance), min(fee), max(fee) FROM items", "5|2|2")
				f.First.RequireResult("SELECT currval('attempts') <= 3", "t") // All were staged, so the size does not matter.
				require.LessOrEqual(t, f.SumCounters()["tessel_sql_transaction_reruns_total"], 8.0)
			})
		})
	}
}

func TestRerunFailsOnlyForAWaitThatChangesItsRow(t *testing.T) {
	for end, expected := range map[string]string{"ROLLBACK": "2|305", "COMMIT": "3|310"} {
		t.Run(end, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				other := harness.Client{Conn: f.Connect("gateway-2"), T: t}
				f.Second.Run("CREATE SEQUENCE attempts; CREATE TABLE counts (id int PRIMARY KEY, amount int); INSERT INTO counts VALUES (1, 0)")
				f.Second.Run("BEGIN; UPDATE counts SET amount = 7 WHERE id = 1")
				other.Run("BEGIN; UPDATE accounts SET balance = 105 WHERE id = 3")
				whole := f.First.Send(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT nextval('attempts'); UPDATE counts SET amount = abs(amount);
					UPDATE accounts SET balance = abs(balance) + 5 WHERE id > 2; COMMIT`)
				require.Equal(t, harness.WaitingResult, whole.GetResult())
				f.Second.Run("COMMIT")
				require.Equal(t, harness.WaitingResult, whole.GetResult())
				other.Run(end)
				require.Equal(t, "COMMIT", whole.GetResult())
				f.First.RequireResult("SELECT currval('attempts'), sum(balance) FROM accounts", expected)
			})
		})
	}
}

const (
	stagedUpdate   = "SET tessel.staging_threshold = 1; BEGIN; UPDATE accounts SET balance = balance + 1"
	wholeMigration = "BEGIN; ALTER TABLE accounts ADD tier int; UPDATE accounts SET tier = 1 WHERE id = 2; COMMIT"
)

func TestMigrationFailsAtAStagedChangeAfterFewReruns(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(stagedUpdate)
		startTime := time.Now()
		f.Second.RequireError(wholeMigration, sqlerror.SerializationFailure)
		require.Less(t, time.Since(startTime), 4*time.Second)
		require.LessOrEqual(t, f.SumCounters()["tessel_sql_transaction_reruns_total"], 7.0)
		f.First.RequireResult("COMMIT; SELECT sum(balance) FROM accounts", "303")
	})
}

func TestMigrationOutlastsTheStagedChangeOfAFailedGateway(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(stagedUpdate)
		f.Crash("gateway-1")
		time.Sleep(time.Second)
		f.Second.Run(wholeMigration)
		f.Second.RequireResult("SELECT sum(balance), sum(tier) FROM accounts", "300|1")
	})
}
