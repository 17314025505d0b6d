package exec

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func TestPartitionsDoNotDependOnADictionary(t *testing.T) {
	const entryCount, rowCount = 50, 1000
	x, random := &execution{budget: NewBudget(0, nil), environment: &expr.Environment{}}, rand.New(rand.NewPCG(1, 0))
	for _, keyType := range []types.Type{types.Int8, types.Float8, types.NumericType, types.Text} {
		coded := &vector.Vector{Type: keyType, Length: rowCount, Dictionary: vector.New(keyType)}
		for coded.Dictionary.AppendDatum(types.Null); coded.Dictionary.Length < entryCount; {
			value, err := types.ParseText(keyType, fmt.Sprint(random.Int32()), time.UTC)
			require.NoError(t, err)
			coded.Dictionary.AppendDatum(value)
		}
		for range rowCount {
			coded.Codes = append(coded.Codes, random.Uint32N(entryCount))
		}
		p := x.newPartitioner([]types.Type{keyType}, partitioning{Keys: []*expr.Expr{expr.NewColumn(0, keyType)}}, nil)
		for _, key := range []*vector.Vector{coded.Flatten(vector.New(keyType)), coded} {
			require.NoError(t, p.add(&vector.Batch{Columns: []*vector.Vector{key}, RowCount: rowCount}, 0))
		}
		require.Equal(t, p.partitions[:rowCount], p.partitions[rowCount:], "key of type %s", keyType)
	}
}
