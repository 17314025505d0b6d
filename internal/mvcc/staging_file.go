package mvcc

import (
	"bytes"
	"errors"
	"io"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// A large run of staged rows that fills a gap in the key space travels through the log as an sstable, which the leader
// builds and each replica ingests. The file is only another encoding of the prewrite: a replica checks its rows as usual,
// but decodes them only if one of their keys is in use.
//
// Pebble makes an ingestion durable apart from its write-ahead log, so a crash or a Raft snapshot may have the rows
// without the command's applied index. That is harmless because of three rules:
//
//   - The command is isolated, and all batches before it are durable first. So only this command can be applied again.
//   - The staging's entry is durable first. So no reader takes the rows for committed.
//   - A run's own versions pass its check. So the command has the same result again.

// minRowsPerStoredVersion is the ratio of new rows to stored versions from which their key span counts as a gap. With more
// versions, each replica would seek for most keys within one command, and compactions would rewrite the file at once.
const minRowsPerStoredVersion = 32

var errInvalidStagedFile = errors.New("the file of a staged run has a record that is no version of that run")

// CanStageAsFile reports whether mutations, which is not empty, has only inserts, and few versions lie between its first and its last key.
func (e *Engine) CanStageAsFile(mutations MutationList) (bool, error) {
	if !mutations.canBeStaged() {
		return false, nil
	}
	remainingCount := mutations.Len() / minRowsPerStoredVersion
	err := visitRecords(e.db, versionKeyspace, mutations.getSpan(), func(_, _ []byte) error {
		if remainingCount--; remainingCount < 0 {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil, err
}

func (l MutationList) getSpan() keys.Span {
	return keys.Span{Start: l.GetKey(0), End: keys.Next(l.getLastKey())}
}

// RemoveUnstageableRows removes from the partial, staged prewrite the mutations that the region's applied state would refuse, and
// those at the ascending refusedIndexes. It returns their keys. One refusal at apply would cost each replica the use of the file.
func (e *Engine) RemoveUnstageableRows(regionID protocol.RegionID, prewrite *protocol.Prewrite, refusedIndexes []int) (removed []keys.Key, err error) {
	group, err := newLockGroup(prewrite)
	checked := e.getRegion(regionID)
	if err != nil || checked == nil || !group.isWithin(checked.Span) {
		return nil, err
	}
	checker := versionChecker{group: group, stagings: checked.stagings.Load(), isPartial: true}
	if _, err := checker.check(e.db, group.mutations); err != nil {
		return nil, err
	}
	failures := checker.failures
	checked.mutex.RLock()
	for _, blocker := range checked.locks.findBlockers(group) {
		failures = append(failures, KeyFailure{Key: blocker.Key})
	}
	checked.mutex.RUnlock()
	for _, index := range refusedIndexes {
		failures = append(failures, KeyFailure{Key: group.mutations.GetKey(index)})
	}
	prewrite.Mutations = group.mutations.removeFailed(failures).encoded
	return Result{Failures: failures}.ListFailedKeys(), nil
}

// ListFailedKeys returns the key of each of Failures.
func (r Result) ListFailedKeys() (failedKeys []keys.Key) {
	for _, failure := range r.Failures {
		failedKeys = append(failedKeys, failure.Key)
	}
	return failedKeys
}

// BuildStagedFile returns the sstable with the staged versions of mutations, for protocol.Prewrite's StagedFile. It requires CanStageAsFile.
func (e *Engine) BuildStagedFile(run *protocol.StagedRun, mutations MutationList) (_ []byte, err error) {
	var storageKey []byte
	stored := encodeStagedHeader(run)
	builder := e.Files.NewFileBuilder()
	for i := 0; i < mutations.Len() && err == nil; i++ {
		mutation := mutations.Get(i)
		storageKey = versionKeyspace.appendKey(storageKey[:0], mutation.Key, mutation.ReadTS)
		stored = append(stored[:stagedHeaderLength], mutation.Value...)
		err = builder.Set(storageKey, stored)
	}
	content, finishErr := builder.Finish()
	return content, errors.Join(err, finishErr)
}

// decodeStagedFile returns the encoded MutationList of the rows of file that need a check. Those are all, or else the
// first and the last if no key of file has a version or a lock, because every row then has the same result.
func (m *machine) decodeStagedFile(run *protocol.StagedRun, file []byte) (encoded []byte, err error) {
	records, err := m.engine.Files.OpenFile(file)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	header := encodeStagedHeader(run)
	addRow := func(storageKey, stored []byte) {
		if storageKey == nil || getPrefixLength(storageKey) == len(storageKey) || keyspace(storageKey[0]) != versionKeyspace || !bytes.HasPrefix(stored, header) {
			err = errInvalidStagedFile
			return
		}
		key, versionTS := decodeStorageKey(storageKey)
		encoded = AppendMutation(encoded, Mutation{Key: key, Value: stored[stagedHeaderLength:], MustNotExist: true, ReadTS: versionTS})
	}
	addRow(records.First())
	if records.Count() > 1 {
		addRow(records.Last())
	}
	bounds, parseErr := ParseMutationList(encoded)
	if err != nil || parseErr != nil {
		return nil, errors.Join(err, parseErr)
	}
	if isUsed, err := m.isAnyKeyUsed(records, bounds.getSpan()); err != nil || !isUsed && bounds.Get(0).ReadTS > m.batch.Attributes.GCSafePoint {
		return encoded, err
	}
	encoded = make([]byte, 0, records.GetSizeBytes())
	for storageKey, stored := records.First(); storageKey != nil && err == nil; storageKey, stored = records.Next() {
		addRow(storageKey, stored)
	}
	return encoded, err
}

// isAnyKeyUsed reports whether a row key of records, which lie in span, has a lock or a version.
func (m *machine) isAnyKeyUsed(records *storage.FileReader, span keys.Span) (bool, error) {
	isInFile := func(key keys.Key) bool {
		m.keyBuffer = versionKeyspace.appendPrefix(m.keyBuffer[:0], key)
		storageKey, _ := records.SeekGE(m.keyBuffer)
		return bytes.Equal(storageKey[:getPrefixLength(storageKey)], m.keyBuffer)
	}
	for _, run := range m.region.locks.appendRuns(nil, span, protocol.MaxTimestamp) {
		for i := run.from; i < run.to; i++ {
			if isInFile(run.group.mutations.GetKey(i)) {
				return true, nil
			}
		}
	}
	err := visitRecords(m.batch, versionKeyspace, span, func(storageKey, _ []byte) error {
		if key, _ := decodeStorageKey(storageKey); isInFile(key) {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}

// ingestStagedFile stores file, all of whose rows have passed their checks.
func (m *machine) ingestStagedFile(file storage.DurableFile) error {
	records, err := m.engine.Files.OpenFile(file.Content)
	if err != nil {
		return err
	}
	if m.batch.Attributes.SizeBytes += records.GetSizeBytes(); records.Close() != nil {
		return errInvalidStagedFile
	}
	m.region.recentWrites.forgetThrough(m.index)
	m.engine.dropFilter(m.region)
	m.engine.IngestedByteCount.Add(uint64(len(file.Content)))
	batch := m.engine.db.NewBatch()
	err = m.region.writeStagings(batch, m.getStagings())
	if err == nil {
		err = m.engine.Files.IngestFile(batch, file)
	}
	return errors.Join(err, batch.Close())
}
