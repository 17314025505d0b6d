package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/testcluster"
)

func TestStoresCutOffFromMetaTakeBackFencedPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{})
		f.first.run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		f.Network.Partition([]string{"store-1", "store-2"}, f.ListNames("meta"))
		time.Sleep(time.Second)
		f.Kill("store-3", vfs.CrashCloneCfg{})
		time.Sleep(7 * time.Second)
		f.Restart("store-3")
		f.first.run("INSERT INTO events VALUES (2)")
		f.second.requireResult("SELECT sum(id) FROM events", "3")
	})
}
