package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/clusterversion"
	"tessel/internal/metaclient"
)

// recordingMeta has constant versions, and lists the migrations and the calls of RecordMigration.
type recordingMeta struct {
	versions metaclient.ClusterVersion
	events   []string
}

func (m *recordingMeta) GetClusterVersion() metaclient.ClusterVersion { return m.versions }

func (m *recordingMeta) RecordMigration(_ context.Context, version clusterversion.Version) error {
	m.events = append(m.events, fmt.Sprint("record ", version))
	return nil
}

func (m *recordingMeta) newMigration(version clusterversion.Version, failureCount int) Migration {
	return Migration{version, func(context.Context) error {
		m.events = append(m.events, fmt.Sprint("run ", version))
		if failureCount--; failureCount >= 0 {
			return errors.New("injected failure")
		}
		return nil
	}}
}

func TestMigrationsRunInOrderUpToAdoptedVersion(t *testing.T) {
	for migrated, expected := range map[clusterversion.Version][]string{
		0: {"run 5", "record 5", "run 6", "run 6", "record 6", "record 7"},
		6: {"record 7"},
		7: nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			meta := &recordingMeta{versions: metaclient.ClusterVersion{Active: 8, Adopted: 7, Migrated: migrated}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			Run(ctx, meta, []Migration{meta.newMigration(5, 0), meta.newMigration(6, 1), meta.newMigration(8, 0)}, slog.New(slog.DiscardHandler))
			require.Equal(t, expected, meta.events, "migrated version %d", migrated)
		})
	}
}
