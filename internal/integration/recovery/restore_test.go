package recovery_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// gatedVolume opens a file with rows only after it has received from permits.
type gatedVolume struct {
	vfs.FS
	permits chan struct{}
}

func (v gatedVolume) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.Contains(path, "manifest") && !strings.Contains(path, "catalog") {
		<-v.permits
	}
	return v.FS.Open(path, options...)
}

func TestRestoreAcrossLossOfItsRowsFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		volume := gatedVolume{vfs.NewMem(), make(chan struct{}, 1)}
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, BackupVolume: volume})
		f.First.Run("CREATE TABLE debits (id int PRIMARY KEY); INSERT INTO debits SELECT generate_series(1, 100)")
		f.First.Run("CALL tessel.split_at('debits', 50)")
		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE debits")
		wait := f.Second.SendAndSleep(harness.RestoreBackup, 5*time.Second)
		_, err := f.Abandon(loseWritesOfRegion(f, f.First.Run("SELECT max(region_id) FROM tessel.regions"), func() {
			volume.permits <- struct{}{}
			time.Sleep(time.Second)
		}))
		close(volume.permits)
		require.NoError(t, err)
		require.ErrorContains(t, wait(), "the restore may have lost rows")
		f.First.RequireError("TABLE debits", sqlerror.UndefinedTable)

		f.First.Run(harness.RestoreBackup)
		f.Second.RequireResult("SELECT count(*) FROM debits", "100")
	})
}
