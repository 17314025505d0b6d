package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRestoredPolicyDropsNoRestoredPartition(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(`CREATE TABLE events (at timestamptz) PARTITION BY RANGE (at) WITH (partition_interval = '10 s', partition_retention = '20 s');
			CREATE TABLE entries (at timestamptz) PARTITION BY RANGE (at) WITH (partition_interval = '10 s', partition_retention = '1 hour')`)
		f.First.Run("INSERT INTO events VALUES (now())")
		f.First.Run(harness.CreateBackup)
		time.Sleep(time.Minute)
		f.First.Run("DROP TABLE events, entries")
		notices := f.CollectNotices(harness.RestoreBackup, sqlerror.SuccessfulCompletion)
		time.Sleep(15 * time.Second)
		f.First.RequireResult("INSERT INTO events VALUES (now()); SELECT count(*) FROM events", "2")
		require.Contains(t, notices, "retention of events, which would drop restored partitions: ALTER TABLE ... SET (partition_retention = '00:00:20')")
		require.NotContains(t, notices, "retention of entries")
		f.First.Run("ALTER TABLE events SET (partition_retention = '00:00:20')")
		time.Sleep(5 * time.Second)
		f.First.RequireResult("SELECT count(*) FROM events", "1")
	})
}
