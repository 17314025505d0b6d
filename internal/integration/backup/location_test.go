package backup_test

import (
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

// unmountedFS has no file below the backup's location while isUnmounted returns true.
type unmountedFS struct {
	vfs.FS
	isUnmounted func() bool
}

func (u unmountedFS) Stat(path string) (vfs.FileInfo, error) {
	if strings.HasPrefix(path, harness.BackupPath) && u.isUnmounted() {
		return nil, fs.ErrNotExist
	}
	return u.FS.Stat(path)
}

func TestGatewayWithLocationTakesOverContinuousBackup(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		var unmountedName atomic.Value
		c := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1, BackupVolume: volume, ConfigureNode: func(config *server.Config) {
			config.FS = unmountedFS{config.FS, func() bool { return unmountedName.Load() == config.Name }}
		}}).First
		c.Run(harness.AccountsSchema)
		c.Run(formatCall("start_continuous_backup"))
		for range 2 {
			name := c.Run("SELECT gateway FROM tessel.continuous_backup")
			unmountedName.Store(name)
			time.Sleep(timeouts.BackupLagLimit)
			c.RequireResult("SELECT gateway <> '"+name+"', lag < '5s', error FROM tessel.continuous_backup", "t|t|NULL")
		}
	})
}

func TestExpiryUnderAnotherSpellingAdvancesCoveredTime(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		f.First.Run(formatCall("start_continuous_backup", "full_interval => '20s'"))
		f.WaitUntil("there is a second full backup", func() bool {
			return f.First.Run("SELECT last_full_time > covered_from FROM tessel.continuous_backup") == "t"
		})
		f.First.Run("CALL tessel.expire_backup('" + harness.BackupPath + "/', '', '', '', before => '" + f.First.Run("SELECT now()") + "')")
		f.First.RequireResult("SELECT covered_from = last_full_time FROM tessel.continuous_backup", "t")
	})
}

// failingVolume refuses the manifests of new full backups while refusesManifests is set.
type failingVolume struct {
	vfs.FS
	refusesManifests atomic.Bool
}

func (v *failingVolume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(path, "manifest") && v.refusesManifests.Load() {
		return nil, fs.ErrPermission
	}
	return v.FS.Create(path, category)
}

func TestResumedBackupWithoutFullBackupEndsAtEarlierCoverage(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const describeCoverage = "SELECT covered_from, covered_until, last_full_time FROM tessel.continuous_backup"
		failing := &failingVolume{FS: volume}
		c := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1, BackupVolume: failing}).First
		c.Run(harness.AccountsSchema)
		c.Run(formatCall("start_continuous_backup"))
		c.Run(harness.AddToBalance)
		coveredSums := c.Run("SELECT sum(balance) FROM accounts")
		c.Run("CALL tessel.stop_continuous_backup()")
		coverage := c.Run(describeCoverage)

		failing.refusesManifests.Store(true)
		for range 2 {
			c.Run(harness.AddToBalance)
			time.Sleep(5 * time.Second)
			c.RequireError(formatCall("start_continuous_backup"), sqlerror.IOError)
			c.RequireResult(describeCoverage, coverage)
		}
		c.Run(formatCall("restore_backup", "into_schema => 'restored'"))
		require.Equal(t, coveredSums, c.Run("SELECT sum(balance) FROM restored.accounts"))
	})
}

func TestResumedBackupThatHasLostItsManifestIsDamaged(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		c := volume.StartCluster(t, 1).First
		for range 2 {
			c.Run(formatCall("start_continuous_backup"))
			c.Run("CALL tessel.stop_continuous_backup()")
		}
		require.NoError(t, volume.Remove(selectPaths(listFiles(t, volume, harness.BackupPath), "manifest")[1]))
		c.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
		c.RequireError(harness.RestoreBackup, sqlerror.DataCorrupted)
	})
}

func TestOldCopyOfTheClusterDoesNotExtendTheLog(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1, BackupVolume: volume})
		f.First.Run(harness.AccountsSchema)
		f.First.Run(formatCall("start_continuous_backup"))
		oldDisks := map[string]*vfs.MemFS{"meta-1": f.CopyDisk("meta-1"), "store-1": f.CopyDisk("store-1")}
		f.First.Run("DELETE FROM accounts WHERE id = 1")
		time.Sleep(timeouts.BackupLagLimit)
		for _, name := range []string{"gateway-1", "gateway-2", "store-1", "meta-1"} {
			f.Crash(name)
		}
		for _, name := range []string{"meta-1", "store-1"} {
			f.ReplaceDisk(name, oldDisks[name])
			f.Restart(name)
		}
		f.Restart("gateway-1")
		time.Sleep(2 * timeouts.BackupLagLimit)
		c := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		c.RequireResult("SELECT state, error LIKE '%old copy%', (SELECT count(*) FROM accounts) FROM tessel.continuous_backup", "failed|t|3")
		c.Run(formatCall("restore_backup", "into_schema => 'restored'"))
		c.RequireResult("SELECT count(*) FROM restored.accounts", "2")

		c.Run("DROP SCHEMA restored CASCADE")
		c.Run(formatCall("start_continuous_backup"))
		c.Run(formatCall("restore_backup", "into_schema => 'restarted'"))
		c.RequireResult("SELECT state, (SELECT count(*) FROM restarted.accounts) FROM tessel.continuous_backup", "running|3")
	})
}

func TestClusterAndItsCopyDoNotBothExtendTheLog(t *testing.T) {
	for _, copyDelay := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
		t.Run(copyDelay.String(), func(t *testing.T) {
			harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
				options := testcluster.Options{MetaCount: 1, StoreCount: 1, BackupVolume: volume}
				clusters := []harness.Fixture{harness.StartFixture(t, options), harness.StartFixture(t, options)}
				clusters[0].First.Run("CREATE TABLE origins (cluster_index int)")
				clusters[0].First.Run(formatCall("start_continuous_backup"))
				for _, f := range clusters {
					for _, name := range []string{"gateway-1", "gateway-2", "store-1", "meta-1"} {
						f.Crash(name)
					}
				}
				for _, name := range []string{"meta-1", "store-1", "gateway-1"} {
					clusters[1].ReplaceDisk(name, clusters[0].CopyDisk(name))
				}
				for _, f := range clusters {
					for _, name := range []string{"meta-1", "store-1", "gateway-1"} {
						f.Restart(name)
					}
					time.Sleep(copyDelay)
				}
				var clients []harness.Client
				for i, f := range clusters {
					clients = append(clients, harness.Client{Conn: f.Connect("gateway-1"), T: t})
					clients[i].Run(fmt.Sprintf("INSERT INTO origins VALUES (%d)", i))
				}
				time.Sleep(2 * timeouts.BackupLagLimit)
				for i, c := range clients {
					if c.Run("SELECT state FROM tessel.continuous_backup") == "failed" {
						continue
					}
					other := clients[1-i]
					other.RequireResult("SELECT state, error LIKE '%copy%' FROM tessel.continuous_backup", "failed|t")
					other.RequireError(formatCall("start_continuous_backup"), sqlerror.ObjectInUse)
					c.Run(formatCall("restore_backup", "into_schema => 'restored'"))
					c.RequireResult("SELECT cluster_index FROM restored.origins", strconv.Itoa(i))
				}
			})
		})
	}
}
