package routing

// A table that is split in advance has runs of about a hundred consecutive regions with the same leader and voters. A
// router indexes those runs, so that the time to group a scan follows their number and not that of the regions.

// updateRuns follows Table.Insert, which has added inserted in place of removed. It keeps runs the maximal runs of t.
// The entry of a run has the run's start key and its last region.
func (t *Table) updateRuns(inserted *Region, removed []*Region) {
	run, endKey := newTableEntry(inserted), viewAsString(inserted.Span.End)
	if len(removed) > 0 {
		t.removeRuns(min(run.startKey, viewAsString(removed[0].Span.Start)), max(endKey, viewAsString(removed[len(removed)-1].Span.End)))
	}
	if previous, isFound := t.runs.Get(run.startKey); isFound && previous.candidates == run.candidates {
		t.runs.Delete(run.startKey)
		run.startKey = previous.startKey
	}
	if nextEndKey, next, isFound := t.runs.findFirstEndingAfter(endKey); isFound && next.startKey == endKey && next.candidates == run.candidates {
		endKey, run.region = nextEndKey, next.region
	}
	t.runs.Set(endKey, run)
}

// removeRuns removes the keys from startKey to endKey from the runs. Both were bounds of regions.
func (t *Table) removeRuns(startKey, endKey string) {
	for {
		runEndKey, run, isFound := t.runs.findFirstEndingAfter(startKey)
		if !isFound || run.startKey >= endKey {
			return
		}
		if run.startKey < startKey {
			t.runs.Set(startKey, tableEntry{region: t.FindEndingAt(viewAsKey(startKey)), startKey: run.startKey, candidates: run.candidates})
		}
		if run.startKey = endKey; runEndKey > endKey {
			t.runs.Set(runEndKey, run)
		} else {
			t.runs.Delete(runEndKey)
		}
	}
}

// getRuns returns the runs, or the regions if the table does not index its runs.
func (t *Table) getRuns() *entryMap {
	if t.runs == nil {
		return &t.byEndKey
	}
	return t.runs
}
