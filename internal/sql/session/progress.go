package session

import (
	"io"
	"slices"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/session/dml"
)

// copyProgress is a row of pg_stat_progress_copy. Other sessions read it.
type copyProgress struct {
	command string
	// relationID is 0 for a COPY of a query.
	relationID          keys.TableID
	rowCount, byteCount atomic.Int64
}

// publishProgress lists progress, which is new, until the statement calls finish.
func (s *Session) publishProgress(progress *copyProgress, command string, relationID keys.TableID) (finish func()) {
	progress.command, progress.relationID = command, relationID
	s.progress.Store(progress)
	return func() { s.progress.Store(nil) }
}

// describe returns nil if p is nil.
func (p *copyProgress) describe() *protocol.CopyProgress {
	if p == nil {
		return nil
	}
	return &protocol.CopyProgress{Command: p.command, RelationId: uint32(p.relationID), RowCount: p.rowCount.Load(), ByteCount: p.byteCount.Load()}
}

// countingReader adds the bytes of source to progress.
type countingReader struct {
	source   io.Reader
	progress *copyProgress
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.progress.byteCount.Add(int64(count))
	return count, err
}

// trackLoad notes the rows that writer inserts, until the call of end, so that a large load gets its column segments.
func (x *execution) trackLoad(writer *dml.Writer) (end func()) {
	targetID := writer.Table.ID
	endLoad := x.Cluster().Catalog.Loads.BeginLoad(targetID)
	return func() {
		endLoad(writer.RowCount, writer.ListWrittenTables())
		if t := &x.session.transaction; writer.HasStaged() && !slices.Contains(t.loadedIDs, targetID) {
			t.loadedIDs = append(t.loadedIDs, targetID)
		}
	}
}
