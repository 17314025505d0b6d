package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"tessel/internal/backup/archive"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
	"tessel/internal/workload/client"
)

const (
	maxBackupInterval = 8 * time.Second
	backupTimeout     = 10 * time.Second
	clearTargetSQL    = `DROP TABLE IF EXISTS history_rows, history_markers, history_quota, history_items, history_secrets;
		DROP SEQUENCE IF EXISTS history_sequence; DROP ROLE IF EXISTS history_auditor; DROP PUBLICATION IF EXISTS history_feed`
)

// startRestoreTarget starts a second cluster, which no fault affects.
func (s *simulation) startRestoreTarget() *pgx.Conn {
	return testcluster.Start(s.t, testcluster.Options{MetaCount: 1, StoreCount: 1, GatewayCount: 1, BackupVolume: s.backupVolume}).Connect("gateway-1")
}

// runBackups creates backups until ctx ends. Each that is acknowledged must restore to the model's rows at its timestamp.
func (s *simulation) runBackups(ctx context.Context, random *rand.Rand, target *pgx.Conn) {
	for index := 0; timeutil.Sleep(ctx, drawDuration(random, maxBackupInterval)); index++ {
		path, isCreated := fmt.Sprintf("%s/%d", testcluster.BackupDirectory, index), false
		err := s.workload.CheckCopy(s.t.Context(), func() (protocol.Timestamp, *pgx.Conn, error) {
			if err := s.createBackup(ctx, drawItem(random, s.ListNames("gateway")...), path); err != nil {
				return 0, nil, err
			}
			isCreated = true
			backupTS, err := s.restoreBackup(target, path)
			return backupTS, target, err
		})
		if isCreated {
			assert.NoError(s.t, err, "restore and check %s", path)
			s.restoredBackupCount++
		} else {
			assert.Contains(s.t, []sqlerror.Code{"", sqlerror.SystemError, sqlerror.SnapshotTooOld, sqlerror.AdminShutdown, sqlerror.CannotConnectNow, sqlerror.QueryCanceled},
				sqlerror.Code(client.GetSQLState(err)), "create %s: %v", path, err)
		}
	}
}

func (s *simulation) createBackup(ctx context.Context, gatewayName, path string) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, s.NewConnConfig(gatewayName))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }() // The gateway may have crashed.
	_, err = conn.Exec(ctx, "CALL tessel.create_backup($1, '', '', '')", path)
	return err
}

func (s *simulation) restoreBackup(target *pgx.Conn, path string) (protocol.Timestamp, error) {
	ctx := s.t.Context()
	if _, err := target.Exec(ctx, clearTargetSQL); err != nil {
		return 0, err
	}
	if _, err := target.Exec(ctx, "CALL tessel.restore_backup($1, '', '', '')", path); err != nil {
		return 0, err
	}
	backup, err := archive.Open(&protocol.BackupLocation{Url: path}, s.backupVolume)
	if err != nil {
		return 0, err
	}
	defer backup.Close()
	manifest, err := backup.ReadManifest(ctx)
	if err != nil {
		return 0, err
	}
	return manifest.Timestamp, nil
}
