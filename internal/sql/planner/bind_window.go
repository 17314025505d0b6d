package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Bits of WindowDef.FrameOptions, from PostgreSQL's parsenodes.h. The bit for the
// end of a frame is twice the bit for its start.
const (
	frameIsSpecified       = 0x1
	frameRows              = 0x4
	frameGroups            = 0x8
	frameStartCurrentRow   = 0x200
	frameStartPreceding    = 0x800
	frameStartFollowing    = 0x2000
	frameExcludeCurrentRow = 0x8000
	frameExcludeGroup      = 0x10000
	frameExcludeTies       = 0x20000
)

// windowing collects the window calls of one SELECT.
type windowing struct {
	namedWindows map[string]*pg.WindowDef
	windows      []window
}

// window holds the calls with one partitioning and order, and their result columns.
type window struct {
	operator logical.Window
	columns  []*expr.Expr
}

// defineWindows validates and records a WINDOW clause.
func (b *binder) defineWindows(s *scope, definitions []*pg.Node) {
	w := &s.query.windowing
	w.namedWindows = map[string]*pg.WindowDef{}
	for _, node := range definitions {
		definition := node.GetWindowDef()
		if w.namedWindows[definition.Name] != nil {
			fail(sqlerror.WindowingError, "window %q is already defined", definition.Name)
		}
		w.namedWindows[definition.Name] = w.inheritWindow(definition)
		b.bindWindow(s, w.namedWindows[definition.Name])
	}
}

func (w *windowing) lookupWindow(name string) *pg.WindowDef {
	if w.namedWindows[name] == nil {
		fail(sqlerror.UndefinedObject, "window %q does not exist", name)
	}
	return w.namedWindows[name]
}

// inheritWindow completes definition with the clauses of the window that it refers to.
func (w *windowing) inheritWindow(definition *pg.WindowDef) *pg.WindowDef {
	if definition.Refname == "" {
		return definition
	}
	base := w.lookupWindow(definition.Refname)
	if len(definition.PartitionClause) > 0 || (len(definition.OrderClause) > 0 && len(base.OrderClause) > 0) || base.FrameOptions&frameIsSpecified != 0 {
		fail(sqlerror.WindowingError, "cannot override the PARTITION BY, ORDER BY or frame clause of window %q", definition.Refname)
	}
	return &pg.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, definition.OrderClause),
		FrameOptions: definition.FrameOptions, StartOffset: definition.StartOffset, EndOffset: definition.EndOffset,
	}
}

func (b *binder) bindWindowCall(s *scope, name string, node *pg.FuncCall) *expr.Expr {
	if s.clause.name == aggregateArguments {
		fail(sqlerror.GroupingError, "aggregate function calls cannot contain window function calls")
	}
	if !s.allows(windowFunctions) {
		fail(sqlerror.WindowingError, "window functions are not allowed in %s", s.clause.name)
	}
	if b.resolver.HasFunction(name) && !plan.IsAggregate(name) {
		requireScalarSyntax(name, node)
	}
	rejectIf(node.AggDistinct, "DISTINCT in a window function")
	rejectIf(len(node.AggOrder) > 0 || plan.AggregateFunction(name).IsOrderedSet(), "an ordered aggregate as a window function")
	rejectIf(node.AggFilter != nil && plan.IsWindowFunction(name), "FILTER on a window function that is not an aggregate")
	inner := s.enterClause("another window function call", subqueries|aggregates)
	var call plan.WindowCall
	convertResult := func(result *expr.Expr) *expr.Expr { return result }
	arguments := b.bindExpressions(inner, node.Args)
	if plan.IsAggregate(name) {
		call.AggregateCall, convertResult = b.values.resolveAggregate(name, arguments)
	} else {
		call = must(plan.ResolveWindowCall(b.resolver, name, arguments))
	}
	call.Filter = b.bindAggregateFilter(inner, node.AggFilter)

	definition := s.query.inheritWindow(node.Over)
	if definition.Name != "" {
		definition = s.query.lookupWindow(definition.Name)
	}
	operator, frame := b.bindWindow(s, definition)
	call.Frame = frame
	return b.values.declareResultType(convertResult(s.query.addWindowCall(b.builder.columns, operator, call)), name, arguments)
}

// bindWindow returns the partitioning, order and frame of definition.
func (b *binder) bindWindow(s *scope, definition *pg.WindowDef) (logical.Window, plan.Frame) {
	bindKey := func(key *pg.Node) *expr.Expr {
		return b.bindTyped(s.enterClause("window definitions", subqueries|aggregates), key)
	}
	operator := logical.Window{PartitionBy: mapSlice(definition.PartitionClause, bindKey), OrderBy: b.bindSortKeys(definition.OrderClause, bindKey)}
	requireComparable(operator.PartitionBy...)
	return operator, b.bindFrame(&scope{parent: s.parent, clause: clause{"a window frame", subqueries}}, definition, operator.OrderBy)
}

