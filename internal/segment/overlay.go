package segment

import (
	"slices"
	"sync"

	"tessel/internal/kernel"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/vector"
)

// noIndex stands for no entry or no row.
const noIndex = -1

// indexStepVersionCount versions take about 100 µs to index.
const indexStepVersionCount = 128

// overlay is the decoded and indexed form of a prefix of a segment's log.
type overlay struct {
	mutex sync.Mutex
	// entries[i] describes the version at index i. versions may have more.
	entries  []overlayEntry
	versions versionList
	// newestEntries maps a key to its entry with the highest commit_ts.
	newestEntries keyIndex
	// decoder accumulates every column of the versions that are not deletions.
	decoder *rowcodec.Decoder
	// decodedRows has an element for each row of the decoder's batch.
	decodedRows []decodedRow
	// overridden and live describe the rows after all entries: the rows of the layers that have an entry, if any, and
	// the decoded rows that are the newest versions of their keys. Readers undo the entries above their T.
	overridden, live kernel.Selection
	// codedColumns repeats, as codes, the decoded columns that the base stores as
	// codes of the shared dictionary. A column leaves it when a value does not fit.
	codedColumns []codedColumn
	// readRowCount is the total number of rows that readers have taken.
	readRowCount int
	// err is permanent: the overlay no longer matches the log.
	err error
}

type decodedRow struct {
	entry int32
	// baseRow repeats that of the entry, so that a read of a key range loads few cache lines.
	baseRow int32
}

type codedColumn struct {
	ordinal    int
	dictionary *sharedDictionary
	codes      []uint32
}

// overlayEntry is one version. It is what reads in [commitTS, endTS) see of its key.
type overlayEntry struct {
	commitTS, endTS protocol.Timestamp
	// maxCommitTS is the highest commitTS of this entry and all earlier ones.
	maxCommitTS protocol.Timestamp
	// Reads at or after commitTS must skip storedRow.
	keyLocation
	// decodedRow is the row in the decoder's batch, or noIndex for a deletion.
	decodedRow int32
	// older is the entry of the same key with the next lower commit_ts, or noIndex.
	older int32
}

func (e *overlayEntry) isLiveAt(ts protocol.Timestamp) bool {
	return e.commitTS <= ts && ts < e.endTS && e.decodedRow != noIndex
}

// catchUpInSteps is catchUp for a thread of low priority, which does not hold the mutex. A reader waits
// only for one step, and then indexes the remainder at its own priority.
func (o *overlay) catchUpInSteps(versions versionList, finder *segmentFinder) (err error) {
	for isDone := false; !isDone && err == nil; {
		isDone, err = o.runIndexStep(versions, finder)
	}
	return err
}

func (o *overlay) runIndexStep(versions versionList, finder *segmentFinder) (isDone bool, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	count := min(len(o.entries)+indexStepVersionCount, versions.count())
	return count == versions.count(), o.catchUp(versions.getPrefix(count), finder)
}

// catchUp extends the overlay to versions, a prefix of the log of finder's segment.
// The caller holds the mutex.
func (o *overlay) catchUp(versions versionList, finder *segmentFinder) error {
	if o.decoder == nil {
		o.initialize(finder.segment)
	}
	if o.err != nil || len(o.entries) >= versions.count() {
		return o.err
	}
	var addedBytes int64
	for o.versions = versions; o.err == nil && len(o.entries) < versions.count(); {
		// The first row determines the storage of each column.
		if len(o.entries) == cap(o.entries) && len(o.entries) > 0 {
			o.reserveRows(max(versions.count()-len(o.entries), len(o.entries)))
		}
		version := versions.getVersion(len(o.entries))
		o.err, addedBytes = o.addEntry(&version, finder), addedBytes+finder.segment.estimateIndexBytes(&version)
	}
	finder.segment.chargeOverlay(addedBytes)
	o.encodeNewRows()
	return o.err
}

func (o *overlay) initialize(s *Segment) {
	o.decoder = s.table.codec.NewDecoder(s.table.definition.ListOrdinals())
	for ordinal := range s.base.columns {
		if s.table.hasSharedDictionary(&s.base, ordinal) {
			o.codedColumns = append(o.codedColumns, codedColumn{ordinal: ordinal, dictionary: &s.table.columns[ordinal].dictionary})
		}
	}
}

// reserveRows makes room for count more entries. Appending would grow long slices by only a quarter at a time.
func (o *overlay) reserveRows(count int) {
	o.entries, o.decodedRows = slices.Grow(o.entries, count), slices.Grow(o.decodedRows, count)
	for _, values := range o.decoder.Finish().Columns {
		if len(values.Ints) > 0 {
			values.Ints = slices.Grow(values.Ints, count)
		} else if len(values.Strings) > 0 {
			values.Strings = slices.Grow(values.Strings, count)
		}
	}
}

