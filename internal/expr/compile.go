package expr

import (
	"slices"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// Evaluator computes one expression over batches. It owns reusable buffers, so
// only one goroutine may use it, and a result is valid until its next call.
type Evaluator struct {
	expr     *Expr
	compiler compiler
	// root and filter are compiled on first use.
	root   node
	filter predicate
	// hasRun is set after the first batch. If that has one row, as that of a point
	// read or of a subquery has, it is interpreted, which is cheaper than compiling.
	hasRun bool
	// parts is nil until a batch exceeds Environment.MaxRowCount.
	parts *partResults
}

// interpretFirstRow returns the value of the only row of the first batch. isInterpreted is false for other batches.
func (e *Evaluator) interpretFirstRow(batch *vector.Batch) (value types.Datum, isInterpreted bool, err error) {
	isInterpreted, e.hasRun = !e.hasRun && batch.RowCount == 1, true
	if !isInterpreted {
		return types.Null, false, nil
	}
	value, err = e.interpretRow(batch, 0, make([]types.Datum, len(batch.Columns)))
	return value, true, err
}

// interpretRow returns the value for one row of batch. buffer has an element for each of its columns.
func (e *Evaluator) interpretRow(batch *vector.Batch, row int, buffer []types.Datum) (types.Datum, error) {
	e.expr.Walk(func(node *Expr) bool {
		if node.Kind == KindColumn {
			buffer[node.Index] = batch.Columns[node.Index].Get(row)
		}
		return true
	})
	return e.expr.Evaluate(e.compiler.environment, buffer)
}

// Compile returns an evaluator of e. environment must not change while it is in use.
func Compile(e *Expr, environment *Environment) *Evaluator {
	return &Evaluator{expr: e, compiler: compiler{environment: environment}}
}

// Evaluate returns one value for each row of batch, in any layout. The result
// may be a column of batch. Columns that the expression does not use may be nil.
func (e *Evaluator) Evaluate(batch *vector.Batch) (*vector.Vector, error) {
	if batch.RowCount == 0 {
		return vector.New(e.expr.Type), nil
	}
	if e.expr.Kind == KindColumn {
		return batch.Columns[e.expr.Index], nil
	}
	if value, isInterpreted, err := e.interpretFirstRow(batch); isInterpreted {
		return vector.NewConstant(e.expr.Type, value, 1), err
	}
	if e.root == nil {
		e.root = e.compiler.compile(e.expr)
	}
	all := input{batch: batch}
	if _, isConstant := e.root.(*constantNode); !isConstant && e.prepareParts(all) {
		return e.evaluateInParts(all)
	}
	return e.root.evaluate(all)
}

// Select returns, in ascending order and never nil, the indexes in rows for which
// the boolean expression is true. rows is ascending, or nil for all rows of batch.
func (e *Evaluator) Select(batch *vector.Batch, rows []uint32) ([]uint32, error) {
	candidates := input{batch: batch, rows: rows}
	if candidates.length() == 0 {
		return []uint32{}, nil
	}
	if value, isInterpreted, err := e.interpretFirstRow(batch); isInterpreted {
		return make([]uint32, toInt(value.Bool())), err
	}
	if e.filter == nil {
		e.filter = e.compiler.compilePredicate(e.expr)
	}
	if e.prepareParts(candidates) {
		return e.selectInParts(candidates)
	}
	return e.filter.selectRows(candidates)
}

// input is the rows for which a node is evaluated. Nodes never receive an empty
// input, which is how guarded expressions avoid raising errors.
type input struct {
	batch *vector.Batch
	// rows is nil for all rows of batch.
	rows []uint32
}

func (in input) length() int {
	if in.rows == nil {
		return in.batch.RowCount
	}
	return len(in.rows)
}

// node computes a vector with one value for each row of its input.
type node interface {
	evaluate(in input) (*vector.Vector, error)
}

type compiler struct {
	environment *Environment
	// isBelowDictionary is true inside the subtree of a dictionaryNode.
	isBelowDictionary bool
}

func (c compiler) compile(e *Expr) node {
	if e.Kind == KindColumn {
		return &columnNode{index: e.Index}
	}
	columns, isVolatile := e.Columns(), e.IsVolatile()
	switch {
	case len(columns) == 0 && !isVolatile:
		return &constantNode{expr: e, environment: c.environment}
	case len(columns) == 1 && !isVolatile && !c.isBelowDictionary:
		c.isBelowDictionary = true
		return newDictionaryNode(columns, c.compile(e))
	case len(columns) > 1 && len(columns) <= maxCombinedColumnCount && !isVolatile && readsOnlyStrings(e):
		return newDictionaryNode(columns, c.compileOperation(e, columns))
	}
	return c.compileOperation(e, columns)
}

func (c compiler) compileOperation(e *Expr, columns []int) node {
	switch e.Kind {
	case KindCast:
		if isRelabeling(e.Arguments[0].Type, e.Type) {
			return &relabelNode{resultType: e.Type, operand: c.compile(e.Arguments[0])}
		}
	case KindAnd, KindOr:
		return &connectiveNode{splitter: splitter{columns: columns}, isOr: e.Kind == KindOr, operands: c.compileAll(e.Arguments)}
	case KindCase:
		return c.compileCase(e, columns)
	case KindTry:
		return &tryNode{expr: e, environment: c.environment, columns: columns, condition: c.compile(e.Arguments[0])}
	case KindCoalesce:
		return &coalesceNode{splitter: splitter{columns: columns}, resultType: e.Type, operands: c.compileAll(e.Arguments)}
	}
	e = fuseRoundedQuotient(e)
	if set, ok := buildValueSet(e, c.environment); ok {
		return &membershipNode{operand: c.compile(e.Arguments[0]), set: set, environment: c.environment}
	}
	return &callNode{
		call:      Call{Environment: c.environment, Expr: e, arguments: make([]types.Datum, len(e.Arguments))},
		kernel:    selectKernel(e),
		arguments: c.compileAll(e.Arguments),
		values:    make([]*vector.Vector, len(e.Arguments)),
		flattened: make([]vector.Vector, len(e.Arguments)),
	}
}

func (c compiler) compileAll(expressions []*Expr) []node {
	nodes := make([]node, len(expressions))
	for i, e := range expressions {
		nodes[i] = c.compile(e)
	}
	return nodes
}

func selectKernel(e *Expr) kernel {
	switch e.Kind {
	case KindCall:
		return e.Function.kernel
	case KindCast:
		return castVector
	case KindCompare:
		return compareVectors
	case KindNot:
		return negateBools
	case KindIsNull:
		return testNulls
	default:
		return nil
	}
}

type columnNode struct {
	index    int
	gathered vector.Vector
}

func (n *columnNode) evaluate(in input) (*vector.Vector, error) { return n.read(in), nil }

func (n *columnNode) read(in input) *vector.Vector {
	if in.rows == nil {
		return in.batch.Columns[n.index]
	}
	n.gathered.Gather(in.batch.Columns[n.index], in.rows)
	return &n.gathered
}

// constantNode computes a row-independent expression once, when a row first needs it.
type constantNode struct {
	expr        *Expr
	environment *Environment
	result      *vector.Vector
}

func (n *constantNode) evaluate(in input) (*vector.Vector, error) {
	if n.result == nil {
		value, err := n.expr.Evaluate(n.environment, nil)
		if err != nil {
			return nil, err
		}
		n.result = vector.NewConstant(n.expr.Type, value, 1)
	}
	n.result.Length = in.length()
	return n.result, nil
}

// relabelNode is a cast that changes only the type of a vector.
type relabelNode struct {
	resultType types.Type
	operand    node
	view       vector.Vector
}

func (n *relabelNode) evaluate(in input) (*vector.Vector, error) {
	values, err := n.operand.evaluate(in)
	if err != nil {
		return nil, err
	}
	n.view = *values
	n.view.Type = n.resultType
	return &n.view, nil
}

// callNode computes the kinds of Call.apply.
type callNode struct {
	call      Call
	kernel    kernel
	arguments []node
	values    []*vector.Vector
	flattened []vector.Vector
	result    vector.Vector
	memo      *callMemo
	meter     resultMeter
	// argumentDatums and resultDatums hold a batch for which there is no kernel.
	argumentDatums [][]types.Datum
	resultDatums   []types.Datum
}

func (n *callNode) evaluate(in input) (*vector.Vector, error) {
	for i, argument := range n.arguments {
		var err error
		if n.values[i], err = argument.evaluate(in); err != nil {
			return nil, err
		}
	}
	n.result.Reset(n.call.Expr.Type)
	if n.call.Expr.isStrict() && slices.ContainsFunc(n.values, isConstantNull) {
		n.result.SetConstant(types.Null, in.length())
		return &n.result, nil
	}
	if n.kernel != nil && !slices.ContainsFunc(n.values, hasLongNumeric) && n.runKernel(in.length()) {
		return &n.result, nil
	}
	n.result.Reset(n.call.Expr.Type)
	if n.memo == nil && in.length() >= minMemoizedRowCount || n.memo != nil && !n.memo.isIneffective() {
		if index := findMemoizedArgument(n.call.Expr); index >= 0 {
			return n.evaluateMemoized(index)
		}
	}
	return &n.result, n.evaluateRows(in.length())
}

// evaluateRows fills the empty result. It converts whole vectors to and from datums, which dispatches on their storage once.
func (n *callNode) evaluateRows(length int) (err error) {
	n.argumentDatums = vector.ResizeSlice(n.argumentDatums, len(n.values))
	for i, values := range n.values {
		n.argumentDatums[i] = values.AppendToDatums(n.argumentDatums[i][:0])
	}
	n.meter.size, n.resultDatums = 0, vector.ResizeSlice(n.resultDatums, length)
	arguments := n.call.arguments
	for row := range n.resultDatums {
		for i, datums := range n.argumentDatums {
			arguments[i] = datums[row]
		}
		if n.resultDatums[row], err = n.applyCall(); err != nil {
			return err
		}
	}
	n.result.AppendDatums(n.resultDatums)
	return nil
}

func (n *callNode) evaluateRow(row int) (types.Datum, error) {
	for i, values := range n.values {
		n.call.arguments[i] = values.Get(row)
	}
	return n.applyCall()
}

func (n *callNode) applyCall() (types.Datum, error) {
	value, err := n.call.apply(n.call.arguments)
	if err != nil {
		return types.Null, err
	}
	return value, n.meter.addCall(n.call.Environment, n.call.arguments, value)
}

func isConstantNull(values *vector.Vector) bool { return values.IsConstant && values.IsNull(0) }

// hasLongNumeric reports whether values has a number on which a kernel, which cannot be canceled, may take milliseconds.
func hasLongNumeric(values *vector.Vector) bool {
	return values.Type.Class() == types.ClassNumeric &&
		slices.ContainsFunc(values.Values().Datums, func(value types.Datum) bool { return len(value.Text()) >= minLongNumericBytes })
}

func (n *callNode) runKernel(length int) bool {
	n.result.Resize(length)
	for i, values := range n.values {
		if values.IsConstant {
			continue
		}
		n.values[i] = values.Flatten(&n.flattened[i])
		if nulls := n.values[i].Nulls; nulls != nil && n.call.Expr.isStrict() {
			mergeNulls(&n.result, nulls)
		}
	}
	return n.kernel(&n.call, n.values, &n.result)
}

// mergeNulls makes the rows of result NULL for which nulls is true.
func mergeNulls(result *vector.Vector, nulls []bool) {
	if result.Nulls == nil {
		copy(result.EnsureNulls(), nulls)
		return
	}
	merged := result.Nulls[:len(nulls)]
	for i, isNull := range nulls {
		merged[i] = toInt(merged[i])|toInt(isNull) != 0
	}
}
