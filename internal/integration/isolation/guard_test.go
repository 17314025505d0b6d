package isolation_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const rerunCounter = "tessel_sql_transaction_reruns_total"

// getPipelineResponses sends statements as one implicit transaction. It returns their command tags, up to an error's SQLSTATE and constraint.
func getPipelineResponses(c harness.Client, statements ...string) (responses []string) {
	batch := &pgconn.Batch{}
	for _, sql := range statements {
		batch.ExecParams(sql, nil, nil, nil, nil)
	}
	results, err := c.PgConn().ExecBatch(context.Background(), batch).ReadAll()
	for _, result := range results {
		if result.Err == nil {
			responses = append(responses, result.CommandTag.String())
		}
	}
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		responses = append(responses, strings.TrimSpace(serverError.Code+" "+serverError.ConstraintName))
	} else if err != nil {
		responses = append(responses, err.Error())
	}
	return responses
}

const (
	conditionSchema = `
		CREATE TABLE w (id int PRIMARY KEY, free int, checked bigint CHECK (checked BETWEEN 0 AND 12), exact numeric(6,2) CONSTRAINT credit_limit CHECK (-1.5 < exact AND id > 0));
		CREATE TABLE p (id int PRIMARY KEY, code int UNIQUE, note int CHECK (note < 6));
		CREATE INDEX ON p (note)`
	conditionRows = "DELETE FROM w; DELETE FROM p; INSERT INTO w VALUES (1, 5, 5, 5), (2, 2, 2, 2), (3, NULL, NULL, 'NaN')"
	conditionDump = "SELECT * FROM w ORDER BY id; SELECT * FROM p ORDER BY id; SELECT count(*) FROM p WHERE note = 1"
)

// conditionStatements has the placeholders {id}, {n} and {m}.
var conditionStatements = []string{
	"UPDATE w SET free = free - {n} WHERE id = {id} AND free >= {n}",
	"UPDATE w SET free = free - {n} WHERE id = {id} AND {m} < free",
	"UPDATE w SET free = free + {n} WHERE id = {id} AND free <= {m}",
	"UPDATE w SET free = free + {n} WHERE id = {id} AND free > {m} AND free < 9",
	"UPDATE w SET free = free - {n} WHERE id = {id} AND free >= {m}.5",
	"UPDATE w SET free = free - {n} WHERE id = {id} AND free >= nullif({m}, 2)",
	"UPDATE w SET free = free - {n} WHERE id = {id} AND free > -9223372036854775807",
	"UPDATE w SET free = free + 2147483640 + {n} WHERE id = {id} AND free >= {m}",
	"UPDATE w SET free = free - {n} WHERE id = {id} AND checked >= {m}",
	"UPDATE w SET free = free + ({n} - {m}) WHERE id = {id}",
	"UPDATE w SET checked = checked - {n} WHERE id = {id}",
	"UPDATE w SET checked = checked + {n} WHERE id = {id}",
	"UPDATE w SET checked = checked - ({n} - {m}), free = free + 1 WHERE id = {id} AND checked >= {m}",
	"UPDATE w SET exact = exact - {n}.5 WHERE id = {id}",
	"UPDATE w SET exact = exact + {n} WHERE id = {id} AND exact <= {m}.499",
	"UPDATE w SET exact = exact - 0.25 WHERE id = {id} AND exact > {m}",
	"UPDATE w SET free = {n}, checked = {m} WHERE id = {id}",
	"INSERT INTO p VALUES ({n}, {m}, {id})",
	"INSERT INTO p VALUES ({n}, {m}, {id}) ON CONFLICT DO NOTHING",
	"INSERT INTO p VALUES ({n}, nullif({m}, 1), {n}) ON CONFLICT (id) DO NOTHING",
	"INSERT INTO p VALUES ({n}, {m}, 1) ON CONFLICT (code) DO NOTHING",
	"INSERT INTO w VALUES ({id}, {n}, {m}, 0) ON CONFLICT DO NOTHING",
	"DELETE FROM p WHERE id = {n}",
}

func TestPipelinesWithConditionsMatchPostgres(t *testing.T) {
	t.Parallel()
	getPipelineResponsess := func(connection harness.Client) (transcript []string) {
		connection.Run(conditionSchema)
		random := rand.New(rand.NewPCG(1, 0))
		for i := range 600 {
			if i%6 == 0 {
				connection.Run(conditionRows)
			}
			statements := make([]string, 1+random.IntN(4))
			for j := range statements {
				statements[j] = strings.NewReplacer("{id}", fmt.Sprint(1+random.IntN(4)), "{n}", fmt.Sprint(random.IntN(7)), "{m}", fmt.Sprint(random.IntN(7))).
					Replace(conditionStatements[random.IntN(len(conditionStatements))])
			}
			transcript = append(transcript, fmt.Sprintf("%q -> %q\n%s", statements, getPipelineResponses(connection, statements...), connection.Run(conditionDump)))
		}
		return transcript
	}
	reference := harness.Client{Conn: pgtest.Start(t).Connect(t), T: t}
	expected := getPipelineResponsess(reference)
	synctest.Test(t, func(t *testing.T) {
		for i, actual := range getPipelineResponsess(harness.StartFixture(t, testcluster.Options{MetaCount: 1}).First) {
			require.Equal(t, expected[i], actual, "after\n%s", expected[max(i-1, 0)])
		}
	})
}

