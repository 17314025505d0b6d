package exec

import (
	"tessel/internal/plan"
	"tessel/internal/vector"
)

func (x *execution) runJoin(node *plan.Node, out consumer) error {
	if node.Join.IsLookup() {
		return x.runLookupJoin(node, out.newSink())
	}
	runLeft := func(probers consumer) error { return x.run(node.Inputs[0], probers) }
	if table := x.broadcastTables[node]; table != nil {
		return x.probeAll(table, out, runLeft)
	}
	table := reuseOperator(x, node, func() *joinTable { return x.newJoinTable(node) })
	defer table.release()
	isSpilled, err := x.loadOrSpill(table, out, runLeft, func(out consumer) error { return x.run(node.Inputs[1], out) })
	if err != nil || isSpilled {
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
func (x *execution) probeAll(t *joinTable, out consumer, runLeft producer) error {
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
func (x *execution) joinOnce(node *plan.Node, next sink, runLeft, runRight producer) error {
	table := x.newJoinTable(node)
	defer table.release()
	if isSpilled, err := x.loadOrSpill(table, newSerialConsumer(next), runLeft, runRight); err != nil || isSpilled {
		return err
	}
	return x.probeAll(table, newSerialConsumer(next), runLeft)
}

// newBatchProducer returns the function that passes batch to a consumer.
func newBatchProducer(batch *vector.Batch) producer {
	return func(out consumer) error { return out.newSink()(batch) }
}
