package expr

import (
	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// splitter tracks the rows that a conditional node has yet to decide, and
// assembles the result from the values of its branches.
type splitter struct {
	// columns are the columns that the node references.
	columns []int
	dense   vector.Batch
	// batch holds exactly the input rows, so a row index is also a result index.
	batch   *vector.Batch
	pending []uint32
	// The result of row i is row order[i] of branches.
	branches  vector.Vector
	order     []uint32
	flattened vector.Vector
	result    vector.Vector
}

func (s *splitter) start(in input, resultType types.Type) {
	s.batch = in.batch
	if in.rows != nil {
		s.dense.Columns, s.dense.RowCount = vector.ResizeSlice(s.dense.Columns, len(in.batch.Columns)), len(in.rows)
		for _, column := range s.columns {
			if s.dense.Columns[column] == nil {
				s.dense.Columns[column] = new(vector.Vector)
			}
			s.dense.Columns[column].Gather(in.batch.Columns[column], in.rows)
		}
		s.batch = &s.dense
	}
	s.pending, s.order = vector.ListRows(s.pending, in.length()), vector.ResizeSlice(s.order, in.length())
	s.branches.Reset(resultType)
}

// restrictTo returns the input that consists of rows, avoiding a gather if those are all rows.
func (s *splitter) restrictTo(rows []uint32) input {
	if len(rows) == s.batch.RowCount {
		rows = nil
	}
	return input{batch: s.batch, rows: rows}
}

// assign makes the values of branch the results of rows, and returns those values.
func (s *splitter) assign(branch node, rows []uint32) (*vector.Vector, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	values, err := branch.evaluate(s.restrictTo(rows))
	if err != nil {
		return nil, err
	}
	offset := uint32(s.branches.Length)
	if values.IsConstant {
		s.branches.AppendRange(values, 0, 1)
		for _, row := range rows {
			s.order[row] = offset
		}
		return values, nil
	}
	s.branches.Append(values)
	for i, row := range rows {
		s.order[row] = offset + uint32(i)
	}
	return values, nil
}

// removePending removes the ascending rows from pending.
func (s *splitter) removePending(rows []uint32) {
	const removed = ^uint32(0)
	if len(s.pending) == len(s.order) {
		clear(s.order)
		for _, row := range rows {
			s.order[row] = removed
		}
		s.pending = simd.SelectNotEqual(s.pending, s.order, removed)
		return
	}
	for _, row := range rows {
		s.order[row] = removed
	}
	count := 0
	for _, row := range s.pending {
		s.pending[count] = row
		count += int(toInt(s.order[row] != removed))
	}
	s.pending = s.pending[:count]
}

func (s *splitter) assemble() *vector.Vector {
	s.result.Gather(&s.branches, s.order)
	return &s.result
}

type caseNode struct {
	splitter
	resultType types.Type
	conditions []predicate
	// results has one more element than conditions: the ELSE result.
	results []node
}

func (c compiler) compileCase(e *Expr, columns []int) node {
	n := &caseNode{splitter: splitter{columns: columns}, resultType: e.Type}
	branches := e.Arguments
	for ; len(branches) > 1; branches = branches[2:] {
		n.conditions = append(n.conditions, c.compilePredicate(branches[0]))
		n.results = append(n.results, c.compile(branches[1]))
	}
	n.results = append(n.results, c.compile(branches[0]))
	if dictionary := evaluateConstants(n.results, e.Type); dictionary != nil {
		return &constantCaseNode{splitter: n.splitter, conditions: n.conditions, dictionary: dictionary}
	}
	return n
}

// evaluateConstants returns the values of nodes, or nil unless all are constants that raise no error.
func evaluateConstants(nodes []node, valueType types.Type) *vector.Vector {
	values := vector.New(valueType)
	for _, n := range nodes {
		constant, isConstant := n.(*constantNode)
		if !isConstant {
			return nil
		}
		value, err := constant.expr.Evaluate(constant.environment, nil)
		if err != nil {
			return nil
		}
		values.AppendDatum(value)
	}
	return values
}

// constantCaseNode is a CASE whose results are constants. It returns their indexes, so that a GROUP BY hashes none of them.
type constantCaseNode struct {
	splitter
	conditions []predicate
	// dictionary has the result of each condition, and then the ELSE result.
	dictionary *vector.Vector
	codes      []uint32
}

func (n *constantCaseNode) evaluate(in input) (*vector.Vector, error) {
	n.start(in, n.dictionary.Type)
	n.codes = vector.ResizeSlice(n.codes, in.length())
	vector.FillSlice(n.codes, uint32(len(n.conditions)))
	for i := 0; i < len(n.conditions) && len(n.pending) > 0; i++ {
		rows, err := n.conditions[i].selectRows(n.restrictTo(n.pending))
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			n.codes[row] = uint32(i)
		}
		if i < len(n.conditions)-1 {
			n.removePending(rows)
		}
	}
	n.result = vector.Vector{Type: n.dictionary.Type, Length: len(n.codes), Codes: n.codes, Dictionary: n.dictionary}
	return &n.result, nil
}

