package exec

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/plan"
)

// maxSerialSize is the size of a stage's inputs, in bytes, up to which they are not partitioned.
const maxSerialSize = 256 << 10

// stageRun is one execution of a Stage node and of the stages that feed it. It keeps their
// inputs until it ends, because lost outputs are computed from them again.
type stageRun struct {
	*execution
	// exchange is nil if stores retain nothing.
	exchange   Exchange
	sets       []*PartitionSet
	broadcasts reservation
}

// preparedStage is a Stage node whose inputs have run.
type preparedStage struct {
	node       *plan.Node
	inputs     []*exchangeInput
	broadcasts [][]byte
	isByRange  bool
}

// exchangeInput collects the rows of an Exchange node.
type exchangeInput struct {
	partitionedRows
	outputs []Outputs
	// isFinal is set once the stage has started. Later pages replace lost outputs.
	isFinal bool
}

func (x *execution) runStage(node *plan.Node, out consumer) error {
	r := &stageRun{execution: x, broadcasts: x.budget.newReservation("broadcast input")}
	if x.exchanger != nil {
		r.exchange = x.exchanger.OpenExchange()
	}
	defer r.release()
	stage, err := r.prepare(node)
	switch {
	case err != nil || stage == nil:
		return err
	case !stage.hasRetainedInput():
		return r.runLocally(stage, out)
	}
	return r.runOnStores(stage, out.newSink())
}

// runOnStores runs a stage that has a retained input, and passes its output to next.
func (r *stageRun) runOnStores(stage *preparedStage, next sink) error {
	x := r.execution
	root, readChunks := stage.node.Inputs[0], x.newChunksReader(stage.node, next)
	request, err := r.newRequest(stage, partitioning{})
	if err != nil {
		return err
	}
	request.DeliverFetched = func(page []byte, fetch func(func([]byte) error) error) error {
		// A wait for the admission would otherwise hold the first response. The fetch reports the end of the context.
		_ = x.budget.Admit(x.ctx, 0)
		fetched := newPartitionSet(x.budget)
		defer fetched.Release()
		if err := fetch(fetched.Add); err != nil {
			return err
		}
		return x.readPage(root, page, func([]byte) error { return fetched.Visit(AllPartitions(), 0, readChunks) })
	}
	_, err = r.exchange.RunStage(x.ctx, request, func(page []byte) error { return x.readPage(root, page, readChunks) })
	return err
}

func (r *stageRun) release() {
	if r.exchange != nil {
		r.exchange.Close(r.ctx)
	}
	for _, set := range r.sets {
		set.Release()
	}
	r.broadcasts.release()
}

// prepare runs the inputs of a Stage node. It returns nil as soon as they imply that it has no output.
func (r *stageRun) prepare(node *plan.Node) (*preparedStage, error) {
	leaves := node.Inputs[0].ListLeaves()
	stage := &preparedStage{node: node, broadcasts: make([][]byte, len(leaves))}
	boundaries, err := r.findBoundaries(node)
	if err != nil {
		return nil, err
	}
	stage.isByRange = boundaries != nil
	// The key filters from these inputs must not reach another run of the same node.
	defer func(scope *execution) { r.execution = scope }(r.execution)
	isEmpty := make([]bool, len(leaves))
	for i, leaf := range leaves {
		if leaf.Kind == plan.KindBroadcast {
			stage.broadcasts[i], err = r.encodeBroadcast(node, i, &r.broadcasts)
			isEmpty[i] = len(stage.broadcasts[i]) == 0
		} else {
			input := &exchangeInput{partitionedRows: r.newPartitionedRows(leaf)}
			if stage.isByRange {
				input.partitioning = partitioning{Keys: leaf.Expressions[node.Index:][:1], Boundaries: boundaries}
			}
			stage.inputs, r.sets = append(stage.inputs, input), append(r.sets, input.rows)
			err = r.fill(input, node.Inputs[i+1])
			isEmpty[i] = err == nil && input.rows.Size() == 0 && !input.isRetained()
		}
		if err != nil || hasNoOutput(node.Inputs[0], isEmpty) {
			return nil, err
		}
		if err := r.addKeyFilters(stage, leaf); err != nil {
			return nil, err
		}
	}
	return stage, nil
}

// addKeyFilters lets the keys of leaf, which has just run, filter the later inputs of stage.
func (r *stageRun) addKeyFilters(stage *preparedStage, leaf *plan.Node) (err error) {
	var scope *execution
	if node, index := stage.node, leaf.Index; leaf.Kind == plan.KindBroadcast {
		scope, err = r.withBroadcastKeys(node, index, stage.broadcasts[index], &r.broadcasts)
	} else {
		scope, err = r.withKeyFlows(node.ListKeyFlows(index), r.newExchangeKeySource(stage.inputs[len(stage.inputs)-1], node.Inputs[index+1]), &r.broadcasts)
	}
	if err == nil {
		r.execution = scope
	}
	return err
}

