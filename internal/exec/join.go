package exec

import (
	"tessel/internal/plan"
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
	memory := x.budget.newReservation("key filter")
	defer memory.release()
	scope, err := x.withTableKeys(table, &memory)
	if err != nil {
		return err
	}
	return x.probeAll(table, out, func(probers consumer) error { return scope.run(node.Inputs[0], probers) })
}

// probeAll passes to out the join with the left rows, which runLeft passes to its consumer.
func (x *execution) probeAll(t *joinTable, out consumer, runLeft func(consumer) error) error {
	node := t.node
	if t.rowCount == 0 && node.Join.Kind.NeedsRightRows() {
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
