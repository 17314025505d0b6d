package meta_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/testcluster"
)

func TestLeaderWithoutQuorumReturnsNoSequenceValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{StoreCount: 1})
		client := cluster.NewClient("client")
		getTimestamp(t, client.Meta)
		address := client.Meta.LeaderAddress()
		takeValue := func() error {
			command := &protocol.PoolCommand{CounterId: 1, Kind: &protocol.PoolCommand_Take{Take: &protocol.TakeValues{Count: 1}}}
			_, err := protocol.RunPoolCommands.Call(t.Context(), client.Transport, address, &protocol.PoolCommands{Commands: []*protocol.PoolCommand{command}})
			return err
		}
		require.NoError(t, takeValue())
		leader := cluster.GetMetaLeaderName()
		cluster.Network.Partition([]string{leader}, slices.DeleteFunc(cluster.ListNames("meta"), func(name string) bool { return name == leader }))
		// No time has passed, so the leader cannot know that it is cut off, as after a pause.
		require.Error(t, takeValue())
	})
}
