package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// maxCoverageDelay is how long a statement waits for a running backup to reach a time.
	maxCoverageDelay = 15 * time.Second
	// changeMemoryBytes estimates the memory of one change during its replay, besides its encoding.
	changeMemoryBytes = 160
	// maxWindowBytes bounds the memory of the changes that are replayed together.
	maxWindowBytes = 4 << 30
	// replayChunkBytes is the size of the changes that are written together.
	replayChunkBytes = 4 << 20
)

// changeLog is the changes of a continuous backup from one of its full backups through targetTS. Its pieces are intact.
type changeLog struct {
	*archive.Archive
	targetTS protocol.Timestamp
	// files is in the order of their pieces.
	files []logFile
	// catalogValues has the last value of each key of the image that has changed, or nil.
	catalogValues map[string][]byte
	// statisticsVersions has the last version of each key of the statistics that has changed. Their values stay in the pieces of intervals.
	statisticsVersions map[string]loggedVersion
	intervals          []archive.Interval
}

type loggedVersion struct {
	commitTS   protocol.Timestamp
	pieceIndex int
}

type logFile struct {
	archive.ChangeFile
	piece *archive.Piece
}

// findTarget returns the time to restore of a continuous backup, or 0 for a single full backup.
func (j Job) findTarget(ctx context.Context, location *archive.Archive) (protocol.Timestamp, error) {
	for deadline := time.Now().Add(maxCoverageDelay); ; {
		endTS, err := location.ReadEnd(ctx)
		switch {
		case err != nil || endTS == 0:
			return 0, err
		case j.TargetTS == 0:
			coveredTS, err := location.FindCoveredEnd(ctx, endTS)
			if err == nil && coveredTS < endTS {
				j.ReportFinding("leaving out the log up to " + archive.FormatTime(endTS) + ": it has resumed after a gap, and has no complete full backup since")
			}
			return coveredTS, err
		case j.TargetTS <= endTS:
			return j.TargetTS, nil
		}
		if j.TargetTS.Sub(endTS) > maxCoverageDelay || time.Now().After(deadline) || !timeutil.Sleep(ctx, progressPollInterval) {
			return 0, cmp.Or(ctx.Err(), error(sqlerror.New(sqlerror.InvalidParameterValue,
				"the backup does not cover %s: it ends at %s", archive.FormatTime(j.TargetTS), archive.FormatTime(endTS))))
		}
	}
}

