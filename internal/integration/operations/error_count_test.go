package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
)

func TestErrorsOfParseAndBindAreCounted(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		failing := []string{"SELECT missing FROM accounts WHERE id = $1", "SELECT id FROM accounts WHERE id = $1", "SELECT FROM WHERE $1"}
		for _, sql := range failing {
			require.Error(t, f.First.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte("x")}, nil, nil, nil).Read().Err)
		}
		response, err := metaclient.Call(t.Context(), f.Meta, protocol.CallGateways, &protocol.GatewayCall{ListsStatements: true})
		require.NoError(t, err)
		var errorCount uint64
		for _, answer := range response.Answers {
			for _, statement := range answer.Statements {
				for _, count := range statement.ErrorCounts {
					errorCount += count
				}
			}
		}
		require.EqualValues(t, len(failing), errorCount)
	})
}
