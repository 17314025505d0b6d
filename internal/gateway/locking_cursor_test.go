package gateway_test

import (
	"testing"

	"tessel/internal/sqlerror"
)

func TestLimitedLockingCursorRefusesToReturnAChangedRow(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 2 FOR UPDATE; DELETE FROM accounts WHERE id = 2")
		f.first.requireResult("FETCH 1 FROM c", "1")
		f.first.requireError("FETCH 1 FROM c", sqlerror.FeatureNotSupported)
	})
}
