package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// maxCoverageDelay is how long a statement waits for a running backup to reach a time.
	maxCoverageDelay = 15 * time.Second
	// changeMemoryBytes estimates the memory of one change during its replay.
	changeMemoryBytes = 256
	// maxWindowBytes bounds the memory of the changes that are replayed together.
	maxWindowBytes = 1 << 30
	// replayChunkBytes is the size of the changes in one transaction.
	replayChunkBytes = 1 << 20
)

// changeLog is the changes of a continuous backup from one of its full backups through targetTS. Its pieces are intact.
type changeLog struct {
	*archive.Archive
	targetTS protocol.Timestamp
	// files is in the order of their pieces.
	files []logFile
	// catalogValues has the last value of each key of the catalog that has changed, or nil.
	catalogValues map[string][]byte
}

type logFile struct {
	archive.ChangeFile
	piece *archive.Piece
}

// findTarget returns the time to restore of a continuous backup, or 0 for a single full backup.
func (j Job) findTarget(ctx context.Context, location *archive.Archive) (protocol.Timestamp, error) {
	for deadline := time.Now().Add(maxCoverageDelay); ; {
		endTS, err := location.ReadEnd(ctx)
		if err != nil || endTS == 0 || j.TargetTS <= endTS {
			return min(cmp.Or(j.TargetTS, endTS), endTS), err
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
	log := &changeLog{Archive: location, targetTS: targetTS, catalogValues: map[string][]byte{}}
	pieces, commitTimestamps := make([]*archive.Piece, len(chain.Intervals)), map[string]protocol.Timestamp{}
	var mutex sync.Mutex
	err := j.visitConcurrently(ctx, len(pieces), func(ctx context.Context, i int) (err error) {
		if pieces[i], err = location.ReadPiece(ctx, chain.Intervals[i]); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for change := range pieces[i].Catalog.All() {
			if key := string(change.Key); commitTimestamps[key] < change.CommitTS && change.CommitTS <= targetTS {
				commitTimestamps[key], log.catalogValues[key] = change.CommitTS, bytes.Clone(change.Value)
			}
		}
		pieces[i].Catalog = nil
		return nil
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

// replayLog writes the last change of each key in one window of files after another. All changes of a key in one piece
// are in one file, so a later window has only later changes of it.
func (j Job) replayLog(ctx context.Context, log *changeLog, restoration *catalog.Restoration) error {
	for start, end := 0, 0; start < len(log.files); start = end {
		for sizeBytes := int64(0); end < len(log.files) && sizeBytes < min(max(j.MemoryLimit/2, 1), maxWindowBytes); end++ {
			sizeBytes += log.files[end].ContentBytes + log.files[end].ChangeCount*changeMemoryBytes
		}
		j.ReportProgress(fmt.Sprintf("replayed %d of %d files of the log", start, len(log.files)))
		chunks, err := j.readWindow(ctx, log, log.files[start:end], restoration)
		if err != nil {
			return err
		}
		if err := j.visitConcurrently(ctx, len(chunks), func(ctx context.Context, i int) error { return j.writeChanges(ctx, chunks[i], restoration) }); err != nil {
			return err
		}
	}
	return nil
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

// keepLastChanges sorts changes by key, and keeps the last of each.
func keepLastChanges(changes []archive.Change) []archive.Change {
	slices.SortFunc(changes, func(a, b archive.Change) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(b.CommitTS, a.CommitTS))
	})
	return slices.CompactFunc(changes, func(a, b archive.Change) bool { return bytes.Equal(a.Key, b.Key) })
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

// writeChanges commits changes in one transaction.
func (j Job) writeChanges(ctx context.Context, changes []archive.Change, restoration *catalog.Restoration) error {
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
