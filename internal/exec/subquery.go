package exec

import (
	"maps"
	"sync"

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
	if node.IsLazy {
		scope := x.withParameters(node.Index, types.Null)
		scope.environment.LazyParameters = map[int]func() (types.Datum, error){
			node.Index: sync.OnceValues(func() (types.Datum, error) { return x.evaluateInitPlan(node) }),
		}
		maps.Copy(scope.environment.LazyParameters, x.environment.LazyParameters)
		return scope.run(node.Inputs[0], out)
	}
	value, err := x.evaluateInitPlan(node)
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

// runWithStoredRows runs an InitPlan that fills a work table, which may spill.
func (x *execution) runWithStoredRows(node *plan.Node, out consumer) error {
	var ownRows *PartitionSet
	defer func() {
		if ownRows != nil {
			ownRows.Release()
		}
	}()
	subquery := node.Inputs[1]
	store := sync.OnceValue(func() subqueryResult {
		result, isShared := x.shareResult(node, func() subqueryResult {
			ownRows = newPartitionSet(x.budget)
			writer := x.newChunkWriter(subquery.Types, partitioning{}, ownRows.Add)
			return subqueryResult{rows: ownRows, err: getFirstError(x.run(subquery, newSerialConsumer(writer.add)), writer.close())}
		})
		if isShared {
			ownRows = nil
		}
		return result
	})
	if !node.IsLazy {
		if err := store().err; err != nil && !isDeferredError(node, err) {
			return err
		}
	}
	keepsOrder := !subquery.IsUnordered() || node.Inputs[0].MayCompareRowOrders()
	return x.withWorkTable(node.Index, func(reader consumer) error {
		stored := store()
		if stored.err != nil {
			return stored.err
		}
		reader.isConcurrent = reader.isConcurrent && !keepsOrder
		return x.readChunks(subquery, reader, func(receive func([]byte) error) error { return stored.rows.Visit(AllPartitions(), 0, receive) })
	}).run(node.Inputs[0], out)
}

// evaluateInitPlan returns the value of the parameter that node sets.
func (x *execution) evaluateInitPlan(node *plan.Node) (types.Datum, error) {
	result, _ := x.shareResult(node, func() subqueryResult {
		value, err := x.evaluateSubquery(node.Inputs[1], node.InitPlanKind)
		return subqueryResult{value: value, err: err}
	})
	return result.value, result.err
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
