package recovery_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestStoresCutOffFromMetaTakeBackFencedPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{})
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		f.Network.Partition([]string{"store-1", "store-2"}, f.ListNames("meta"))
		time.Sleep(time.Second)
		f.Kill("store-3", vfs.CrashCloneCfg{})
		time.Sleep(7 * time.Second)
		f.Restart("store-3")
		f.First.Run("INSERT INTO events VALUES (2)")
		f.Second.RequireResult("SELECT sum(id) FROM events", "3")
	})
}
