package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// containsOperator reports whether matches is true for any operator of the subtree node.
func containsOperator(node *logical.Node, matches func(logical.Operator) bool) bool {
	return matches(node.Operator) || slices.ContainsFunc(node.Inputs, func(input *logical.Node) bool { return containsOperator(input, matches) })
}

// mayVary reports whether two evaluations of node on one snapshot may return different
// rows. Stores answer in any order, so that includes every operator that breaks ties.
func mayVary(node *logical.Node) bool {
	return node.IsVolatile || containsOperator(node, func(operator logical.Operator) bool {
		switch operator.(type) {
		case logical.Limit, logical.Distinct, logical.Window:
			return true
		default:
			return false
		}
	})
}

func isAggregate(operator logical.Operator) bool {
	_, matches := operator.(logical.Aggregate)
	return matches
}

// materialization is a node whose rows are stored once and read several times.
type materialization struct {
	// table reads the values of source.
	table  logical.WorkTable
	source *logical.Node
	values []*expr.Expr
	// isInitPlan is set if source is uncorrelated, and so runs before the whole query.
	isInitPlan bool
}

func (pb *planBuilder) materialize(source *logical.Node, values []*expr.Expr) *materialization {
	m := &materialization{logical.WorkTable{RowCount: source.RowCount}, source, values, !pb.isCorrelated(source)}
	if m.isInitPlan {
		m.table.ID = pb.addInitPlan(plan.InitPlanRows, types.Void, source, values...)
	} else {
		m.table.ID = pb.columns.NewColumn(types.Void)
	}
	return m
}

// isLocal reports whether the readers of m, which may be nil, need enclose.
func (m *materialization) isLocal() bool { return m != nil && !m.isInitPlan }

// enclose returns body, which contains every reader of m, preceded by storing the rows of m.
func (m *materialization) enclose(body *logical.Node) *logical.Node {
	if !m.isLocal() {
		return body
	}
	return logical.New(logical.Materialize{ID: m.table.ID, Values: m.values}, nil, body, m.source)
}

// countReferences returns how often each unqualified relation name occurs in statement.
func countReferences(statement protoreflect.ProtoMessage) map[string]int {
	counts := map[string]int{}
	// The callback returns no error, and so neither does Range.
	_ = protorange.Range(statement.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			if name, isName := message.Interface().(*pg.RangeVar); isName && name.Schemaname == "" {
				counts[name.Relname]++
			}
		}
		return nil
	})
	return counts
}