const guardedDebit = "UPDATE accounts SET balance = balance - %[1]d WHERE id = 1 AND balance >= %[1]d"

func TestGuardMeetsARowLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; UPDATE accounts SET balance = 10 WHERE id = 1")
		require.Equal(t, "UPDATE 0", f.Second.Send(fmt.Sprintf(guardedDebit, 101)).GetResult(), "it is false in the snapshot")
		large, small := f.Second.Send(fmt.Sprintf(guardedDebit, 50)), harness.Client{Conn: f.Connect("gateway-2"), T: t}.Send(fmt.Sprintf(guardedDebit, 10))
		require.Equal(t, harness.WaitingResult, large.GetResult())
		f.First.Run("COMMIT")
		require.Equal(t, []string{"UPDATE 0", "UPDATE 1"}, []string{large.GetResult(), small.GetResult()})
	})
}

func TestPipelineWithManyFalseGuardsCommits(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const rowCount = 300
		f.First.Run(fmt.Sprintf("TRUNCATE accounts; INSERT INTO accounts SELECT i, i %% 2 FROM generate_series(1, %d) i", rowCount))
		var statements, expected []string
		for id := 1; id <= rowCount; id++ {
			statements = append(statements, fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d AND balance >= 1", id))
			expected = append(expected, fmt.Sprint("UPDATE ", id%2))
		}
		require.Equal(t, expected, getPipelineResponses(f.First, statements...))
		f.Second.RequireResult(harness.SumBalances, "0")
	})
}

// PostgreSQL also evaluates the constraints on the snapshot's row before it waits.
func TestViolationInTheSnapshotWaitsForNoRowLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD CHECK (balance >= 0)")
		f.First.Run("BEGIN; UPDATE accounts SET balance = 1000 WHERE id = 1")
		require.Contains(t, f.Second.Send("UPDATE accounts SET balance = balance - 101 WHERE id = 1").GetResult(), string(sqlerror.CheckViolation))
	})
}

func TestRefusedAndContendedPipelinesWaitForNoRowLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const workerCount, rowLockWaitCounter = 24, "tessel_store_row_lock_waits_total"
		f.First.Run("ALTER TABLE accounts ADD CHECK (balance >= 0)")
		statements := []string{
			"UPDATE accounts SET balance = balance - 101 WHERE id = 1", "UPDATE accounts SET balance = balance - 60 WHERE id = 1",
			"INSERT INTO accounts (id, balance) VALUES (2, 0)",
		}
		initialWaitCount := f.SumCounters()[rowLockWaitCounter]
		var commitCount atomic.Int64
		runWorkers(f, workerCount, func(index int, connection harness.Client) {
			if responses := getPipelineResponses(connection, statements[index%len(statements)]); responses[0] == "UPDATE 1" {
				commitCount.Add(1)
			} else {
				assert.Equal(t, []string{"23514", "23514", "23505"}[index%len(statements)], responses[0][:5])
			}
		})
		require.EqualValues(t, 1, commitCount.Load())
		f.First.RequireResult(harness.ReadBalance, "40")
		require.Equal(t, initialWaitCount, f.SumCounters()[rowLockWaitCounter])

		// A statement that may overflow reads its row under a lock if it is retried, so these may wait.
		runWorkers(f, workerCount, func(_ int, connection harness.Client) {
			assert.Equal(t, "22003", getPipelineResponses(connection, "UPDATE accounts SET balance = balance + 9223372036854775807 WHERE id = 1")[0][:5])
		})
		f.First.RequireResult(harness.ReadBalance, "40")
	})
}

