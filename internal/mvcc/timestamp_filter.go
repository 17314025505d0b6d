package mvcc

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const commitTSPropertyName = "tessel.commit_ts"

// NewCommitTSCollector returns the collector with which an Engine's database records the range of the
// commit timestamps in each block and file. A file without that property is never skipped.
func NewCommitTSCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(commitTSPropertyName, commitTSMapper{}, nil)
}

// commitTSMapper depends only on the key, so a version and Pebble's deletion of it are skipped by the same filters.
type commitTSMapper struct{}

func (commitTSMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if getPrefixLength(key.UserKey) == len(key.UserKey) || keyspace(key.UserKey[0]) != versionKeyspace {
		return sstable.BlockInterval{}, nil
	}
	_, commitTS := decodeStorageKey(key.UserKey)
	return sstable.BlockInterval{Lower: uint64(commitTS), Upper: uint64(commitTS) + 1}, nil
}

func (commitTSMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

// newIteratorAfter returns an iterator with all of the view's versions above afterTS, and with any subset of the others.
func (v *View) newIteratorAfter(afterTS protocol.Timestamp) (*pebble.Iterator, error) {
	// The key of a staged version has a timestamp below its commit_ts.
	if len(v.stagings.listEntries()) > 0 {
		return v.snapshot.newIterator(versionKeyspace.newIterOptions(v.Span))
	}
	return v.snapshot.newIterator(newIterOptionsBetween(v.Span, afterTS, protocol.MaxTimestamp))
}

// newIterOptionsBetween selects the versions of span whose keys have a timestamp in (afterTS, throughTS], and any subset of the others.
func newIterOptionsBetween(span keys.Span, afterTS, throughTS protocol.Timestamp) *pebble.IterOptions {
	options := versionKeyspace.newIterOptions(span)
	options.PointKeyFilters = []pebble.BlockPropertyFilter{
		sstable.NewBlockIntervalFilter(commitTSPropertyName, uint64(afterTS)+1, min(uint64(throughTS), math.MaxUint64-1)+1, nil),
	}
	return options
}