func (o *overlay) encodeNewRows() {
	kept := o.codedColumns[:0]
	for _, c := range o.codedColumns {
		var fits bool
		if c.codes, fits = c.dictionary.extendCodes(c.codes, o.decoder.Finish().Columns[c.ordinal]); fits {
			kept = append(kept, c)
		}
	}
	o.codedColumns = kept
}

// gatherColumn replaces output with the given decoded rows of one column.
func (o *overlay) gatherColumn(ordinal int, rows []uint32, output *vector.Vector) {
	values := o.decoder.Finish().Columns[ordinal]
	for _, c := range o.codedColumns {
		if c.ordinal == ordinal {
			output.Gather(&vector.Vector{Type: values.Type, Length: len(c.codes), Codes: c.codes, Dictionary: c.dictionary.getValues()}, rows)
			return
		}
	}
	output.Gather(values, rows)
}

func (o *overlay) addEntry(version *mvcc.Version, finder *segmentFinder) error {
	entry := overlayEntry{commitTS: version.CommitTS, endTS: protocol.MaxTimestamp, decodedRow: noIndex}
	if !version.IsDeleted {
		entry.decodedRow = int32(o.decoder.RowCount())
		if err := o.decoder.AppendRow(version.Key, version.Value); err != nil {
			return err
		}
	}
	newest := o.newestEntries.addKey(version.Key, &o.versions)
	if entry.older = *newest; entry.older != noIndex {
		entry.keyLocation = o.entries[entry.older].keyLocation
	} else {
		var err error
		if entry.keyLocation, err = finder.locateKey(version.Key); err != nil {
			return err
		}
		if entry.storedRow != noIndex {
			groupCount := len(o.overridden)
			o.overridden = addRow(o.overridden, int(entry.storedRow), finder.segment.countRowGroups())
			finder.segment.chargeOverlay(8 * int64(len(o.overridden)-groupCount))
		}
	}

	index, newer := int32(len(o.entries)), int32(noIndex)
	for entry.older != noIndex && o.entries[entry.older].commitTS > entry.commitTS {
		newer, entry.older = entry.older, o.entries[entry.older].older
	}
	if newer == noIndex {
		*newest = index
	} else {
		o.entries[newer].older, entry.endTS = index, o.entries[newer].commitTS
	}
	if entry.older != noIndex {
		// An entry with the same commit_ts is replaced: its interval becomes empty.
		o.entries[entry.older].endTS = entry.commitTS
	}
	if entry.maxCommitTS = entry.commitTS; index > 0 {
		entry.maxCommitTS = max(entry.commitTS, o.entries[index-1].maxCommitTS)
	}
	o.entries = append(o.entries, entry)
	o.updateLiveRows(index)
	return nil
}

// updateLiveRows adds the effect of the last entry, which has that index, to live.
func (o *overlay) updateLiveRows(index int32) {
	entry := &o.entries[index]
	if entry.older != noIndex && o.entries[entry.older].decodedRow != noIndex {
		o.live.Remove(int(o.entries[entry.older].decodedRow))
	}
	if entry.decodedRow == noIndex {
		return
	}
	if o.decodedRows = append(o.decodedRows, decodedRow{index, entry.baseRow}); len(o.live) < kernel.CountGroups(len(o.decodedRows)) {
		o.live = append(o.live, 0)
	}
	if entry.endTS == protocol.MaxTimestamp {
		o.live.Add(int(entry.decodedRow))
	}
}

// selectRows returns overridden and live as they are at ts, in the given buffers. It visits only the
// entries that arrived after the first one above ts, and reads are recent.
func (o *overlay) selectRows(ts protocol.Timestamp, overridden, live kernel.Selection) (_, _ kernel.Selection) {
	overridden, live = append(overridden[:0], o.overridden...), append(live[:0], o.live...)
	for i := len(o.entries) - 1; i >= 0 && o.entries[i].maxCommitTS > ts; i-- {
		entry := &o.entries[i]
		if entry.commitTS <= ts {
			continue
		}
		if entry.decodedRow != noIndex {
			live.Remove(int(entry.decodedRow))
		}
		if entry.older == noIndex && entry.storedRow != noIndex {
			overridden.Remove(int(entry.storedRow))
		} else if entry.older != noIndex && o.entries[entry.older].isLiveAt(ts) {
			live.Add(int(o.entries[entry.older].decodedRow))
		}
	}
	return overridden, live
}

// findLiveEntry returns the entry of key that is live at ts, or noIndex.
func (o *overlay) findLiveEntry(key []byte, ts protocol.Timestamp) int32 {
	index := o.newestEntries.findKey(key, &o.versions)
	for index != noIndex && !o.entries[index].isLiveAt(ts) {
		index = o.entries[index].older
	}
	return index
}
