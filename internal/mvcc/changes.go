package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// ChangeKind tells whether a key has a row before and after a change.
type ChangeKind byte

// The kinds of changes.
const (
	ChangeInsert ChangeKind = iota
	ChangeUpdate
	ChangeDelete
)

// Change is a difference between the reads of one key at CommitTS-1 and at CommitTS.
type Change struct {
	Key      keys.Key
	CommitTS protocol.Timestamp
	Kind     ChangeKind
	// Row is empty for ChangeDelete, and PreviousRow for ChangeInsert.
	Row, PreviousRow []byte
	// IsMoved is set for the deletion of a row that the commit has written under another key.
	IsMoved bool
}

// movedFlag is Change.IsMoved in the encoded kind.
const movedFlag = 0x80

// ChangeReader lists the changes in the views of one Snapshot. It must be closed, and is not safe for concurrent use.
type ChangeReader struct {
	// AfterTS is the exclusive lower bound of the changes. Garbage collection must have kept the rows that are visible at it.
	AfterTS protocol.Timestamp
	// Outcomes is as in View.BuildPatches.
	Outcomes map[protocol.Timestamp]Outcome
	// Visit gets the changes by key and then in commit order. Their slices are valid until it returns.
	Visit func(Change)
	// MaxBytes ends the reading before the first key after Visit has got that many bytes.
	MaxBytes int
	// CutKey is set if the reading has ended within that key, whose versions exceed half of MaxBytes. Visit has then got its changes
	// through CutTS, which is above AfterTS. A read of the key with that AfterTS continues it.
	CutKey keys.Key
	CutTS  protocol.Timestamp
	// ScanCount is the number of views that no key log has served.
	ScanCount int

	visitedBytes int
	versions     *pebble.Iterator
	writes       []storedWrite
	seekKey      []byte
	// rows holds the rows of one key.
	rows []byte
}

// storedWrite is the meaning of a stored version.
type storedWrite struct {
	commitTS protocol.Timestamp
	rowState
}

type rowState struct {
	row             []byte
	exists, isMoved bool
}

// Close releases the reader's hold on its snapshot.
func (r *ChangeReader) Close() error {
	if r.versions == nil {
		return nil
	}
	return r.versions.Close()
}

// Read visits the changes of view in (AfterTS, view.ReadTS], and returns the key before which it has visited all, except those of CutKey.
func (r *ChangeReader) Read(ctx context.Context, view *View) (endKey keys.Key, err error) {
	view.showCommittedStagings(r.Outcomes)
	locks, err := view.listCommittedLocks(r.Outcomes)
	if err != nil {
		return nil, err
	}
	// readKey returns false if the reading ends before key.
	readKey := func(written writtenKey) bool {
		key := written.key
		if r.visitedBytes >= r.MaxBytes {
			endKey = bytes.Clone(key)
			return false
		}
		lockCount := 0
		if len(locks) > 0 && bytes.Equal(locks[0].Key, key) {
			lockCount = countLeadingKey(locks)
		}
		// A version that is newer than the snapshot is a lock in it.
		if lockCount == 0 && len(written.insertedRow) > 0 {
			r.visitDifference(key, written.commitTS, rowState{}, rowState{row: written.insertedRow, exists: true})
		} else if err = cmp.Or(ctx.Err(), r.readVersions(view, key, locks[:lockCount])); r.CutKey != nil {
			endKey = keys.Next(key)
		}
		locks = locks[lockCount:]
		return err == nil && endKey == nil
	}
	readLockedKeysBefore := func(key keys.Key) bool {
		for len(locks) > 0 && bytes.Compare(locks[0].Key, key) < 0 {
			if !readKey(writtenKey{key: locks[0].Key}) {
				return false
			}
		}
		return true
	}
	scanErr := r.visitWrittenKeys(ctx, view, func(written writtenKey) bool { return readLockedKeysBefore(written.key) && readKey(written) })
	if endKey == nil && err == nil && scanErr == nil && readLockedKeysBefore(view.Span.End) {
		endKey = view.Span.End
	}
	return endKey, cmp.Or(err, scanErr)
}

// ReadRows is Read for the view's rows, each as an insert at view.ReadTS.
func (r *ChangeReader) ReadRows(ctx context.Context, view *View) (endKey keys.Key, err error) {
	patches, err := view.BuildPatches(r.Outcomes)
	if err != nil {
		return nil, err
	}
	var rows Iterator
	defer func() { err = errors.Join(err, ctx.Err(), rows.Err(), rows.Close()) }()
	for rows.Reset(view, view.Span, patches, false); ctx.Err() == nil && rows.Next(); {
		if r.visitedBytes >= r.MaxBytes {
			return bytes.Clone(rows.Key()), nil
		}
		r.visitDifference(rows.Key(), view.ReadTS, rowState{}, rowState{row: rows.Value(), exists: true})
	}
	return view.Span.End, nil
}

