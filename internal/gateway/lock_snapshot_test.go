package gateway_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestStatementDoesNotListTableLocksAfterAChangeOfAnotherTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDropping atomic.Bool
		f := startFixture(t, testcluster.Options{WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
			return isDropping.Load() && protocol.StoreListTableLocks.FindRequests(frame) != nil
		})})
		f.first.run("CREATE TABLE payments (id int); CREATE TABLE fees (id int)")
		f.second.run("INSERT INTO payments VALUES (1)")
		f.first.run("ALTER TABLE fees ADD note text")
		isDropping.Store(true)
		f.second.run("SET statement_timeout = '100ms'")
		f.second.run("BEGIN; INSERT INTO payments VALUES (2)")
		f.second.requireError("INSERT INTO fees VALUES (2)", sqlerror.QueryCanceled)
	})
}
