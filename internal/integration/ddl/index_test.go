package ddl_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
	"tessel/internal/types"
)

// startItemWriters changes random rows of items through both gateways, until the returned function is called.
func startItemWriters(t *testing.T, f harness.Fixture, rowCount int) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for i := range 4 {
		connection, random := f.Connect(fmt.Sprintf("gateway-%d", i%2+1)), rand.New(rand.NewPCG(1, uint64(i)))
		group.Go(func() error {
			for step := 0; ctx.Err() == nil; step++ {
				id, unusedCode := random.IntN(rowCount), rowCount+4*step+i
				sql := []string{
					fmt.Sprintf("UPDATE items SET kind = kind + 1 WHERE id = %d", id),
					fmt.Sprintf("UPDATE items SET kind = NULL, code = %d WHERE id = %d", unusedCode, id),
					fmt.Sprintf("DELETE FROM items WHERE id = %d", id),
					fmt.Sprintf("INSERT INTO items VALUES (%d, 0, %d)", unusedCode, unusedCode),
				}[random.IntN(4)]
				if _, err := connection.Exec(t.Context(), sql); err != nil {
					return fmt.Errorf("%s: %w", sql, err)
				}
			}
			return nil
		})
	}
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

func TestIndexesBuiltUnderLoadAgreeWithTheTable(t *testing.T) {
	// The larger table has several runs of entries.
	for _, rowCount := range []int{300, 35_000} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) { checkBuildsUnderLoad(t, rowCount) })
	}
}

func checkBuildsUnderLoad(t *testing.T, rowCount int) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(fmt.Sprintf(`CREATE TABLE items (id int PRIMARY KEY, kind int, code int);
			INSERT INTO items SELECT i, i %% 7, i FROM generate_series(0, %d) i`, rowCount-1))
		f.First.Run("CALL tessel.split_at('items', 100); CALL tessel.split_at('items', 200)")
		// The delay makes commits overlap the steps of the builds.
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		stopWriters := startItemWriters(t, f, rowCount)
		f.First.Run("CREATE INDEX by_kind ON items (kind)")
		f.First.Run("ALTER TABLE items ADD UNIQUE (code)")
		time.Sleep(100 * time.Millisecond)
		stopWriters()

		for column, indexName := range map[string]string{"kind": "by_kind", "code": "items_code_key"} {
			const query = "SELECT id, %s FROM items WHERE %s >= 0 ORDER BY id"
			indexQuery := fmt.Sprintf(query, column, column)
			require.Contains(t, f.Second.Run("EXPLAIN "+indexQuery), indexName)
			f.Second.RequireResult(indexQuery, f.Second.Run(fmt.Sprintf(query, column, column+" + 0")))
		}
	})
}

// The writer has checked the catalog and holds its lock when the index is created.
func TestBuildWaitsForACommitThatPredatesTheIndex(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		table := &schema.Table{ID: keys.FirstUserTableID, PrimaryKey: []int{0}}
		table.AddColumn(schema.Column{Type: types.Int8})
		table.AddColumn(schema.Column{Type: types.Int8})
		codec, row := rowcodec.New(table), []types.Datum{types.NewInt(4), types.NewInt(7)}
		transaction, err := f.Transactions.Begin(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.Put(codec.AppendKey(nil, row), codec.AppendValue(nil, row)))
		var group errgroup.Group
		_, err = transaction.Commit(t.Context(), func(context.Context, protocol.Timestamp) error {
			group.Go(func() error {
				_, err := f.First.Exec(t.Context(), "CREATE INDEX ON accounts (balance)")
				return err
			})
			time.Sleep(timeouts.CommitCheckValidity - 10*time.Millisecond) // A later commit would repeat this check.
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, group.Wait())
		f.Second.RequireResult("SELECT id FROM accounts WHERE balance = 7", "4")
	})
}