// visitWrittenKeys calls visit in ascending order, until it returns false, for a superset of the keys with a stored change.
func (r *ChangeReader) visitWrittenKeys(ctx context.Context, view *View, visit func(writtenKey) bool) error {
	if view.Span.Equal(keys.PointSpan(view.Span.Start)) {
		visit(writtenKey{key: view.Span.Start})
		return nil
	}
	// The key of a staged version has a timestamp below its commit_ts, and is in no key log.
	scanAfterTS, hasStagedRows := r.AfterTS, false
	for _, entry := range view.stagings.listEntries() {
		if commitTS := protocol.Timestamp(entry.CommitTs); entry.State == stagingCommitted && r.AfterTS < commitTS && commitTS <= view.ReadTS {
			scanAfterTS, hasStagedRows = min(scanAfterTS, max(protocol.Timestamp(entry.VersionTs), 1)-1), true
		}
	}
	if !hasStagedRows {
		logged, isComplete, err := view.snapshot.engine.listLoggedKeys(ctx, view, r.AfterTS)
		if isComplete || err != nil {
			for i := 0; i < len(logged) && visit(logged[i]); i++ {
			}
			return err
		}
	}
	r.ScanCount++
	iterator, err := view.snapshot.newIterator(newIterOptionsBetween(view.Span, scanAfterTS, view.ReadTS))
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && ctx.Err() == nil; {
		switch key, versionTS := decodeStorageKey(iterator.Key()); {
		case versionTS > view.ReadTS:
			isValid = iterator.SeekGE(versionKeyspace.appendKey(nil, key, view.ReadTS))
		default:
			isValid = (versionTS <= scanAfterTS || visit(writtenKey{key: key})) && iterator.NextPrefix()
		}
	}
	return errors.Join(ctx.Err(), iterator.Close())
}

// readVersions visits the changes of key, or sets CutKey and visits the first of them.
func (r *ChangeReader) readVersions(view *View, key keys.Key, locks []committedLock) (err error) {
	if r.versions == nil {
		if r.versions, err = view.snapshot.newIterator(versionKeyspace.newIterOptions(keys.FullSpan())); err != nil {
			return err
		}
	}
	throughTS := view.ReadTS
	isLoaded, err := r.loadWrites(view, key, throughTS, r.getMaxKeyBytes())
	if err == nil && !isLoaded {
		if throughTS, err = r.findCutTS(key, throughTS); err == nil {
			_, err = r.loadWrites(view, key, throughTS, math.MaxInt)
		}
	}
	if err == nil {
		throughTS, err = r.visitKey(key, locks, throughTS)
	}
	if err == nil && throughTS < view.ReadTS {
		r.CutKey, r.CutTS = bytes.Clone(key), throughTS
	}
	return err
}

func (r *ChangeReader) getMaxKeyBytes() int { return max(r.MaxBytes/2, 1) }

// findCutTS returns the greatest timestamp, up to readTS, through which the versions of key above AfterTS exceed getMaxKeyBytes by at most one.
func (r *ChangeReader) findCutTS(key keys.Key, readTS protocol.Timestamp) (protocol.Timestamp, error) {
	sizeBytes := 0
	for isValid := r.versions.SeekLT(versionKeyspace.appendKey(nil, key, r.AfterTS)); isValid; isValid = r.versions.Prev() {
		storedKey, versionTS := decodeStorageKey(r.versions.Key())
		if !bytes.Equal(storedKey, key) || versionTS > readTS {
			break
		} else if sizeBytes >= r.getMaxKeyBytes() {
			return versionTS - 1, nil
		}
		value := r.versions.LazyValue()
		sizeBytes += 2*value.Len() + mutationOverheadBytes // A row is in two changes.
	}
	return readTS, r.versions.Error()
}

// loadWrites sets r.writes, in commit order, to those of key from the last one at or below AfterTS through the version at throughTS.
// It gives up once they exceed maxBytes.
func (r *ChangeReader) loadWrites(view *View, key keys.Key, throughTS protocol.Timestamp, maxBytes int) (isLoaded bool, err error) {
	r.writes, r.rows, r.seekKey = r.writes[:0], r.rows[:0], versionKeyspace.appendKey(r.seekKey[:0], key, throughTS)
	for isValid := r.versions.SeekPrefixGE(r.seekKey); isValid; {
		if len(r.rows)+len(r.writes)*mutationOverheadBytes > maxBytes {
			return false, nil
		}
		_, versionTS := decodeStorageKey(r.versions.Key())
		stored, err := r.versions.ValueAndErr()
		if err != nil {
			return false, err
		} else if view.stagings.isHidden(stored, versionTS, view.ReadTS) {
			isValid = r.versions.Next()
			continue
		}
		commitTS, isDeleted := view.stagings.interpret(stored, versionTS, view.ReadTS)
		if isStagedChange(stored) {
			versionTS = commitTS // The older version lasts until then.
		}
		if !isDeleted {
			_, row := decodeVersion(stored)
			r.rows = append(r.rows, row...)
			r.writes = append(r.writes, storedWrite{commitTS, rowState{row: r.rows[len(r.rows)-len(row):], exists: true}})
		}
		if isDeleted || commitTS != versionTS { // A staged version may have replaced a deletion with its own timestamp.
			r.writes = append(r.writes, storedWrite{versionTS, rowState{isMoved: isMarkedDeletion(stored)}})
		}
		isValid = versionTS > r.AfterTS && r.versions.Next()
	}
	slices.Reverse(r.writes)
	return true, r.versions.Error()
}

