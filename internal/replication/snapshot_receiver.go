package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

const (
	maxSnapshotSessions = 8
	// snapshotSessionTicks is the time after which a session without a new chunk is discarded.
	snapshotSessionTicks = 100
	// maxStagedFileSize cuts a snapshot into files that compactions can handle one at a time, in bytes.
	maxStagedFileSize = 32 << 20
)

// snapshotReceiver stages incoming snapshots. A snapshot of one chunk is installed by a batch. A larger
// one is written to sstables, which the engine ingests.
type snapshotReceiver struct {
	host      *Host
	directory string

	mutex sync.Mutex
	// sessions holds those that wait for their next chunk.
	sessions      map[uint64]*snapshotSession
	lastSessionID uint64
}

type snapshotSession struct {
	id       uint64
	header   *protocol.SnapshotHeader
	deadline tick
	// fileNames are relative to the receiver's directory. writer, if not nil, writes the last of them,
	// which holds keys of the engine span spanIndex.
	fileNames []string
	writer    *sstable.Writer
	spanIndex uint64
}

// initialize completes an installation that a crash interrupted, and deletes all other staged files.
func (s *snapshotReceiver) initialize(host *Host) error {
	engine := host.config.Engine
	fs := engine.Options.FS
	s.host, s.directory, s.sessions = host, fs.PathJoin(engine.Directory, "snapshots"), make(map[uint64]*snapshotSession)
	s.lastSessionID = host.incarnation << 32
	pending := &protocol.PendingIngestion{}
	if err := errors.Join(fs.MkdirAll(s.directory, 0o755), storage.SyncDirectory(fs, engine.Directory)); err != nil {
		return err
	} else if _, err := storage.ReadRecord(engine, []byte{hostPrefix, ingestionTag}, pending); err != nil {
		return err
	}
	names, err := fs.List(s.directory)
	if err != nil {
		return err
	}
	isMissing := func(name string) bool { return !slices.Contains(names, name) }
	if i := slices.IndexFunc(pending.FileNames, isMissing); i >= 0 && pending.RetainsFiles {
		return fmt.Errorf("the data directory is damaged: the file %s of an installed snapshot is missing", s.getPath(pending.FileNames[i]))
	}
	// Ingesting a file twice is harmless.
	pending.FileNames = slices.DeleteFunc(pending.FileNames, isMissing)
	if err := s.ingestFiles(pending.FileNames); err != nil {
		return err
	}
	s.removeFiles(names)
	return nil
}

func (s *snapshotReceiver) getPath(name string) string {
	return s.host.config.Engine.Options.FS.PathJoin(s.directory, name)
}

// ingestFiles completes the pending ingestion. The engine deletes what it has ingested, so it gets links to the files.
func (s *snapshotReceiver) ingestFiles(names []string) error {
	engine := s.host.config.Engine
	var paths []string
	for _, name := range names {
		fs, link := engine.Options.FS, s.getPath(name+".link")
		if err := errors.Join(fs.RemoveAll(link), vfs.LinkOrCopy(fs, s.getPath(name), link)); err != nil {
			return err
		}
		paths = append(paths, link)
	}
	if len(paths) > 0 {
		if err := engine.Ingest(context.Background(), paths); err != nil {
			return err
		}
	}
	return engine.Delete([]byte{hostPrefix, ingestionTag}, pebble.Sync)
}

func (s *snapshotReceiver) removeFiles(names []string) {
	for _, name := range names {
		if err := s.host.config.Engine.Options.FS.RemoveAll(s.getPath(name)); err != nil {
			s.host.config.Logger.Warn("cannot remove a staged snapshot file", "error", err)
		}
	}
}

