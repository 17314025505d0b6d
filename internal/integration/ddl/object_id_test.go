package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/schema"
)

func TestStoredRegclassOutlastsTheDropOfAnotherIndex(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, name := range []string{"first_index", "second_index", "third_index"} {
			f.First.Run("CREATE INDEX " + name + " ON accounts (balance)")
		}
		f.First.Run("CREATE TABLE saved (relation regclass); INSERT INTO saved VALUES ('second_index')")
		f.First.Run("DROP INDEX first_index")
		f.Second.RequireResult("SELECT relation::text FROM saved", "second_index")
	})
}

func TestConstraintsKeepTheirObjectIDs(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const (
			addOthers  = "ALTER TABLE accounts ADD CONSTRAINT other_check CHECK (id > 0), ADD CONSTRAINT other_key UNIQUE (id, balance)"
			dropOthers = "ALTER TABLE accounts DROP CONSTRAINT other_check, DROP CONSTRAINT other_key"
			listKept   = "SELECT conname, oid, conindid FROM pg_constraint WHERE conname LIKE 'kept%' ORDER BY 1"
		)
		f.First.Run(addOthers)
		f.First.Run("ALTER TABLE accounts ADD CONSTRAINT kept_check CHECK (id < 9), ADD CONSTRAINT kept_key UNIQUE (balance, id)")
		expected := f.First.Run(listKept)
		require.Contains(t, expected, "kept_key")
		f.First.Run("TRUNCATE accounts")
		// The numbers of both kinds wrap around.
		for range schema.MaxCheckNumber + 1 {
			f.First.Run(dropOthers)
			f.First.Run(addOthers)
			f.Second.RequireResult(listKept, expected)
			f.Second.RequireResult("SELECT count(DISTINCT oid), count(pg_get_constraintdef(oid)) FROM pg_constraint WHERE conname ~ '^(kept|other)'", "4|4")
		}
	})
}
