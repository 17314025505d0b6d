package advisory

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/timeouts"
	"tessel/internal/txn"
)

// Key names a lock. The pair of two integers is another lock than the bigint with the same bits.
type Key struct {
	Value  int64
	IsPair bool `cbor:",omitempty"`
}

// Mode is ordered by strength. The zero value is no lock.
type Mode uint8

// The modes.
const (
	Shared Mode = iota + 1
	Exclusive
)

func (m Mode) toRowLockMode() protocol.RowLockMode {
	return [...]protocol.RowLockMode{protocol.RowLockNone, protocol.RowLockShared, protocol.RowLockExclusive}[m]
}

// Lock is a key in a mode.
type Lock struct {
	Key  Key
	Mode Mode
}

// leaseID is a timestamp from just before the creation of the lease.
type leaseID uint64

// lockRow is absent if it has no holders.
type lockRow struct {
	Key     Key
	Holders map[leaseID]Mode
	// isChanged is set by setHolder.
	isChanged bool
}

// setHolder removes the holder if mode is 0. The row is written even if it had that mode, to conflict with a commit whose outcome is unknown.
func (r *lockRow) setHolder(id leaseID, mode Mode) {
	if r.Holders[id], r.isChanged = mode, true; mode == 0 {
		delete(r.Holders, id)
	}
}

// conflictsWith reports whether a holder in the mode held keeps another session from l.
func (l Lock) conflictsWith(held Mode) bool { return l.Mode == Exclusive || held == Exclusive }

type leaseRow struct {
	RenewalTS protocol.Timestamp
	ProcessID uint32
	// Awaited has no Mode unless the session waits beside an older gateway.
	Awaited Lock `cbor:",omitzero"`
}

func (l *leaseRow) getEndTS() protocol.Timestamp { return l.RenewalTS.Add(timeouts.AdvisoryLockLease) }

// The byte that follows the table's prefix.
const (
	leaseTag = 'e'
	lockTag  = 'l'
	// queueTag has no rows, only row locks.
	queueTag = keys.AdvisoryQueueTag
)

func getTagSpan(tag byte) keys.Span {
	return keys.Span{Start: append(keys.TablePrefix(catalog.AdvisoryLocksTableID), tag), End: append(keys.TablePrefix(catalog.AdvisoryLocksTableID), tag+1)}
}

func (id leaseID) encode() keys.Key {
	return binary.BigEndian.AppendUint64(getTagSpan(leaseTag).Start, uint64(id))
}

func (k Key) encode(tag byte) keys.Key {
	encoded := binary.BigEndian.AppendUint64(getTagSpan(tag).Start, uint64(k.Value))
	if k.IsPair {
		return append(encoded, 1)
	}
	return encoded
}

// FormatKey describes the key of a protocol.SessionLock, or returns "" if that is no advisory lock.
func FormatKey(encoded keys.Key) string {
	value, isAdvisory := bytes.CutPrefix(encoded, getTagSpan(lockTag).Start)
	switch {
	case !isAdvisory:
		return ""
	case len(value) > binary.Size(Key{}.Value):
		return fmt.Sprintf("advisory lock (%d, %d)", int32(binary.BigEndian.Uint32(value)), int32(binary.BigEndian.Uint64(value)))
	default:
		return fmt.Sprintf("advisory lock %d", int64(binary.BigEndian.Uint64(value)))
	}
}

// table reads and writes the rows in one transaction.
type table struct {
	ctx         context.Context
	transaction *txn.Transaction
	// leases has those that the transaction has read or written, with nil for an absent one.
	leases map[leaseID]*leaseRow
}

func newTable(ctx context.Context, transaction *txn.Transaction) table {
	return table{ctx, transaction, map[leaseID]*leaseRow{}}
}

// loadLeases reads the leases of ids in one request.
func (t table) loadLeases(ids ...leaseID) error {
	rowKeys := make([]keys.Key, len(ids))
	for i, id := range ids {
		rowKeys[i] = id.encode()
	}
	values, err := t.transaction.BatchGet(t.ctx, rowKeys)
	for i := 0; i < len(values) && err == nil; i++ {
		var lease *leaseRow
		if values[i] != nil {
			err = cbor.Unmarshal(values[i], &lease)
		}
		t.leases[ids[i]] = lease
	}
	return err
}

// readLease returns nil for an absent lease.
func (t table) readLease(id leaseID) (*leaseRow, error) {
	if _, isLoaded := t.leases[id]; !isLoaded {
		if err := t.loadLeases(id); err != nil {
			return nil, err
		}
	}
	return t.leases[id], nil
}

// writeLease deletes the lease if row is nil.
func (t table) writeLease(id leaseID, row *leaseRow) error {
	if t.leases[id] = row; row == nil {
		return t.transaction.Delete(id.encode())
	}
	return t.writeRow(id.encode(), row)
}

// readLocks returns a row for each of lockKeys.
func (t table) readLocks(lockKeys ...Key) ([]lockRow, error) {
	rowKeys, rows := make([]keys.Key, len(lockKeys)), make([]lockRow, len(lockKeys))
	for i, key := range lockKeys {
		rowKeys[i], rows[i] = key.encode(lockTag), lockRow{Key: key, Holders: map[leaseID]Mode{}}
	}
	values, err := t.transaction.BatchGet(t.ctx, rowKeys)
	for i := 0; i < len(values) && err == nil; i++ {
		if values[i] != nil {
			err = cbor.Unmarshal(values[i], &rows[i])
		}
	}
	return rows, err
}

func (t table) writeRow(key keys.Key, row any) error {
	value, err := cbor.Marshal(row)
	if err != nil {
		return err
	}
	return t.transaction.Put(key, value)
}

func (t table) writeChangedLocks(rows []lockRow) (err error) {
	for i := 0; i < len(rows) && err == nil; i++ {
		if row := rows[i]; row.isChanged && len(row.Holders) == 0 {
			err = t.transaction.Delete(row.Key.encode(lockTag))
		} else if row.isChanged {
			err = t.writeRow(row.Key.encode(lockTag), row)
		}
	}
	return err
}

// removeIfExpired removes a holder from row, which the caller must write, unless its lease is valid.
func (t table) removeIfExpired(row *lockRow, id leaseID) (isRemoved bool, err error) {
	lease, err := t.readLease(id)
	if err != nil || lease != nil && lease.getEndTS() >= t.transaction.ReadTS() {
		return false, err
	}
	if row.setHolder(id, 0); lease == nil {
		return true, nil
	}
	return true, t.writeLease(id, nil)
}

// scanLocks returns the rows of all locks.
func (t table) scanLocks() ([]lockRow, error) {
	stored, err := t.transaction.Scan(t.ctx, getTagSpan(lockTag))
	rows := make([]lockRow, len(stored))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = cbor.Unmarshal(stored[i].Value, &rows[i])
	}
	return rows, err
}
