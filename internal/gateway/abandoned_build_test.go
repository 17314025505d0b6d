package gateway_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
)

func TestBuildOfACrashedGatewayRestrictsNoWrite(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		waitForBuild := f.first.sendAndSleep("ALTER TABLE accounts ADD "+slowCheck, time.Second)
		f.Crash("gateway-1")
		require.Error(t, waitForBuild())
		time.Sleep(time.Minute)
		f.second.requireResult("INSERT INTO accounts VALUES (4, -4)", "INSERT 0 1")
	})
}

func TestLongBuildDoesNotCountAsAbandoned(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("ALTER TABLE accounts ADD CHECK (CASE WHEN id = 1 THEN pg_sleep(60)::text = '' END)")
		f.second.requireResult("SELECT convalidated FROM pg_constraint WHERE contype = 'c'", "t")
	})
}

func TestAbandonedBuildOfTheFirstReleaseIsKept(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("UPDATE accounts SET balance = id")
		waitForBuild := f.first.sendAndSleep("ALTER TABLE accounts ADD UNIQUE (balance), ADD UNIQUE (id, balance), ADD "+slowCheck, time.Second)
		f.Crash("gateway-1")
		require.Error(t, waitForBuild())
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, definitions.RunChange(t.Context(), func(_ context.Context, editor *catalog.Editor) error {
			relation := editor.Snapshot().Lookup(catalog.PublicSchema, "accounts")
			table := relation.Table.Clone()
			table.Indexes[0].AddedVersion, table.Checks[0].AddedVersion = 0, 0
			return editor.Put(catalog.Relation{ID: relation.ID, Name: relation.Name, Table: table})
		}))
		f.second.requireResult(countUnfinished, "3")
		time.Sleep(time.Minute)
		f.second.requireResult(countUnfinished, "2")
		f.second.requireError("INSERT INTO accounts VALUES (4, -4)", sqlerror.CheckViolation)
	})
}

func TestCanceledSetNotNullLeavesNoCheckAfterConcurrentOne(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 1)")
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
		f.second.run("ALTER TABLE payments ALTER amount SET NOT NULL")
		canceledCtx, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, (&ddl.Builder{Catalog: definitions, Transactions: f.Transactions}).BuildOnline(canceledCtx, pending))
		f.second.requireResult(countUnfinished, "0")
		f.second.requireError("INSERT INTO payments VALUES (2, NULL)", sqlerror.NotNullViolation)
	})
}