// visitKey visits the differences between the successive rows that buildPatch and Iterator would give for r.writes and locks.
// It returns the timestamp through which it has visited them: throughTS, or a lower one after getMaxKeyBytes.
func (r *ChangeReader) visitKey(key keys.Key, locks []committedLock, throughTS protocol.Timestamp) (_ protocol.Timestamp, err error) {
	initialBytes := r.visitedBytes
	var previous, base rowState
	var sum deltaSum
	hasIncrement, isBaseLocked := false, false
	for writes := r.writes; len(writes) > 0 || len(locks) > 0; {
		commitTS := getFirstCommitTS(locks)
		if len(writes) > 0 {
			commitTS = getMinUnlessZero(commitTS, writes[0].commitTS)
		}
		if commitTS > throughTS {
			break
		} else if r.visitedBytes-initialBytes >= r.getMaxKeyBytes() {
			return commitTS - 1, nil
		}
		for ; len(writes) > 0 && writes[0].commitTS == commitTS; writes = writes[1:] {
			if !isBaseLocked {
				base = writes[0].rowState
			}
		}
		for ; len(locks) > 0 && locks[0].commitTS == commitTS; locks = locks[1:] {
			if hasIncrement = locks[0].Kind == KindIncrement; hasIncrement {
				err = errors.Join(err, sum.add(locks[0].Value))
			} else if base, sum, isBaseLocked = (rowState{isMoved: len(locks[0].Value) > 0}), (deltaSum{}), true; locks[0].Kind == KindPut {
				base = rowState{row: locks[0].Value, exists: true}
			}
		}
		current := base
		if hasIncrement && base.exists && err == nil {
			current.row, err = sum.appendRow(nil, base.row)
		}
		if err != nil {
			return 0, err
		}
		if commitTS > r.AfterTS {
			r.visitDifference(key, commitTS, previous, current)
		}
		previous = current
	}
	return throughTS, nil
}

func (r *ChangeReader) visitDifference(key keys.Key, commitTS protocol.Timestamp, previous, current rowState) {
	change := Change{Key: key, CommitTS: commitTS, Kind: ChangeUpdate, Row: current.row, PreviousRow: previous.row}
	switch {
	case previous.exists == current.exists && bytes.Equal(previous.row, current.row):
		return
	case !previous.exists:
		change.Kind = ChangeInsert
	case !current.exists:
		change.Kind, change.IsMoved = ChangeDelete, current.isMoved
	}
	r.visitedBytes += len(key) + len(change.Row) + len(change.PreviousRow) + mutationOverheadBytes
	r.Visit(change)
}

// AppendChange appends the encoding of change.
func AppendChange(encoded []byte, change Change) []byte {
	kind := byte(change.Kind)
	if change.IsMoved {
		kind |= movedFlag
	}
	encoded = binary.BigEndian.AppendUint64(append(encoded, kind), uint64(change.CommitTS))
	return appendField(appendField(appendField(encoded, change.Key), change.Row), change.PreviousRow)
}

// VisitChanges calls visit for each result of AppendChange in encoded, until it fails.
func VisitChanges(encoded []byte, visit func(Change) error) (err error) {
	for len(encoded) > 0 && err == nil {
		var change Change
		if change, encoded, err = CutChange(encoded); err == nil {
			err = visit(change)
		}
	}
	return err
}

// CutChange decodes the first change in encoded. Its slices point into encoded.
func CutChange(encoded []byte) (change Change, rest []byte, err error) {
	isValid := len(encoded) > timestampLength && ChangeKind(encoded[0]&^movedFlag) <= ChangeDelete
	if isValid {
		change.Kind, change.IsMoved, change.CommitTS = ChangeKind(encoded[0]&^movedFlag), encoded[0]&movedFlag != 0, decodeTimestamp(encoded[1:])
		change.Key, rest, _ = cutField(encoded[1+timestampLength:])
		change.Row, rest, _ = cutField(rest)
		change.PreviousRow, rest, isValid = cutField(rest)
	}
	if !isValid {
		return Change{}, nil, fmt.Errorf("malformed change in the last %d bytes of a list", len(encoded))
	}
	return change, rest, nil
}
