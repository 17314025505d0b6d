package txn

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// The gateways are the authority for row locks: each new leader of a region asks them for its locks before it grants any.
// A grant of the former leader may arrive after that report, so the report also makes the gateway refuse such grants.

// maxReportedLockCount bounds the locks of one answer to a recovery, except for further holders of its last key.
const maxReportedLockCount = 16 << 10

// rowLockRegistry has the unreleased lock sets of a client. The zero value is empty.
type rowLockRegistry struct {
	setsMutex sync.Mutex
	sets      map[*rowLockSet]struct{}

	versionsMutex sync.RWMutex
	// minVersions maps a key to the newest leadership that has asked for the locks from that key up to the next one in the map.
	minVersions btree.Map[string, *protocol.LeaderVersion]
}

func (r *rowLockRegistry) add(set *rowLockSet) {
	r.setsMutex.Lock()
	defer r.setsMutex.Unlock()
	if r.sets == nil {
		r.sets = map[*rowLockSet]struct{}{}
	}
	r.sets[set] = struct{}{}
}

func (r *rowLockRegistry) remove(set *rowLockSet) {
	r.setsMutex.Lock()
	defer r.setsMutex.Unlock()
	delete(r.sets, set)
}

func (r *rowLockRegistry) listSets() []*rowLockSet {
	r.setsMutex.Lock()
	defer r.setsMutex.Unlock()
	return slices.Collect(maps.Keys(r.sets))
}

// isCurrent reports whether no later leadership than version has asked for the lock of key.
func (r *rowLockRegistry) isCurrent(key keys.Key, version *protocol.LeaderVersion) bool {
	r.versionsMutex.RLock()
	defer r.versionsMutex.RUnlock()
	return !version.IsBefore(r.getMinVersionLocked(string(key)))
}

// getMinVersionLocked returns nil if no leader has asked for key.
func (r *rowLockRegistry) getMinVersionLocked(key string) (minVersion *protocol.LeaderVersion) {
	r.minVersions.Descend(key, func(_ string, version *protocol.LeaderVersion) bool {
		minVersion = version
		return false
	})
	return minVersion
}

// raiseMinVersion also removes the bounds between equal versions, which merged regions leave.
func (r *rowLockRegistry) raiseMinVersion(span keys.Span, version *protocol.LeaderVersion) {
	r.versionsMutex.Lock()
	defer r.versionsMutex.Unlock()
	start, end := string(span.Start), string(span.End)
	r.minVersions.Set(end, r.getMinVersionLocked(end))
	r.minVersions.Set(start, r.getMinVersionLocked(start))
	var bounds []string
	r.minVersions.Ascend(start, func(bound string, _ *protocol.LeaderVersion) bool {
		if bound < end {
			bounds = append(bounds, bound)
		}
		return bound < end
	})
	isPreviousRaised := false
	for _, bound := range bounds {
		previous, _ := r.minVersions.Get(bound)
		isRaised := previous.IsBefore(version)
		if isRaised && isPreviousRaised {
			r.minVersions.Delete(bound)
		} else if isRaised {
			r.minVersions.Set(bound, version)
		}
		isPreviousRaised = isRaised
	}
}

// ReportRowLocks answers the recovery of a new leader, without a request. The notices of the reported locks then go to that store too.
func (c *Client) ReportRowLocks(recovery *protocol.RowLockRecovery) *protocol.RowLockReportPage {
	for _, region := range recovery.GetRegions() {
		c.rowLocks.raiseMinVersion(region.GetSpan().KeySpan(), region.GetVersion())
	}
	spans := recovery.GetSpans().Subtract(keys.NewSpanSet(keys.Span{Start: keys.Min, End: recovery.GetStartKey()}))
	page := &protocol.RowLockReportPage{}
	var reportedKeys [][]byte
	// cutPage ends the page after maxReportedLockCount keys. The remaining sets then visit no later ones.
	cutPage := func() {
		slices.SortFunc(reportedKeys, bytes.Compare)
		if reportedKeys = slices.CompactFunc(reportedKeys, bytes.Equal); len(reportedKeys) > maxReportedLockCount {
			page.NextKey, reportedKeys = reportedKeys[maxReportedLockCount], reportedKeys[:maxReportedLockCount]
			spans = spans.Subtract(keys.NewSpanSet(keys.Span{Start: page.NextKey, End: keys.Max}))
			for _, report := range page.Reports {
				report.CutAt(page.NextKey)
			}
		}
	}
	for _, set := range c.rowLocks.listSets() {
		if report := set.report(spans, protocol.NodeID(recovery.GetStoreId())); report != nil {
			if page.Reports, reportedKeys = append(page.Reports, report), append(reportedKeys, report.Keys...); len(reportedKeys) > 2*maxReportedLockCount {
				cutPage()
			}
		}
	}
	cutPage()
	return page
}

// report returns the locks in spans, whose leader is the store with leaderID, or nil if there are none.
// If they exceed maxReportedLockCount, it may omit those after the lowest one that a page has no room for.
func (s *rowLockSet) report(spans keys.SpanSet, leaderID protocol.NodeID) *protocol.RowLockReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewal == nil || !s.hasRequestedLocked(spans) {
		return nil
	}
	report := &protocol.RowLockReport{Owner: s.owner, AwaitedKey: s.awaitedKey, Sequence: s.sequence}
	for key := range s.iterateKeysLocked(spans) {
		if report.Keys, report.Modes = append(report.Keys, []byte(key)), append(report.Modes, s.held[key].mode); len(report.Keys) > maxReportedLockCount {
			break
		}
	}
	if s.reservedKey != nil && spans.ContainsKey(s.reservedKey) {
		report.Keys, report.Modes = append(report.Keys, s.reservedKey), append(report.Modes, protocol.RowLockExclusive)
	}
	if len(report.Keys) == 0 {
		return nil
	}
	s.addStoreLocked(s.client.router.GetStore(leaderID))
	return report
}

// iterateKeysLocked returns the held keys in spans. Unless the set is small, they ascend, and no others are visited.
func (s *rowLockSet) iterateKeysLocked(spans keys.SpanSet) iter.Seq[string] {
	return func(yield func(string) bool) {
		if s.orderedKeys == nil {
			for key := range s.held {
				if spans.ContainsKey(keys.Key(key)) && !yield(key) {
					return
				}
			}
			return
		}
		isStopped := false
		for _, span := range spans.Spans() {
			s.orderedKeys.Ascend(string(span.Start), func(key string) bool {
				if isStopped || key >= string(span.End) {
					return false
				}
				isStopped = !yield(key)
				return !isStopped
			})
		}
	}
}

// hasRequestedLocked spares a report the locks of a large transaction in other regions.
func (s *rowLockSet) hasRequestedLocked(spans keys.SpanSet) bool {
	for region := range s.regions {
		if spans.Overlaps(region.Span) {
			return true
		}
	}
	return false
}

// acceptGrant runs record with the set's mutex, unless a later leader than version has asked for the lock of key.
// So that leader either gets the lock in its report, or the caller must request it again.
func (s *rowLockSet) acceptGrant(key keys.Key, version *protocol.LeaderVersion, record func()) (isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAccepted = s.client.rowLocks.isCurrent(key, version); isAccepted {
		record()
	}
	return isAccepted
}
