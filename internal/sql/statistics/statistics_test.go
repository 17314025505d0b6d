package statistics

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/schema"
	"tessel/internal/types"
)

const (
	tableRowCount   = 10_000_000
	sampledRowCount = 30_000
)

// summarizeBlocks samples a table with 20 rows for each account, a status that is 0 in 90% of the
// rows and NULL in 5%, 50,000 scattered merchants, and a unique reference.
func summarizeBlocks(blockLength int) (account, status, merchant, reference *Column) {
	table := &schema.Table{PrimaryKey: []int{0, 3}}
	for range 4 {
		table.AddColumn(schema.Column{Type: types.Int8})
	}
	random := rand.New(rand.NewPCG(1, 2))
	sample, blockCount := Sample{Ordinals: ListOrdinals(table), RowCount: tableRowCount}, sampledRowCount/blockLength
	for i := range blockCount {
		start := (i*tableRowCount + random.IntN(tableRowCount/2)) / blockCount
		var block [][]types.Datum
		for position := int64(start); position < int64(start+blockLength); position++ {
			statusValue := types.NewInt(max(random.Int64N(20)-17, 0))
			if statusValue.Int() == 2 {
				statusValue = types.Null
			}
			block = append(block, []types.Datum{types.NewInt(position / 20), statusValue, types.NewInt(random.Int64N(50_000)), types.NewInt(position)})
		}
		sample.Blocks = append(sample.Blocks, block)
	}
	columns := sample.Summarize(table).Columns
	return columns[table.Columns[0].ID], columns[table.Columns[1].ID], columns[table.Columns[2].ID], columns[table.Columns[3].ID]
}

func TestEstimatesFromUniformAndBlockSamples(t *testing.T) {
	for _, blockLength := range []int{1, 300} {
		account, status, merchant, reference := summarizeBlocks(blockLength)
		assert.InEpsilon(t, 50_000, merchant.DistinctCount, 0.15)
		assert.InEpsilon(t, tableRowCount, reference.DistinctCount, 0.01)
		assert.InDelta(t, 2, status.DistinctCount, 0)
		assert.InDelta(t, 0.05, status.NullFraction, 0.01)
		assert.InDelta(t, 0.9, status.EstimateEqual(types.NewInt(0)), 0.01)
		assert.InDelta(t, 0, status.EstimateEqual(types.NewInt(7)), 1e-9)
		assert.InEpsilon(t, 1.0/50_000, merchant.EstimateEqual(types.NewInt(7)), 0.15)
		assert.InDelta(t, 0.2, merchant.EstimateLess(types.ClassInt, types.NewInt(10_000)), 0.01)
		assert.InDelta(t, 0.75, account.EstimateLess(types.ClassInt, types.NewInt(375_000)), 0.02)
		assert.Zero(t, account.EstimateLess(types.ClassInt, types.NewInt(-1)))
	}
}

func TestBlocksRevealTheDistinctCountOfAKeyPrefix(t *testing.T) {
	account, _, _, _ := summarizeBlocks(300)
	assert.InEpsilon(t, tableRowCount/20, account.DistinctCount, 0.05)
	assert.Empty(t, account.CommonValues)
}

func TestAbbreviatedStringsStayDistinct(t *testing.T) {
	prefix := strings.Repeat("é", 1000)
	first, second := Abbreviate(types.Text, types.NewString(prefix+"a")), Abbreviate(types.Text, types.NewString(prefix+"b"))
	assert.NotEqual(t, first, second)
	assert.Less(t, len(first.Text()), 2*maxStringBytes)
}
