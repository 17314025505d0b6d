package protocol

import "tessel/internal/transport"

var (
	// StoreExport writes one file of a backup.
	StoreExport = transport.NewMethod[ExportRequest, ExportResponse]("store.Export", transport.ClassBulk)
	// StoreExportChanges writes a part of one piece of a continuous backup.
	StoreExportChanges = transport.NewMethod[ExportChangesRequest, ExportChangesResponse]("store.ExportChanges", transport.ClassBulk)
	// StoreChecksum computes the checksum of a replica, and compares its segments with its rows.
	StoreChecksum = transport.NewMethod[ChecksumRequest, ChecksumResponse]("store.Checksum", transport.ClassBulk)
	// StoreQuarantine stops a replica that differs from the source of a repair, and saves its rows.
	StoreQuarantine = transport.NewMethod[QuarantineRequest, QuarantineResponse]("store.Quarantine", transport.ClassBulk)
)
