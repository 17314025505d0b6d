package planner

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// bindRangeFunction binds a function call in FROM.
func (b *binder) bindRangeFunction(s *scope, item *pg.RangeFunction) source {
	rejectIf(item.IsRowsfrom, "ROWS FROM")
	node := item.Functions[0].GetList().Items[0]
	call := node.GetFuncCall()
	name, _ := deriveName(node, nameStoredSubquery)
	if call != nil && name == "pg_get_keywords" && len(call.Args) == 0 && !item.Ordinality {
		// The function returns several columns, which only a relation can.
		return b.bindRangeVar(s, &pg.RangeVar{Schemaname: "pg_catalog", Relname: name, Inh: true, Alias: item.Alias})
	}
	returnsRecords := call != nil && isJSONFunction(name, "to_record", "to_recordset")
	if returnsRecords != (len(item.Coldeflist) > 0) {
		fail(sqlerror.SyntaxError, "a column definition list is required for functions that return records, and not allowed for others")
	}
	listsOptions := call != nil && name == "pg_options_to_table" && len(call.Args) == 1
	if listsOptions {
		node = pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode(string(plan.Unnest))}, call.Args, call.Location)
	}
	query, position := b.bindFunctionRows(s, node, name, item.Ordinality)
	switch value := query.columns[0].value; {
	case listsOptions:
		extract := func(pattern string) *expr.Expr {
			return must(b.resolver.Call("substring", value, expr.NewConstant(types.NewString(pattern), types.Text)))
		}
		query.columns = []namedValue{{name: "option_name", value: extract("^[^=]*")}, {name: "option_value", value: extract("=(.*)")}}
	case call != nil && name == "pg_partition_tree":
		query.columns = listPartitionTreeColumns(b.resolver, value, b.values.callFunction("pg_partition_root", []*expr.Expr{value}), b.bindTyped(s, call.Args[0]),
			b.values.callFunction("tessel_is_partition_leaf", []*expr.Expr{value}))
	case call != nil && name == "pg_partition_ancestors":
		query.columns[0].name = "relid"
	case call != nil && name == "pg_get_publication_tables":
		arguments := []*expr.Expr{b.bindTyped(s, call.Args[0]), value}
		query.columns = []namedValue{
			{name: "relid", value: value}, {name: "attrs", value: b.values.callFunction("tessel_publication_columns", arguments)},
			{name: "qual", value: b.values.callFunction("tessel_publication_filter", arguments)},
		}
	case returnsRecords:
		query.columns = b.names.bindRecordFields(value, item.Coldeflist)
	case call != nil && isJSONFunction(name, "each", "each_text"):
		valueFunction := expr.MemberValue
		if strings.HasSuffix(name, "_text") {
			valueFunction = expr.MemberText
		}
		query.columns = []namedValue{
			{name: "key", value: must(b.resolver.CallInternal(expr.MemberKey, value))},
			{name: "value", value: must(b.resolver.CallInternal(valueFunction, value))},
		}
	case isJSONFunction(name, "array_elements", "array_elements_text"):
		query.columns[0].name = "value"
	case item.Alias != nil && len(query.columns) == 1:
		query.columns[0].name = item.Alias.Aliasname
	}
	if item.Ordinality {
		query.columns = append(query.columns, namedValue{name: "ordinality", value: position})
	}
	return b.builder.newSource(b.storeForRecheck(query), rangeEntry{name: name, isScalar: len(query.columns) == 1 && !returnsRecords}, item.Alias)
}

// bindFunctionRows returns the results of the call node, and their positions if hasOrdinality is set.
func (b *binder) bindFunctionRows(s *scope, node *pg.Node, name string, hasOrdinality bool) (query relation, position *expr.Expr) {
	call := node.GetFuncCall()
	if call == nil || (!isSetFunction(getBuiltinName(call.Funcname)) && !isJSONFunction(name, "each", "each_text", "to_record", "to_recordset")) {
		return relation{logical.NewSingleRow(), []namedValue{{name: name, value: b.bindTyped(s, node)}}}, expr.NewBigint(1)
	}
	calls := []*pg.FuncCall{call}
	if name == string(plan.Unnest) && len(call.Args) > 1 {
		calls = mapSlice(call.Args, func(argument *pg.Node) *pg.FuncCall {
			return &pg.FuncCall{Funcname: call.Funcname, Args: []*pg.Node{argument}}
		})
	}
	functions := mapSlice(calls, func(call *pg.FuncCall) *logical.Node {
		b.countRelation()
		function := b.bindTableFunction(s, call, hasOrdinality || len(calls) > 1)
		query.columns = append(query.columns, namedValue{name: name, value: b.values.convertSetElement(name, function.Defined[0])})
		return function
	})
	if query.node = functions[0]; len(query.node.Defined) > 1 {
		query.node, position = zipSetFunctions(functions)
	}
	if arguments := b.builder.attachDeferred(logical.NewSingleRow(), query.node.Outer); arguments.Size > 1 {
		query.node = logical.NewJoin(plan.InnerJoin, arguments, query.node)
	}
	return query, position
}

// isJSONFunction reports whether name is one of suffixes with the prefix json_ or jsonb_.
func isJSONFunction(name string, suffixes ...string) bool {
	prefix, suffix, _ := strings.Cut(name, "_")
	return (prefix == "json" || prefix == "jsonb") && slices.Contains(suffixes, suffix)
}

// bindRecordFields converts the members of a JSON object to the columns of a definition list.
func (nr *nameResolver) bindRecordFields(object *expr.Expr, definitions []*pg.Node) []namedValue {
	return mapSlice(definitions, func(node *pg.Node) namedValue {
		definition := node.GetColumnDef()
		declared := nr.bindTypeName(definition.TypeName)
		rejectIf(declared.HasConstraints(), "a domain with constraints in a column definition list")
		key, columnType := expr.NewConstant(types.NewString(definition.Colname), types.Text), declared.Type
		rejectIf(columnType.IsArray, "an array in a column definition list")
		member := must(nr.resolver.Operator("->>", object, key))
		if columnType == types.JSON || columnType == types.JSONB {
			// A JSON null is a NULL.
			member = &expr.Expr{Kind: expr.KindCase, Type: object.Type, Arguments: []*expr.Expr{
				expr.NewIsNull(member), newNull(object.Type), must(nr.resolver.Operator("->", object, key)),
			}}
		}
		converted := must(nr.resolver.Coerce(member, columnType.WithoutModifier(), expr.Explicit))
		return namedValue{name: definition.Colname, value: must(nr.resolver.Coerce(converted, columnType, expr.Assignment))}
	})
}
