package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaiterRevokesAnAdmissionOnlyWhileThePoolHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The pool has four admissions of 8 MiB.
		pool := NewMemoryPool(64<<20, 20*time.Second)
		admit := func(usedBytes int64) (*MemoryAccount, error) {
			account := &MemoryAccount{Pool: pool}
			if err := account.Reserve(t.Context(), pool.NewAdmission(0, time.Now())); err != nil {
				return nil, err
			}
			return account, account.Resize(usedBytes)
		}
		startTime := time.Now()
		var accounts []*MemoryAccount
		for range 5 {
			account, err := admit(1 << 20)
			require.NoError(t, err)
			accounts = append(accounts, account)
		}
		require.Equal(t, time.Second, time.Since(startTime))
		require.EqualValues(t, (1+4*8)<<20, pool.used.Load())

		for _, account := range accounts {
			require.NoError(t, account.Resize(7<<20))
		}
		_, err := admit(1 << 20)
		require.Error(t, err)

		for _, account := range accounts {
			account.Clear()
		}
		require.Zero(t, pool.used.Load())
		require.Zero(t, pool.admitted.Load())
		require.Empty(t, pool.revocable)
	})
}
