package planner

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sqlerror"
)

func (b *binder) bindSetOperation(outer *scope, statement *pg.SelectStmt) relation {
	operation := logical.SetOperation{Kind: logical.Union, IsAll: true}
	switch statement.Op {
	case pg.SetOperation_SETOP_INTERSECT:
		operation = logical.SetOperation{Kind: logical.Intersect, IsAll: statement.All}
	case pg.SetOperation_SETOP_EXCEPT:
		operation = logical.SetOperation{Kind: logical.Except, IsAll: statement.All}
	default:
	}
	keyword := strings.TrimPrefix(statement.Op.String(), "SETOP_")
	bindOperand := func(operand *pg.SelectStmt) relation {
		if operation.Kind != logical.Union {
			defer b.calls.enterCallList(false)() // The plan decides which operand runs first.
		}
		return b.bindSelect(outer, operand)
	}
	result := b.builder.combineRelations(operation, keyword, bindOperand(statement.Larg), bindOperand(statement.Rarg))
	if operation.Kind != logical.Union {
		rejectComparisonKeys(keyword, listValues(result.columns))
	} else if !statement.All {
		requireComparable(listValues(result.columns)...)
		result.node = removeDuplicates(result.node, listValues(result.columns))
	}
	return result
}

// removeDuplicates returns one row for each value of columns.
func removeDuplicates(input *logical.Node, columns []*expr.Expr) *logical.Node {
	if len(columns) == 0 {
		return logical.New(logical.Limit{Count: expr.NewBigint(1)}, nil, input)
	}
	return logical.New(logical.Aggregate{GroupBy: columns}, nil, input)
}

// combineRelations completes operation over two operands, whose columns it converts to common types.
func (pb *planBuilder) combineRelations(operation logical.SetOperation, keyword string, left, right relation) relation {
	if len(left.columns) != len(right.columns) {
		fail(sqlerror.SyntaxError, "each %s query must have the same number of columns", keyword)
	}
	rows := [][]*expr.Expr{listValues(left.columns), listValues(right.columns)}
	pb.values.unifyRows(keyword, rows)
	node := pb.newSetOperation(operation, rows, left.node, right.node)
	for i, column := range node.Defined {
		pb.values.inheritDomain(column, left.columns[i].value, right.columns[i].value)
	}
	return relation{node: node, columns: replaceValues(left.columns, node.Defined)}
}

// newSetOperation completes operation with rows[i] as the columns of inputs[i].
func (pb *planBuilder) newSetOperation(operation logical.SetOperation, rows [][]*expr.Expr, inputs ...*logical.Node) *logical.Node {
	for i := range rows {
		inputs[i] = pb.attachDeferred(inputs[i], logical.CollectColumns(rows[i]...))
	}
	operation.InputColumns = rows
	return logical.New(operation, pb.columns.NewColumns(rows[0]), inputs...)
}

// unifyRows converts each column of rows, in place, to the common type of its values.
func (vr *valueResolver) unifyRows(construct string, rows [][]*expr.Expr) {
	for columnIndex := range rows[0] {
		values, _, err := vr.resolver.CoerceToCommonType(construct, mapSlice(rows, func(row []*expr.Expr) *expr.Expr { return row[columnIndex] })...)
		for rowIndex, value := range must(values, err) {
			rows[rowIndex][columnIndex] = value
		}
	}
}

// bindRows binds the rows of a VALUES list with bindValue.
func bindRows(lists []*pg.Node, bindValue func(columnIndex int, node *pg.Node) *expr.Expr) [][]*expr.Expr {
	return mapSlice(lists, func(list *pg.Node) []*expr.Expr {
		items := list.GetList().Items
		if len(items) != len(lists[0].GetList().Items) {
			fail(sqlerror.SyntaxError, "VALUES lists must all be the same length")
		}
		row := make([]*expr.Expr, len(items))
		for i, item := range items {
			row[i] = bindValue(i, item)
		}
		return row
	})
}

func (b *binder) bindValues(outer *scope, lists []*pg.Node) relation {
	s := &scope{parent: outer, clause: clause{"VALUES", subqueries}}
	rows := bindRows(lists, func(_ int, node *pg.Node) *expr.Expr { return b.bindExpression(s, node) })
	b.values.unifyRows("VALUES", rows)
	result := relation{node: b.builder.newValues(rows)}
	for i, column := range result.node.Defined {
		b.values.inheritDomain(column, mapSlice(rows, func(row []*expr.Expr) *expr.Expr { return row[i] })...)
		result.columns = append(result.columns, namedValue{name: fmt.Sprintf("column%d", i+1), value: column})
	}
	return result
}

// newValues returns a node that defines a column for each element of a row.
func (pb *planBuilder) newValues(rows [][]*expr.Expr) *logical.Node {
	values := logical.New(logical.Values{Rows: rows}, pb.columns.NewColumns(rows[0]))
	if !pb.hasDeferredColumn(values.Used) {
		return values
	}
	inputs := mapSlice(rows, func([]*expr.Expr) *logical.Node { return logical.NewSingleRow() })
	return pb.newSetOperation(logical.SetOperation{Kind: logical.Union, IsAll: true}, rows, inputs...)
}
