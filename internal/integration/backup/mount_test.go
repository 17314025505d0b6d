package backup_test

import (
	"io/fs"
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

type mountFault string

const (
	mountHangs    mountFault = "hangs"
	mountIsLost   mountFault = "is lost"
	mountReadOnly mountFault = "is read-only"
)

// faultyMounts gives its fault to the backup volume of each node whose name has the prefix in faultyPrefix.
type faultyMounts struct {
	fault        mountFault
	faultyPrefix atomic.Pointer[string]
}

type faultyMount struct {
	vfs.FS
	mounts   *faultyMounts
	nodeName string
}

func (m faultyMount) checkAccess(path string, isWrite bool) error {
	for strings.HasPrefix(path, testcluster.BackupDirectory) {
		switch prefix := m.mounts.faultyPrefix.Load(); {
		case prefix == nil || !strings.HasPrefix(m.nodeName, *prefix) || m.mounts.fault == mountReadOnly && !isWrite:
			return nil
		case m.mounts.fault == mountIsLost:
			return fs.ErrNotExist
		case m.mounts.fault == mountReadOnly:
			return fs.ErrPermission
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func (m faultyMount) Stat(path string) (vfs.FileInfo, error) {
	if err := m.checkAccess(path, false); err != nil {
		return nil, err
	}
	return m.FS.Stat(path)
}

func (m faultyMount) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.checkAccess(path, true); err != nil {
		return nil, err
	}
	return m.FS.Create(path, category)
}

// runWithFaultyMounts passes test a function that sets the prefix of the names of the nodes with fault, or nil.
func runWithFaultyMounts(t *testing.T, fault mountFault, test func(t *testing.T, f harness.Fixture, setFaultyPrefix func(*string))) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		mounts := &faultyMounts{fault: fault}
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, BackupVolume: volume, ConfigureNode: func(config *server.Config) {
			config.FS = faultyMount{config.FS, mounts, config.Name}
		}})
		defer func() {
			mounts.faultyPrefix.Store(nil)
			time.Sleep(time.Second)
		}()
		f.First.Run("CREATE TABLE payments (id serial PRIMARY KEY, note text)")
		test(t, f, mounts.faultyPrefix.Store)
	})
}

// insertPayments writes enough for a file of a store.
const insertPayments = "INSERT INTO payments (note) SELECT repeat('x', 3000) FROM generate_series(1, 100)"

func TestFaultyMountOfOneNodeEndsNoBackup(t *testing.T) {
	for _, fault := range []mountFault{mountHangs, mountIsLost, mountReadOnly} {
		for role, findNode := range map[string]string{
			"store":   "SELECT leader_node FROM tessel.regions WHERE table_name = 'payments'",
			"gateway": "SELECT gateway FROM tessel.continuous_backup",
		} {
			t.Run(role+" "+string(fault), func(t *testing.T) {
				runWithFaultyMounts(t, fault, func(_ *testing.T, f harness.Fixture, setFaultyPrefix func(*string)) {
					c := f.First
					c.Run(formatCall("start_continuous_backup"))
					faultyName := c.Run(findNode)
					if setFaultyPrefix(&faultyName); faultyName == "gateway-1" {
						c = f.Second
					}
					for range 2 {
						c.Run(insertPayments)
						commitTime := c.Run("SELECT now()")
						time.Sleep(timeouts.BackupLagLimit)
						c.RequireResult("SELECT covered_until > '"+commitTime+"', error FROM tessel.continuous_backup", "t|NULL")
					}
					c.Run("CALL tessel.create_backup('/backups/full', '', '', '')")
					c.Run("CALL tessel.restore_backup('/backups/full', '', '', '', into_schema => 'full')")
					c.Run(formatCall("restore_backup", "into_schema => 'logged'"))
					c.RequireResult(`SELECT (SELECT count(*) FROM "full".payments), (SELECT count(*) FROM logged.payments)`, "200|200")
				})
			})
		}
	}
}

func TestBackupWaitsWhileTheMountsOfAllStoresHang(t *testing.T) {
	runWithFaultyMounts(t, mountHangs, func(t *testing.T, f harness.Fixture, setFaultyPrefix func(*string)) {
		f.First.Run(insertPayments)
		setFaultyPrefix(new("store"))
		wait := f.First.SendAndSleep(harness.CreateBackup, time.Minute)
		setFaultyPrefix(nil)
		require.NoError(t, wait())
	})
}

func TestBackupOnAMountThatHangsCanBeCanceled(t *testing.T) {
	runWithFaultyMounts(t, mountHangs, func(_ *testing.T, f harness.Fixture, setFaultyPrefix func(*string)) {
		setFaultyPrefix(new("gateway"))
		f.First.Run("SET statement_timeout = '5s'")
		f.First.RequireError(harness.CreateBackup, sqlerror.QueryCanceled)
	})
}
