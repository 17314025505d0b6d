package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

func TestExplainEscapesTheBoundOfAPattern(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE merchants (name text PRIMARY KEY)")
		require.Contains(t, f.First.Run("EXPLAIN SELECT * FROM merchants WHERE name LIKE 'é''b%'"), `name >= 'é''b' AND name < E'é''b\xff'`)
	})
}
