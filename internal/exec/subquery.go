package exec

import (
	"maps"
	"sync"
	"sync/atomic"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func (x *execution) runInitPlan(node *plan.Node, out consumer) error {
	if node.InitPlanKind == plan.InitPlanRows {
		return x.runWithStoredRows(node, out)
	}
	evaluate := func() (types.Datum, error) { return x.evaluateSubquery(node.Inputs[1], node.InitPlanKind) }
	if node.IsLazy {
		return x.withLazyParameter(node.Index, evaluate).run(node.Inputs[0], out)
	}
	value, err := evaluate()
	scope := x.withParameters(node.Index, value)
	if isDeferredError(node, err) {
		scope.environment.ParameterErrors = map[int]*sqlerror.Error{node.Index: sqlerror.From(err)}
		maps.Copy(scope.environment.ParameterErrors, x.environment.ParameterErrors)
	} else if err != nil {
		return err
	}
	return scope.run(node.Inputs[0], out)
}

// isDeferredError reports whether err, of the subquery of node, is raised only where the result is used. That includes the error of currval before nextval.
func isDeferredError(node *plan.Node, err error) bool {
	return node.DefersErrors && (expr.IsValueError(err) || sqlerror.GetCode(err) == sqlerror.ObjectNotInPrerequisiteState)
}

// withLazyParameter returns a scope in which the first read of the parameter at index calls evaluate.
func (x *execution) withLazyParameter(index int, evaluate func() (types.Datum, error)) *execution {
	scope := x.withParameters(index, types.Null)
	var isPending atomic.Bool
	isPending.Store(true)
	scope.isInitPlanPending = map[int]*atomic.Bool{index: &isPending}
	maps.Copy(scope.isInitPlanPending, x.isInitPlanPending)
	scope.environment.LazyParameters = map[int]func() (types.Datum, error){index: sync.OnceValues(func() (types.Datum, error) {
		isPending.Store(false)
		return evaluate()
	})}
	maps.Copy(scope.environment.LazyParameters, x.environment.LazyParameters)
	return scope
}

// runWithStoredRows runs an InitPlan that fills a work table, which may spill.
func (x *execution) runWithStoredRows(node *plan.Node, out consumer) error {
	rows := newPartitionSet(x.budget)
	defer rows.Release()
	scope, store := x, sync.OnceValues(func() (workTable, error) { return x.storeRows(node.Inputs[1], rows) })
	if node.IsLazy {
		scope = x.withLazyParameter(node.Index, func() (types.Datum, error) {
			_, err := store()
			return types.Null, err
		})
	} else if _, err := store(); err != nil && !isDeferredError(node, err) {
		return err
	}
	return scope.withWorkTable(node.Index, func(next sink) error {
		read, err := store()
		if err != nil {
			return err
		}
		return read(next)
	}).run(node.Inputs[0], out)
}

// storeRows adds the output of node to rows, and returns their reader.
func (x *execution) storeRows(node *plan.Node, rows *PartitionSet) (workTable, error) {
	writer := x.newChunkWriter(node.Types, partitioning{}, rows.Add)
	err := getFirstError(x.run(node, newSerialConsumer(writer.add)), writer.close())
	return func(next sink) error { return rows.Visit(AllPartitions(), 0, x.newChunksReader(node, next)) }, err
}

func (x *execution) evaluateSubquery(subquery *plan.Node, kind plan.InitPlanKind) (types.Datum, error) {
	buffer := x.newRowBuffer(subquery, "result of a subquery")
	defer buffer.release()
	err := x.runUntil(subquery, func(batch *vector.Batch) (bool, error) {
		if kind == plan.InitPlanScalar && buffer.rows.RowCount+batch.RowCount > 1 {
			return true, expr.NewCardinalityError()
		}
		return kind == plan.InitPlanExists, buffer.add(batch)
	})
	switch rows := buffer.rows; {
	case err != nil:
		return types.Null, err
	case kind == plan.InitPlanExists:
		return types.NewBool(rows.RowCount > 0), nil
	case kind == plan.InitPlanArray:
		return types.NewArray(rows.Columns[0].ListDatums()), nil
	case rows.RowCount == 0:
		return types.Null, nil
	default:
		return rows.Columns[0].Get(0), nil
	}
}
