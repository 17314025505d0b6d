package exec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestEncodeIfRepetitivePreservesValues(t *testing.T) {
	// Prefixes of one string share their address, and so does the string under a NULL.
	const text = "abc"
	column := vector.New(types.Text)
	for row := range 2*vector.BatchSize + 1 {
		column.AppendDatum(types.NewString([]string{text, text[:2], "", string([]byte(text))}[row%4]))
		if row%7 == 0 {
			column.SetNull(row)
		}
	}
	encoded := encodeIfRepetitive(column)
	require.Equal(t, column.ListDatums(), encoded.ListDatums())
	require.Equal(t, 4, encoded.Dictionary.Length)
}
