package protocol

import "tessel/internal/keys"

// NewSpan converts span to its message.
func NewSpan(span keys.Span) *Span { return &Span{Start: span.Start, End: span.End} }

// NewSpans converts spans to their messages.
func NewSpans(spans []keys.Span) []*Span {
	storage := make([]Span, len(spans))
	messages := make([]*Span, len(spans))
	for i, span := range spans {
		storage[i].Start, storage[i].End = span.Start, span.End
		messages[i] = &storage[i]
	}
	return messages
}

// KeySpan converts the message to a keys.Span.
func (x *Span) KeySpan() keys.Span { return keys.Span{Start: x.GetStart(), End: x.GetEnd()} }

// KeySpans converts messages to key spans.
func KeySpans(messages []*Span) []keys.Span {
	spans := make([]keys.Span, len(messages))
	for i, message := range messages {
		spans[i] = message.KeySpan()
	}
	return spans
}

// ID returns the region's ID.
func (x *RegionDescriptor) ID() RegionID { return RegionID(x.GetRegionId()) }

// Span returns the region's key range.
func (x *RegionDescriptor) Span() keys.Span {
	return keys.Span{Start: x.GetStartKey(), End: x.GetEndKey()}
}

// FindReplica returns the region's replica on the node, or nil.
func (x *RegionDescriptor) FindReplica(nodeID NodeID) *Replica {
	for _, replica := range x.GetReplicas() {
		if replica.Node() == nodeID {
			return replica
		}
	}
	return nil
}

// ID returns the replica's Raft ID.
func (x *Replica) ID() ReplicaID { return ReplicaID(x.GetReplicaId()) }

// Node returns the node that holds the replica.
func (x *Replica) Node() NodeID { return NodeID(x.GetNodeId()) }
