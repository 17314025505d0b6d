package planner

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/parser"
)

var errCanceled = errors.New("canceled")

// cancelingCatalog fails each report after the first remainingCount.
type cancelingCatalog struct {
	testCatalog
	remainingCount int
}

func (c *cancelingCatalog) Report(int64) error {
	if c.remainingCount--; c.remainingCount < 0 {
		return errCanceled
	}
	return nil
}

func TestPlanningEndsAfterACancellation(t *testing.T) {
	statements, err := parser.Parse("SELECT 1 FROM generate_series(1, 2) i ORDER BY i" + strings.Repeat(", i + 1", 100))
	require.NoError(t, err)
	// The expressions take about 300 reports, and the comparison of the keys 100.
	for _, reportCount := range []int{100, 350} {
		_, err = Plan(&cancelingCatalog{remainingCount: reportCount}, statements[0], nil)
		require.ErrorIs(t, err, errCanceled)
	}
}
