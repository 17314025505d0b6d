package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

const entryFileDirectory = "engine/entries"

func makeFileContent(number int) []byte { return bytes.Repeat([]byte{byte(number + 1)}, 64<<10) }

// proposeFiles increments the keys below count through node 0. Each proposal has a file, and is followed by one without.
func (c *testCluster) proposeFiles(count int) {
	c.setLeader(firstRegionID, 0)
	host := c.getHost(0)
	var proposals []Proposal
	for number := range count {
		proposal := Proposal{RegionID: firstRegionID, Epoch: protocol.Epoch(host.GetReplica(firstRegionID).Region().Epoch), Data: encodeIncrement(makeKey(count), 0)}
		withFile := proposal
		withFile.Data, withFile.File = encodeIncrement(makeKey(number), 0), host.WriteFile(makeFileContent(number))
		proposals = append(proposals, withFile, proposal)
	}
	for _, result := range host.ProposeAll(c.t.Context(), proposals) {
		require.NoError(c.t, result.Err)
	}
}

func (c *testCluster) listEntryFiles(index int) []string {
	names, err := c.nodes[index].disk.List(entryFileDirectory)
	require.NoError(c.t, err)
	return names
}

func TestFilesOfEntriesBypassTheEngineAndSurvivePowerLoss(t *testing.T) {
	const fileCount = 4
	for name, delay := range map[string]time.Duration{"in the journal": 0, "spilled": 3 * checkpointInterval} {
		t.Run(name, func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				c.writeLargeRegion() // The log is retained for a replica that lags by less than the region's size.
				c.waitUntilIdle()
				time.Sleep(3 * checkpointInterval)
				c.crash(2)
				c.proposeFiles(fileCount)
				time.Sleep(delay)
				for index := range 2 {
					logBytes := 0
					require.NoError(t, storage.ScanSpan(c.nodes[index].config.Engine.DB, keys.PrefixSpan([]byte{layout.HostPrefix}), func(_, value []byte) error {
						logBytes += len(value)
						return nil
					}))
					require.Less(t, logBytes, len(makeFileContent(0)))
					require.Len(t, c.listEntryFiles(index), fileCount)
				}

				c.crash(0)
				c.crash(1)
				for index := range 3 {
					c.start(index)
				}
				for index := range 3 {
					require.EqualValues(t, 1+fileCount, c.read(index, makeKey(fileCount)).count)
					for number := range fileCount {
						padding, closer, err := c.nodes[index].config.Engine.Get(append([]byte{paddingPrefix}, makeKey(number)...))
						require.NoError(t, err)
						require.Equal(t, makeFileContent(number), padding)
						require.NoError(t, closer.Close())
					}
				}
				require.Zero(t, c.sumMetric(selectSnapshots))
				time.Sleep(4 * checkpointInterval)
				for index := range 3 {
					require.Empty(t, c.listEntryFiles(index))
				}
			})
		})
	}
}

func TestDamagedFileOfAnEntryIsRefused(t *testing.T) {
	runVoters(t, func(t *testing.T, c *testCluster) {
		c.proposeFiles(1)
		path := entryFileDirectory + "/" + c.listEntryFiles(0)[0]
		for expected, damage := range map[string]func(vfs.FS) error{
			"is missing": func(fs vfs.FS) error { return fs.Remove(path) },
			"does not have the 65536 bytes": func(fs vfs.FS) error {
				return storage.WriteFile(fs, path, makeFileContent(1), storage.DiscardableCategory)
			},
		} {
			disk := c.nodes[0].disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, damage(disk))
			engine, err := storage.Open(storage.Config{FS: disk, Directory: "engine", CacheSize: 8 << 20, Logger: discardLogger()})
			require.NoError(t, err)
			_, _, err = (&Host{config: Config{Engine: engine}}).readStoredReplicas()
			require.NoError(t, engine.Close())
			require.ErrorContains(t, err, path+" "+expected)
		}
	})
}
