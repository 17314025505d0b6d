package exec

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/plan"
	"tessel/internal/sqlerror"
)

// Reduction lets the stores finish an aggregate with many groups, so that its
// partial results do not pass through the gateway.
//
// A store may answer a request of such a Gather with FinishPartitioned, and retain
// the rows. If any has, Gather covers all spans, calls Prepare, and then has each
// partition reduced exactly once: some store calls Reduce on that partition of every
// retained set and of the gateway's set, and Gather passes the result to Deliver.
//
// If a retained set is lost, Gather reads its spans again, delivers those pages as
// usual, calls Prepare again, and continues with the partitions that remain.
type Reduction interface {
	// Prepare returns the fragment for Reduce, and the rows of the pages delivered so far.
	Prepare() (fragment []byte, delivered *PartitionSet, err error)
	// Deliver receives a result of Reduce, one call at a time.
	Deliver(page []byte) error
}

// pushdown is a chain of operators that the stores may apply to each partition of an
// aggregate: filters and projections, and at most one top-N as the root.
type pushdown struct {
	// last is reached from root along first inputs.
	root, last *plan.Node
	// out receives the results of root on the partitions.
	out consumer
}

// extend returns the chain that ends with node, whose consumer is out. p may be nil.
func (p *pushdown) extend(node *plan.Node, out consumer) *pushdown {
	if p == nil || p.last.Inputs[0] != node {
		return &pushdown{root: node, last: node, out: out}
	}
	return &pushdown{root: p.root, last: node, out: p.out}
}

// reduction implements Reduction for one run of a final aggregate.
type reduction struct {
	results   *partialResults
	aggregate *plan.Node
	out       consumer

	// The remaining fields are set by the first Prepare.
	root      *plan.Node
	fragment  []byte
	readChunk func([]byte) error
}

func (r *reduction) isStarted() bool { return r.root != nil }

func (r *reduction) Prepare() (fragment []byte, delivered *PartitionSet, err error) {
	if !r.isStarted() {
		x, chain := r.results.execution, r.out.pushdown.extend(r.aggregate, r.out)
		r.root, r.readChunk = chain.root, x.newChunkReader(chain.root, chain.out.newSink())
		message := x.newFragmentMessage()
		if message.Plan, err = cbor.Marshal(copyUntilGather(chain.root)); err != nil {
			return nil, nil, err
		}
		if r.fragment, err = message.encode(); err != nil {
			return nil, nil, err
		}
	}
	return r.fragment, r.results.partitions, r.results.partitionPending()
}

// copyUntilGather returns the operators from node on, over an Exchange in place of their Gather.
func copyUntilGather(node *plan.Node) *plan.Node {
	if node.Kind == plan.KindGather {
		return &plan.Node{Kind: plan.KindExchange, Types: node.Types}
	}
	copied := *node
	copied.Inputs = []*plan.Node{copyUntilGather(node.Inputs[0])}
	if node.Limit != nil {
		copied.Limit = &plan.Limit{Count: node.Limit.Count, Offset: node.Limit.Offset, IsPartial: true}
	}
	return &copied
}

func (r *reduction) Deliver(page []byte) error {
	return r.results.execution.readPage(r.root, page, func(chunks []byte) error {
		return visitChunks(chunks, func(c chunk) error { return r.readChunk(c.batches) })
	})
}

// FinishPartitioned is Finish for a request with a Reduction. The page has no rows.
func (f *Fragment) FinishPartitioned() (page []byte, rows *PartitionSet, err error) {
	defer recoverAsError(&err)
	if f.aggregation == nil || f.aggregation.aggregate.PartitionKeyCount == 0 {
		return nil, nil, sqlerror.New(sqlerror.InternalError, "fragment does not end with a partitioned aggregate")
	}
	if err := f.emitRoot(); err != nil {
		return nil, nil, err
	}
	results := f.execution.newPartialResults(f.nodes[0])
	for _, output := range f.outputs {
		output.memory.release()
		if err := results.addAll(output.chunks); err != nil {
			return nil, nil, err
		}
	}
	f.outputs = nil
	return f.joinPage(), results.partitions, results.partitionPending()
}

func (r *partialResults) addAll(inputs [][]byte) error {
	for _, chunks := range inputs {
		if err := r.addChunks(chunks); err != nil {
			return err
		}
	}
	return nil
}

// Reduce runs the fragment of a Reduction on results of PartitionSet.Read for one
// range of partitions, and returns a page.
func Reduce(ctx context.Context, encoded []byte, inputs [][]byte, budget *Budget) (page []byte, err error) {
	defer recoverAsError(&err)
	f, err := decodeFragment(ctx, encoded, budget)
	if err != nil {
		return nil, err
	}
	x := f.execution
	results := x.newPartialResults(f.nodes[len(f.nodes)-1])
	if err := results.addAll(inputs); err != nil {
		return nil, err
	}
	rowCounts := f.rowCounts
	if x.exchanged, f.rowCounts = results.partitions, nil; rowCounts != nil {
		x.statistics = &Statistics{}
	}
	if err := x.run(f.nodes[0], consumer{newSink: func() sink { return f.newOutput().add }, isConcurrent: true}); err != nil {
		return nil, err
	}
	// The gateway counts the output of the root itself.
	for i := 1; i < len(rowCounts); i++ {
		rowCounts[i].Store(x.statistics.getNode(f.nodes[i]).rowCount.Load())
	}
	f.rowCounts = rowCounts
	return f.joinPage(), nil
}