// hasNoOutput reports whether the leaves marked in isEmpty leave node, which is in a stage, without rows.
func hasNoOutput(node *plan.Node, isEmpty []bool) bool {
	switch {
	case len(node.Inputs) == 0:
		return isEmpty[node.Index]
	case node.Kind != plan.KindJoin:
		return hasNoOutput(node.Inputs[0], isEmpty)
	}
	kind := node.Join.Kind
	return kind.NeedsRightRows() && hasNoOutput(node.Inputs[1], isEmpty) || kind.CanBroadcast() && hasNoOutput(node.Inputs[0], isEmpty)
}

func (i *exchangeInput) isRetained() bool {
	return slices.ContainsFunc(i.outputs, func(outputs Outputs) bool { return outputs.Size() > 0 })
}

func (s *preparedStage) hasRetainedInput() bool {
	return slices.ContainsFunc(s.inputs, (*exchangeInput).isRetained)
}

// newDeliver returns the function that receives the pages of a Gather or a Stage.
func (i *exchangeInput) newDeliver(source *plan.Node) func(page []byte) error {
	return func(page []byte) error {
		if err := i.execution.readPage(source.Inputs[0], page, i.rows.Add); err != nil || !i.isFinal {
			return err
		}
		return i.partitionAll()
	}
}

// fill adds the rows of source to input.
func (r *stageRun) fill(input *exchangeInput, source *plan.Node) error {
	err := r.fillFromOperator(input, source)
	if replacement := r.findReplacement(source, err); replacement != nil {
		return r.fill(input, replacement)
	}
	return err
}

func (r *stageRun) fillFromOperator(input *exchangeInput, source *plan.Node) error {
	switch source.Kind {
	case plan.KindGather:
		defer r.statistics.observeGather(source)()
		return r.withSpans(source.FindScan(), func(spans []keys.Span, _ bool) error { return r.fillFromGather(input, source, spans) })
	case plan.KindStage:
		defer r.statistics.observeGather(source)()
		return r.fillFromStage(input, source)
	case plan.KindUnionAll:
		for _, part := range source.Inputs {
			if err := r.fill(input, part); err != nil {
				return err
			}
		}
		return nil
	default:
		return input.addAll(func(out consumer) error { return r.run(source, out) })
	}
}

func (r *stageRun) fillFromGather(input *exchangeInput, gather *plan.Node, spans []keys.Span) error {
	request, err := r.newGatherRequest(gather, spans, input.partitioning, &r.broadcasts)
	if err != nil || request == nil {
		return err
	}
	if r.exchange == nil {
		return r.tables.Gather(r.ctx, request, input.newDeliver(gather))
	}
	request.IsRepeatable = gather.IsRepeatable(input.partitioning.Keys...)
	outputs, err := r.exchange.Scatter(r.ctx, request, input.newDeliver(gather))
	input.outputs = append(input.outputs, outputs)
	return err
}

func (r *stageRun) fillFromStage(input *exchangeInput, node *plan.Node) error {
	stage, err := r.prepare(node)
	switch {
	case err != nil || stage == nil:
		return err
	case !stage.hasRetainedInput():
		return input.addAll(func(out consumer) error { return r.runLocally(stage, out) })
	}
	request, err := r.newRequest(stage, input.partitioning)
	if err != nil {
		return err
	}
	outputs, err := r.exchange.RunStage(r.ctx, request, input.newDeliver(node))
	input.outputs = append(input.outputs, outputs)
	return err
}

func (r *stageRun) newRequest(stage *preparedStage, output partitioning) (request *StageRequest, err error) {
	request = &StageRequest{IsByRange: stage.isByRange, IsRepeatable: stage.node.IsRepeatable(output.Keys...), Annotate: r.statistics.newAnnotator(stage.node)}
	for _, input := range stage.inputs {
		if err := input.partitionAll(); err != nil {
			return nil, err
		}
		input.isFinal = true
		request.Inputs = append(request.Inputs, StageInput{Delivered: input.rows, Outputs: input.outputs})
	}
	request.Fragment, err = r.encodeFragment(stage.node, stage.broadcasts, output, nil)
	return request, err
}

// runLocally runs a stage whose inputs are all at the gateway.
func (r *stageRun) runLocally(stage *preparedStage, out consumer) error {
	root, inputs := stage.node.Inputs[0], make([]partitionedRows, len(stage.inputs))
	for i, input := range stage.inputs {
		inputs[i] = input.partitionedRows
	}
	if root.Limit != nil {
		// The gateway applies the same limit to all partitions together.
		observed, stopTimer := r.statistics.observe(root, out)
		defer stopTimer()
		root, out = root.Inputs[0], observed
	}
	scope := *r.execution
	scope.broadcasts = stage.broadcasts
	release, err := scope.loadBroadcastTables(root)
	defer release()
	if err != nil {
		return err
	}
	if err := alignInputs(inputs, maxSerialSize); err != nil {
		return err
	}
	return scope.runPartitions(root, inputs, out)
}
