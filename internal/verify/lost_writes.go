package verify

import (
	"bytes"
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// findLostWrites reports, for each voter, whether it provably lacks a committed write that another one has. It returns
// nil after a rejection.
func (r *round) findLostWrites(ctx context.Context, region *routing.Region) ([]bool, error) {
	hasLostWrites := make([]bool, len(region.Voters))
	for rest := region.Span; !rest.IsEmpty(); {
		responses, err := r.fetchChecksums(ctx, region, rest, &protocol.ChecksumRequest{ListsHistory: true})
		if err != nil || responses == nil {
			return nil, err
		}
		rest.Start = rest.End
		for _, response := range responses {
			if response.GetChecksum() != nil && response.History == nil {
				return make([]bool, len(responses)), nil // A store of 0.2.0 lists no history.
			} else if next := response.GetHistory().GetNextKey(); len(next) > 0 && bytes.Compare(next, rest.Start) < 0 {
				rest.Start = next
			}
		}
		for i, response := range responses {
			hasLostWrites[i] = hasLostWrites[i] || response.GetHistory() != nil && slices.ContainsFunc(responses, func(other *protocol.ChecksumResponse) bool {
				return slices.ContainsFunc(other.GetHistory().GetKeys(), func(expected *protocol.KeyHistory) bool {
					return bytes.Compare(expected.Key, rest.Start) < 0 && lacksWrite(response, expected)
				})
			})
		}
	}
	return hasLostWrites, nil
}

// lacksWrite reports whether response lacks a version of expected that garbage collection cannot have deleted. At or
// below history_ts, only an older version proves that: without any, the row may have been deleted.
func lacksWrite(response *protocol.ChecksumResponse, expected *protocol.KeyHistory) bool {
	var actual []uint64
	if index, isFound := slices.BinarySearchFunc(response.History.Keys, expected.Key, func(history *protocol.KeyHistory, key []byte) int {
		return bytes.Compare(history.Key, key)
	}); isFound {
		actual = response.History.Keys[index].CommitTimestamps
	}
	for _, commitTS := range expected.CommitTimestamps {
		for len(actual) > 0 && actual[0] > commitTS {
			actual = actual[1:]
		}
		if len(actual) > 0 && actual[0] < commitTS || len(actual) == 0 && commitTS > response.HistoryTs {
			return true
		}
	}
	return false
}

// countChecksums returns the number of responses with each checksum.
func countChecksums(responses []*protocol.ChecksumResponse) map[string]int {
	counts := map[string]int{}
	for _, response := range responses {
		if response.GetChecksum() != nil {
			counts[string(response.Checksum)]++
		}
	}
	return counts
}

// chooseReference returns the index of a response that the others must equal, or -1. That is one of the replicas without
// lost writes, if another has lost some and they agree, and otherwise one of a majority.
func chooseReference(responses []*protocol.ChecksumResponse, hasLostWrites []bool) int {
	complete := slices.Clone(responses)
	for i := range complete {
		if hasLostWrites[i] {
			complete[i] = nil
		}
	}
	if slices.Contains(hasLostWrites, true) && len(countChecksums(complete)) == 1 && !slices.Contains(responses, nil) && len(responses) >= replicaCount {
		return slices.IndexFunc(complete, func(response *protocol.ChecksumResponse) bool { return response.GetChecksum() != nil })
	}
	counts := countChecksums(responses)
	return slices.IndexFunc(responses, func(response *protocol.ChecksumResponse) bool {
		return 2*counts[string(response.GetChecksum())] > len(responses)
	})
}
