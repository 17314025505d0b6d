package agent

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// findLockedTables takes the spans that may lose writes. A lock whose outcome is among those is rolled back, although
// its transaction may have committed elsewhere.
func (a *Agent) findLockedTables(_ context.Context, request *protocol.SpanList) (*protocol.SpanList, error) {
	var regions []mvcc.RegionSpan
	for _, replica := range a.Host.FindReplicas(keys.FullSpan()) {
		region := replica.Region()
		regions = append(regions, mvcc.RegionSpan{RegionID: region.ID(), Span: region.Span()})
	}
	snapshot, err := a.Rows.NewSnapshot(protocol.MaxTimestamp, regions)
	if err != nil {
		return nil, err
	}
	lostSpans, tables := keys.NewSpanSet(protocol.KeySpans(request.Spans)...), map[keys.TableID]keys.Span{}
	for i := range snapshot.Views {
		snapshot.Views[i].VisitLocks(func(key keys.Key, holder mvcc.Transaction) {
			if id := keys.DecodeTableID(key); lostSpans.Contains(keys.PointSpan(holder.PrimaryKey)) {
				tables[id] = keys.TableSpan(id)
			}
		})
	}
	return &protocol.SpanList{Spans: protocol.NewSpans(slices.Collect(maps.Values(tables)))}, snapshot.Close()
}
