package scan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/rowcodec"
	"tessel/internal/storage"
	"tessel/internal/types"
)

// copyCompleteDisk returns what a killed process would leave.
func (c counters) copyCompleteDisk() *disk {
	c.syncRowStore()
	return c.copyDisk(100)
}

// requireValuesAfterRestart scans before any background work, and returns the sources of the rows.
func (c counters) requireValuesAfterRestart(source *disk, expected []int64) Statistics {
	c.restartOn(source)
	c.options.Segments = c.segments
	values, statistics := c.readValues(laterTS, nil)
	require.True(c, slices.Equal(expected, values), "%d values from %d on, expected %d from %d on", len(values), values[0], len(expected), expected[0])
	return statistics
}

// listChangedValues returns the values after writeRange(commitTS, 0, count, counterRowCount).
func listChangedValues(count int64) []int64 { return listRange(count, counterRowCount+count) }

func (c counters) listFiles() []string {
	names, err := c.config.FS.List(segmentDirectory)
	require.NoError(c, err)
	return names
}

func (c counters) countRecords() (count int) {
	span := keys.PrefixSpan([]byte{storage.NodeLocalPrefix})
	require.NoError(c, storage.ScanSpan(c.db, span, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

func TestRestartKeepsBaseLogAndJournal(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		c.writeRange(loadTS+10, 0, 10, counterRowCount)
		waitForCheckpoints()
		c.writeRange(loadTS+20, 10, 20, counterRowCount)
		for range 2 {
			require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listChangedValues(20)))
			waitForCheckpoints()
			require.Zero(t, c.getMetric("built_rows_total"))
		}
	})
}

func TestRestartKeepsACommitOfSeveralJournalRecords(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		waitForCheckpoints()
		const rowCount = 3 * counterRowCount
		c.writeRange(loadTS+10, 0, rowCount, 1)
		require.Equal(t, Statistics{SegmentRowCount: rowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listRange(1, rowCount+1)))
	})
}

func TestRestartKeepsCollectedDeletionH20(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		waitForCheckpoints()
		key := rowcodec.New(c.options.Table).AppendKeyPrefix(nil, []types.Datum{types.NewInt(0)})
		require.True(t, c.prewrite(loadTS+1, []mvcc.Mutation{{Key: key, Kind: mvcc.KindDelete}}))
		c.commitTimestamps[loadTS+1] = loadTS + 2
		c.resolve(loadTS + 1)
		c.collectVersions(loadTS + 3)
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount - 1}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listRange(1, counterRowCount)))
	})
}

func TestRestartDropsSegmentsOfReplacedReplica(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		waitForCheckpoints()
		require.NoError(t, c.replicas[0].machine.Discard())
		c.engine = mvcc.NewEngine(c.db, nil)
		c.loadReplica(c.replicas[0])
		c.writeRange(loadTS+10, 0, 10, counterRowCount)
		require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listChangedValues(10)))
	})
}

// crashBeforePublish commits new values for 10 rows, calls delay instead of publishing them, and restarts.
func (c counters) crashBeforePublish(delay func()) Statistics {
	var source *disk
	c.beforePublish = func() { // The first batch holds the prewrite.
		c.beforePublish = func() {
			delay()
			source = c.copyCompleteDisk()
		}
	}
	c.writeRange(loadTS+10, 0, 10, counterRowCount)
	return c.requireValuesAfterRestart(source, listChangedValues(10))
}

func TestCheckpointKeepsUnobservedJournalRecords(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, c.crashBeforePublish(waitForCheckpoints))
	})
}

func TestSegmentsAreNotStoredDuringUnjournaledBatch(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		other := c.options.Table.Clone()
		other.ID++
		c.options.Table = other
		c.writeRange(loadTS+2, 0, counterRowCount, 0)
		// The segments are built between the preparation and the commit of a batch.
		var source *disk
		c.beforeCommit = func() {
			c.beforeCommit = func() {
				c.segments.OpenTable(other)
				waitForCheckpoints()
				c.beforePublish = func() { source = c.copyCompleteDisk() }
			}
		}
		c.writeRange(loadTS+10, 0, 10, counterRowCount)
		require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, c.requireValuesAfterRestart(source, listChangedValues(10)))
	})
}

