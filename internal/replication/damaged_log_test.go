package replication

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/storage"
)

// flipBitInLastLog damages the first occurrence of content in the last write-ahead log of a stopped node.
func (c *testCluster) flipBitInLastLog(index int, content []byte) {
	disk := c.nodes[index].disk
	names, err := disk.List("engine")
	require.NoError(c.t, err)
	path := "engine/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	file, err := disk.Open(path)
	require.NoError(c.t, err)
	log, err := io.ReadAll(file)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	offset := bytes.Index(log, content)
	require.Positive(c.t, offset)
	log[offset] ^= 1
	require.NoError(c.t, storage.WriteFile(disk, path, log, storage.DiscardableCategory))
}

// Pebble takes damage in the last blocks of its last log for a torn write, and opens without those synced batches.
func TestDamagedEndOfLastLogCountsAsOldDisk(t *testing.T) {
	for name, stop := range map[string]func(*testCluster, int){"process crash": (*testCluster).kill, "power loss": (*testCluster).crash} {
		t.Run(name, func(t *testing.T) {
			runVoters(t, func(t *testing.T, c *testCluster) {
				c.increment(makeKey(1))
				c.waitUntilIdle()
				c.isolate(2)
				c.proposeFiles(1)
				expected := c.read(0, makeKey(0))
				require.EqualValues(t, 1, expected.count)
				stop(c, 1)
				c.flipBitInLastLog(1, encodeIncrement(makeKey(0), 0))
				c.network.Reset("node2")
				c.crash(0)
				c.network.Heal()
				c.start(1)
				require.Less(t, c.getHost(1).GetReplica(firstRegionID).Status().AppliedIndex, c.getHost(0).GetReplica(firstRegionID).Status().AppliedIndex)
				require.True(t, c.getHost(1).MayHaveLostCommits())
				time.Sleep(longOutage)
				require.Zero(t, c.countLeaders(1, 2))
				c.start(0)
				require.Equal(t, expected, c.read(1, makeKey(0)))
				padding, closer, err := c.nodes[1].config.Engine.Get(append([]byte{paddingPrefix}, makeKey(0)...))
				require.NoError(t, err)
				require.Equal(t, makeFileContent(0), padding)
				require.NoError(t, closer.Close())
			})
		})
	}
}