func TestFailedBuildLeavesNoIndex(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("CREATE UNIQUE INDEX ON accounts (balance)", sqlerror.UniqueViolation)
		f.Second.RequireResult("SELECT indexname FROM pg_indexes", "accounts_pkey")
		f.Second.RequireError("BEGIN; ALTER TABLE accounts ADD CHECK (balance > 100)", sqlerror.CheckViolation)
	})
}

func TestFailedAlterTableChangesNothing(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD CONSTRAINT positive CHECK (balance > 0)")
		const describe = "SELECT * FROM accounts ORDER BY id; SELECT conname FROM pg_constraint ORDER BY 1"
		expected := f.Second.Run(describe)
		for actions, code := range map[string]sqlerror.Code{
			"ADD note text NOT NULL":                               sqlerror.NotNullViolation,
			"ADD code int DEFAULT 1 UNIQUE":                        sqlerror.UniqueViolation,
			"ADD note text, ADD fee int DEFAULT 0 CHECK (fee > 0)": sqlerror.CheckViolation,
			"DROP balance, ADD CHECK (id > 1)":                     sqlerror.FeatureNotSupported,
			"DROP CONSTRAINT positive, ADD CHECK (balance > 100)":  sqlerror.FeatureNotSupported,
		} {
			f.First.RequireError("ALTER TABLE accounts "+actions, code)
			f.Second.RequireResult(describe, expected)
		}
		f.First.Run("CREATE TABLE later (a int, b int); ALTER TABLE later DROP b, ADD CHECK (a > 0)")
	})
}

func TestConcurrentWritesOfOneUniqueValue(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1, 'a')")
		f.First.Run("BEGIN; UPDATE users SET email = 'b' WHERE id = 1")
		require.Equal(t, "error 23505", f.RunBesideLockHolder("INSERT INTO users VALUES (2, 'b')"))
		f.First.Run("BEGIN; UPDATE users SET email = 'c' WHERE id = 1")
		f.RunPastRowLocks("INSERT INTO users VALUES (2, 'c')")
		f.First.RequireError("COMMIT", sqlerror.UniqueViolation)
	})
}

