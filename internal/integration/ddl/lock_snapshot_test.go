package ddl_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestStatementDoesNotListTableLocksAfterAChangeOfAnotherTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDropping atomic.Bool
		f := harness.StartFixture(t, testcluster.Options{WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
			return isDropping.Load() && protocol.StoreListTableLocks.FindRequests(frame) != nil
		})})
		f.First.Run("CREATE TABLE payments (id int); CREATE TABLE fees (id int)")
		f.Second.Run("INSERT INTO payments VALUES (1)")
		f.First.Run("ALTER TABLE fees ADD note text")
		isDropping.Store(true)
		f.Second.Run("SET statement_timeout = '100ms'")
		f.Second.Run("BEGIN; INSERT INTO payments VALUES (2)")
		f.Second.RequireError("INSERT INTO fees VALUES (2)", sqlerror.QueryCanceled)
	})
}
