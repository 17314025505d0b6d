package exec

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// lookupGrowthFactor bounds the left rows of one lookup, relative to those before it. A LIMIT
// above thus ends the join after little excess work, and a long join needs few round trips.
const lookupGrowthFactor = 4

// newLookupSink returns the sink that joins a batch of left rows of a lookup join.
func (x *execution) newLookupSink(node *plan.Node, next sink) sink {
	right := node.Inputs[1]
	if node.Join.IsBatched {
		return func(batch *vector.Batch) error {
			left := newBatchProducer(batch)
			scope := x.withWorkTable(node.Index, workTable(left))
			return x.joinOnce(node, next, left, func(out consumer) error { return scope.run(right, out) })
		}
	}
	codec := rowcodec.New(right.FindScan().Table)
	evaluators := expr.CompileAll(node.Join.LeftKeys[:node.Join.LookupKeyCount], x.environment)
	return func(batch *vector.Batch) error {
		columns, err := evaluators.Evaluate(batch)
		if err != nil {
			return err
		}
		end := 0
		return x.emitInParts(&vector.Batch{Columns: columns, RowCount: batch.RowCount}, func(prefixes *vector.Batch) error {
			spans, left := listPrefixSpans(codec, prefixes), batch.Slice(end, end+prefixes.RowCount)
			end += prefixes.RowCount
			return x.joinOnce(node, next, newBatchProducer(left), func(out consumer) error {
				out, stopTimer := x.statistics.observe(right, out)
				defer stopTimer()
				return x.withPartitionSpans(right.FindScan(), spans, func(stored []keys.Span) error {
					if err := x.lookupBudget.charge(keysPerRoundTrip + len(stored)); err != nil {
						return err
					} else if right.Kind != plan.KindGet {
						out = x.lookupBudget.chargeRows(out)
					}
					return x.readSpans(right, stored, out)
				})
			})
		})
	}
}

func (x *execution) runLookupJoin(node *plan.Node, next sink) error {
	joinedCount, lookUp := 0, x.newLookupSink(node, next)
	joinBatch := func(batch *vector.Batch) error {
		joinedCount += batch.RowCount
		return lookUp(batch)
	}
	pending := x.newRowBuffer(node.Inputs[0], "left rows of a lookup join")
	defer pending.release()
	joinPending := func() error {
		defer pending.clear()
		return x.emitAll(pending.rows, joinBatch)
	}
	err := x.run(node.Inputs[0], newSerialConsumer(func(batch *vector.Batch) error {
		minRowCount := min(lookupGrowthFactor*joinedCount, vector.BatchSize/2)
		if pending.rows.RowCount == 0 && batch.RowCount >= minRowCount {
			return joinBatch(batch)
		}
		if err := pending.add(batch); err != nil || pending.rows.RowCount < minRowCount && pending.size < vector.MaxBatchBytes/4 {
			return err
		}
		return joinPending()
	}))
	if err != nil {
		return err
	}
	return joinPending()
}

// listPrefixSpans returns the span of each row of prefixes that has no NULL.
func listPrefixSpans(codec *rowcodec.Codec, prefixes *vector.Batch) (spans []keys.Span) {
	var values []types.Datum
	for row := range prefixes.RowCount {
		if values = prefixes.GetRow(row, values); !slices.ContainsFunc(values, types.Datum.IsNull) {
			spans = append(spans, keys.PrefixSpan(codec.AppendKeyPrefix(nil, values)))
		}
	}
	return spans
}
