package ddl_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
)

func TestBuildOfACrashedGatewayRestrictsNoWrite(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.Layouts, func(t *testing.T, f harness.Fixture) {
		waitForBuild := f.First.SendAndSleep("ALTER TABLE accounts ADD "+slowCheck, time.Second)
		f.Crash("gateway-1")
		require.Error(t, waitForBuild())
		time.Sleep(time.Minute)
		f.Second.RequireResult("INSERT INTO accounts VALUES (4, -4)", "INSERT 0 1")
	})
}

func TestLongBuildDoesNotCountAsAbandoned(t *testing.T) {
	harness.RunWithAccountLayouts(t, harness.StoredLayouts, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("ALTER TABLE accounts ADD CHECK (CASE WHEN id = 1 THEN pg_sleep(60)::text = '' END)")
		f.Second.RequireResult("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", "t")
	})
}

func TestAbandonedBuildOfTheFirstReleaseIsKept(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("UPDATE accounts SET balance = id")
		waitForBuild := f.First.SendAndSleep("ALTER TABLE accounts ADD UNIQUE (balance), ADD UNIQUE (id, balance), ADD "+slowCheck, time.Second)
		f.Crash("gateway-1")
		require.Error(t, waitForBuild())
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, definitions.RunChange(t.Context(), func(_ context.Context, editor *catalog.Editor) error {
			relation := editor.Snapshot().Lookup(catalog.PublicSchema, "accounts")
			table := relation.Table.Clone()
			table.Indexes[0].AddedVersion, table.Checks[0].AddedVersion = 0, 0
			return editor.Put(catalog.Relation{ID: relation.ID, Name: relation.Name, Table: table})
		}))
		f.Second.RequireResult(harness.CountUnfinished, "3")
		time.Sleep(time.Minute)
		f.Second.RequireResult(harness.CountUnfinished, "2")
		f.Second.RequireError("INSERT INTO accounts VALUES (4, -4)", sqlerror.CheckViolation)
	})
}

func TestCanceledSetNotNullLeavesNoCheckAfterConcurrentOne(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 1)")
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
		var pending ddl.Pending
		require.NoError(t, definitions.RunChange(t.Context(), func(_ context.Context, editor *catalog.Editor) error {
			relation := editor.Snapshot().Lookup(catalog.PublicSchema, "payments")
			table := relation.Table.Clone()
			table.Checks = []schema.Check{{
				Name: "pending", Expression: "amount IS NOT NULL", IsValidating: true, NotNullColumnID: table.Columns[1].ID, AddedVersion: table.Version,
			}}
			pending = ddl.Pending{Relation: &catalog.Relation{ID: relation.ID, Name: relation.Name, Table: table}, Checks: table.Checks}
			return editor.Put(*pending.Relation)
		}))
		f.Second.Run("ALTER TABLE payments ALTER amount SET NOT NULL")
		canceledCtx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, (&ddl.Builder{Catalog: definitions, Transactions: f.Transactions}).BuildOnline(canceledCtx, pending, definitions.BeginLossCheck()))
		f.Second.RequireResult(harness.CountUnfinished, "0")
		f.Second.RequireError("INSERT INTO payments VALUES (2, NULL)", sqlerror.NotNullViolation)
	})
}
