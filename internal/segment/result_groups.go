package segment

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Merging the result of a layer takes time for each of its groups. So the merged result of about layersPerGroup bases is cached too, in
// the first of them. A hash of a layer decides whether it ends a group, so that a new or missing layer changes only its own group.
const layersPerGroup = 32

// GetMaxGroupedBytes bounds the results that a scan collects for AddResults. Its limits on its output do not see them until then.
func (s *Store) GetMaxGroupedBytes() int { return s.getTargetSegmentBytes() }

// FoundResult is a result in the cache.
type FoundResult struct {
	// Data must not be changed.
	Data []byte
	file *layerFile
	key  ResultKey
}

// ResultMerger takes cached results.
type ResultMerger interface {
	AddResult(result []byte) error
	// MergeResults returns one result with the effect of all of results, or false if that would be too large.
	MergeResults(results [][]byte) (merged []byte, isMerged bool, err error)
}

// AddResults passes results, which it reorders, or merged ones with the same effect, to merger.AddResult.
func (s *Store) AddResults(results []FoundResult, merger ResultMerger) (err error) {
	slices.SortFunc(results, func(a, b FoundResult) int {
		if a.file != b.file {
			return cmp.Compare(a.file.number, b.file.number)
		}
		return bytes.Compare(a.key[:], b.key[:])
	})
	for start, end := 0, 1; end <= len(results) && err == nil; end++ {
		last := results[end-1].file
		if end == len(results) || last != results[end].file && endsGroup(last) {
			start, err = end, s.addResultGroup(results[start:end], merger)
		}
	}
	return err
}

func endsGroup(file *layerFile) bool {
	return computeChecksum(binary.LittleEndian.AppendUint64(nil, file.number))%layersPerGroup == 0
}

func (s *Store) addResultGroup(group []FoundResult, merger ResultMerger) (err error) {
	identity, parts := make([]byte, 0, len(group)*(8+len(ResultKey{}))), make([][]byte, len(group))
	for i, result := range group {
		identity, parts[i] = append(binary.LittleEndian.AppendUint64(identity, result.file.number), result.key[:]...), result.Data
	}
	key, file := ResultKey(sha256.Sum256(identity)), group[0].file
	if merged, isFound := s.findResult(file, key); isFound {
		return merger.AddResult(merged)
	}
	if len(group) > 1 && s.results.seenLayers.addKey(key, 0) && s.CanStoreResults() {
		merged, isMerged, err := merger.MergeResults(parts)
		if err != nil {
			return err
		} else if isMerged {
			s.storeResult(file, key, merged)
			return merger.AddResult(merged)
		}
	}
	for i := 0; i < len(parts) && err == nil; i++ {
		err = merger.AddResult(parts[i])
	}
	return err
}
