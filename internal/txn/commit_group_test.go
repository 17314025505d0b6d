package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
)

func TestLockWaitOfOneMemberDoesNotUseUpRetriesOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := new(Client).newCommitGroup([]*groupMember{
			{mutations: []mvcc.Mutation{{Key: keys.Key("a")}}}, {mutations: []mvcc.Mutation{{Key: keys.Key("b")}}},
		})
		time.Sleep(conflictRetryTimeout + time.Second)
		splitCount, _ := group.planRetry(t.Context(), &ConflictError{Key: keys.Key("a"), status: mvcc.StatusLocked})
		require.Equal(t, 1, splitCount)
		group.splitMembers(splitCount)
		_, isFinal := group.planRetry(t.Context(), &ConflictError{Key: keys.Key("b"), status: mvcc.StatusLocked})
		require.False(t, isFinal)
	})
}
