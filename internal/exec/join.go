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

func (x *execution) runJoin(node *plan.Node, out consumer) error {
	if node.Join.LookupKeyCount > 0 {
		return x.runLookupJoin(node, out.newSink())
	}
	runLeft := func(probers consumer) error { return x.run(node.Inputs[0], probers) }
	if table := x.broadcastTables[node]; table != nil {
		return x.probeAll(table, out, runLeft)
	}
	table := reuseOperator(x, node, func() *joinTable { return x.newJoinTable(node) })
	defer table.release()
	if x.partitionLevel > maxPartitionLevel && node.Inputs[0].Kind == plan.KindExchange && (node.Join.Kind == plan.InnerJoin || node.Join.Kind == plan.RightJoin) {
		return x.joinInBlocks(table, out, runLeft)
	}
	right := &spillableJoinInput{table: table}
	defer right.release()
	if err := x.run(node.Inputs[1], newConcurrentConsumer(right.add)); err != nil {
		return err
	}
	if right.writer != nil {
		return x.runPartitionedJoin(node, right, out)
	}
	if err := table.build(); err != nil {
		return err
	}
	return x.probeAll(table, out, runLeft)
}

// needsRightRows reports whether a join has no output if its right input has none.
func needsRightRows(kind plan.JoinKind) bool {
	return kind == plan.InnerJoin || kind == plan.SemiJoin || kind == plan.RightJoin
}

// probeAll passes to out the join with the left rows, which runLeft passes to its consumer.
func (x *execution) probeAll(t *joinTable, out consumer, runLeft func(consumer) error) error {
	node := t.node
	if t.rowCount == 0 && needsRightRows(node.Join.Kind) {
		return nil
	}
	probers := x.prepend(out, node, x.newProbeStage(t))
	probers.isConcurrent = probers.isConcurrent && t.isMatched == nil
	if err := runLeft(probers); err != nil || t.isMatched == nil {
		return err
	}
	return t.emitUnmatched(out.newSink())
}

// joinOnce joins the rows that runLeft and runRight pass to their consumers.
func (x *execution) joinOnce(node *plan.Node, next sink, runLeft, runRight func(consumer) error) error {
	table := x.newJoinTable(node)
	defer table.release()
	if err := table.load(runRight); err != nil {
		return err
	}
	return x.probeAll(table, newSerialConsumer(next), runLeft)
}

// newBatchProducer returns the function that passes batch to a consumer.
func newBatchProducer(batch *vector.Batch) func(consumer) error {
	return func(out consumer) error { return out.newSink()(batch) }
}

func (x *execution) runLookupJoin(node *plan.Node, next sink) error {
	right := node.Inputs[1]
	codec := rowcodec.New(right.FindScan().Table)
	evaluators := expr.CompileAll(node.Join.LeftKeys[:node.Join.LookupKeyCount], x.environment)
	return x.run(node.Inputs[0], newSerialConsumer(func(batch *vector.Batch) error {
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
				return x.readSpans(right, spans, out)
			})
		})
	}))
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

func (x *execution) runApply(node *plan.Node, out consumer) error {
	if function := matchLateralFunction(node); function != nil {
		return x.run(node.Inputs[0], x.prepend(out, node, func(next sink) sink { return x.newLateralFunctionSink(function, node.Inputs[0], next) }))
	}
	next, evaluators := out.newSink(), expr.CompileAll(node.Expressions, x.environment)
	return x.run(node.Inputs[0], newSerialConsumer(func(batch *vector.Batch) error {
		columns, err := evaluators.Evaluate(batch)
		arguments := vector.Batch{Columns: columns}
		for row := 0; row < batch.RowCount && err == nil; row++ {
			scope := x.withParameters(node.Index, arguments.GetRow(row, nil)...)
			release := scope.startMonitor()
			err = scope.joinOnce(node, next, newBatchProducer(batch.Slice(row, row+1)), func(out consumer) error {
				return scope.runApplyInput(node, out)
			})
			release()
		}
		return err
	}))
}

// runApplyInput runs the right input of an Apply for as long as it can affect the result.
func (x *execution) runApplyInput(node *plan.Node, out consumer) error {
	join := node.Join
	if join.Kind.HasRightColumns() || len(join.LeftKeys) > 0 || join.Condition != nil || join.MarkCondition != nil {
		return x.run(node.Inputs[1], out)
	}
	return x.runUntil(node.Inputs[1], func(batch *vector.Batch) (bool, error) {
		return true, out.newSink()(batch.Slice(0, 1))
	})
}