func TestRestartBypassesDamagedFiles(t *testing.T) {
	for name, damage := range map[string]func(files vfs.FS, path string) error{
		"missing": vfs.FS.Remove,
		"empty": func(files vfs.FS, path string) error {
			file, err := files.Create(path, vfs.WriteCategoryUnspecified)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
				waitForCheckpoints()
				source := c.copyCompleteDisk()
				require.NoError(t, damage(source.files, source.files.PathJoin(segmentDirectory, c.listFiles()[0])))
				require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, c.requireValuesAfterRestart(source, listChangedValues(0)))
				waitForCheckpoints()
				require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listChangedValues(0)))
				waitForCheckpoints()
				require.Len(t, c.listFiles(), 1)
			})
		})
	}
}

func TestRestartDiscardsOtherFormatVersion(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		waitForCheckpoints()
		require.NoError(t, c.db.Set([]byte{storage.NodeLocalPrefix, 's', 200, 't'}, nil, nil))
		require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listChangedValues(0)))
		waitForCheckpoints()
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, c.requireValuesAfterRestart(c.copyCompleteDisk(), listChangedValues(0)))
	})
}

func TestIdleTableLeavesNoRecordOrFile(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		c.writeRange(loadTS+10, 0, 10, counterRowCount)
		waitForCheckpoints()
		require.Positive(t, c.countRecords())
		time.Sleep(6*time.Hour + time.Minute)
		c.writeRange(loadTS+20, 10, 20, counterRowCount)
		require.Zero(t, c.countRecords())
		require.Empty(t, c.listFiles())
	})
}

func TestLoadedReplicaIsBuiltWithoutScan(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		require.NoError(t, c.replicas[0].machine.Discard())
		waitForMaintenance()
		c.loadReplica(c.replicas[0])
		c.segments.WaitForSegments(t.Context(), keys.FullSpan())
		_, statistics := c.readValues(laterTS, nil)
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, statistics)
	})
}

func TestSegmentIsNotStoredDuringHeavyWrites(t *testing.T) {
	runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
		const changeCount = counterRowCount / 4
		for second := range 5 {
			c.writeRange(loadTS.Add(time.Duration(second+1)*time.Second), 0, changeCount, counterRowCount)
			waitForMaintenance()
		}
		duringWrites := c.copyCompleteDisk()
		waitForCheckpoints()
		afterWrites, expected := c.copyCompleteDisk(), listChangedValues(changeCount)
		require.Equal(t, Statistics{SegmentRowCount: counterRowCount}, c.requireValuesAfterRestart(afterWrites, expected))
		require.Equal(t, Statistics{RowStoreRowCount: counterRowCount}, c.requireValuesAfterRestart(duringWrites, expected))
	})
}

func TestSegmentSurvivesRemovalOfOtherHalfOfSplit(t *testing.T) {
	const splitID = 4500
	for removedIndex, expected := range [][]int64{listRange(splitID, counterRowCount), listRange(0, splitID)} {
		runWithCounters(t, 1<<30, func(t *testing.T, c counters) {
			waitForCheckpoints()
			c.writeRange(loadTS+10, splitID-100, splitID+100, 0)
			c.splitAt(rowcodec.New(c.options.Table).AppendKeyPrefix(nil, []types.Datum{types.NewInt(splitID)}))
			require.NoError(t, c.replicas[removedIndex].machine.Discard())
			c.replicas = slices.Delete(c.replicas, removedIndex, removedIndex+1)
			expectedStatistics := Statistics{SegmentRowCount: int64(len(expected))}
			for range 2 {
				values, statistics := c.readValues(laterTS, nil)
				require.True(t, slices.Equal(expected, values))
				require.Equal(t, expectedStatistics, statistics)
				waitForCheckpoints()
			}
			require.EqualValues(t, counterRowCount, c.getMetric("built_rows_total"))
			require.EqualValues(t, len(expected), c.getMetric("rebuilt_rows_total"))
			require.Equal(t, expectedStatistics, c.requireValuesAfterRestart(c.copyCompleteDisk(), expected))
		})
	}
}
