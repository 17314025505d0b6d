package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
	"tessel/internal/types"
)

// startItemWriters changes random rows of items through both gateways, until the returned function is called.
func startItemWriters(t *testing.T, f fixture, rowCount int) (stop func()) {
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
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(fmt.Sprintf(`CREATE TABLE items (id int PRIMARY KEY, kind int, code int);
			INSERT INTO items SELECT i, i %% 7, i FROM generate_series(0, %d) i`, rowCount-1))
		f.first.run("CALL tessel.split_at('items', 100); CALL tessel.split_at('items', 200)")
		// The delay makes commits overlap the steps of the builds.
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		stopWriters := startItemWriters(t, f, rowCount)
		f.first.run("CREATE INDEX by_kind ON items (kind)")
		f.first.run("ALTER TABLE items ADD UNIQUE (code)")
		time.Sleep(100 * time.Millisecond)
		stopWriters()

		for column, indexName := range map[string]string{"kind": "by_kind", "code": "items_code_key"} {
			const query = "SELECT id, %s FROM items WHERE %s >= 0 ORDER BY id"
			indexQuery := fmt.Sprintf(query, column, column)
			require.Contains(t, f.second.run("EXPLAIN "+indexQuery), indexName)
			f.second.requireResult(indexQuery, f.second.run(fmt.Sprintf(query, column, column+" + 0")))
		}
	})
}

// The writer has checked the catalog and holds its lock when the index is created.
func TestBuildWaitsForACommitThatPredatesTheIndex(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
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
				_, err := f.first.Exec(t.Context(), "CREATE INDEX ON accounts (balance)")
				return err
			})
			time.Sleep(timeouts.CommitCheckValidity - 10*time.Millisecond) // A later commit would repeat this check.
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, group.Wait())
		f.second.requireResult("SELECT id FROM accounts WHERE balance = 7", "4")
	})
}

func TestFailedBuildLeavesNoIndex(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.requireError("CREATE UNIQUE INDEX ON accounts (balance)", sqlerror.UniqueViolation)
		f.second.requireResult("SELECT indexname FROM pg_indexes", "accounts_pkey")
		f.second.requireError("BEGIN; ALTER TABLE accounts ADD CHECK (balance > 100)", sqlerror.CheckViolation)
	})
}

func TestFailedAlterTableChangesNothing(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("ALTER TABLE accounts ADD CONSTRAINT positive CHECK (balance > 0)")
		const describe = "SELECT * FROM accounts ORDER BY id; SELECT conname FROM pg_constraint ORDER BY 1"
		expected := f.second.run(describe)
		for actions, code := range map[string]sqlerror.Code{
			"ADD note text NOT NULL":                               sqlerror.NotNullViolation,
			"ADD code int DEFAULT 1 UNIQUE":                        sqlerror.UniqueViolation,
			"ADD note text, ADD fee int DEFAULT 0 CHECK (fee > 0)": sqlerror.CheckViolation,
			"DROP balance, ADD CHECK (id > 1)":                     sqlerror.FeatureNotSupported,
			"DROP CONSTRAINT positive, ADD CHECK (balance > 100)":  sqlerror.FeatureNotSupported,
		} {
			f.first.requireError("ALTER TABLE accounts "+actions, code)
			f.second.requireResult(describe, expected)
		}
		f.first.run("CREATE TABLE later (a int, b int); ALTER TABLE later DROP b, ADD CHECK (a > 0)")
	})
}

func TestConcurrentWritesOfOneUniqueValue(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1, 'a')")
		f.first.run("BEGIN; UPDATE users SET email = 'b' WHERE id = 1")
		require.Equal(t, "error 23505", f.runBesideLockHolder("INSERT INTO users VALUES (2, 'b')"))
		f.first.run("BEGIN; UPDATE users SET email = 'c' WHERE id = 1")
		f.runPastRowLocks("INSERT INTO users VALUES (2, 'c')")
		f.first.requireError("COMMIT", sqlerror.UniqueViolation)
	})
}

