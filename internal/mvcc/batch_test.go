package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// TestLongBatchesOfHotRowsMatchSingleEntries overlaps many transactions on three rows. The reference applies each
// command alone, without the leader's check. The follower applies runs of entries, some of which have a check.
func TestLongBatchesOfHotRowsMatchSingleEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reference, follower := newTestStore(t, nil), newTestStore(t, nil)
		defer reference.close()
		defer follower.close()
		var entries []testEntry
		applyCommand := func(command, uncheckedCommand *protocol.Command) {
			reference.apply(keys.Min, uncheckedCommand)
			entries = append(entries, testEntry{index: reference.index, commands: []*protocol.Command{command}})
		}
		var pending []*protocol.Resolution
		for step := range 200 {
			clock := timestamp(step + 1)
			if len(pending) > rapid.IntRange(0, 3).Draw(t, "overlap") {
				index := rapid.IntRange(0, len(pending)-1).Draw(t, "resolved")
				pending[index].CommitTs = rapid.Uint64Range(pending[index].StartTs+1, uint64(clock)).Draw(t, "commit_ts")
				applyCommand(newResolve(pending[index]), newResolve(pending[index]))
				pending = append(pending[:index], pending[index+1:]...)
			} else {
				transaction, mutations := mvcc.Transaction{StartTS: clock, PrimaryKey: keys.Key("z")}, []mvcc.Mutation(nil)
				for i, key := range []string{"a", "b", "c"} {
					if choice := rapid.IntRange(0, 9).Draw(t, "kind"); choice == 9 || step == 0 {
						mutations = append(mutations, mvcc.Mutation{Key: keys.Key(key), Value: reference.codec.EncodeRow(1000)})
					} else if choice < 5 || i == step%3 {
						mutations = append(mutations, mvcc.Mutation{Key: keys.Key(key), Kind: mvcc.KindIncrement, Value: reference.codec.EncodeDeltas(1)})
					}
				}
				command := newPrewrite(transaction, mutations...)
				if rapid.IntRange(0, 7).Draw(t, "check") < 7 {
					_, err := reference.engine.CheckPrewrite(1, command.GetPrewrite())
					require.NoError(t, err)
				}
				if versions := command.GetPrewrite().CheckedVersions; len(versions) > 0 && rapid.Bool().Draw(t, "has_large_row") {
					versions[len(versions)-1] = nil
				}
				applyCommand(command, newPrewrite(transaction, mutations...))
				pending = append(pending, newResolution(transaction, 0))
			}
			if step%50 == 49 || rapid.IntRange(0, 19).Draw(t, "batch_end") == 19 {
				follower.applyEntries(follower.regions[0], entries)
				require.Equal(t, reference.listRecords(), follower.listRecords())
				require.Equal(t, reference.countLocks(), follower.countLocks())
				entries = nil
			}
		}
	})
}
