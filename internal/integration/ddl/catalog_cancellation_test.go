package ddl_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// Each change copies the catalog, and a restore or a DROP makes thousands without a call to another node.
func TestCanceledEditorMakesNoFurtherChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE VIEW constants AS SELECT 1; CREATE ROLE reader")
		definitions := catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.ErrorIs(t, definitions.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error {
			initial := editor.Snapshot()
			relation, role := initial.Lookup(catalog.PublicSchema, "constants"), initial.LookupRole("reader")
			cancel()
			for _, err := range []error{editor.Put(*relation), editor.Drop(relation), editor.PutRole(*role), editor.DropRole(role.ID)} {
				assert.ErrorIs(t, err, context.Canceled)
			}
			assert.Same(t, initial, editor.Snapshot())
			return ctx.Err()
		}), context.Canceled)
	})
}

// The last element of each refused statement has another error, so the code shows whether it was reached.
func TestCreateTableStopsAtTheLimitOfItsElements(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		var columns []string
		for i := range 1700 {
			columns = append(columns, fmt.Sprintf("c%d int", i))
		}
		f.First.RequireError("CREATE TABLE checked (a int"+strings.Repeat(" CHECK (a > 0)", 200)+", a int)", sqlerror.ProgramLimitExceeded)
		f.First.RequireError("CREATE TABLE wide ("+strings.Join(columns, ", ")+", c0 int)", sqlerror.TooManyColumns)
		f.First.Run("CREATE TABLE wide (" + strings.Join(columns[:1600], ", ") + strings.Repeat(", CHECK (c0 > 0)", 120) + ", PRIMARY KEY (c0))")
	})
}
