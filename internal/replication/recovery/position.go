package recovery

import "cmp"

// timelineBits is the number of low bits of a term that count the elections within a timeline.
const timelineBits = 32

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// IsBefore is Raft's order of logs by how recent they are.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func getLater(a, b Position) Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}

// GetTimeline returns the timeline of term. An entry that was committed in one timeline may be missing in the next.
func GetTimeline(term uint64) uint64 { return term >> timelineBits }

// getNextTimelineTerm returns the first term of the timeline after that of term.
func getNextTimelineTerm(term uint64) uint64 { return (GetTimeline(term) + 1) << timelineBits }