// The tables have the same rows, and only one has indexes.
func TestIndexScansAgreeWithTableScans(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE plain (id int PRIMARY KEY, a int, b text, c numeric, d int);
			CREATE TABLE indexed (id int PRIMARY KEY, a int, b text, c numeric, d int UNIQUE);
			CREATE INDEX ON indexed (a, b); CREATE INDEX ON indexed (c); CREATE UNIQUE INDEX ON indexed (b, d, id)`)
		random := rand.New(rand.NewPCG(1, 2))
		choose := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		drawValue := func() string { return choose("'0'", "'1'", "'2'", "'3'", "'4'", "NULL") }
		drawCondition := func() string {
			return choose("id", "a", "a", "b", "c", "d") + choose(" = "+drawValue(), " = "+drawValue(), " < "+drawValue(), " >= "+drawValue(),
				" IS NULL", " IN ("+drawValue()+", "+drawValue()+")", " BETWEEN "+drawValue()+" AND "+drawValue())
		}
		runOnBoth := func(sql string) {
			f.First.RequireResult(strings.ReplaceAll(sql, "plain", "indexed"), f.First.Run(sql))
		}
		for id := range 600 {
			filter := drawCondition() + choose("", " AND "+drawCondition(), " AND "+drawCondition(), " OR "+drawCondition())
			if id < 100 {
				runOnBoth(fmt.Sprintf("INSERT INTO plain VALUES (%d, %s, %s, %s, %s)", id, drawValue(), drawValue(), drawValue(), choose("NULL", fmt.Sprint(id))))
			} else if id%10 == 0 {
				runOnBoth(fmt.Sprintf("UPDATE plain SET %s = %s WHERE id %% 5 = %d AND (%s)", choose("a", "b", "c"), drawValue(), id/10%5, filter))
			}
			order := choose("a", "b", "c", "d") + choose("", " DESC", " NULLS FIRST") + ", id" + choose("", " DESC")
			runOnBoth(fmt.Sprintf("SELECT %s FROM plain WHERE %s ORDER BY %s%s", choose("*", "id", "id, a, b", "c"), filter, order, choose("", " LIMIT 3")))
		}
	})
}

// interruptBuild starts sql on the first gateway, and calls interrupt once the second sees the unfinished
// index or constraint. The returned function waits for the statement.
func interruptBuild(t *testing.T, f harness.Fixture, sql string, interrupt func(name string)) (waitForBuild func() error) {
	f.First.Run("CREATE TABLE items (id int PRIMARY KEY, kind int, code int); INSERT INTO items SELECT i, i % 7, i FROM generate_series(0, 299) i")
	f.Network.SetDelay(func(from, _ string) time.Duration {
		if from == "gateway-1" {
			return 20 * time.Millisecond
		}
		return 0
	})
	var build errgroup.Group
	build.Go(func() error {
		_, err := f.First.Exec(t.Context(), sql)
		return err
	})
	f.WaitUntil("the build has begun", func() bool { return f.Second.Run(harness.CountUnfinished) != "0" })
	interrupt("gateway-1")
	return build.Wait
}

func resumeFirstGateway(f harness.Fixture) {
	f.Resume("gateway-1")
	f.Network.Heal()
}

func TestGatewayCrashDuringABuildLeavesAnUnusedIndex(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const create = "CREATE UNIQUE INDEX by_code ON items (code)"
		require.Error(t, interruptBuild(t, f, create, f.Crash)())
		f.Second.Run(harness.ChangeItems)
		f.Second.RequireResult(harness.CountUnfinished, "1")
		require.NotContains(t, f.Second.Run("EXPLAIN "+harness.SumCodes), "by_code")
		f.Second.RequireError("INSERT INTO items VALUES (1001, 0, 7)", sqlerror.UniqueViolation)

		f.Second.Run("DROP INDEX by_code")
		f.Second.Run(create)
		require.Contains(t, f.Second.Run("EXPLAIN "+harness.SumCodes), "by_code")
		f.Second.RequireResult(harness.SumCodes, "201|10007")
	})
}

func TestPausedGatewayFinishesItsBuild(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		waitForBuild := interruptBuild(t, f, "CREATE UNIQUE INDEX by_code ON items (code)", f.Pause)
		f.Second.Run(harness.ChangeItems + "; ALTER TABLE items DROP COLUMN kind")
		time.Sleep(5 * time.Second)
		resumeFirstGateway(f)
		require.NoError(t, waitForBuild())
		require.Contains(t, f.Second.Run("EXPLAIN "+harness.SumCodes), "by_code")
		f.Second.RequireResult(harness.SumCodes, "201|10007")
	})
}

func TestPausedGatewayDoesNotPublishWhatWasDropped(t *testing.T) {
	for sql, concurrent := range map[string]string{
		"CREATE INDEX by_code ON items (code)":                     "DROP INDEX by_code; " + harness.ChangeItems,
		"CREATE INDEX by_kind ON items (kind)":                     "ALTER TABLE items DROP COLUMN kind",
		"ALTER TABLE items ADD CONSTRAINT valid CHECK (code >= 0)": "ALTER TABLE items DROP CONSTRAINT valid; " + harness.ChangeItems,
	} {
		t.Run(sql, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				waitForBuild := interruptBuild(t, f, sql, f.Pause)
				f.Second.Run(concurrent)
				resumeFirstGateway(f)
				require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, harness.GetCode(waitForBuild()))
				f.Second.RequireResult("SELECT conname FROM pg_constraint WHERE conrelid = 'items'::regclass "+
					"UNION SELECT indexname FROM pg_indexes WHERE tablename = 'items'", "items_pkey")
			})
		})
	}
}

func TestWriterOnAPausedGatewayObeysANewerIndex(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 7)")
		f.Pause("gateway-1")
		f.Second.Run("CREATE INDEX ON accounts (balance)")
		resumeFirstGateway(f)
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT id FROM accounts WHERE balance = 7", "4")
	})
}