// readLog reads the pieces of chain.
func (j Job) readLog(ctx context.Context, location *archive.Archive, chain archive.Chain, targetTS protocol.Timestamp) (*changeLog, error) {
	j.ReportProgress(fmt.Sprintf("reading %d pieces of the log", len(chain.Intervals)))
	log := &changeLog{Archive: location, targetTS: targetTS, catalogValues: map[string][]byte{}, statisticsVersions: map[string]loggedVersion{}, intervals: chain.Intervals}
	statisticsSpan := catalog.GetStatisticsSpan()
	pieces, commitTimestamps := make([]*archive.Piece, len(chain.Intervals)), map[string]protocol.Timestamp{}
	var mutex sync.Mutex
	err := j.visitConcurrently(ctx, len(pieces), func(ctx context.Context, i int) (err error) {
		pieces[i], err = location.ReadCatalogChanges(ctx, chain.Intervals[i], func(change archive.Change) error {
			mutex.Lock()
			defer mutex.Unlock()
			key := string(change.Key)
			if change.CommitTS <= commitTimestamps[key] || change.CommitTS > targetTS {
				return nil
			} else if commitTimestamps[key] = change.CommitTS; statisticsSpan.ContainsKey(change.Key) {
				log.statisticsVersions[key] = loggedVersion{change.CommitTS, i}
			} else {
				log.catalogValues[key] = bytes.Clone(change.Value)
			}
			return nil
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, piece := range pieces {
		for _, file := range piece.Files {
			log.files = append(log.files, logFile{file, piece})
		}
	}
	return log, nil
}

// selectSpans drops the files without a change in spans, which are whole tables.
func (l *changeLog) selectSpans(spans keys.SpanSet) {
	l.files = slices.DeleteFunc(l.files, func(file logFile) bool {
		return !slices.ContainsFunc(file.TableIDs, func(id keys.TableID) bool { return spans.ContainsKey(keys.TablePrefix(id)) })
	})
}

// replayLog writes the last change of each key in one window of files after another. The changes of a key in one piece
// are in one file, or in successive ones in commit order, so a later window has only later changes of it.
func (j Job) replayLog(ctx context.Context, log *changeLog, restoration *catalog.Restoration) error {
	rowMemory := semaphore.NewWeighted(maxConcurrentRowBytes)
	for start, end := 0, 0; start < len(log.files); start = end {
		for sizeBytes := int64(0); end < len(log.files) && sizeBytes < min(max(j.MemoryLimit/2, 1), maxWindowBytes); end++ {
			sizeBytes += log.files[end].ContentBytes + log.files[end].ChangeCount*changeMemoryBytes
		}
		j.ReportProgress(fmt.Sprintf("replayed %d of %d files of the log", start, len(log.files)))
		chunks, err := j.readWindow(ctx, log, log.files[start:end], restoration)
		if err != nil {
			return err
		}
		splits := planSplits(chunks, j.Router.Snapshot(), restoration.AppendNewKey)
		if err := j.visitConcurrently(ctx, len(splits), func(ctx context.Context, i int) error { return j.splitAndScatter(ctx, splits[i]) }); err != nil {
			return err
		}
		if err := j.visitConcurrently(ctx, len(chunks), func(ctx context.Context, i int) error {
			return runWithRowMemory(ctx, rowMemory, len(chunks[i]), func(index int) []byte { return chunks[i][index].Value },
				func() error { return j.writeChanges(ctx, chunks[i], restoration) })
		}); err != nil {
			return err
		}
	}
	return nil
}

// planSplits returns, for some regions, a split key after every initialRegionBytes of new keys that chunks have for it. Otherwise
// the one region at the end of a table would get all rows that the log appends.
func planSplits(chunks [][]archive.Change, routes *routing.Table, appendNewKey func([]byte, keys.Key) keys.Key) (splitKeyLists [][]keys.Key) {
	var current *routing.Region
	newBytes := 0
	for _, chunk := range chunks {
		firstKey := appendNewKey(nil, chunk[0].Key)
		if region := routes.Find(firstKey); region == nil || region != current {
			current, newBytes, splitKeyLists = region, 0, append(splitKeyLists, nil)
		} else if last := len(splitKeyLists) - 1; newBytes >= initialRegionBytes {
			newBytes, splitKeyLists[last] = 0, append(splitKeyLists[last], firstKey)
		}
		for _, change := range chunk {
			if change.IsNewKey {
				newBytes += len(change.Key) + len(change.Value)
			}
		}
	}
	return slices.DeleteFunc(splitKeyLists, func(splitKeys []keys.Key) bool { return len(splitKeys) == 0 })
}

// readWindow returns the last change of each restored key in files, in sorted chunks.
func (j Job) readWindow(ctx context.Context, log *changeLog, files []logFile, restoration *catalog.Restoration) (chunks [][]archive.Change, err error) {
	runs := make([][]archive.Change, len(files))
	err = j.visitConcurrently(ctx, len(files), func(ctx context.Context, i int) error {
		changes, err := log.ReadChanges(ctx, files[i].piece, files[i].ChangeFile)
		run := make([]archive.Change, 0, files[i].ChangeCount)
		for change := range changes.All() {
			if change.CommitTS <= log.targetTS && restoration.HasKey(change.Key) {
				run = append(run, change)
			}
		}
		runs[i] = keepLastChanges(run)
		return err
	})
	if err != nil {
		return nil, err
	}
	ranges := partitionRuns(runs)
	chunks = make([][]archive.Change, len(ranges))
	return chunks, j.visitConcurrently(ctx, len(ranges), func(_ context.Context, i int) error {
		chunks[i] = keepLastChanges(slices.Concat(ranges[i]...))
		return nil
	})
}

// keepLastChanges sorts changes by key, and keeps the last of each, with IsNewKey of the first.
func keepLastChanges(changes []archive.Change) []archive.Change {
	slices.SortFunc(changes, func(a, b archive.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.CommitTS, a.CommitTS))
	})
	kept := changes[:0]
	for _, change := range changes {
		if last := len(kept) - 1; last >= 0 && bytes.Equal(kept[last].Key, change.Key) {
			kept[last].IsNewKey = change.IsNewKey
		} else {
			kept = append(kept, change)
		}
	}
	return kept
}

// partitionRuns cuts the sorted runs at the same keys. Each result has the slices of one key range, with about replayChunkBytes.
func partitionRuns(runs [][]archive.Change) (ranges [][][]archive.Change) {
	const samplesPerChunk = 16
	var samples []keys.Key
	sizeBytes := 0
	for _, run := range runs {
		for _, change := range run {
			for sizeBytes += len(change.Key) + len(change.Value); sizeBytes >= replayChunkBytes/samplesPerChunk; sizeBytes -= replayChunkBytes / samplesPerChunk {
				samples = append(samples, change.Key)
			}
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	for sampleIndex := samplesPerChunk; sampleIndex < len(samples)+2*samplesPerChunk; sampleIndex += samplesPerChunk {
		endKey := keys.Max
		if sampleIndex < len(samples) {
			endKey = samples[sampleIndex]
		}
		var parts [][]archive.Change
		for i, run := range runs {
			if count, _ := slices.BinarySearchFunc(run, endKey, func(change archive.Change, key keys.Key) int { return bytes.Compare(change.Key, key) }); count > 0 {
				parts, runs[i] = append(parts, run[:count]), run[count:]
			}
		}
		if len(parts) > 0 {
			ranges = append(ranges, parts)
		}
	}
	return ranges
}

// writeChanges writes the rows of new keys like those of a full backup, and the other changes in an ordinary transaction.
func (j Job) writeChanges(ctx context.Context, changes []archive.Change, restoration *catalog.Restoration) error {
	var inserts []byte
	changes = slices.DeleteFunc(changes, func(change archive.Change) bool {
		if change.IsNewKey && change.Value != nil {
			inserts = mvcc.AppendMutation(inserts, mvcc.Mutation{Key: change.Key, Value: change.Value})
		}
		return change.IsNewKey
	})
	rows, err := mvcc.ParseMutationList(inserts)
	if err == nil {
		err = j.writeRows(ctx, rows, restoration)
	}
	if err != nil || len(changes) == 0 {
		return err
	}
	return restoration.WriteRows(ctx, func(transaction *txn.Transaction) (err error) {
		for i := 0; i < len(changes) && err == nil; i++ {
			err = restoration.TranslateRow(changes[i].Key, changes[i].Value, func(key keys.Key, value []byte) error {
				if changes[i].Value == nil {
					return transaction.Delete(key)
				}
				return transaction.Put(key, value)
			})
		}
		return err
	})
}
