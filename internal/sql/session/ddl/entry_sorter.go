package ddl

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/exec/keysort"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
	"tessel/internal/types"
)

const (
	// Of a build's memory, half is for the buffers of its scans, a quarter for the merge, and a quarter for its chunks.
	minBuildBytes, maxBuildBytes = 16 << 20, 192 << 20
	// A build scans on up to a third of the gateway's processors, so that other statements do not queue behind it.
	processorsPerScan, maxScanCount = 3, 8
	scannedSpanBytes                = 16 << 20
	// A chunk is the entries of one transaction. Writers of these entries wait for it.
	maxChunkBytes, concurrentChunkCount = 4 << 20, 4
	// copiesPerChunk allows for the request and its encoding.
	copiesPerChunk = 3
	// initialIndexRegionBytes is the size of the sorted entries between two split keys.
	initialIndexRegionBytes = 32 << 20
)

// entrySorter writes the entries that an index has in one snapshot. It sorts them in a temporary file, so that each chunk fills
// a gap in the index and the stores ingest it as a file. Without room for all, it writes those that it has, and goes on.
type entrySorter struct {
	*Builder
	// rows is a frozen transaction.
	rows     *txn.Transaction
	relation *catalog.Relation
	index    *expr.IndexEncoder
	// finishChunk follows the commit of each chunk, concurrently. It receives the entries that are not written, in key order:
	// those that txn.Client.InsertRowSet has skipped, and those with the key of an earlier one.
	finishChunk func(ctx context.Context, unwritten []txn.Row) error

	// mutex guards the fields below.
	mutex  sync.Mutex
	memory *admission.BoundedAccount
	runs   keysort.RunSet
	// hasWritten is set once the index may have entries of the build.
	hasWritten bool
}

