package changefeed

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	// pollInterval separates the windows of a stream that is not behind.
	pollInterval = 200 * time.Millisecond
	// The windows of a stream that is behind grow, because each may scan the same blocks on the stores.
	initialWindowLength, maxWindowLength = time.Second, 64 * time.Second
	// A window takes up to 1/windowMemoryDivisor of the gateway's pool, and aims at spilledWindowFactor times that with temporary files.
	windowMemoryDivisor, spilledWindowFactor = 16, 4
	maxWindowMemoryBytes                     = 64 << 20
)

// windowReader reads the successive windows of a stream.
type windowReader struct {
	*Stream
	// snapshot and selection are those at positionTS, the end of the last window.
	positionTS protocol.Timestamp
	snapshot   *catalog.Snapshot
	selection  *selection
	length     time.Duration
}

func (r *windowReader) getStores() changeReader {
	return changeReader{router: r.Router, pool: r.Memory}
}

// run sends windows until it fails. Their receiver closes them.
func (r *windowReader) run(ctx context.Context, windows chan<- *window) (err error) {
	if r.snapshot, err = r.Catalog.GetSnapshot(ctx, r.positionTS); err != nil {
		return err
	}
	if r.selection, err = r.selectTables(ctx, r.snapshot); err != nil {
		return err
	}
	for {
		startTime := time.Now()
		now, err := r.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		next, err := r.readWindow(ctx, now)
		if err != nil {
			return err
		}
		r.positionTS, r.snapshot, r.selection = next.throughTS, next.snapshot, next.selection
		select {
		case windows <- next:
		case <-ctx.Done():
			next.close()
			return ctx.Err()
		}
		if r.positionTS == now {
			timeutil.Sleep(ctx, pollInterval-time.Since(startTime))
		}
	}
}

// readWindow returns the next window, which ends by now. It halves one that does not fit in memory and temporary files.
func (r *windowReader) readWindow(ctx context.Context, now protocol.Timestamp) (*window, error) {
	maxMemoryBytes := min(r.Memory.GetLimit()/windowMemoryDivisor, maxWindowMemoryBytes)
	targetBytes := maxMemoryBytes
	if r.SpillDirectory != nil {
		targetBytes *= spilledWindowFactor
	}
	for throughTS := min(now, r.positionTS.Add(r.length)); ; {
		w := &window{
			afterTS: r.positionTS, throughTS: throughTS, format: valueFormat{isBinary: r.options.IsBinary, zone: r.TimeZone},
			pool: r.Memory, spillDirectory: r.SpillDirectory, maxMemoryBytes: maxMemoryBytes, unfilledColumns: r.UnfilledColumns,
		}
		err := r.cutAtCatalogChange(ctx, w)
		if err == nil {
			err = r.CheckPrivileges(ctx)
		}
		if err == nil {
			err = w.read(ctx, r.getStores(), r.snapshot, r.selection)
		}
		if err == nil {
			if length := w.throughTS.Sub(w.afterTS); w.sorter.totalBytes > targetBytes {
				r.length = max(min(length, r.length)/2, time.Millisecond)
			} else if w.sorter.totalBytes < targetBytes/2 {
				r.length = min(max(2*length, r.length), maxWindowLength)
			}
			return w, nil
		}
		w.close()
		if !slices.Contains([]sqlerror.Code{sqlerror.OutOfMemory, sqlerror.ConfigurationLimitExceeded, sqlerror.DiskFull}, sqlerror.GetCode(err)) || w.throughTS-w.afterTS <= 1 {
			return nil, err
		}
		throughTS = w.afterTS + (w.throughTS-w.afterTS)/2
		r.length = max(throughTS.Sub(w.afterTS), time.Millisecond)
	}
}

// cutAtCatalogChange sets the window's snapshot and selection. It ends the window before the first commit that changes the
// selection, or with that commit if nothing precedes it.
func (r *windowReader) cutAtCatalogChange(ctx context.Context, w *window) error {
	w.snapshot, w.selection = r.snapshot, r.selection
	if last, err := r.Catalog.GetSnapshot(ctx, w.throughTS); err != nil || last == r.snapshot {
		return err
	}
	var commitTimestamps []protocol.Timestamp
	err := r.getStores().read(ctx, []keys.Span{catalog.GetVersionSpan()}, w.afterTS, w.throughTS, func(changes []byte) error {
		return mvcc.VisitChanges(changes, func(change mvcc.Change) error {
			commitTimestamps = append(commitTimestamps, change.CommitTS)
			return nil
		})
	})
	if err != nil {
		return err
	}
	for _, commitTS := range commitTimestamps {
		snapshot, err := r.Catalog.GetSnapshot(ctx, commitTS)
		if err != nil {
			return err
		}
		switch changed, err := r.selectTables(ctx, snapshot); {
		case err == nil && r.selection.equals(changed, snapshot):
			w.snapshot = snapshot
		case commitTS > w.afterTS+1:
			w.throughTS = commitTS - 1
			return nil
		default:
			w.throughTS, w.snapshot, w.selection = commitTS, snapshot, changed
			return err
		}
	}
	return nil
}

// selectTables returns the selection in snapshot. It fails if a publication is missing both there and now.
func (r *windowReader) selectTables(ctx context.Context, snapshot *catalog.Snapshot) (*selection, error) {
	publications, err := findPublications(snapshot, snapshot, r.options.PublicationNames)
	if err != nil {
		var current *catalog.Snapshot
		if current, err = r.Catalog.FetchCurrentSnapshot(ctx); err == nil {
			publications, err = findPublications(snapshot, current, r.options.PublicationNames)
		}
	}
	if err != nil {
		return nil, err
	}
	return newSelection(snapshot, publications)
}
