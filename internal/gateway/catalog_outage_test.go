package gateway_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestTablesAnswerIfTheCatalogLosesItsMajorityDuringAChange(t *testing.T) {
	if knownbug.ExpectFailure(t, "K149", "SQLSTATE 58000") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4})
		f.first.run(accountsSchema)
		f.second.run(readBalance)
		f.selectMajority(catalogKey, accountsKey)()
		changeTS, err := f.Meta.GetTimestamp(t.Context())
		require.NoError(t, err)
		require.NoError(t, f.Meta.RaiseCatalogWatermark(t.Context(), changeTS))
		f.second.requireResult(readBalance, "100")
	})
}
