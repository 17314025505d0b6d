package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const describeStatistics = "SELECT tablename, md5(string_agg(attname || histogram_bounds, ',' ORDER BY attname)) FROM pg_stats WHERE schemaname = '%s' GROUP BY 1 ORDER BY 1"

func TestBacklogOfCatalogChangesIsSplitIntoFiles(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		c := f.First
		c.Run(harness.FormatWideTable("features") + "; ANALYZE features; CREATE TABLE unchanged AS TABLE features; ANALYZE unchanged; CREATE TABLE notes (body text)")
		c.Run(formatCall("start_continuous_backup"))
		ownerPath := selectPaths(listFiles(t, volume, harness.BackupPath), "owner-")[0]
		require.NoError(t, volume.Remove(ownerPath))
		for version := range 6 {
			c.Run(fmt.Sprintf("ALTER TABLE notes ALTER body SET DEFAULT '%s'", strings.Repeat(fmt.Sprint(version), 900_000)))
			c.Run(fmt.Sprintf("UPDATE features SET c0 = %d || c0", version))
			c.Run("ANALYZE features")
		}
		harness.WriteFile(t, volume, ownerPath, nil)
		c.Run("CALL tessel.stop_continuous_backup()")
		pagedPieceCount := 0
		for _, path := range selectPaths(listFiles(t, volume, harness.BackupPath), "piece-") {
			piece, expectedVersion := string(harness.ReadFile(t, volume, path)), 4
			require.Less(t, len(piece), 1<<20, path)
			// Release 0.5.1 reads versions up to 4, and would skip the files.
			if strings.Contains(piece, `"catalog_files"`) {
				pagedPieceCount, expectedVersion = pagedPieceCount+1, 5
			}
			require.Contains(t, piece, fmt.Sprintf(`"format_version":%d`, expectedVersion), path)
		}
		require.Equal(t, 1, pagedPieceCount)
		c.Run(formatCall("restore_backup", "into_schema => 'restored'"))
		c.RequireResult("INSERT INTO restored.notes DEFAULT VALUES RETURNING body = repeat('5', 900000)", "t")
		c.RequireResult(fmt.Sprintf(describeStatistics, "restored"), c.Run(fmt.Sprintf(describeStatistics, "public")))

		for _, path := range selectPaths(listFiles(t, volume, harness.BackupPath), ".zst") {
			undo := editFile(volume, t, strings.TrimPrefix(path, harness.BackupPath+"/"), func([]byte) []byte { return nil })
			c.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
			undo()
		}
	})
}

func TestStatisticsAreSavedAndRestoredInParts(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const tableCount = 4
		c := volume.StartCluster(t, 1).First
		for i := range tableCount {
			c.Run(harness.FormatWideTable(fmt.Sprint("features_", i)))
		}
		c.Run("ANALYZE")
		c.Run(harness.CreateBackup)
		require.Len(t, selectPaths(listFiles(t, volume, harness.BackupPath), "statistics-"), 2)
		c.Run(formatCall("restore_backup", "into_schema => 'restored'"))
		expected := c.Run(fmt.Sprintf(describeStatistics, "public"))
		require.Len(t, strings.Fields(expected), tableCount)
		c.RequireResult(fmt.Sprintf(describeStatistics, "restored"), expected)
	})
}
