package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

const (
	BackupPath    = "/backups/first"
	CreateBackup  = "CALL tessel.create_backup('" + BackupPath + "', '', '', '')"
	CheckBackup   = "CALL tessel.check_backup('" + BackupPath + "', '', '', '')"
	RestoreBackup = "CALL tessel.restore_backup('" + BackupPath + "', '', '', '')"
	CountTables   = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'"
	WideAccounts  = `CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, note text); CREATE INDEX ON accounts (balance);
		INSERT INTO accounts SELECT i, 100, repeat('x', 50) FROM generate_series(1, 2000) i;
		CALL tessel.presplit('accounts', 20, '1', '2000')`
)

// BackupVolume is a file system that all nodes mount at /backups.
type BackupVolume struct {
	*vfs.MemFS
	// AccessDelay, in nanoseconds, is the least delay before the creation and the opening of each file.
	AccessDelay, accessCount atomic.Int64
}

// delayAccess lengthens the delays by different amounts, so that concurrent accesses end at different times.
func (v *BackupVolume) delayAccess() {
	time.Sleep(time.Duration(v.AccessDelay.Load() * (4 + v.accessCount.Add(1)%4) / 4))
}

func (v *BackupVolume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	v.delayAccess()
	return v.MemFS.Create(path, category)
}

func (v *BackupVolume) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	v.delayAccess()
	return v.MemFS.Open(path, options...)
}

func ReadFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func WriteFile(t *testing.T, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

// StartCluster returns a cluster with two gateways that has the volume mounted.
func (v *BackupVolume) StartCluster(t *testing.T, storeCount int) Fixture {
	return StartFixture(t, testcluster.Options{
		MetaCount: 1, StoreCount: storeCount, Retention: 2 * time.Second, AllowsCommitFaults: true, BackupVolume: v,
	})
}

func RunWithVolume(t *testing.T, test func(*testing.T, *BackupVolume)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, &BackupVolume{MemFS: vfs.NewMem()}) })
}

// KeepRunning repeats the statements that next returns, on a connection of its own and whatever their results, until stop.
func (f Fixture) KeepRunning(next func(i int) string) (stop func()) {
	connection := f.Connect("gateway-2")
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; !isStopped.Load(); i++ {
			_, _ = connection.PgConn().Exec(context.Background(), next(i)).ReadAll()
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func FormatTransfer(i int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d",
		1+i*37%2000, 1+i*911%2000)
}

func (f Fixture) FormatRegionChange(i int) string {
	regions := f.ListRegions()
	return fmt.Sprintf("CALL tessel.%s_region(%d)", []string{"split", "merge", "move"}[i%3], regions[i*7%len(regions)].ID)
}
