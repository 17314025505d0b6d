package tablelock

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/catalog"
)

func TestManyPartitionReadsAreListedOnce(t *testing.T) {
	var reads PartitionReads
	var expected []*catalog.Relation
	for index := range 3 * maxSearchedCount {
		expected = append(expected, &catalog.Relation{})
		reads.Add(expected[index], nil)
		reads.Add(expected[index/2], nil)
		reads.Add(expected[index], nil)
	}
	require.True(t, slices.Equal(expected, reads.List()))
	require.Len(t, reads.listed, 2*maxSearchedCount)
}
