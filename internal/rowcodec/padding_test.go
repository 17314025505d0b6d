package rowcodec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
)

func TestBpcharKeyOfFirstReleaseDecodes(t *testing.T) {
	newCodec := func(keyType types.Type) *rowcodec.Codec {
		table := &schema.Table{ID: 100}
		table.PrimaryKey = []int{table.AddColumn(schema.Column{Name: "code", Type: keyType})}
		return rowcodec.New(table)
	}
	oldCodec, codec, row := newCodec(types.Char), newCodec(types.Char.WithPadding()), []types.Datum{types.NewString("a")}
	key, value := oldCodec.AppendKey(nil, row), oldCodec.AppendValue(nil, row)
	require.Equal(t, key, codec.AppendKey(nil, []types.Datum{types.NewString("a  ")}))
	decoded, err := codec.DecodeRow(key, value)
	require.NoError(t, err)
	require.Equal(t, row, decoded)
	decoder := codec.NewDecoder([]int{0})
	require.NoError(t, decoder.AppendRow(key, value))
	require.Equal(t, row, decoder.Finish().GetRow(0, nil))
}