// K34: a second rerun locked the rows of the earlier statements, which refused the commits of their other writers.
func TestPipelineWithOneRefusedKeyFailsAfterOneRerun(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const credit, overdraft, duplicate = "UPDATE accounts SET balance = balance + 1 WHERE id = 2", "UPDATE accounts SET balance = balance - 101 WHERE id = 1",
			"INSERT INTO accounts (id, balance) VALUES (1, 0)"
		f.First.Run("ALTER TABLE accounts ADD CONSTRAINT covered CHECK (balance >= 0)")
		for refused, expected := range map[string]string{overdraft: "23514 covered", duplicate: "23505 accounts_pkey"} {
			initialRerunCount := f.SumCounters()[rerunCounter]
			require.Equal(t, []string{"UPDATE 1", expected}, getPipelineResponses(f.First, credit, refused))
			require.Equal(t, initialRerunCount+1, f.SumCounters()[rerunCounter])
		}
		// With two refused keys, the first statement fails.
		require.Equal(t, []string{"23505 accounts_pkey"}, getPipelineResponses(f.First, "INSERT INTO accounts (id, balance) VALUES (2, 0)", overdraft))
		require.Equal(t, []string{"23514 covered"}, getPipelineResponses(f.First, overdraft, "INSERT INTO accounts (id, balance) VALUES (2, 0)"))
	})
}

func TestCreditCommutesUnderACheck(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD CHECK (balance >= 0)")
		f.First.Run("BEGIN; " + harness.AddToBalance)
		f.Second.Run("BEGIN")
		require.Equal(t, "UPDATE 1", f.Second.Send(harness.AddToBalance).GetResult())
		f.Second.Run("COMMIT")
		f.First.RequireResult("COMMIT; "+harness.ReadBalance, "102")
		f.First.RequireError("BEGIN; UPDATE accounts SET balance = balance - 103 WHERE id = 1", sqlerror.CheckViolation)
	})
}

func TestUnguardedDebitCommitsBesideGuardedOnes(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("UPDATE accounts SET balance = 100000 WHERE id = 1")
		var debitCount atomic.Int64
		runWorkers(f, 20, func(index int, connection harness.Client) {
			if index == 0 {
				time.Sleep(20 * time.Millisecond)
				assert.Equal(t, []string{"UPDATE 1"}, getPipelineResponses(connection, "UPDATE accounts SET balance = balance - 100000 WHERE id = 1"))
				return
			}
			for connection.Run(fmt.Sprintf(guardedDebit, 1)) == "UPDATE 1" {
				debitCount.Add(1)
			}
		})
		require.Less(t, debitCount.Load(), int64(10000), "the unguarded debit has starved")
		f.First.RequireResult(harness.ReadBalance, fmt.Sprint(-debitCount.Load()))
	})
}

func TestRefusedDebitLeavesOthersOnTheFastPath(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const workerCount, debitCount = 40, 50
		f.First.Run("ALTER TABLE accounts ADD CHECK (balance >= 0)")
		f.First.Run("UPDATE accounts SET balance = 100000 WHERE id = 1")
		initialRerunCount := f.SumCounters()[rerunCounter]
		runWorkers(f, workerCount, func(index int, connection harness.Client) {
			for i := range debitCount {
				if index == 0 && i == 3 {
					connection.RequireError("UPDATE accounts SET balance = balance - 100001 WHERE id = 1", sqlerror.CheckViolation)
				}
				connection.RequireResult(fmt.Sprintf(guardedDebit, 1), "UPDATE 1")
			}
		})
		require.LessOrEqual(t, f.SumCounters()[rerunCounter]-initialRerunCount, float64(2*workerCount))
		f.First.RequireResult(harness.ReadBalance, fmt.Sprint(100000-workerCount*debitCount))
	})
}

// debitOutcomes holds the amounts of transactions by their IDs in the table movements.
type debitOutcomes struct {
	mutex              sync.Mutex
	committed, unknown map[int]int
	refusedCount       int
}

func (o *debitOutcomes) record(t *testing.T, id, amount int, responses []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch last := responses[len(responses)-1]; {
	case last == "INSERT 0 1":
		o.committed[id] = amount
	case strings.HasPrefix(last, string(sqlerror.CheckViolation)):
		o.refusedCount++
	case last == "40003":
		o.unknown[id] = amount
	default:
		assert.Equal(t, string(sqlerror.SerializationFailure), last)
	}
}

