package exec

import (
	"math"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// rowWriter turns single rows into batches. It must be flushed.
type rowWriter struct {
	execution *execution
	batch     *vector.Batch
	next      sink
}

func (x *execution) newRowWriter(node *plan.Node, out consumer) rowWriter {
	return rowWriter{execution: x, batch: vector.NewBatch(node.Types), next: out.newSink()}
}

// write adds one row. Values beyond the output columns are ignored.
func (w rowWriter) write(row ...types.Datum) error {
	if w.batch.AppendRow(row); w.batch.RowCount < vector.BatchSize {
		return nil
	}
	return w.flush()
}

func (w rowWriter) flush() error {
	defer w.batch.Reset()
	return w.execution.emitAll(w.batch, func(batch *vector.Batch) error { return w.execution.emitInParts(batch, w.next) })
}

func (x *execution) runValues(node *plan.Node, out consumer) error {
	writer := x.newRowWriter(node, out)
	for _, expressions := range node.Rows {
		// The calls of later operators on the previous rows precede those of this row.
		if writer.batch.RowCount > 0 && slices.ContainsFunc(expressions, (*expr.Expr).HasStatefulCall) {
			if err := writer.flush(); err != nil {
				return err
			}
		}
		row, err := x.evaluateAll(expressions)
		if err != nil {
			return err
		}
		if err := writer.write(row...); err != nil {
			return err
		}
	}
	return writer.flush()
}

func (x *execution) runVirtualScan(node *plan.Node, out consumer) error {
	scan := node.VirtualScan
	writer, selected := x.newRowWriter(node, out), make([]types.Datum, len(scan.Columns))
	err := x.virtualTables.ReadVirtualTable(x.ctx, scan.SchemaName, scan.Table.Name, func(row []types.Datum) error {
		for i, ordinal := range scan.Columns {
			selected[i] = row[ordinal]
		}
		return writer.write(selected...)
	})
	if err != nil {
		return err
	}
	return writer.flush()
}

func (x *execution) runTableFunction(node *plan.Node, out consumer) error {
	arguments, err := x.evaluateAll(node.Expressions)
	if err != nil {
		return err
	}
	writer := x.newRowWriter(node, out)
	if err := x.callTableFunction(node, arguments, writer.write); err != nil {
		return err
	}
	return writer.flush()
}

// callTableFunction passes each value of the function and its ordinality to writeRow.
func (x *execution) callTableFunction(node *plan.Node, arguments []types.Datum, writeRow func(...types.Datum) error) (err error) {
	if slices.ContainsFunc(arguments, types.Datum.IsNull) {
		return nil
	}
	row := []types.Datum{types.Null, types.NewInt(0)}
	write := func(value types.Datum) error {
		row[0], row[1] = value, types.NewInt(row[1].Int()+1)
		return writeRow(row...)
	}
	switch node.TableFunction {
	case plan.GenerateSeries:
		err = x.generateSeries(node.Types[0], arguments, write)
	case plan.GenerateSubscripts:
		// Arrays have one dimension, whose lower bound is 1.
		if arguments[1].Int() == 1 {
			bounds := []types.Datum{types.NewInt(1), types.NewInt(int64(arguments[0].ArrayLength()))}
			err = x.generateSeries(types.Int4, bounds, write)
		}
	case plan.Unnest:
		for elements := arguments[0].Elements(); len(elements) > 0 && err == nil; elements = elements[1:] {
			err = write(elements[0])
		}
	}
	return err
}

// seriesStep advances the value of generate_series.
type seriesStep struct {
	// direction is the sign of the step.
	direction int
	// advance reports false if the next value is out of range.
	advance func(types.Datum) (next types.Datum, isInRange bool)
}

func (x *execution) newSeriesStep(valueType types.Type, arguments []types.Datum) seriesStep {
	if valueType.Category() == types.CategoryDateTime {
		step, zone := arguments[2].Interval(), x.environment.GetZone(valueType)
		return seriesStep{step.Compare(types.Interval{}), func(value types.Datum) (types.Datum, bool) {
			next, err := types.AddInterval(value.Int(), step, zone)
			return types.NewInt(next), err == nil && next != math.MinInt64 && next != math.MaxInt64
		}}
	}
	if valueType.Kind == types.KindNumeric {
		step := append(arguments, types.NewNumeric(types.NumericFromInt(1)))[2].Numeric()
		return seriesStep{step.Sign(), func(value types.Datum) (types.Datum, bool) {
			return types.NewNumeric(value.Numeric().Add(step)), true
		}}
	}
	step := append(arguments, types.NewInt(1))[2]
	return seriesStep{types.Compare(step, types.NewInt(0)), func(value types.Datum) (types.Datum, bool) {
		next, isInRange := types.AddInts(value.Int(), step.Int())
		return types.NewInt(next), isInRange
	}}
}

func (x *execution) generateSeries(valueType types.Type, arguments []types.Datum, write func(types.Datum) error) error {
	for _, argument := range arguments {
		if valueType.Kind == types.KindNumeric && argument.Numeric().IsNaN() {
			return sqlerror.New(sqlerror.InvalidParameterValue, "arguments of generate_series cannot be NaN")
		}
	}
	step := x.newSeriesStep(valueType, arguments)
	if step.direction == 0 {
		return sqlerror.New(sqlerror.InvalidParameterValue, "step size cannot equal zero")
	}
	meter := x.newWorkMeter()
	for value, isInRange := arguments[0], true; isInRange && types.Compare(value, arguments[1]) != step.direction; {
		if err := write(value); err != nil || meter.AddValue(value) != nil {
			return getFirstError(err, meter.Err)
		}
		value, isInRange = step.advance(value)
	}
	return nil
}