func (w *windowing) addWindowCall(columns *logical.ColumnAllocator, operator logical.Window, call plan.WindowCall) *expr.Expr {
	index := slices.IndexFunc(w.windows, func(other window) bool {
		return slices.EqualFunc(operator.PartitionBy, other.operator.PartitionBy, (*expr.Expr).Equal) &&
			slices.EqualFunc(operator.OrderBy, other.operator.OrderBy, isSameSortKey)
	})
	if index < 0 {
		index, w.windows = len(w.windows), append(w.windows, window{operator: operator})
	}
	shared := &w.windows[index]
	isSameBound := func(a, b plan.FrameBound) bool { return a.Kind == b.Kind && a.Offset.Equal(b.Offset) }
	isVolatile := slices.ContainsFunc(call.Arguments, (*expr.Expr).IsVolatile)
	for i, other := range shared.operator.Calls {
		if !isVolatile && call.WindowFunction == other.WindowFunction && isSameCall(call.AggregateCall, other.AggregateCall) &&
			call.Frame.Unit == other.Frame.Unit && call.Frame.Exclusion == other.Frame.Exclusion &&
			isSameBound(call.Frame.Start, other.Frame.Start) && isSameBound(call.Frame.End, other.Frame.End) {
			return shared.columns[i]
		}
	}
	shared.operator.Calls, shared.columns = append(shared.operator.Calls, call), append(shared.columns, columns.NewColumn(call.Type))
	return shared.columns[len(shared.columns)-1]
}

// bindFrame binds the frame of definition. It may convert the type of orderBy[0].
func (b *binder) bindFrame(s *scope, definition *pg.WindowDef, orderBy []plan.SortKey) plan.Frame {
	options := definition.FrameOptions
	var frame plan.Frame
	switch {
	case options&frameExcludeCurrentRow != 0:
		frame.Exclusion = plan.ExcludeCurrentRow
	case options&frameExcludeGroup != 0:
		frame.Exclusion = plan.ExcludeGroup
	case options&frameExcludeTies != 0:
		frame.Exclusion = plan.ExcludeTies
	}
	if options&frameRows != 0 {
		frame.Unit = plan.FrameRows
	} else if options&frameGroups != 0 {
		frame.Unit = plan.FrameGroups
		if len(orderBy) == 0 {
			fail(sqlerror.WindowingError, "GROUPS mode requires an ORDER BY clause")
		}
	}
	bindBound := func(startOptions int32, offset *pg.Node) (bound plan.FrameBound) {
		switch {
		case startOptions&frameStartCurrentRow != 0:
			bound.Kind = plan.BoundCurrentRow
		case startOptions&frameStartPreceding != 0:
			bound.Kind = plan.BoundPreceding
		case startOptions&frameStartFollowing != 0:
			bound.Kind = plan.BoundFollowing
		}
		if offset != nil && frame.Unit == plan.FrameRange {
			bound.Offset = b.bindRangeOffset(s, offset, orderBy)
		} else {
			bound.Offset = b.bindRowCount(s, offset)
		}
		rejectIf(b.builder.hasDeferredColumn(logical.CollectColumns(bound.Offset)), "a correlated subquery in a window frame")
		return bound
	}
	frame.Start, frame.End = bindBound(options, definition.StartOffset), bindBound(options>>1, definition.EndOffset)
	return frame
}

// bindRangeOffset binds the offset of a RANGE frame, and converts the sort key to a type that it can be added to.
func (b *binder) bindRangeOffset(s *scope, node *pg.Node, orderBy []plan.SortKey) *expr.Expr {
	if len(orderBy) != 1 {
		fail(sqlerror.WindowingError, "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column")
	}
	key := &orderBy[0]
	keyType := key.Expr.Type.WithoutModifier()
	offsetType, isTime := types.IntervalType, false
	switch {
	case keyType.IsInteger():
		keyType, offsetType = types.Int8, types.Int8
	case keyType.Class() == types.ClassFloat:
		keyType, offsetType = types.Float8, types.Float8
	case keyType == types.NumericType:
		offsetType = keyType
	case keyType == types.Date:
		keyType = types.Timestamp
	case keyType == types.Time:
		keyType, isTime = types.IntervalType, true
	default:
		rejectIf(keyType != types.Timestamp && keyType != types.TimestampTZ && keyType != types.IntervalType,
			"RANGE with an offset for a column of type "+keyType.String())
	}
	key.Expr = must(b.resolver.Coerce(key.Expr, keyType, expr.Implicit))
	offset := b.bindExpression(s, node)
	rejectIf(!expr.CanCast(offset.Type, offsetType, expr.Implicit), "a RANGE offset of type "+offset.Type.String()+" for a column of type "+keyType.String())
	if offset = must(b.resolver.Coerce(offset, offsetType, expr.Implicit)); isTime {
		// As in PostgreSQL, the days and months of the offset do not count.
		return must(b.resolver.Call("-", offset, must(b.resolver.Call("date_trunc", expr.NewConstant(types.NewString("day"), types.Text), offset))))
	}
	return offset
}
