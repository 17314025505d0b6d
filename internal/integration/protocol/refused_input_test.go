package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
)

func TestIrregularValidInputsAreAccepted(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		var text string
		assert.NoError(t, f.First.QueryRow(t.Context(), "SELECT '2024.002T24:00Europe/Paris'::time::text").Scan(&text))
		assert.Equal(t, "24:00:00", text)
		assert.NoError(t, f.First.QueryRow(t.Context(), "SELECT substring('abc' SIMILAR $1 ESCAPE $2)", `a#"b#"c`, "#").Scan(&text))
		assert.Equal(t, "b", text)
		assert.NoError(t, f.First.QueryRow(t.Context(), "SELECT substring('abc' FROM $1 /* ESCAPE */ FOR $2)", 2, 2).Scan(&text))
		assert.Equal(t, "bc", text)
	})
}
