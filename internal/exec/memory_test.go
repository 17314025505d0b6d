package exec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestRowBufferChargesTheStringsOfAChangedDictionary(t *testing.T) {
	x := &execution{budget: NewBudget(0, nil)}
	buffer := x.newRowBuffer(&plan.Node{Types: []types.Type{types.Text}}, "test")
	buffer.keepsDictionaries = true
	first, second := vector.New(types.Text), vector.New(types.Text)
	first.AppendDatum(types.NewString("first"))
	second.AppendDatum(types.NewString("second"))
	var expected []types.Datum
	for i, dictionary := range []*vector.Vector{first, first, second, first} {
		column := &vector.Vector{Type: types.Text, Length: 100, Codes: make([]uint32, 100), Dictionary: dictionary}
		require.NoError(t, buffer.add(&vector.Batch{Columns: []*vector.Vector{column}, RowCount: column.Length}))
		expected = column.AppendToDatums(expected)
		require.Equal(t, expected, buffer.rows.Columns[0].ListDatums())
		require.Equal(t, i < 2, buffer.rows.Columns[0].Dictionary != nil)
		require.Greater(t, buffer.size, buffer.rows.MemorySize())
	}
}
