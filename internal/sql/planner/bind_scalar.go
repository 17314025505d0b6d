package planner

import (
	"math"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxParameterCount is the limit of the wire protocol.
const maxParameterCount = math.MaxUint16

// bindExpression binds a scalar expression. The result has types.Unknown if it
// is a string literal, NULL or a parameter without a type so far.
func (b *binder) bindExpression(s *scope, node *pg.Node) *expr.Expr {
	b.values.reportGrowth(0)
	enclosing := b.current
	b.current = node
	bound := b.dispatchExpression(s, node)
	if node.GetAConst().GetFval() != nil {
		b.values.reportGrowth(int64(len(bound.Value.Text()))) // An exponent stands for many digits.
	}
	b.current = enclosing
	return bound
}

func (b *binder) bindExpressions(s *scope, nodes []*pg.Node) []*expr.Expr {
	return mapSlice(nodes, func(node *pg.Node) *expr.Expr { return b.bindExpression(s, node) })
}

// bindTyped is like bindExpression, but an unknown type becomes text.
func (b *binder) bindTyped(s *scope, node *pg.Node) *expr.Expr {
	return b.values.resolveUnknown(b.bindExpression(s, node))
}

// bindCondition binds the boolean argument of construct. It returns nil for a nil node.
func (b *binder) bindCondition(s *scope, construct string, node *pg.Node) *expr.Expr {
	if node == nil {
		return nil
	}
	return must(b.resolver.CoerceToBool(construct, b.bindExpression(s, node)))
}

func (b *binder) dispatchExpression(s *scope, node *pg.Node) *expr.Expr {
	switch n := node.Node.(type) {
	case *pg.Node_AConst:
		literal := bindLiteral(n.AConst)
		if b.names.literals != nil {
			b.names.literals[literal] = n.AConst
		}
		return literal
	case *pg.Node_ColumnRef:
		return b.builder.bindColumnReference(s, node)
	case *pg.Node_ParamRef:
		if number := n.ParamRef.Number; number < 1 || number > maxParameterCount {
			fail(sqlerror.UndefinedParameter, "there is no parameter $%d", number)
		}
		return b.resolver.Parameter(int(n.ParamRef.Number) - 1)
	case *pg.Node_AExpr:
		return b.bindOperator(s, n.AExpr)
	case *pg.Node_BoolExpr:
		return b.bindConnective(s, n.BoolExpr)
	case *pg.Node_NullTest:
		return b.bindNullTest(s, n.NullTest)
	case *pg.Node_BooleanTest:
		return b.bindBooleanTest(s, n.BooleanTest)
	case *pg.Node_TypeCast:
		return b.bindCast(s, n.TypeCast)
	case *pg.Node_CaseExpr:
		return b.bindCase(s, n.CaseExpr)
	case *pg.Node_CoalesceExpr:
		operands := b.bindExpressions(s.enterConditional(), n.CoalesceExpr.Args)
		return b.values.inheritDomain(must(b.resolver.Coalesce(operands...)), operands...)
	case *pg.Node_MinMaxExpr:
		operands := b.bindExpressions(s, n.MinMaxExpr.Args)
		return b.values.inheritDomain(must(b.resolver.Call(getMinMaxName(n.MinMaxExpr), operands...)), operands...)
	case *pg.Node_FuncCall:
		return b.bindFunction(s, n.FuncCall)
	case *pg.Node_SqlvalueFunction:
		return b.values.bindValueFunction(n.SqlvalueFunction)
	case *pg.Node_GroupingFunc:
		return b.bindGroupingFunction(s, n.GroupingFunc)
	case *pg.Node_SubLink:
		return b.bindSharedSubquery(s, n.SubLink)
	case *pg.Node_AArrayExpr:
		elements := b.bindExpressions(s, n.AArrayExpr.Elements)
		return b.values.declareModifier(must(b.resolver.Array(types.Unknown, elements...)), elements...)
	case *pg.Node_AIndirection:
		return b.bindSubscript(s, n.AIndirection)
	case *pg.Node_CollateClause:
		return b.bindCollate(s, n.CollateClause)
	case *pg.Node_SetToDefault:
		fail(sqlerror.SyntaxError, "DEFAULT is not allowed in this context")
	case *pg.Node_RowExpr:
		return b.bindRowValue(s, node)
	case *pg.Node_NamedArgExpr:
		panic(newUnsupported("a named function argument"))
	case *pg.Node_CurrentOfExpr:
		panic(newUnsupported("WHERE CURRENT OF"))
	}
	panic(newUnsupportedNode(node))
}

func bindLiteral(literal *pg.A_Const) *expr.Expr {
	switch value := literal.Val.(type) {
	case *pg.A_Const_Ival:
		return newInteger(int64(value.Ival.Ival))
	case *pg.A_Const_Fval:
		// The lexer also reports integers that exceed 32 bits as floats.
		if integer, err := strconv.ParseInt(value.Fval.Fval, 10, 64); err == nil {
			return newInteger(integer)
		}
		return expr.NewConstant(must(types.ParseText(types.NumericType, value.Fval.Fval, nil)), types.NumericType)
	case *pg.A_Const_Boolval:
		return expr.NewBool(value.Boolval.Boolval)
	case *pg.A_Const_Sval:
		return expr.NewConstant(types.NewString(value.Sval.Sval), types.Unknown)
	case *pg.A_Const_Bsval:
		panic(newUnsupported("a bit string"))
	}
	return newNull(types.Unknown)
}

// newInteger returns an integer constant, or a bigint if value needs it.
func newInteger(value int64) *expr.Expr {
	if value == int64(int32(value)) {
		return expr.NewConstant(types.NewInt(value), types.Int4)
	}
	return expr.NewBigint(value)
}

func newNull(valueType types.Type) *expr.Expr { return expr.NewConstant(types.Null, valueType) }

func negateIf(isNegated bool, condition *expr.Expr) *expr.Expr {
	if isNegated {
		return expr.NewNot(condition)
	}
	return condition
}

func (b *binder) bindConnective(s *scope, connective *pg.BoolExpr) *expr.Expr {
	keyword := strings.TrimSuffix(connective.Boolop.String(), "_EXPR")
	firstCallIndex := len(b.calls.statefulCalls)
	operands := mapSlice(connective.Args, func(node *pg.Node) *expr.Expr { return b.bindCondition(s, keyword, node) })
	for _, call := range b.calls.statefulCalls[firstCallIndex:] {
		if !call.isRead() && len(operands) > 1 {
			b.calls.callList.detach(call.name, len(b.calls.statefulCalls)) // A constant operand lets PostgreSQL skip the earlier ones.
		}
	}
	switch connective.Boolop {
	case pg.BoolExprType_AND_EXPR:
		return expr.NewAnd(operands...)
	case pg.BoolExprType_OR_EXPR:
		return expr.NewOr(operands...)
	default:
		return expr.NewNot(operands[0])
	}
}

// bindNullTest binds IS [NOT] NULL, which holds for a row if it holds for every field.
func (b *binder) bindNullTest(s *scope, test *pg.NullTest) *expr.Expr {
	return expr.NewAnd(mapSlice(b.bindRow(s, test.Arg), func(field *expr.Expr) *expr.Expr {
		// A later use may still determine the type of a parameter: $1 IS NULL OR c = $1.
		if field.Kind != expr.KindParameter {
			field = b.values.resolveUnknown(field)
		}
		return negateIf(test.Nulltesttype == pg.NullTestType_IS_NOT_NULL, expr.NewIsNull(field))
	})...)
}

func (b *binder) bindBooleanTest(s *scope, test *pg.BooleanTest) *expr.Expr {
	construct := strings.ReplaceAll(test.Booltesttype.String(), "_", " ")
	operand := b.bindCondition(s, construct, test.Arg)
	result := expr.NewIsNull(operand)
	if !strings.HasSuffix(construct, "UNKNOWN") {
		result = must(b.resolver.NotDistinct(operand, expr.NewBool(strings.HasSuffix(construct, "TRUE"))))
	}
	return negateIf(strings.HasPrefix(construct, "IS NOT"), result)
}

func (b *binder) bindCast(s *scope, cast *pg.TypeCast) *expr.Expr {
	if null := b.bindNullOfDomainArray(cast); null != nil {
		return null
	}
	declared := b.names.bindTypeName(cast.TypeName)
	target := declared.Type
	if array := cast.Arg.GetAArrayExpr(); array != nil && target.IsArray {
		return b.castToDomain(s, must(b.resolver.Array(target, b.bindExpressions(s, array.Elements)...)), declared)
	}
	operand := b.bindExpression(s, cast.Arg)
	if field, hasField := getIntervalField(cast.TypeName); hasField {
		operand = applyIntervalField(operand, field)
	}
	if declared.IsDomain {
		b.resolver.InferParameterModifier(operand, target)
	}
	return b.castToDomain(s, must(b.resolver.Coerce(b.values.convertRegType(operand, target), target, expr.Explicit)), declared)
}

func (b *binder) bindCase(s *scope, node *pg.CaseExpr) *expr.Expr {
	var operand, elseResult *expr.Expr
	if node.Arg != nil {
		operand = b.calls.shareValue(s, b.bindTyped(s.enterConditional(), node.Arg), len(node.Args))
	}
	s = s.enterConditional()
	var conditions, results []*expr.Expr
	for _, branch := range node.Args {
		condition := b.bindExpression(s, branch.GetCaseWhen().Expr)
		if operand != nil {
			condition = must(b.resolver.Operator("=", operand, condition))
		}
		conditions, results = append(conditions, condition), append(results, b.bindExpression(s, branch.GetCaseWhen().Result))
	}
	if node.Defresult != nil {
		elseResult = b.bindExpression(s, node.Defresult)
	}
	return b.values.inheritDomain(must(b.resolver.Case(conditions, results, elseResult)), append(results, elseResult)...)
}

func getMinMaxName(node *pg.MinMaxExpr) string {
	return strings.ToLower(strings.TrimPrefix(node.Op.String(), "IS_"))
}

// getValueFunctionName returns the keyword, such as current_date, in lower case.
func getValueFunctionName(node *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(node.Op.String(), "SVFOP_"), "_N"))
}

