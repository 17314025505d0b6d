package protocol

import (
	"math"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/transport"
)

// The methods with which an operator's command resumes regions. All but FindLockedTables are served by meta nodes too.
var (
	ListReplicas  = transport.NewMethod[ListReplicasRequest, ListReplicasResponse]("replication.ListReplicas", transport.ClassBulk)
	HaltRegions   = transport.NewMethod[HaltRegionsRequest, RegionsAck]("replication.HaltRegions", transport.ClassDefault)
	ResumeRegions = transport.NewMethod[ResumeRegionsRequest, RegionsAck]("replication.ResumeRegions", transport.ClassDefault)
	// FindLockedTables returns the tables in which a store has locks whose primary keys are in the given spans.
	FindLockedTables = transport.NewMethod[SpanList, SpanList]("agent.FindLockedTables", transport.ClassDefault)
)

// The meta leader's methods for the AbandonmentLog.
var (
	GetAbandonmentLog = transport.NewMethod[MetaAck, AbandonmentLog]("meta.GetAbandonmentLog", transport.ClassDefault)
	RecordAbandonment = transport.NewMethod[Abandonment, ChangeRegionsResponse]("meta.RecordAbandonment", transport.ClassDefault)
)

// timelineOrigin is the Unix time, in seconds, from which timelines count.
const timelineOrigin = 946_684_800

// ChooseAbandonmentEpoch returns the first epoch of a timeline after that of highestEpoch. The time puts it after
// the timelines that only the abandoned nodes know.
func ChooseAbandonmentEpoch(highestEpoch uint64, now time.Time) uint64 {
	return max(highestEpoch>>TimelineBits+1, uint64(min(max(now.Unix()-timelineOrigin, 0), math.MaxInt32))) << TimelineBits
}

// GetLastEpoch returns 0 for an empty log.
func (x *AbandonmentLog) GetLastEpoch() uint64 {
	if count := len(x.GetAbandonments()); count > 0 {
		return x.Abandonments[count-1].Epoch
	}
	return 0
}

// HasNode reports whether an operator has named the node.
func (x *AbandonmentLog) HasNode(id NodeID) bool {
	return slices.ContainsFunc(x.GetAbandonments(), func(abandonment *Abandonment) bool { return slices.Contains(abandonment.NodeIds, uint64(id)) })
}

// MayHaveLost reports whether span may lack writes from before the abandonment.
func (x *Abandonment) MayHaveLost(span keys.Span) bool {
	return slices.ContainsFunc(x.GetLostSpans(), func(lost *Span) bool { return lost.KeySpan().Overlaps(span) })
}

// MayHaveLostCatalog reports whether the system tables may lack writes from before the abandonment.
func (x *Abandonment) MayHaveLostCatalog() bool {
	return x.MayHaveLost(keys.Span{Start: keys.Min, End: keys.TablePrefix(keys.FirstUserTableID)})
}

// MayHaveLostWritesAt reports whether a reader at readTS, unless that is 0, may not know that the region lacks writes.
func (x *RegionDescriptor) MayHaveLostWritesAt(readTS Timestamp) bool {
	return readTS != 0 && uint64(readTS) < x.MinReadTimestamp
}
