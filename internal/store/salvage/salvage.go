// Package salvage saves the rows of a replica that differs from the others of its region, before a repair deletes
// them. They may be the only copy of acknowledged writes, so nothing ever deletes the file.
//
// The file is CSV for COPY: the key and the value of the newest version of each row, and then the result of each
// unresolved lock or staged row, with its start_ts. A deletion has no value. The SQL function tessel_decode_row makes them readable.
package salvage

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

// directoryName is that of the files' directory, beside the engine's.
const directoryName = "replaced"

// SaveRows writes and syncs the file of a replica that applies nothing meanwhile, and returns its path.
func SaveRows(engine *storage.Engine, rows *mvcc.Engine, region *protocol.RegionDescriptor) (path string, err error) {
	fs, parent := engine.Options.FS, engine.Options.FS.PathDir(engine.Directory)
	directory := fs.PathJoin(parent, directoryName)
	path = fs.PathJoin(directory, fmt.Sprintf("region-%d-%s.csv", region.ID(), time.Now().UTC().Format("20060102T150405.000")))
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	output := bufio.NewWriter(file)
	err = errors.Join(writeRows(output, rows, region), output.Flush(), file.Sync(), file.Close())
	if err = errors.Join(err, storage.SyncDirectory(fs, directory), storage.SyncDirectory(fs, parent)); err != nil {
		return "", errors.Join(fmt.Errorf("save the rows of region %d: %w", region.ID(), err), fs.Remove(path))
	}
	return path, nil
}

// writeRows leaves the errors of output to its Flush.
func writeRows(output *bufio.Writer, rows *mvcc.Engine, region *protocol.RegionDescriptor) (err error) {
	snapshot, err := rows.NewSnapshot(protocol.MaxTimestamp, []mvcc.RegionSpan{{RegionID: region.ID(), Span: region.Span()}})
	if err != nil {
		return err
	}
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Err(), iterator.Close(), snapshot.Close()) }()
	view := &snapshot.Views[0]
	if view.IsRejected {
		return fmt.Errorf("the row store has not loaded region %d", region.ID())
	}
	_, _ = output.WriteString("key,value,lock_start_ts\n")
	for iterator.Reset(view, view.Span, nil, false); iterator.Next(); {
		_, _ = fmt.Fprintf(output, "\\x%x,\\x%x,\n", iterator.Key(), iterator.Value())
	}
	return writeLocks(output, view)
}

// writeLocks writes the rows that each transaction would leave if it alone committed.
func writeLocks(output *bufio.Writer, view *mvcc.View) error {
	holders := map[protocol.Timestamp]bool{}
	view.VisitLockHolders(func(holder mvcc.Transaction) { holders[holder.StartTS] = true })
	for _, startTS := range slices.Sorted(maps.Keys(holders)) {
		err := view.VisitLockResults(startTS, func(patch mvcc.Patch) {
			value := fmt.Sprintf("\\x%x", patch.Value)
			if patch.IsDeleted {
				value = ""
			}
			_, _ = fmt.Fprintf(output, "\\x%x,%s,%d\n", patch.Key, value, startTS)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
