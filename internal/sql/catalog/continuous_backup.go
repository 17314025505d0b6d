package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// continuousBackupTableID has one row. It is in no Snapshot and no backup.
const continuousBackupTableID keys.TableID = 22

// ErrBackupChanged reports that the continuous backup was stopped, altered or taken over since its epoch was read.
var ErrBackupChanged = errors.New("the continuous backup was stopped, altered or taken over by another gateway")

// BackupState tells whether a gateway runs the continuous backup.
type BackupState string

// The states of a continuous backup. A failed one has lost changes.
const (
	BackupRunning BackupState = "running"
	BackupStopped BackupState = "stopped"
	BackupFailed  BackupState = "failed"
)

// BackupOptions is the schedule of a continuous backup.
type BackupOptions struct {
	// FullInterval separates the full backups. Keep is how far back restores must reach, or 0 for no expiry.
	FullInterval, Keep time.Duration
	// MaxLag is how far the backup holds back garbage collection beyond the retention.
	MaxLag time.Duration
}

// BackupCoverage describes a log that is complete through ThroughTS. FirstFullTS and LastFullTS are the oldest and the newest complete full backup that it follows, or 0.
type BackupCoverage struct{ ThroughTS, FirstFullTS, LastFullTS protocol.Timestamp }

// ContinuousBackup is the record of the cluster's continuous backup. It is the zero value before the first.
type ContinuousBackup struct {
	State BackupState
	// OwnerID marks the location as this backup's.
	OwnerID string
	URL     string
	// The keys of the location are empty unless State is BackupRunning.
	AccessKeyID, SecretAccessKey, SessionToken string
	BackupOptions
	// Epoch rises with each change by an operator, and when a gateway claims the backup.
	Epoch uint64
	// GatewayName is empty while any gateway may claim the backup.
	GatewayName string
	HeartbeatTS protocol.Timestamp
	// LacksLocation is set while that gateway cannot reach the location. Any gateway that can may claim the backup.
	LacksLocation bool `cbor:",omitempty"`
	// StartTS is the time of the last start. BackupCoverage is that of the log since, and EarlierCoverage that of the location before it.
	StartTS protocol.Timestamp `cbor:",omitempty"`
	BackupCoverage
	EarlierCoverage BackupCoverage
	// LogError and FullError describe the last attempts to extend the log, and to write a full backup or expire files.
	LogError, FullError BackupError
}

// BackupError is the zero value after a success.
type BackupError struct {
	Code    sqlerror.Code `cbor:",omitempty"`
	Message string        `cbor:",omitempty"`
}

// GetCoverage returns the part of b with the newest times that can be restored.
func (b *ContinuousBackup) GetCoverage() *BackupCoverage {
	if b.FirstFullTS == 0 {
		return &b.EarlierCoverage
	}
	return &b.BackupCoverage
}

// GetLocation returns the location with its keys.
func (b *ContinuousBackup) GetLocation() *protocol.BackupLocation {
	return &protocol.BackupLocation{Url: b.URL, AccessKeyId: b.AccessKeyID, SecretAccessKey: b.SecretAccessKey, SessionToken: b.SessionToken}
}

// SetLocation is the inverse of GetLocation.
func (b *ContinuousBackup) SetLocation(location *protocol.BackupLocation) {
	b.URL, b.AccessKeyID, b.SecretAccessKey, b.SessionToken = location.Url, location.AccessKeyId, location.SecretAccessKey, location.SessionToken
}

// End sets state, which is not BackupRunning, and forgets the keys.
func (b *ContinuousBackup) End(state BackupState) {
	b.State, b.GatewayName = state, ""
	b.SetLocation(&protocol.BackupLocation{Url: b.URL})
}

// GetError returns the error of the log, or else that of the full backups.
func (b *ContinuousBackup) GetError() BackupError { return cmp.Or(b.LogError, b.FullError) }

// ReadContinuousBackup returns the current record, and the timestamp at which it has read it.
func (c *Catalog) ReadContinuousBackup(ctx context.Context) (*ContinuousBackup, protocol.Timestamp, error) {
	reader, err := c.transactions.Begin(ctx)
	if err != nil {
		return nil, 0, err
	}
	defer reader.Close()
	stored := &ContinuousBackup{}
	return stored, reader.ReadTS(), readValue(ctx, reader, newSystemKey(continuousBackupTableID, 0), stored)
}

// AlterContinuousBackup changes the record in a new epoch, which ends the current run. As a change of the catalog, it makes
// all gateways read the record.
func (c *Catalog) AlterContinuousBackup(ctx context.Context, alter func(*ContinuousBackup) error) (stored *ContinuousBackup, err error) {
	err = c.RunChange(ctx, func(ctx context.Context, editor *Editor) (err error) {
		stored, err = rewriteContinuousBackup(ctx, editor.transaction, func(record *ContinuousBackup) error {
			record.Epoch, record.GatewayName = record.Epoch+1, ""
			return alter(record)
		})
		return err
	})
	return stored, err
}

// UpdateContinuousBackup changes the record and renews its heartbeat. It fails with ErrBackupChanged unless the record has epoch.
func (c *Catalog) UpdateContinuousBackup(ctx context.Context, epoch uint64, update func(*ContinuousBackup)) (stored *ContinuousBackup, err error) {
	err = c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		stored, err = rewriteContinuousBackup(ctx, transaction, func(record *ContinuousBackup) error {
			if record.Epoch != epoch {
				return ErrBackupChanged
			}
			update(record)
			return nil
		})
		return err
	})
	return stored, err
}

func rewriteContinuousBackup(ctx context.Context, transaction *txn.Transaction, rewrite func(*ContinuousBackup) error) (*ContinuousBackup, error) {
	key, record := newSystemKey(continuousBackupTableID, 0), &ContinuousBackup{}
	if err := readValue(ctx, transaction, key, record); err != nil {
		return nil, err
	}
	record.HeartbeatTS = transaction.ReadTS()
	if err := rewrite(record); err != nil {
		return nil, err
	}
	return record, writeValue(transaction, key, record)
}
