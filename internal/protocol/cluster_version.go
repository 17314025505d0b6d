package protocol

import "tessel/internal/transport"

// RecordMigration raises the migrated version at the meta leader.
var RecordMigration = transport.NewMethod[ClusterVersion, MetaAck]("meta.RecordMigration", transport.ClassDefault)

// Merge returns the higher value of each field of v and other, either of which may be nil.
func (v *ClusterVersion) Merge(other *ClusterVersion) *ClusterVersion {
	return &ClusterVersion{
		Active: max(v.GetActive(), other.GetActive()), Adopted: max(v.GetAdopted(), other.GetAdopted()), Migrated: max(v.GetMigrated(), other.GetMigrated()),
	}
}
