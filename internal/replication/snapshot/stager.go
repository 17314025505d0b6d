package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/protocol"
	"tessel/internal/replication/ticks"
	"tessel/internal/storage"
)

const (
	maxSessionCount = 8
	// SessionTicks is the time after which a session without a new chunk is discarded.
	SessionTicks = 100
	// maxFileSize cuts a snapshot into files that compactions can handle one at a time, in bytes.
	maxFileSize = 32 << 20
)

// Stager holds the files of the snapshots that a node is receiving. It is safe for concurrent use.
type Stager struct {
	engine    *storage.Engine
	fs        vfs.FS
	directory string
	logger    *slog.Logger

	mutex sync.Mutex
	// sessions holds those that wait for their next chunk.
	sessions      map[uint64]*Session
	lastSessionID uint64
}

// Session is one incoming snapshot. It belongs to the caller of TakeSession until Suspend or Discard.
type Session struct {
	ID     uint64
	Header *protocol.SnapshotHeader
	// FileNames are relative to the stager's directory.
	FileNames []string

	stager   *Stager
	deadline ticks.Tick
	// writer, if not nil, writes the last file, which holds keys of the engine span spanIndex.
	writer    *sstable.Writer
	spanIndex uint64
}

// GetDirectory returns the directory of the staged files of engine.
func GetDirectory(engine *storage.Engine) string {
	return engine.Options.FS.PathJoin(engine.Directory, "snapshots")
}

// OpenStager completes the ingestion of pendingNames, which a crash may have interrupted, and deletes all other
// staged files. incarnation must increase at every start.
func OpenStager(engine *storage.Engine, incarnation uint64, pendingNames []string, logger *slog.Logger) (*Stager, error) {
	s := &Stager{
		engine: engine, fs: engine.Options.FS, directory: GetDirectory(engine), logger: logger,
		sessions: make(map[uint64]*Session), lastSessionID: incarnation << 32,
	}
	if err := errors.Join(s.fs.MkdirAll(s.directory, 0o755), storage.SyncDirectory(s.fs, engine.Directory)); err != nil {
		return nil, err
	}
	names, err := s.fs.List(s.directory)
	if err != nil {
		return nil, err
	}
	// The engine deletes the files after it has ingested all of them, and ingesting one twice is harmless.
	if err := s.Ingest(slices.DeleteFunc(slices.Clone(pendingNames), func(name string) bool { return !slices.Contains(names, name) })); err != nil {
		return nil, err
	}
	s.removeFiles(names)
	return s, nil
}

// Ingest moves finished files into the engine.
func (s *Stager) Ingest(names []string) error {
	if len(names) == 0 {
		return nil
	}
	paths := make([]string, len(names))
	for i, name := range names {
		paths[i] = s.fs.PathJoin(s.directory, name)
	}
	return s.engine.Ingest(context.Background(), paths)
}

func (s *Stager) removeFiles(names []string) {
	for _, name := range names {
		if err := s.fs.RemoveAll(s.fs.PathJoin(s.directory, name)); err != nil {
			s.logger.Warn("cannot remove a staged snapshot file", "error", err)
		}
	}
}

// TakeSession creates a session for a first chunk, or returns the suspended one of a later chunk.
func (s *Stager) TakeSession(chunk *protocol.SnapshotChunk) (*Session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if chunk.Header != nil {
		if len(s.sessions) >= maxSessionCount {
			return nil, fmt.Errorf("node is already receiving %d snapshots", len(s.sessions))
		}
		s.lastSessionID++
		return &Session{ID: s.lastSessionID, Header: chunk.Header, stager: s}, nil
	}
	session := s.sessions[chunk.SessionId]
	if session == nil {
		return nil, fmt.Errorf("snapshot session %d has expired", chunk.SessionId)
	}
	delete(s.sessions, session.ID)
	return session, nil
}

// ExpireSessions discards the suspended sessions whose deadline is at most now.
func (s *Stager) ExpireSessions(now ticks.Tick) {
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
		session.Discard()
	}
}

// AddRecord writes a key, which must follow the previous one of its span.
func (s *Session) AddRecord(spanIndex uint64, key, value []byte) error {
	if s.writer == nil || spanIndex != s.spanIndex || s.writer.Raw().EstimatedSize() > maxFileSize {
		if err := s.closeFile(); err != nil {
			return err
		}
		fs, engine := s.stager.fs, s.stager.engine
		name := fmt.Sprintf("%d-%d.sst", s.ID, len(s.FileNames))
		file, err := fs.Create(fs.PathJoin(s.stager.directory, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.FileNames, s.spanIndex = append(s.FileNames, name), spanIndex
		s.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), engine.Options.MakeWriterOptions(0, engine.TableFormat()))
	}
	return s.writer.Set(key, value)
}

// Suspend makes the session wait for its next chunk.
func (s *Session) Suspend(now ticks.Tick) {
	s.stager.mutex.Lock()
	defer s.stager.mutex.Unlock()
	s.deadline, s.stager.sessions[s.ID] = now+SessionTicks, s
}

// Finish makes the files durable, and ready for Ingest.
func (s *Session) Finish() error {
	return errors.Join(s.closeFile(), storage.SyncDirectory(s.stager.fs, s.stager.directory))
}

// Discard deletes the files that were not ingested.
func (s *Session) Discard() {
	_ = s.closeFile() // The file is deleted.
	s.stager.removeFiles(s.FileNames)
}

// closeFile finishes and syncs the open file, if there is one.
func (s *Session) closeFile() error {
	writer := s.writer
	if s.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}
