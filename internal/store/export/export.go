// Package export writes a store's share of a backup. Each request reads a prefix of one span at the
// backup's timestamp, like any other read, writes it into one file, and names the exact keys that it covers.
package export

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/store"
	"tessel/internal/transport"
)

// maxFileBytes is the size of rows after which a file ends. A restore writes each file in one transaction.
const maxFileBytes = 4 << 20

type service struct {
	store *store.Store
	fs    vfs.FS
}

// Register serves protocol.StoreExport. Backups to a directory go to fileSystem.
func Register(server *transport.Server, source *store.Store, fileSystem vfs.FS) {
	protocol.StoreExport.Handle(server, service{store: source, fs: fileSystem}.exportRows)
}

func (s service) exportRows(ctx context.Context, request *protocol.ExportRequest) (*protocol.ExportResponse, error) {
	response, rows, err := s.readRows(ctx, protocol.Timestamp(request.ReadTs), request.Span.KeySpan())
	if err != nil || len(rows) == 0 {
		return response, err
	}
	destination, err := archive.Open(request.Location, s.fs)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	file, err := destination.WriteFile(ctx, rows)
	response.FileName, response.FileBytes, response.Sha256, response.RowBytes = file.Name, file.SizeBytes, file.SHA256, int64(len(rows))
	return response, err
}

// readRows returns the first rows of span, up to the end of their region, as an encoded mvcc.MutationList.
func (s service) readRows(ctx context.Context, readTS protocol.Timestamp, span keys.Span) (_ *protocol.ExportResponse, rows []byte, err error) {
	result, err := s.store.Read(ctx, store.ReadRequest{ReadTS: readTS, Spans: []keys.Span{span}})
	if err != nil {
		return nil, nil, err
	}
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Close(), result.Close()) }()
	if len(result.Views) == 0 || !bytes.Equal(result.Views[0].View.Span.Start, span.Start) {
		return &protocol.ExportResponse{Rejection: result.Rejection}, nil, nil
	}
	view := result.Views[0]
	response := &protocol.ExportResponse{EndKey: view.View.Span.End}
	for iterator.Reset(view.View, view.View.Span, view.Patches, false); iterator.Next(); response.RowCount++ {
		if len(rows) >= maxFileBytes {
			response.EndKey = bytes.Clone(iterator.Key())
			break
		}
		rows = mvcc.AppendMutation(rows, mvcc.Mutation{Key: iterator.Key(), Value: iterator.Value()})
	}
	return response, rows, iterator.Err()
}