func (s *snapshotReceiver) handleChunk(ctx context.Context, chunk *protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error) {
	h, complete := s.host, &protocol.SnapshotChunkResponse{IsComplete: true}
	if header := chunk.Header; header != nil {
		if isNeeded, err := h.checkSnapshot(header, h.FindReplicas(header.State.GetRegion().Span())); err != nil {
			return nil, err
		} else if !isNeeded {
			return complete, h.logWriter.sync(ctx)
		} else if chunk.IsLast {
			return complete, h.installSnapshot(ctx, header, chunk.Records, nil)
		}
	}
	session, err := s.takeSession(chunk)
	if err != nil {
		return nil, err
	}
	err = h.visitRecords(session.header, chunk.Records, func(spanIndex uint64, key, value []byte) error {
		return s.stageRecord(session, spanIndex, key, value)
	})
	if err == nil && !chunk.IsLast {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		session.deadline, s.sessions[session.id] = h.getTick()+snapshotSessionTicks, session
		return &protocol.SnapshotChunkResponse{SessionId: session.id}, nil
	}
	if err = errors.Join(err, session.closeFile(), storage.SyncDirectory(h.config.Engine.Options.FS, s.directory)); err == nil {
		err = h.installSnapshot(ctx, session.header, nil, session.fileNames)
	}
	s.removeFiles(session.fileNames)
	if region := session.header.State.GetRegion(); err == nil && h.config.AwaitLearner != nil && region.FindReplica(h.config.NodeID).Role == roleLearner {
		h.config.AwaitLearner(ctx, region.Span())
	}
	return complete, err
}

// takeSession creates a session for a first chunk, or removes a later chunk's session from the table.
func (s *snapshotReceiver) takeSession(chunk *protocol.SnapshotChunk) (*snapshotSession, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chunk.Header != nil {
		if len(s.sessions) >= maxSnapshotSessions {
			return nil, fmt.Errorf("node is already receiving %d snapshots", len(s.sessions))
		}
		s.lastSessionID++
		return &snapshotSession{id: s.lastSessionID, header: chunk.Header}, nil
	}
	session := s.sessions[chunk.SessionId]
	if session == nil {
		return nil, fmt.Errorf("snapshot session %d has expired", chunk.SessionId)
	}
	delete(s.sessions, session.id)
	return session, nil
}

func (s *snapshotReceiver) stageRecord(session *snapshotSession, spanIndex uint64, key, value []byte) error {
	if session.writer == nil || spanIndex != session.spanIndex || session.writer.Raw().EstimatedSize() > maxStagedFileSize {
		if err := session.closeFile(); err != nil {
			return err
		}
		engine := s.host.config.Engine
		name := fmt.Sprintf("%d-%d.sst", session.id, len(session.fileNames))
		file, err := engine.Options.FS.Create(s.getPath(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		session.fileNames, session.spanIndex = append(session.fileNames, name), spanIndex
		options := engine.Options.MakeWriterOptions(0, engine.TableFormat())
		session.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	return session.writer.Set(key, value)
}

// closeFile finishes and syncs the open file, if there is one.
func (s *snapshotSession) closeFile() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// expireSessions discards the sessions whose deadline is at most now.
func (s *snapshotReceiver) expireSessions(now tick) {
	s.mutex.Lock()
	var expired []*snapshotSession
	for id, session := range s.sessions {
		if session.deadline <= now {
			expired = append(expired, session)
			delete(s.sessions, id)
		}
	}
	s.mutex.Unlock()
	for _, session := range expired {
		_ = session.closeFile() // The file is deleted.
		s.removeFiles(session.fileNames)
	}
}

// visitRecords decodes the records of a chunk, and checks that their keys belong to the snapshot's region.
func (h *Host) visitRecords(
	header *protocol.SnapshotHeader, records []byte, visit func(spanIndex uint64, key, value []byte) error,
) error {
	spans := h.config.StateMachine.EngineSpans(header.State.Region.Span())
	compare := h.config.Engine.Options.Comparer.Compare
	for input := (decoder{input: records}); len(input.input) > 0; {
		spanIndex, key, value := input.readUvarint(), input.readBytes(), input.readBytes()
		if input.err != nil {
			return input.err
		}
		if spanIndex >= uint64(len(spans)) || compare(key, spans[spanIndex].Start) < 0 || compare(key, spans[spanIndex].End) >= 0 {
			return fmt.Errorf("snapshot key %s is outside engine span %d", keys.Format(key), spanIndex)
		}
		if err := visit(spanIndex, key, value); err != nil {
			return err
		}
	}
	return nil
}
