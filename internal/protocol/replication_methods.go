package protocol

import "tessel/internal/transport"

// The streams and methods between replication hosts.
var (
	RaftBatches    = transport.NewStream[RaftBatch]("replication.RaftBatches", transport.ClassRaft)
	PeerHeartbeats = transport.NewStream[PeerHeartbeat]("replication.PeerHeartbeats", transport.ClassControl)

	ConfirmTerms = transport.NewMethod[BarrierRequest, BarrierResponse](
		"replication.ConfirmTerms", transport.ClassControl)
	ReportLogPositions = transport.NewMethod[LogPositionsRequest, LogPositionsResponse](
		"replication.ReportLogPositions", transport.ClassDefault)
	CheckMerge = transport.NewMethod[MergeCheckRequest, MergeCheckResponse](
		"replication.CheckMerge", transport.ClassDefault)
	SendSnapshotChunk = transport.NewMethod[SnapshotChunk, SnapshotChunkResponse](
		"replication.SendSnapshotChunk", transport.ClassBulk)
)

// IsExhausted reports whether the disk is completely full, which another program can cause. s may be nil.
// The threshold is below the lowest limit of a store's own writes, which is an eighth of the reserve.
func (s *DiskSpace) IsExhausted() bool { return s.GetFreeBytes() < min(1<<20, s.GetReserveBytes()/8) }
