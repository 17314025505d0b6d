package routing

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

func TestAllRoutersChooseFewRelaysForAStore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	storeIDs := make([]protocol.NodeID, 500)
	for i := range storeIDs {
		storeIDs[i] = protocol.NodeID(random.Uint64N(1 << 53))
	}
	failedID, firstChoices := storeIDs[0], map[protocol.NodeID]bool{}
	for range 200 {
		router := &Router{}
		router.ctx, router.cancel = context.WithCancel(t.Context())
		random.Shuffle(len(storeIDs), func(i, j int) { storeIDs[i], storeIDs[j] = storeIDs[j], storeIDs[i] })
		candidates := router.GetStore(failedID).selectRelayCandidates(storeIDs, func(candidate *Store) bool { return candidate.ID != failedID })
		firstChoices[candidates[0].ID] = true
		router.cancel()
	}
	require.Len(t, firstChoices, maxRelayCandidateCount)
	require.NotContains(t, firstChoices, failedID)
}
