package exec_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/exec/exectest"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// pruningReader reads only spans of its table, with the fragment that is pruned for them.
type pruningReader struct {
	*exectest.Database
	spans                    []keys.Span
	memory                   admission.MemoryAccount
	originalSize, prunedSize int
}

func (r *pruningReader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func([]byte) error) error {
	pruned := *request
	pruned.Spans, pruned.Fragment = r.spans, exec.NewPruner(request.Fragment, 0, &r.memory).Prune(r.spans)
	r.originalSize, r.prunedSize = len(request.Fragment), len(pruned.Fragment)
	return r.Database.Gather(ctx, &pruned, deliver)
}

func TestPrunedBroadcastHasTheRowsThatItsSpansCanMatch(t *testing.T) {
	table, database := newTable(100, 2, types.Int8, types.Int8), exectest.NewDatabase(1)
	for id := range int64(600) {
		database.Put(table, newIntRow(id, 1), newIntRow(id, 2))
	}
	encodeKey := func(values ...int64) keys.Key { return rowcodec.New(table).AppendKeyPrefix(nil, newIntRow(values...)) }
	// The bounds lie within the rows of one value, between two values, and within the encoding of a value.
	spans := []keys.Span{{Start: encodeKey(3, 2), End: encodeKey(5, 2)}, {Start: encodeKey(256)[:keys.TablePrefixLength+2], End: encodeKey(257)}}
	newColumns := func(index int) []*expr.Expr { return []*expr.Expr{expr.NewColumn(index, types.Int8)} }
	for name, testCase := range map[string]struct {
		join        plan.Join
		memoryLimit int64
		isPruned    bool
		expected    string
	}{
		"first key column":  {join: plan.Join{Kind: plan.SemiJoin, LeftKeys: newColumns(0)}, isPruned: true, expected: "4,1; 4,2; 5,1; 256,1; 256,2"},
		"anti join":         {join: plan.Join{Kind: plan.AntiJoin, LeftKeys: newColumns(0)}, isPruned: true, expected: "3,2"},
		"NOT IN":            {join: plan.Join{Kind: plan.AntiJoin, LeftKeys: newColumns(0), IsNullAware: true}, expected: "3,2"},
		"second key column": {join: plan.Join{Kind: plan.SemiJoin, LeftKeys: newColumns(1)}},
		"no memory":         {join: plan.Join{Kind: plan.AntiJoin, LeftKeys: newColumns(0)}, memoryLimit: 1000, expected: "3,2"},
	} {
		testCase.join.RightKeys = newColumns(0)
		root := sortByAllColumns(plan.NewGather(plan.NewJoin(newScan(table), newSeries(4, 10_000), testCase.join)))
		reader := &pruningReader{Database: database, spans: spans, memory: admission.MemoryAccount{Limit: testCase.memoryLimit}}
		var rows []row
		require.NoError(t, exec.Run(t.Context(), root, exec.Options{Tables: reader, Environment: &expr.Environment{}}, func(batch *vector.Batch) error {
			for index := range batch.RowCount {
				rows = append(rows, batch.GetRow(index, nil))
			}
			return nil
		}))
		require.Equal(t, testCase.expected, formatRows(root.Types, rows), name)
		require.Equal(t, testCase.isPruned, reader.prunedSize < reader.originalSize/10, name)
	}
}
