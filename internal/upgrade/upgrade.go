// Package upgrade runs the one-time migrations of each cluster version, in order, from whichever release has written the data.
//
// Every gateway runs them, and the first that completes one records that at meta. So a migration must tolerate an
// interruption, a repetition and a concurrent run. Statements do not wait for it.
package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"tessel/internal/clusterversion"
	"tessel/internal/metaclient"
	"tessel/internal/sql/catalog"
	"tessel/internal/timeutil"
)

// pollInterval separates the checks of the cached cluster version, and the attempts of a migration.
const pollInterval = time.Second

// Migration starts once every node has adopted Version.
type Migration struct {
	Version clusterversion.Version
	Run     func(context.Context) error
}

// ListMigrations returns the migrations of all releases.
func ListMigrations(definitions *catalog.Catalog) []Migration {
	return []Migration{
		{clusterversion.Release050, definitions.DeleteCounterBounds},
	}
}

// versionSource is the part of metaclient.Client that Run needs.
type versionSource interface {
	GetClusterVersion() metaclient.ClusterVersion
	RecordMigration(context.Context, clusterversion.Version) error
}

// Run migrates each version that the cluster adopts, until ctx ends.
func Run(ctx context.Context, meta versionSource, migrations []Migration, logger *slog.Logger) {
	var migrated clusterversion.Version
	for timeutil.SleepUntilTick(ctx, pollInterval) {
		versions := meta.GetClusterVersion()
		for migrated = max(migrated, versions.Migrated, clusterversion.Release050-1); migrated < versions.Adopted; migrated++ {
			if err := migrateVersion(ctx, meta, migrations, migrated+1); err != nil {
				if ctx.Err() == nil {
					logger.Warn("a migration failed and will be repeated", "error", err)
				}
				break
			}
		}
	}
}

func migrateVersion(ctx context.Context, meta versionSource, migrations []Migration, version clusterversion.Version) error {
	for _, migration := range migrations {
		if migration.Version != version {
			continue
		}
		if err := migration.Run(ctx); err != nil {
			return fmt.Errorf("migrate to cluster version %d: %w", version, err)
		}
	}
	return meta.RecordMigration(ctx, version)
}