func (vr *valueResolver) bindValueFunction(node *pg.SQLValueFunction) *expr.Expr {
	name := getValueFunctionName(node)
	switch name {
	case "current_timestamp":
		name = "now"
	case "current_role", "user":
		name = "current_user"
	case "current_catalog":
		name = "current_database"
	}
	rejectIf(!vr.resolver.HasFunction(name), strings.ToUpper(name))
	value := must(vr.resolver.Call(name))
	if strings.HasSuffix(node.Op.String(), "_N") {
		return must(vr.resolver.Coerce(value, must(value.Type.WithModifiers(node.Typmod)), expr.Explicit))
	}
	return value
}

func (b *binder) bindSubscript(s *scope, node *pg.A_Indirection) *expr.Expr {
	// The steps are a flat list in the syntax tree, but become nested calls.
	if b.subscriptDepth += len(node.Indirection); b.subscriptDepth > parser.MaxDepth {
		panic(bindFailure{parser.NewDepthError()})
	}
	defer func() { b.subscriptDepth -= len(node.Indirection) }()
	value := b.bindTyped(s, node.Arg)
	for _, step := range node.Indirection {
		indices := step.GetAIndices()
		switch {
		case indices == nil:
			value = b.values.bindField(value, step.GetString_().GetSval())
		case value.Type == types.Int2Vector:
			rejectIf(indices.IsSlice, "a slice of an int2vector")
			position := must(b.resolver.Operator("+", b.bindArrayIndex(s, indices.Uidx, 0), newInteger(1)))
			value = must(b.resolver.Call("subscript", value, position))
		case value.Type == types.Name && !indices.IsSlice:
			position := must(b.resolver.Operator("+", b.bindArrayIndex(s, indices.Uidx, 0), newInteger(1)))
			value = must(b.resolver.Coerce(must(b.resolver.Call("substr", value, position, newInteger(1))), types.InternalChar, expr.Explicit))
		case value.Type == types.JSONB && !indices.IsSlice:
			value = must(b.resolver.Call("jsonb_extract_path", value, b.bindJSONSubscript(s, indices.Uidx)))
		case value.Type.IsArray:
			rejectIf(len(node.Indirection) > 1, "a multidimensional array")
			arguments := []*expr.Expr{value}
			if indices.IsSlice {
				arguments = append(arguments, b.bindArrayIndex(s, indices.Lidx, 1))
			}
			value = b.values.declareModifier(must(b.resolver.Call("subscript", append(arguments, b.bindArrayIndex(s, indices.Uidx, math.MaxInt32))...)), value)
		default:
			fail(sqlerror.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", value.Type)
		}
	}
	return value
}

// bindJSONSubscript binds an integer or a string as a step of a path, which applies to both arrays and objects.
func (b *binder) bindJSONSubscript(s *scope, node *pg.Node) *expr.Expr {
	step := b.bindTyped(s, node)
	if !expr.CanCast(step.Type, types.Int4, expr.Implicit) && !expr.CanCast(step.Type, types.Text, expr.Implicit) {
		fail(sqlerror.DatatypeMismatch, "a jsonb subscript must be of type integer or text, not %s", step.Type)
	}
	return must(b.resolver.Coerce(step, types.Text, expr.Explicit))
}

// bindArrayIndex binds a subscript, or returns fallback for the omitted bound of a slice.
func (b *binder) bindArrayIndex(s *scope, node *pg.Node, fallback int64) *expr.Expr {
	if node == nil {
		return newInteger(fallback)
	}
	return must(b.resolver.Coerce(b.bindExpression(s, node), types.Int4, expr.Assignment))
}

// bindCollate accepts the names of the one collation that exists.
func (b *binder) bindCollate(s *scope, node *pg.CollateClause) *expr.Expr {
	switch name := getBuiltinName(node.Collname); name {
	case "C", "POSIX", "default", "ucs_basic":
	default:
		panic(newUnsupported("collation " + strconv.Quote(name)))
	}
	value := b.bindExpression(s, node.Arg)
	if value.Type != types.Unknown && value.Type.Element().Category() != types.CategoryString {
		fail(sqlerror.DatatypeMismatch, "collations are not supported by type %s", value.Type)
	}
	return value
}

// getBuiltinName returns a function, operator, type or collation name without
// the schema pg_catalog. Any other schema stays part of the name.
func getBuiltinName(qualifiedName []*pg.Node) string {
	return strings.TrimPrefix(strings.Join(parser.ListNames(qualifiedName), "."), "pg_catalog.")
}
