package metaclient

import (
	"context"

	"tessel/internal/clusterversion"
	"tessel/internal/protocol"
)

// ClusterVersion has the versions that package clusterversion describes. Migrated is 0 before the first migration.
type ClusterVersion struct {
	Active, Adopted, Migrated clusterversion.Version
}

// GetClusterVersion returns the highest versions of any heartbeat response.
func (c *Client) GetClusterVersion() ClusterVersion {
	known := c.clusterVersion.Load()
	return ClusterVersion{
		Active: clusterversion.Decode(known.GetActive()), Adopted: clusterversion.Decode(known.GetAdopted()), Migrated: clusterversion.Version(known.GetMigrated()),
	}
}

// RecordMigration tells meta that the migrations up to version are complete.
func (c *Client) RecordMigration(ctx context.Context, version clusterversion.Version) error {
	_, err := Call(ctx, c, protocol.RecordMigration, &protocol.ClusterVersion{Migrated: uint32(version)})
	return err
}