func TestGuardedDebitsOfOneAccountNeverOverdrawUnderFaults(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const workerCount, transactionCount, openingBalance, minFaultCount = 100, 40, 3000, 3
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(harness.AccountsSchema + fmt.Sprintf(`; UPDATE accounts SET balance = %d WHERE id = 1; ALTER TABLE accounts ADD CHECK (balance >= 0);
			CREATE TABLE movements (id int PRIMARY KEY, amount int)`, openingBalance))
		f.First.Run("CALL tessel.split_at('movements', 1000); CALL tessel.scatter('movements')")
		outcomes := debitOutcomes{committed: map[int]int{}, unknown: map[int]int{}}
		var background sync.WaitGroup
		var finishedCount, faultCount atomic.Int64
		isRunning := func() bool {
			return finishedCount.Load() < workerCount*transactionCount || faultCount.Load() < minFaultCount
		}
		background.Go(func() {
			for ; isRunning(); time.Sleep(time.Millisecond) {
				if finishedCount.Load() < (faultCount.Load()+1)*workerCount*transactionCount/7 {
					continue
				}
				if leader := f.Second.Run("SELECT leader_node " + firstRegion); faultCount.Add(1)%2 == 0 {
					f.Isolate(leader)
					time.Sleep(2 * time.Second)
					f.Network.Heal()
				} else {
					f.Crash(leader)
					f.Restart(leader)
				}
			}
		})
		background.Go(func() {
			for ; isRunning(); time.Sleep(5 * time.Millisecond) {
				f.First.RequireResult(
					"SELECT balance >= 0, balance - (SELECT coalesce(sum(amount), 0) FROM movements) FROM accounts WHERE id = 1", fmt.Sprint("t|", openingBalance))
			}
		})
		runWorkers(f, workerCount, func(index int, connection harness.Client) {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			// A worker that has finished its transactions before the last required fault runs further ones.
			for i := 0; i < transactionCount || faultCount.Load() < minFaultCount; i++ {
				id := (i/transactionCount*workerCount+index)*transactionCount + i%transactionCount
				amount := []int{-5, -3, -2, -1, 6}[random.IntN(5)]
				outcomes.record(t, id, amount, getPipelineResponses(connection,
					fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE id = 1", amount),
					fmt.Sprintf("INSERT INTO movements VALUES (%d, %d)", id, amount)))
				finishedCount.Add(1)
			}
		})
		background.Wait()

		stored := map[int]int{}
		var id, amount int
		rows, _ := f.First.Query(t.Context(), "SELECT id, amount FROM movements")
		_, err := pgx.ForEachRow(rows, []any{&id, &amount}, func() error {
			if _, isUnknown := outcomes.unknown[id]; !isUnknown {
				stored[id] = amount
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, outcomes.committed, stored)
		f.First.RequireResult("SELECT balance >= 0, balance - (SELECT sum(amount) FROM movements) FROM accounts WHERE id = 1", fmt.Sprint("t|", openingBalance))
		t.Logf("%d committed, %d refused, %d unknown, %d faults", len(stored), outcomes.refusedCount, len(outcomes.unknown), faultCount.Load())
		require.Greater(t, outcomes.refusedCount, 100)
		require.GreaterOrEqual(t, faultCount.Load(), int64(minFaultCount))
	})
}

func TestConditionsAndIndexesAddNoRoundTrip(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const delay = 10 * time.Millisecond
		f.First.Run(`CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0)); INSERT INTO wallets VALUES (1, 100), (2, 0);
			CREATE TABLE payments (key int PRIMARY KEY, reference int UNIQUE, payee int); CREATE INDEX ON payments (payee)`)
		f.Network.SetDelay(func(string, string) time.Duration { return delay })
		measureFastest := func(statements ...string) time.Duration {
			var durations []time.Duration
			for key := range 10 {
				batch := &pgx.Batch{}
				for _, sql := range statements {
					batch.Queue(sql, 10+key)
				}
				start := time.Now()
				require.NoError(t, f.First.SendBatch(t.Context(), batch).Close())
				durations = append(durations, time.Since(start))
			}
			return slices.Min(durations)
		}
		plain := measureFastest("INSERT INTO accounts VALUES ($1, 0)", "UPDATE accounts SET balance = balance + $1 WHERE id = 1")
		guarded := measureFastest(
			"INSERT INTO payments VALUES ($1, $1, 2) ON CONFLICT DO NOTHING",
			"UPDATE wallets SET balance = balance - 1 WHERE id = 1 AND balance >= $1",
			"UPDATE wallets SET balance = balance + $1 WHERE id = 2")
		require.Less(t, guarded, plain+delay)
		f.First.RequireResult("SELECT count(*) FROM payments WHERE payee = 2; SELECT balance FROM wallets ORDER BY id", "10\n90\n145")
	})
}

func TestConcurrentIdempotencyKeysAreInsertedOnce(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const keyCount = 30
		f.First.Run("CREATE TABLE payments (worker int, key int UNIQUE)")
		var insertCount atomic.Int64
		runWorkers(f, 10, func(index int, connection harness.Client) {
			for key := range keyCount {
				responses := getPipelineResponses(connection, fmt.Sprintf("INSERT INTO payments VALUES (%d, %d) ON CONFLICT DO NOTHING", index, key), harness.AddToBalance)
				if responses[0] == "INSERT 0 1" {
					insertCount.Add(1)
				} else {
					assert.Equal(t, []string{"INSERT 0 0", "UPDATE 1"}, responses)
				}
			}
		})
		require.Equal(t, int64(keyCount), insertCount.Load())
		f.First.RequireResult("SELECT count(*) FROM payments; "+harness.ReadBalance, fmt.Sprintf("%d\n%d", keyCount, 100+10*keyCount))
	})
}
