package exec

import (
	"cmp"
	"slices"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// minRunSize is the bytes of input up to which adjacent partitions run together.
	minRunSize = 32 << 10
	// minSizePerWorker lets a worker amortize the allocation of its operators.
	minSizePerWorker = 1 << 20
	// The memory of the operators of a run is estimated from the size of its encoded rows.
	minRunMemory              = 256 << 10
	memoryBytesPerEncodedByte = 32
)

// partitionScope is the state of one goroutine that runs a fragment on one range of partitions
// after another. Everything below it runs on that goroutine.
type partitionScope struct {
	inputs     []partitionedRows
	partitions PartitionRange
	// operators holds the buffers and compiled expressions of each node between runs.
	operators map[operatorKey]any
}

// operatorKey identifies a node's state of one type, as a nil pointer to which kind stands.
type operatorKey struct {
	node *plan.Node
	kind any
}

// reuseOperator returns the result of create, or within a partitionScope its first result for node.
func reuseOperator[T any](x *execution, node *plan.Node, create func() T) T {
	if x.partition == nil {
		return create()
	}
	key := operatorKey{node, (*T)(nil)}
	operator, isPresent := x.partition.operators[key].(T)
	if !isPresent {
		operator = create()
		x.partition.operators[key] = operator
	}
	return operator
}

func measureInputs(inputs []partitionedRows, partitions PartitionRange) (size int64) {
	for _, input := range inputs {
		size += input.rows.GetRangeSize(partitions)
	}
	return size
}

// listRuns divides the partitions that have rows into ranges, and returns the bytes of the largest.
func listRuns(inputs []partitionedRows, budget *Budget) (runs []PartitionRange, maxSize int64) {
	targetSize := min(minRunSize, budget.limit/memoryBytesPerEncodedByte/8)
	var start int
	var size int64
	for index := range AllPartitions().End {
		size += measureInputs(inputs, PartitionRange{index, index + 1})
		if size > 0 && (size >= targetSize || index == notPartitioned) {
			runs, maxSize = append(runs, PartitionRange{start, index + 1}), max(maxSize, size)
			start, size = index+1, 0
		}
	}
	return runs, maxSize
}

// runPartitions runs root on each partition of inputs, which are the rows of its Exchange
// leaves, on as many goroutines as the budget has memory for.
func (x *execution) runPartitions(root *plan.Node, inputs []partitionedRows, out consumer) error {
	runs, maxSize := listRuns(inputs, x.budget)
	memoryLimitedCount := int(x.budget.getAvailable() / 2 / (memoryBytesPerEncodedByte*maxSize + minRunMemory))
	workerCount := min(cmp.Or(x.scheduledWorkerCount, GetMaxWorkerCount()), len(runs), int(measureInputs(inputs, AllPartitions())/minSizePerWorker), memoryLimitedCount)
	if workerCount <= 1 || x.partition != nil {
		runRange := x.newPartitionRunner(root, inputs, out.newSink())
		for _, partitions := range runs {
			if err := runRange(partitions); err != nil {
				return err
			}
		}
		return nil
	}
	runInParallel := func(scope *execution, out consumer) (err error) {
		pool := newWorkerPool(scope.ctx, len(runs), func() func(PartitionRange) error {
			return scope.newPartitionRunner(root, inputs, out.newSink())
		})
		pool.maxWorkerCount = workerCount
		for i := 0; i < len(runs) && err == nil; i++ {
			err = pool.submit(runs[i])
		}
		return getFirstError(pool.wait(), err)
	}
	if out.isConcurrent {
		return runInParallel(x, out)
	}
	return x.serializeOutput(out.newSink(), runInParallel)
}

// newPartitionRunner returns the function with which one goroutine runs root on a range of partitions.
func (x *execution) newPartitionRunner(root *plan.Node, inputs []partitionedRows, next sink) func(PartitionRange) error {
	scope := *x
	scope.partition = &partitionScope{inputs: inputs, operators: map[operatorKey]any{}}
	scope.partitionLevel++
	// These operators do not spill by themselves.
	needsSmallInput := slices.ContainsFunc(root.ListNodes(), func(node *plan.Node) bool {
		return node.Kind == plan.KindSetOperation || node.Kind == plan.KindDistinct
	})
	run := func() error {
		if needsSmallInput && scope.partitionLevel <= maxPartitionLevel &&
			memoryBytesPerEncodedByte*measureInputs(inputs, scope.partition.partitions) > x.budget.limit/2 {
			return scope.runSubpartitions(root, next)
		}
		return scope.run(root, newSerialConsumer(next))
	}
	return func(partitions PartitionRange) error {
		scope.partition.partitions = partitions
		if x.schedule == nil || x.partition != nil {
			return run()
		}
		return x.schedule(run)
	}
}

// runSubpartitions partitions the current range again, by further bits of the hash, and runs root on the parts.
func (x *execution) runSubpartitions(root *plan.Node, next sink) error {
	var inputs []partitionedRows
	defer func() {
		for _, input := range inputs {
			input.rows.Release()
		}
	}()
	for i, whole := range x.partition.inputs {
		inputs = append(inputs, x.newPartitionedRows(whole.leaf))
		if err := inputs[i].addAll(func(out consumer) error { return x.runExchange(whole.leaf, out.newSink()) }); err != nil {
			return err
		}
	}
	if err := alignInputs(inputs, 0); err != nil {
		return err
	}
	return x.runPartitions(root, inputs, newSerialConsumer(next))
}

// exchangeReader decodes chunks and joins short ones, because operators are faster on full batches.
type exchangeReader struct {
	*vector.Coalescer
	readChunks func(chunks []byte) error
}

func (x *execution) runExchange(node *plan.Node, next sink) error {
	r := reuseOperator(x, node, func() *exchangeReader {
		reader := &exchangeReader{Coalescer: vector.NewCoalescer(node.Types, nil)}
		reader.readChunks = x.newChunksReader(node, reader.Add)
		return reader
	})
	r.Next = next
	r.Reset()
	for _, input := range x.partition.inputs {
		if input.leaf != node {
			continue
		}
		if err := input.rows.Visit(x.partition.partitions, 0, r.readChunks); err != nil {
			return err
		}
	}
	return r.Flush()
}

// loadBroadcastTables builds, once for all partitions, the hash table of each join
// in the fragment root whose right input is a Broadcast. It modifies x.
func (x *execution) loadBroadcastTables(root *plan.Node) (release func(), err error) {
	tables := map[*plan.Node]*joinTable{}
	x.broadcastTables = tables
	for _, node := range root.ListNodes() {
		if err == nil && node.Kind == plan.KindJoin && node.Inputs[1].Kind == plan.KindBroadcast {
			tables[node] = x.newBroadcastTable(node)
			err = tables[node].load(func(out consumer) error { return x.run(node.Inputs[1], out) })
		}
	}
	return func() {
		for _, table := range tables {
			table.release()
		}
	}, err
}