func (n *caseNode) evaluate(in input) (*vector.Vector, error) {
	n.start(in, n.resultType)
	for i := 0; i < len(n.conditions) && len(n.pending) > 0; i++ {
		rows, err := n.conditions[i].selectRows(n.restrictTo(n.pending))
		if err != nil {
			return nil, err
		}
		n.removePending(rows)
		if _, err := n.assign(n.results[i], rows); err != nil {
			return nil, err
		}
	}
	if _, err := n.assign(n.results[len(n.conditions)], n.pending); err != nil {
		return nil, err
	}
	return n.assemble(), nil
}

type coalesceNode struct {
	splitter
	resultType types.Type
	operands   []node
}

func (n *coalesceNode) evaluate(in input) (*vector.Vector, error) {
	n.start(in, n.resultType)
	for i := 0; i < len(n.operands) && len(n.pending) > 0; i++ {
		values, err := n.assign(n.operands[i], n.pending)
		if err != nil {
			return nil, err
		}
		pending, count := n.pending, 0
		for position, isNull := range values.Flatten(&n.flattened).Nulls {
			pending[count] = pending[position]
			count += int(toInt(isNull))
		}
		n.pending = pending[:count]
	}
	return n.assemble(), nil
}

// connectiveNode computes AND or OR with three-valued logic.
type connectiveNode struct {
	splitter
	isOr     bool
	operands []node
}

func (n *connectiveNode) evaluate(in input) (*vector.Vector, error) {
	n.start(in, types.Bool)
	n.result.Reset(types.Bool)
	n.result.Resize(in.length())
	for i := 0; i < len(n.operands) && len(n.pending) > 0; i++ {
		values, err := n.operands[i].evaluate(n.restrictTo(n.pending))
		if err != nil {
			return nil, err
		}
		values = values.Flatten(&n.flattened)
		if values.Nulls != nil {
			n.result.EnsureNulls()
		}
		n.applyOperand(values)
	}
	return &n.result, nil
}

// applyOperand updates the results of the pending rows with their flat values, and removes those that are decided.
func (n *connectiveNode) applyOperand(values *vector.Vector) {
	pending, results, decisive, count := n.pending, n.result.Ints, toInt(n.isOr), 0
	operands, operandNulls, resultNulls := values.Ints[:len(pending)], values.Nulls, n.result.Nulls
	for position, row := range pending {
		isUndecided := toInt(operands[position] != decisive)
		if resultNulls != nil {
			isNull := toInt(operandNulls != nil && operandNulls[position])
			isUndecided |= isNull
			resultNulls[row] = (toInt(resultNulls[row])|isNull)&isUndecided != 0
		}
		results[row], pending[count] = decisive^isUndecided, row
		count += int(isUndecided)
	}
	n.pending = pending[:count]
}