func (s *entrySorter) writeAllEntries(ctx context.Context) error {
	s.memory = s.Memory.NewBoundedAccount(min(max(s.QueryMemoryLimit, minBuildBytes), maxBuildBytes))
	defer s.memory.Clear()
	s.runs = keysort.RunSet{Directory: s.SpillDirectory, MaxMergeBytes: int(s.memory.GetLimit() / 4)}
	defer s.runs.Reset()
	spans, err := s.cutTable(ctx)
	if err != nil {
		return err
	}
	scanCount := min(runtime.GOMAXPROCS(0)/processorsPerScan, maxScanCount, len(spans))
	if scanCount == 0 || s.SpillDirectory == nil {
		scanCount = 1 // One large buffer has more adjacent keys.
	}
	var takenCount atomic.Int64
	scans, scanCtx := errgroup.WithContext(ctx)
	buffers := make([]*keysort.Buffer, scanCount)
	for i := range buffers {
		buffers[i] = new(keysort.Buffer)
		view := s.rows.Freeze() // Freeze is not safe for concurrent use.
		scans.Go(func() (err error) {
			defer syncutil.RecoverError(&err)
			scan := entryScan{sorter: s, buffer: buffers[i], limitBytes: int(s.memory.GetLimit()) / 2 / scanCount, environment: *s.newIndexEnvironment()}
			for next := takenCount.Add(1); next <= int64(len(spans)) && err == nil; next = takenCount.Add(1) {
				err = s.scanRows(scanCtx, view, s.relation, s.index, keys.NewSpanSet(spans[next-1]), func(rows [][]types.Datum) error {
					return scan.addRows(scanCtx, rows)
				})
			}
			buffers[i].Sort()
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	return s.writeSortedEntries(ctx, buffers)
}

// cutTable returns spans of about scannedSpanBytes. A scan holds a page of each store that it reads.
func (s *entrySorter) cutTable(ctx context.Context) (spans []keys.Span, err error) {
	rest := keys.TableSpan(s.relation.Table.ID)
	regions, err := s.Meta.ListRegions(ctx, rest)
	var sizeBytes uint64
	for _, region := range regions {
		end := region.Route.Region.Span().End
		if sizeBytes += region.SizeBytes; sizeBytes >= scannedSpanBytes && rest.ContainsKey(end) && !bytes.Equal(end, rest.Start) {
			spans, rest.Start, sizeBytes = append(spans, keys.Span{Start: rest.Start, End: end}), end, 0
		}
	}
	return append(spans, rest), err
}

// entryScan fills one buffer.
type entryScan struct {
	sorter      *entrySorter
	environment expr.Environment
	buffer      *keysort.Buffer
	// chargedBytes is the largest size that the buffer has had.
	chargedBytes, limitBytes int
}

func (s *entryScan) addRows(ctx context.Context, rows [][]types.Datum) error {
	for _, row := range rows {
		entry, err := s.sorter.index.ComputeEntry(&s.environment, row)
		if err != nil {
			return err
		} else if entry.Key == nil {
			continue
		}
		if s.buffer.Add(entry.Key, entry.Value); s.buffer.GetSizeBytes() >= s.limitBytes {
			if err := errors.Join(s.chargeBuffer(ctx), s.sorter.emptyBuffer(ctx, s.buffer)); err != nil {
				return err
			}
		}
	}
	return s.chargeBuffer(ctx)
}

// chargeBuffer charges the growth of the buffer, and as much for the merge and the chunks. A large buffer stops growing after a refusal.
func (s *entryScan) chargeBuffer(ctx context.Context) error {
	growth := min(s.buffer.GetSizeBytes(), s.limitBytes) - s.chargedBytes
	if growth <= 0 {
		return nil
	}
	s.sorter.mutex.Lock()
	defer s.sorter.mutex.Unlock()
	s.chargedBytes += growth
	err := s.sorter.memory.Resize(ctx, s.sorter.memory.GetUsed()+2*int64(growth))
	if err != nil && ctx.Err() == nil && s.sorter.memory.GetUsed() >= admission.MaxUnadmittedSize {
		s.limitBytes, err = s.chargedBytes, nil
	}
	return err
}

// emptyBuffer moves the entries of buffer to the temporary file or, together with those in the file, to the index.
func (s *entrySorter) emptyBuffer(ctx context.Context, buffer *keysort.Buffer) error {
	defer buffer.Reset()
	buffer.Sort()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil || s.runs.Add(buffer) == nil {
		return ctx.Err()
	}
	return s.writeSortedEntries(ctx, []*keysort.Buffer{buffer})
}

// writeSortedEntries commits the entries of the temporary file and of the sorted buffers, in chunks, and empties the file.
func (s *entrySorter) writeSortedEntries(ctx context.Context, buffers []*keysort.Buffer) error {
	defer s.runs.Reset()
	if splitKeys := s.runs.ListQuantiles(initialIndexRegionBytes); !s.hasWritten {
		s.Catalog.TrySplitAt(ctx, splitKeys)
	}
	s.hasWritten = true
	chunkBytes := min(int(s.memory.GetUsed())/4/concurrentChunkCount/copiesPerChunk, maxChunkBytes)
	chunkBytes = max(chunkBytes, admission.MaxUnadmittedSize/concurrentChunkCount)
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(concurrentChunkCount)
	spareChunks := make(chan *txn.RowSet, concurrentChunkCount+1)
	chunk := new(txn.RowSet)
	var previousKey keys.Key
	var duplicates []txn.Row
	startCommit := func() {
		committed, unwritten := chunk, duplicates
		commits.Go(func() (err error) {
			defer syncutil.RecoverError(&err)
			defer func() { spareChunks <- committed }()
			return s.commitChunk(ctx, committed, unwritten)
		})
		select {
		case chunk = <-spareChunks:
			chunk.Reset()
		default:
			chunk = new(txn.RowSet)
		}
		duplicates = nil
	}
	duplicateBytes := 0
	err := s.runs.Merge(buffers, func(key keys.Key, value []byte) error {
		isDuplicate := bytes.Equal(key, previousKey)
		if chunk.GetSizeBytes()+duplicateBytes >= chunkBytes {
			if startCommit(); ctx.Err() != nil {
				return ctx.Err()
			}
			duplicateBytes = 0
		}
		if isDuplicate {
			duplicates = append(duplicates, txn.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			duplicateBytes += copiesPerChunk * (len(key) + len(value))
			return nil
		}
		previousKey = append(previousKey[:0], key...)
		return chunk.Add(key, value)
	})
	if err == nil {
		startCommit()
	}
	if commitErr := commits.Wait(); commitErr != nil {
		return commitErr
	}
	return err
}

func (s *entrySorter) commitChunk(ctx context.Context, chunk *txn.RowSet, duplicates []txn.Row) error {
	skipped, err := s.Transactions.InsertRowSet(ctx, chunk, s.rows.GetStatementTS())
	if err != nil {
		return err
	}
	unwritten := append(skipped, duplicates...)
	slices.SortFunc(unwritten, func(a, b txn.Row) int { return bytes.Compare(a.Key, b.Key) })
	return s.finishChunk(ctx, unwritten)
}
