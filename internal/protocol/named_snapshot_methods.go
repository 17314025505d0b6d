package protocol

import "tessel/internal/transport"

// The methods of the meta leader for named snapshots.
var (
	CreateSnapshot = transport.NewMethod[NamedSnapshot, CreateSnapshotResponse]("meta.CreateSnapshot", transport.ClassDefault)
	DropSnapshot   = transport.NewMethod[NamedSnapshot, MetaAck]("meta.DropSnapshot", transport.ClassDefault)
	ListSnapshots  = transport.NewMethod[MetaAck, ListSnapshotsResponse]("meta.ListSnapshots", transport.ClassDefault)
)
