package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
)

func TestOneStatementAtATimePassesStreamsAndOldAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := admission.NewMemoryPool(64*mebibyte, stallTimeout)
		var accounts []*admission.MemoryAccount
		// admitAll returns the number of further admissions that the pool grants.
		admitAll := func(isStream bool) (count int) {
			for ; ; count++ {
				account, demand := &admission.MemoryAccount{Pool: pool}, pool.NewAdmission(0, time.Now())
				if demand.IsStream = isStream; !account.TryReserve(demand) {
					return count
				}
				accounts = append(accounts, account)
			}
		}
		require.Equal(t, 4, admitAll(true))
		for range 2 {
			require.Equal(t, 1, admitAll(false))
			accounts[len(accounts)-1].Clear()
		}
		time.Sleep(stallTimeout + time.Second)
		require.Equal(t, 1, admitAll(true))
		require.Equal(t, 1, admitAll(false))
		for _, account := range accounts {
			account.Clear()
		}

		require.Equal(t, 4, admitAll(false))
		time.Sleep(stallTimeout + time.Second)
		require.Equal(t, 1, admitAll(false))
	})
}
