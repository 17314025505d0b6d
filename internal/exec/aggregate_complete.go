package exec

import (
	"sync"
	"sync/atomic"

	"tessel/internal/exec/aggregate"
	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// maxResidentGroupCount is the number of groups from which further keys are partitioned
	// to use more cores. Within a partition, only the lack of memory is a reason.
	maxResidentGroupCount = 1 << 13
	// residentFilterBitCount makes about 1% of the further keys resident by accident.
	residentFilterBitCount = 1 << 20
	// The resident table is partitioned at 1/residentTablesPerBudget of the budget. It checks that after at most
	// as many rows as would fill that share with groups of estimatedGroupBytes, and at least minCheckedRowCount.
	residentTablesPerBudget, estimatedGroupBytes, minCheckedRowCount = 8, 128, 256
)

// residentFilter is a Bloom filter with one hash function.
type residentFilter [residentFilterBitCount / 64]uint64

func (f *residentFilter) add(hash uint64) { f[hash/64%uint64(len(f))] |= 1 << (hash % 64) }

func (f *residentFilter) contains(hash uint64) bool {
	return f[hash/64%uint64(len(f))]&(1<<(hash%64)) != 0
}

// completeAggregation is a hybrid hash aggregate. It starts with one resident table,
// which is all that an aggregate with few groups needs. When that table is large,
// a filter of its keys is fixed. Rows that pass the filter still go to the resident
// table; the others are partitioned by hash, and each partition is aggregated on
// its own at the end. The destination depends only on the key, so no group is in
// two tables and no state is ever merged.
type completeAggregation struct {
	execution *execution
	node      *plan.Node
	// canPartition is false if keys cannot be evaluated twice or on other goroutines.
	canPartition bool

	mutex sync.Mutex
	// resident and memory are guarded by mutex.
	resident *aggregate.Table
	memory   reservation
	// filter is nil until partitioning starts, and then immutable.
	filter     atomic.Pointer[residentFilter]
	partitions partitionedRows
	routers    []*rowRouter
}

func (x *execution) runAggregate(node *plan.Node, out consumer) error {
	isSerializable, keys := node.IsSerializable(), node.Aggregate.GroupBy
	a := &completeAggregation{
		execution: x, node: node, canPartition: isSerializable && plan.CanPartitionBy(keys) && x.partitionLevel <= maxPartitionLevel,
		resident: reuseOperator(x, node, func() *aggregate.Table { return aggregate.NewTable(node.Aggregate, x.environment) }),
		memory:   x.budget.newReservation("aggregate"), partitions: x.newSpilledInput(node, 0, keys),
	}
	defer a.memory.release()
	defer a.partitions.rows.Release()
	if x.partition != nil {
		a.resident.Reset()
	}
	if err := x.run(node.Inputs[0], consumer{newSink: a.newSink, isConcurrent: isSerializable}); err != nil {
		return err
	}
	if err := a.resident.Emit(out.newSink()); err != nil || a.filter.Load() == nil {
		return err
	}
	a.resident = nil
	a.memory.release()
	for _, router := range a.routers {
		if router.writer == nil {
			continue
		}
		if err := router.writer.close(); err != nil {
			return err
		}
	}
	return x.runOnSpilledInputs(node, out, a.partitions)
}

// rowRouter sends the rows of one sink to the resident table or to the partitions.
type rowRouter struct {
	aggregation *completeAggregation
	// The remaining fields are set once partitioning has started.
	writer                        *chunkWriter
	keys                          expr.Evaluators
	hashes                        []uint64
	residentRows, partitionedRows []uint32
	gathered                      *vector.Batch
}

func (a *completeAggregation) newSink() sink {
	router := &rowRouter{aggregation: a}
	a.routers = append(a.routers, router)
	return router.add
}

func (r *rowRouter) add(batch *vector.Batch) error {
	a := r.aggregation
	if a.filter.Load() == nil {
		maxRowCount := int(max(a.execution.budget.limit/residentTablesPerBudget/estimatedGroupBytes, minCheckedRowCount))
		if middle := batch.RowCount / 2; batch.RowCount > maxRowCount && a.canPartition {
			if err := r.add(batch.Slice(0, middle)); err != nil {
				return err
			}
			return r.add(batch.Slice(middle, batch.RowCount))
		}
		if isAdded, err := a.addUnlessPartitioned(batch); isAdded || err != nil {
			return err
		}
	}
	if r.writer == nil {
		r.writer, r.gathered = a.partitions.newWriter(), vector.NewBatch(a.node.Inputs[0].Types)
		r.writer.startPartitioning() // Rows that are partitioned later would lose their order within a group.
		r.keys = expr.CompileAll(a.node.Aggregate.GroupBy, a.execution.environment)
	}
	keys, err := r.keys.Evaluate(batch)
	if err != nil {
		return err
	}
	r.hashes = vector.ResizeSlice(r.hashes, batch.RowCount)
	if err := keytable.HashKeys(r.hashes, keys, a.execution.environment.Monitor); err != nil {
		return err
	}
	r.selectRows(a.filter.Load())
	if err := emitSelected(batch, r.partitionedRows, r.gathered, r.writer.add); err != nil {
		return err
	}
	return emitSelected(batch, r.residentRows, r.gathered, func(batch *vector.Batch) error {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return addWithinBudget(a.resident, &a.memory, batch)
	})
}

func (r *rowRouter) selectRows(filter *residentFilter) {
	resident, partitioned := r.residentRows[:0], r.partitionedRows[:0]
	for row, hash := range r.hashes {
		if filter.contains(hash) {
			resident = append(resident, uint32(row))
		} else {
			partitioned = append(partitioned, uint32(row))
		}
	}
	r.residentRows, r.partitionedRows = resident, partitioned
}

func addWithinBudget(table *aggregate.Table, memory *reservation, batch *vector.Batch) error {
	if err := table.Add(batch); err != nil {
		return err
	}
	return memory.resize(table.MemorySize())
}

// addUnlessPartitioned adds all of batch to the resident table if there is no filter yet.
func (a *completeAggregation) addUnlessPartitioned(batch *vector.Batch) (isAdded bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// A single group is never partitioned, however large it is.
	groupCount, isInPartition := a.resident.GroupCount(), a.execution.partition != nil
	isLarge := groupCount >= maxResidentGroupCount && !isInPartition ||
		groupCount > 1 && (a.memory.size > a.memory.budget.limit/residentTablesPerBudget || a.memory.shouldSpill(nil))
	if a.filter.Load() == nil && a.canPartition && isLarge {
		filter, err := a.buildFilter()
		if err != nil {
			return false, err
		}
		a.filter.Store(filter)
	}
	if a.filter.Load() != nil {
		return false, nil
	}
	return true, addWithinBudget(a.resident, &a.memory, batch)
}

func (a *completeAggregation) buildFilter() (*residentFilter, error) {
	keys := vector.NewBatch(plan.ListTypes(a.node.Aggregate.GroupBy))
	a.resident.ReadKeys(keys.Columns)
	hashes := make([]uint64, a.resident.GroupCount())
	if err := keytable.HashKeys(hashes, keys.Columns, a.execution.environment.Monitor); err != nil {
		return nil, err
	}
	filter := new(residentFilter)
	for _, hash := range hashes {
		filter.add(hash)
	}
	return filter, nil
}
