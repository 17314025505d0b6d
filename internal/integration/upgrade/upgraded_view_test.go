package upgrade_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// replaceViewQuery leaves the stored columns and dependencies of a view, as if an earlier release had derived them from query.
func replaceViewQuery(t *testing.T, f harness.Fixture, name, query string) {
	definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
	require.NoError(t, definitions.RunChange(t.Context(), func(_ context.Context, editor *catalog.Editor) error {
		relation := editor.Snapshot().Lookup(catalog.PublicSchema, name)
		view := *relation.View
		view.Query = query
		return editor.Put(catalog.Relation{ID: relation.ID, Name: name, View: &view})
	}))
}

func TestViewOfAnEarlierReleaseDependsOnlyOnWhatItUses(t *testing.T) {
	for name, query := range map[string]string{
		"other type":      "SELECT balance::text FROM accounts",
		"no longer plans": "SELECT removed_function(balance) AS balance FROM accounts",
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("CREATE VIEW balances AS SELECT balance FROM accounts; CREATE TABLE unrelated (id serial)")
				replaceViewQuery(t, f, "balances", query)
				if name == "other type" {
					f.First.Run("BEGIN; CREATE OR REPLACE VIEW balances AS " + query + "; ROLLBACK")
				}
				f.First.Run("ALTER TABLE accounts ADD note text; ALTER TABLE accounts DROP note CASCADE; DROP TABLE unrelated")
				f.First.RequireError("ALTER TABLE accounts DROP balance", sqlerror.DependentObjectsStillExist)
				f.First.RequireError("DROP TABLE accounts", sqlerror.DependentObjectsStillExist)
			})
		})
	}
}
