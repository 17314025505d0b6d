package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

const (
	maxSessionCount = 8
	// maxStagedFileSize cuts a snapshot into files that compactions can handle one at a time, in bytes.
	maxStagedFileSize = 32 << 20
)

// Stager writes the snapshots that have several chunks to sstables, which the engine ingests. It is safe for concurrent use.
type Stager struct {
	engine    *storage.Engine
	logger    *slog.Logger
	directory string

	mutex sync.Mutex
	// sessions holds those that wait for their next chunk.
	sessions      map[uint64]*Session
	lastSessionID uint64
}

// Session is one incoming snapshot.
type Session struct {
	ID       uint64
	Header   *protocol.SnapshotHeader
	deadline int64
	// fileNames are relative to the stager's directory. writer, if not nil, writes the last of them,
	// which holds keys of the engine span spanIndex.
	fileNames []string
	writer    *sstable.Writer
	spanIndex uint64
}

// OpenStager completes an installation that a crash interrupted, and deletes all other staged files. incarnation is the
// number of the node's starts.
func OpenStager(engine *storage.Engine, incarnation uint64, logger *slog.Logger) (*Stager, error) {
	s := &Stager{
		engine: engine, logger: logger, directory: engine.Options.FS.PathJoin(engine.Directory, "snapshots"),
		sessions: map[uint64]*Session{}, lastSessionID: incarnation << 32,
	}
	return s, s.completeIngestion()
}

func (s *Stager) completeIngestion() error {
	engine, fs := s.engine, s.engine.Options.FS
	pending := &protocol.PendingIngestion{}
	if err := errors.Join(fs.MkdirAll(s.directory, 0o755), storage.SyncDirectory(fs, engine.Directory)); err != nil {
		return err
	} else if _, err := storage.ReadRecord(engine, []byte{layout.HostPrefix, layout.IngestionTag}, pending); err != nil {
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
	if err := s.IngestFiles(pending.FileNames); err != nil {
		return err
	}
	s.RemoveFiles(names)
	return nil
}

func (s *Stager) getPath(name string) string {
	return s.engine.Options.FS.PathJoin(s.directory, name)
}

// PutPendingIngestion adds the record to batch from which OpenStager repeats IngestFiles after a crash.
func PutPendingIngestion(batch *pebble.Batch, names []string) error {
	return layout.PutRecord(batch, []byte{layout.HostPrefix, layout.IngestionTag}, &protocol.PendingIngestion{FileNames: names, RetainsFiles: true})
}

// IngestFiles completes the pending ingestion. The engine deletes what it has ingested, so it gets links to the files.
func (s *Stager) IngestFiles(names []string) error {
	engine := s.engine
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
	return engine.Delete([]byte{layout.HostPrefix, layout.IngestionTag}, pebble.Sync)
}

// RemoveFiles deletes staged files.
func (s *Stager) RemoveFiles(names []string) {
	for _, name := range names {
		if err := s.engine.Options.FS.RemoveAll(s.getPath(name)); err != nil {
			s.logger.Warn("cannot remove a staged snapshot file", "error", err)
		}
	}
}

// TakeSession creates a session for a first chunk, or removes a later chunk's session from the table.
func (s *Stager) TakeSession(chunk *protocol.SnapshotChunk) (*Session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chunk.Header != nil {
		if len(s.sessions) >= maxSessionCount {
			return nil, fmt.Errorf("node is already receiving %d snapshots", len(s.sessions))
		}
		s.lastSessionID++
		return &Session{ID: s.lastSessionID, Header: chunk.Header}, nil
	}
	session := s.sessions[chunk.SessionId]
	if session == nil {
		return nil, fmt.Errorf("snapshot session %d has expired", chunk.SessionId)
	}
	delete(s.sessions, session.ID)
	return session, nil
}

// ReturnSession keeps session for its next chunk, until ExpireSessions is called with deadline or more.
func (s *Stager) ReturnSession(session *Session, deadline int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	session.deadline, s.sessions[session.ID] = deadline, session
}

// FinishSession makes the files of session durable. The caller removes them, also after an error.
func (s *Stager) FinishSession(session *Session) (fileNames []string, err error) {
	return session.fileNames, errors.Join(session.closeFile(), storage.SyncDirectory(s.engine.Options.FS, s.directory))
}

// StageRecord takes the records of session in the order of VisitRecords.
func (s *Stager) StageRecord(session *Session, spanIndex uint64, key, value []byte) error {
	if session.writer == nil || spanIndex != session.spanIndex || session.writer.Raw().EstimatedSize() > maxStagedFileSize {
		if err := session.closeFile(); err != nil {
			return err
		}
		engine := s.engine
		name := fmt.Sprintf("%d-%d.sst", session.ID, len(session.fileNames))
		file, err := storage.CreateFile(engine.Options.FS, s.getPath(name), storage.DiscardableCategory)
		if err != nil {
			return err
		}
		session.fileNames, session.spanIndex = append(session.fileNames, name), spanIndex
		session.writer = engine.NewFileWriter(objstorageprovider.NewFileWritable(file))
	}
	return session.writer.Set(key, value)
}

// closeFile finishes and syncs the open file, if there is one.
func (s *Session) closeFile() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

// ExpireSessions discards the sessions whose deadline is at most now.
func (s *Stager) ExpireSessions(now int64) {
	s.mutex.Lock()
	var expired []*Session
	for id, session := range s.sessions {
		if session.deadline <= now {
			expired = append(expired, session)
			delete(s.sessions, id)
		}
	}
	s.mutex.Unlock()
	for _, session := range expired {
		_ = session.closeFile() // The file is deleted.
		s.RemoveFiles(session.fileNames)
	}
}
