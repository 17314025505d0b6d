// Package export writes a store's share of a backup. Each request for a full one reads some spans at the backup's
// timestamp, like any other read, writes their first rows into one file, and names the exact keys that it covers.
// A request for a piece of the log collects the changes of a group of stores.
package export

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/admission"
	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/store"
	"tessel/internal/transport"
	"tessel/internal/txn"
)

// maxFileBytes is the size of rows after which a file ends. A restore writes each file in one transaction.
const maxFileBytes = 4 << 20

// Config holds the services of a store.
type Config struct {
	NodeID protocol.NodeID
	Store  *store.Store
	Router *routing.Router
	Memory *admission.MemoryPool
	// FS has the directories of backups.
	FS vfs.FS
}

// Register serves protocol.StoreExport and protocol.StoreExportChanges.
func Register(server *transport.Server, config Config) {
	protocol.StoreExport.Handle(server, config.exportRows)
	protocol.StoreExportChanges.Handle(server, config.exportChanges)
}

func (c Config) exportRows(ctx context.Context, request *protocol.ExportRequest) (*protocol.ExportResponse, error) {
	response, rows, err := c.readRows(ctx, protocol.Timestamp(request.ReadTs), protocol.KeySpans(request.Spans))
	if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.ExportResponse{IsTooOld: true}, nil
	} else if err != nil || len(rows) == 0 {
		return response, err
	}
	destination, err := archive.Open(request.Location, c.FS)
	if err != nil {
		return nil, err
	}
	defer destination.Close()
	file, err := destination.WriteFile(ctx, rows)
	response.FileName, response.FileBytes, response.Sha256, response.RowBytes = file.Name, file.SizeBytes, file.SHA256, int64(len(rows))
	return response, err
}

// readRows returns the first rows of the spans that the store can serve, as an encoded mvcc.MutationList.
func (c Config) readRows(ctx context.Context, readTS protocol.Timestamp, spans []keys.Span) (_ *protocol.ExportResponse, rows []byte, err error) {
	result, err := c.Store.Read(ctx, store.ReadRequest{ReadTS: readTS, Spans: spans})
	if err != nil {
		return nil, nil, err
	}
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Close(), result.Close()) }()
	response := &protocol.ExportResponse{Rejection: result.Rejection}
	for _, view := range result.Views {
		covered := view.View.Span
		for iterator.Reset(view.View, covered, view.Patches, false); iterator.Next(); {
			rows = mvcc.AppendMutation(rows, mvcc.Mutation{Key: iterator.Key(), Value: iterator.Value()})
			if response.RowCount++; len(rows) >= maxFileBytes {
				// The next span starts at a row's key, so that a restore can split there.
				if iterator.Next() {
					covered.End = bytes.Clone(iterator.Key())
				}
				break
			}
		}
		if response.Spans = append(response.Spans, protocol.NewSpan(covered)); covered.Equal(view.View.Span) {
			response.RegionCount++
		}
		if iterator.Err() != nil || len(rows) >= maxFileBytes {
			break
		}
	}
	return response, rows, iterator.Err()
}
