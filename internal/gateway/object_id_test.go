package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/schema"
)

func TestStoredRegclassOutlastsTheDropOfAnotherIndex(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for _, name := range []string{"first_index", "second_index", "third_index"} {
			f.first.run("CREATE INDEX " + name + " ON accounts (balance)")
		}
		f.first.run("CREATE TABLE saved (relation regclass); INSERT INTO saved VALUES ('second_index')")
		f.first.run("DROP INDEX first_index")
		f.second.requireResult("SELECT relation::text FROM saved", "second_index")
	})
}

func TestConstraintsKeepTheirObjectIDs(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const (
			addOthers  = "ALTER TABLE accounts ADD CONSTRAINT other_check CHECK (id > 0), ADD CONSTRAINT other_key UNIQUE (id, balance)"
			dropOthers = "ALTER TABLE accounts DROP CONSTRAINT other_check, DROP CONSTRAINT other_key"
			listKept   = "SELECT conname, oid, conindid FROM pg_constraint WHERE conname LIKE 'kept%' ORDER BY 1"
		)
		f.first.run(addOthers)
		f.first.run("ALTER TABLE accounts ADD CONSTRAINT kept_check CHECK (id < 9), ADD CONSTRAINT kept_key UNIQUE (balance, id)")
		expected := f.first.run(listKept)
		require.Contains(t, expected, "kept_key")
		f.first.run("TRUNCATE accounts")
		// The numbers of both kinds wrap around.
		for range schema.MaxCheckNumber + 1 {
			f.first.run(dropOthers)
			f.first.run(addOthers)
			f.second.requireResult(listKept, expected)
			f.second.requireResult("SELECT count(DISTINCT oid), count(pg_get_constraintdef(oid)) FROM pg_constraint WHERE conname ~ '^(kept|other)'", "4|4")
		}
	})
}
