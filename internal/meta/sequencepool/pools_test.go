package sequencepool

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// Gateways' commands arrive late, twice and in later terms. The values that clients use must still ascend, and be reserved.
func TestValuesAscendUnderDelayedAndRepeatedCommands(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		pools := &Pools{}
		var storedCount, usedEnd, usedCount uint64
		var sent []*protocol.PoolCommand
		for range 1000 {
			command := &protocol.PoolCommand{Kind: &protocol.PoolCommand_Take{Take: &protocol.TakeValues{Count: 1 + random.Uint64N(4)}}}
			switch choice := random.IntN(40); {
			case choice == 0:
				pools = &Pools{}
			case choice == 1:
				command.Kind = &protocol.PoolCommand_Release{}
			case choice < 25 && len(sent) > 0:
				command = sent[len(sent)-1-random.IntN(min(len(sent), 6))]
			}
			result := pools.Run([]*protocol.PoolCommand{command})[0]
			switch values, take := result.Values, command.GetTake(); {
			case take == nil:
				if values.CountValues() > 0 && values.End == storedCount {
					storedCount = values.First
				}
			case values == nil:
				block := &protocol.CounterRange{First: storedCount, End: storedCount + 1 + random.Uint64N(8)}
				storedCount = block.End
				refill := &protocol.TakeValues{Count: take.Count, Block: block, PoolId: result.PoolId}
				sent = append(sent, &protocol.PoolCommand{Kind: &protocol.PoolCommand_Take{Take: refill}})
			default:
				require.GreaterOrEqual(t, values.First, usedEnd, "seed %d", seed)
				usedEnd, usedCount = values.First+1+random.Uint64N(values.CountValues()), usedCount+1
				unused := &protocol.ReturnValues{TakeId: result.TakeId, First: usedEnd}
				sent = append(sent, &protocol.PoolCommand{Kind: &protocol.PoolCommand_Return{Return: unused}})
			}
			require.LessOrEqual(t, usedEnd, storedCount, "seed %d", seed)
		}
		require.Greater(t, usedCount, uint64(100), "seed %d", seed)
	}
}
