package recovery_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestTablesAnswerIfTheCatalogLosesItsMajorityDuringAChange(t *testing.T) {
	if knownbug.ExpectFailure(t, "K149", "SQLSTATE 58000") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.First.Run(harness.AccountsSchema)
		f.Second.Run(harness.ReadBalance)
		f.SelectMajority(harness.CatalogKey, harness.AccountsKey)()
		changeTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), changeTS))
		f.Second.RequireResult(harness.ReadBalance, "100")
	})
}
