package recovery_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/knownbug"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestTablesAnswerIfTheCatalogLosesItsMajorityDuringAChange(t *testing.T) {
	if knownbug.ExpectFailure(t, "K149", "SQLSTATE 58000") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.First.Run(harness.AccountsSchema)
		f.Second.Run(harness.ReadBalance)
		f.SelectMajority(harness.CatalogKey, harness.AccountsKey)()
		changeTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), changeTS))
		f.Second.RequireResult(harness.ReadBalance, "100")
	})
}

// changeCatalog leaves a watermark that is no version if hasFailedChange is set.
func changeCatalog(f harness.Fixture, hasFailedChange bool) {
	f.First.Run("ALTER TABLE accounts ADD note text DEFAULT 'added'; REVOKE UPDATE ON accounts FROM ann")
	if hasFailedChange {
		f.First.Run("BEGIN; ALTER TABLE accounts DROP note; ROLLBACK")
		time.Sleep(2 * time.Second)
	}
}

func TestGatewaysCopyTheCatalogWhileItHasNoMajority(t *testing.T) {
	for _, hasFailedChange := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFailedChange=", hasFailedChange), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
				f.First.Run(harness.AccountsSchema + "; CREATE USER ann PASSWORD 'secret'; GRANT SELECT, UPDATE ON accounts TO ann")
				f.Second.Run(harness.ReadBalance)
				crashMajority := f.SelectMajority(harness.CatalogKey, harness.AccountsKey)
				f.Isolate("gateway-2")
				changeCatalog(f, hasFailedChange)
				time.Sleep(50 * time.Millisecond)
				crashMajority()
				f.Network.Heal()
				for _, name := range []string{"gateway-2", f.AddGateway()} {
					client := harness.Client{Conn: f.Connect(name), T: t}
					client.RequireResult("SELECT note FROM accounts WHERE id = 1", "added")
					client.Run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
					ann := harness.Client{Conn: harness.ConnectAs(t, f.Cluster, name, "ann"), T: t}
					ann.RequireResult("SELECT count(*) FROM accounts", "3")
					ann.RequireError("UPDATE accounts SET balance = 0", sqlerror.InsufficientPrivilege)
				}
				f.First.RequireResult(harness.ReadBalance, "102")
			})
		})
	}
}

func TestGatewayUsesNoCopyFromBeforeTheLastChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.First.Run(harness.AccountsSchema)
		f.Second.Run(harness.ReadBalance)
		crashMajority := f.SelectMajority(harness.CatalogKey, harness.AccountsKey)
		third := harness.Client{Conn: f.Connect(f.AddGateway()), T: t}
		third.Run(harness.ReadBalance)
		f.Network.Partition([]string{"gateway-2", "gateway-3"}, slices.Concat(f.ListNames("meta"), f.ListNames("store"), []string{"gateway-1"}))
		f.First.Run("ALTER TABLE accounts DROP balance")
		crashMajority()
		f.Crash("gateway-1")
		f.Network.Heal()
		third.RequireError(harness.ReadBalance, sqlerror.SystemError)
	})
}

func TestCopiedCatalogHidesTheIncompleteTablesOfASubscription(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.First.Run(harness.AccountsSchema)
		crashMajority := f.SelectMajority(harness.CatalogKey, harness.AccountsKey)
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, admission.NewMemoryPool(1<<30, time.Second), slog.Default())
		require.NoError(t, definitions.RunChange(t.Context(), func(_ context.Context, editor *catalog.Editor) error {
			return editor.SetIncompleteCopies(&catalog.Subscription{ID: 1, Name: "follower"}, []keys.TableID{editor.Snapshot().Lookup("public", "accounts").ID})
		}))
		time.Sleep(2 * time.Second)
		crashMajority()
		client := harness.Client{Conn: f.Connect(f.AddGateway()), T: t}
		client.Run("SET lock_timeout = 1")
		client.RequireError(harness.ReadBalance, sqlerror.ObjectNotInPrerequisiteState)
	})
}

func TestTablesAnswerIfTheCatalogLosesItsMajorityAfterATableLock(t *testing.T) {
	for _, sql := range []string{"BEGIN; ALTER TABLE notes ADD memo text", "BEGIN; ALTER TABLE notes ADD memo text; ROLLBACK"} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
				f.First.Run(harness.AccountsSchema + "; CREATE TABLE notes (id int PRIMARY KEY)")
				crashMajority := f.SelectMajority(harness.CatalogKey, harness.AccountsKey)
				f.First.Run(sql)
				time.Sleep(50 * time.Millisecond)
				crashMajority()
				f.Second.Run("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
				f.Second.RequireResult(harness.ReadBalance, "101")
			})
		})
	}
}