// The tables have the same rows, and only one has indexes.
func TestIndexScansAgreeWithTableScans(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(`CREATE TABLE plain (id int PRIMARY KEY, a int, b text, c numeric, d int);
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
			f.first.requireResult(strings.ReplaceAll(sql, "plain", "indexed"), f.first.run(sql))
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
func interruptBuild(t *testing.T, f fixture, sql string, interrupt func(name string)) (waitForBuild func() error) {
	f.first.run("CREATE TABLE items (id int PRIMARY KEY, kind int, code int); INSERT INTO items SELECT i, i % 7, i FROM generate_series(0, 299) i")
	f.Network.SetDelay(func(from, _ string) time.Duration {
		if from == "gateway-1" {
			return 20 * time.Millisecond
		}
		return 0
	})
	var build errgroup.Group
	build.Go(func() error {
		_, err := f.first.Exec(t.Context(), sql)
		return err
	})
	f.WaitUntil("the build has begun", func() bool { return f.second.run(countUnfinished) != "0" })
	interrupt("gateway-1")
	return build.Wait
}

func (f fixture) resumeFirstGateway() {
	f.Resume("gateway-1")
	f.Network.Heal()
}

const (
	countUnfinished = "SELECT (SELECT count(*) FROM pg_index WHERE NOT indisvalid) + (SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND NOT convalidated)"
	changeItems     = "DELETE FROM items WHERE id < 100; UPDATE items SET code = -code WHERE id < 200; INSERT INTO items VALUES (1000, 0, 7)"
	sumCodes        = "SELECT count(*), sum(code) FROM items WHERE code > -1000"
)

func TestGatewayCrashDuringABuildLeavesAnUnusedIndex(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const create = "CREATE UNIQUE INDEX by_code ON items (code)"
		require.Error(t, interruptBuild(t, f, create, f.Crash)())
		f.second.run(changeItems)
		f.second.requireResult(countUnfinished, "1")
		require.NotContains(t, f.second.run("EXPLAIN "+sumCodes), "by_code")
		f.second.requireError("INSERT INTO items VALUES (1001, 0, 7)", sqlerror.UniqueViolation)

		f.second.run("DROP INDEX by_code")
		f.second.run(create)
		require.Contains(t, f.second.run("EXPLAIN "+sumCodes), "by_code")
		f.second.requireResult(sumCodes, "201|10007")
	})
}

func TestPausedGatewayFinishesItsBuild(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		waitForBuild := interruptBuild(t, f, "CREATE UNIQUE INDEX by_code ON items (code)", f.Pause)
		f.second.run(changeItems + "; ALTER TABLE items DROP COLUMN kind")
		time.Sleep(5 * time.Second)
		f.resumeFirstGateway()
		require.NoError(t, waitForBuild())
		require.Contains(t, f.second.run("EXPLAIN "+sumCodes), "by_code")
		f.second.requireResult(sumCodes, "201|10007")
	})
}

func TestPausedGatewayDoesNotPublishWhatWasDropped(t *testing.T) {
	for sql, concurrent := range map[string]string{
		"CREATE INDEX by_code ON items (code)":                     "DROP INDEX by_code; " + changeItems,
		"CREATE INDEX by_kind ON items (kind)":                     "ALTER TABLE items DROP COLUMN kind",
		"ALTER TABLE items ADD CONSTRAINT valid CHECK (code >= 0)": "ALTER TABLE items DROP CONSTRAINT valid; " + changeItems,
	} {
		t.Run(sql, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, f fixture) {
				waitForBuild := interruptBuild(t, f, sql, f.Pause)
				f.second.run(concurrent)
				f.resumeFirstGateway()
				require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, getCode(waitForBuild()))
				f.second.requireResult("SELECT conname FROM pg_constraint WHERE conrelid = 'items'::regclass "+
					"UNION SELECT indexname FROM pg_indexes WHERE tablename = 'items'", "items_pkey")
			})
		})
	}
}

func TestWriterOnAPausedGatewayObeysANewerIndex(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 7)")
		f.Pause("gateway-1")
		f.second.run("CREATE INDEX ON accounts (balance)")
		f.resumeFirstGateway()
		f.first.run("COMMIT")
		f.second.requireResult("SELECT id FROM accounts WHERE balance = 7", "4")
	})
}
