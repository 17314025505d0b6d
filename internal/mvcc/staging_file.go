package mvcc

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// A large run of staged rows that fills a gap in the key space travels through the log as an sstable, which the leader
// builds and each replica ingests. The file is only another encoding of the prewrite: a replica decodes it, and checks
// the rows as usual.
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

// BuildStagedFile returns the sstable with the staged versions of mutations, for protocol.Prewrite's StagedFile. It requires CanStageAsFile.
func (e *Engine) BuildStagedFile(run *protocol.StagedRun, mutations MutationList) ([]byte, error) {
	var storageKey []byte
	stored := encodeStagedHeader(run)
	return e.Files.BuildFile(func(writer *sstable.Writer) (err error) {
		for i := 0; i < mutations.Len() && err == nil; i++ {
			mutation := mutations.Get(i)
			storageKey = versionKeyspace.appendKey(storageKey[:0], mutation.Key, mutation.ReadTS)
			stored = append(stored[:stagedHeaderLength], mutation.Value...)
			err = writer.Set(storageKey, stored)
		}
		return err
	})
}

// decodeStagedFile is the inverse of BuildStagedFile. It returns an encoded MutationList.
func (e *Engine) decodeStagedFile(run *protocol.StagedRun, file []byte) ([]byte, error) {
	const typicalCompressionRatio = 2
	header, encoded := encodeStagedHeader(run), make([]byte, 0, typicalCompressionRatio*len(file))
	err := e.Files.VisitFile(file, func(storageKey, stored []byte) error {
		if getPrefixLength(storageKey) == len(storageKey) || keyspace(storageKey[0]) != versionKeyspace || !bytes.HasPrefix(stored, header) {
			return errInvalidStagedFile
		}
		key, versionTS := decodeStorageKey(storageKey)
		encoded = AppendMutation(encoded, Mutation{Key: key, Value: stored[stagedHeaderLength:], MustNotExist: true, ReadTS: versionTS})
		return nil
	})
	return encoded, err
}

// ingestStagedFile stores file, which has exactly the versions of mutations.
func (m *machine) ingestStagedFile(file []byte, mutations MutationList) error {
	m.region.recentWrites.forgetThrough(m.index)
	m.engine.dropFilter(m.region)
	for i := range mutations.Len() {
		mutation := mutations.Get(i)
		m.batch.Attributes.SizeBytes += getVersionSize(mutation.Key, mutation.Value) + storageKeyOverhead + stagedHeaderLength
	}
	m.engine.IngestedByteCount.Add(uint64(len(file)))
	batch := m.engine.db.NewBatch()
	err := m.region.writeStagings(batch, m.getStagings())
	if err == nil {
		err = m.engine.Files.IngestFile(batch, file)
	}
	return errors.Join(err, batch.Close())
}
