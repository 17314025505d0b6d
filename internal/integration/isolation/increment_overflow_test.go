package isolation_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestIncrementOverflowsOnlyWithAllCommittedIncrements(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		const add = "UPDATE items SET amount = amount + %d::smallint WHERE id = %d; "
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount smallint); INSERT INTO items VALUES (1, 0), (2, 30000), (3, 30000)")
		f.First.Run("CALL tessel.split_at('items', 2)")
		// The decrements of rows 2 and 3 are committed, but stay locks.
		f.First.Run("SET tessel.commit_fault = abandon_after_primary")
		f.First.Run(fmt.Sprintf(add+add+add, 1, 1, -20000, 2, -20000, 3))

		f.Second.Run("BEGIN")
		f.Second.Run(fmt.Sprintf(add, 10000, 2))
		f.Second.Run(fmt.Sprintf(add, 2000, 3))
		f.Second.Run(fmt.Sprintf(add, 2000, 3))
		f.Second.Run("COMMIT")
		f.Second.RequireResult("SELECT amount FROM items ORDER BY id", "1\n20000\n14000")
		f.Second.Run("BEGIN")
		f.Second.RequireError(fmt.Sprintf(add, 13000, 2), sqlerror.NumericValueOutOfRange)
	})
}
