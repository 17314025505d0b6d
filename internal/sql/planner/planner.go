// Package planner turns parsed SELECT, INSERT, UPDATE and DELETE statements into
// physical plans, with PostgreSQL's rules for names, types and errors.
//
//	syntax tree --binder--> logical.Query --optimizer--> plan.Node
//
// The binder (this package) walks the syntax tree. Its nameResolver owns the relations and types that a statement
// uses, its valueResolver the types of expressions and parameters, its callTracker the order of side effects, and its
// planBuilder the columns and nodes, in the few operators of package logical. Package optimizer rewrites that tree
// and decides what runs on the stores.
//
// Planning reads no parameter value, clock or time zone, so a Statement can be
// cached and shared. Syntax that Tessel does not implement fails with SQLSTATE
// 0A000; no clause is ignored.
package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sql/planner/optimizer"
	"tessel/internal/types"
)

// Plan plans a SELECT, INSERT, UPDATE or DELETE. parameterTypes holds the types
// that the client declared; the missing and unknown ones are inferred.
func Plan(catalog Catalog, statement parser.Statement, parameterTypes []types.Type) (*Statement, error) {
	return planStatement(catalog, statement, parameterTypes, planOptions{})
}

// PlanStored is Plan for the stored query of a view.
func PlanStored(catalog Catalog, query *pg.Node) (*Statement, error) {
	return planStatement(catalog, parser.Statement{Node: query}, nil, planOptions{isStoredQuery: true})
}

type planOptions struct {
	isStoredQuery bool
	// addsBarriers covers each view that may discard rows with a barrier.
	addsBarriers bool
	// recheckedTables holds the table references that read the virtual tables of RecheckSchema instead.
	recheckedTables []*pg.RangeVar
	// hasCandidateLimit is set if the LIMIT of a locking SELECT has been replaced with a parameter.
	hasCandidateLimit bool
	// withResults has the tables of WithSchema, by name.
	withResults map[string]*Relation
	// targetCatalog is nil, or the present for a statement that is planned in a source.
	targetCatalog Catalog
}

func (b *binder) setOptions(options planOptions) {
	b.planOptions, b.names.isStored, b.presentCatalog = options, options.isStoredQuery, options.targetCatalog
}

func planStatement(catalog Catalog, statement parser.Statement, parameterTypes []types.Type, options planOptions) (*Statement, error) {
	return runBinder(catalog, statement.Source, parameterTypes, func(b *binder) *Statement {
		b.setOptions(options)
		bound := b.bindStatement(statement.Node)
		bound.ReadsSource = options.targetCatalog != nil
		hasDependentCalls := b.calls.checkStatefulCalls(bound)
		bound.ParameterTypes, bound.Dependencies, bound.Accesses = b.values.getParameterTypes(), b.names.dependencies, b.names.accesses
		bound.ChangesSettings, bound.UsesAllColumns = slices.ContainsFunc(b.calls.statefulCalls, statefulCall.isSetConfig), b.builder.usesAllColumns
		bound.HasStatefulCalls, bound.CheckedLiterals = len(b.calls.statefulCalls) > 0, b.resolver.CheckedLiteralCasts
		if bound.Limit != nil {
			return b.planCandidates(statement, &bound.Statement)
		}
		b.planLocks(statement, &bound)
		if bound.root != nil {
			root, outputs := b.builder.project(bound.root, bound.outputs)
			if bound.lockedTables != nil {
				b.builder.assignResultIDs()
			}
			bound.Query = optimizer.Optimize(withLazySubqueries(logical.Query{
				Root: root, Outputs: outputs, InitPlans: b.builder.initPlans, Columns: b.builder.columns, ParameterCount: len(bound.ParameterTypes),
				HasDependentCalls: hasDependentCalls,
			}))
		}
		if b.hidesRows && !options.addsBarriers {
			options.addsBarriers = true
			bound.Restricted = must(planStatement(catalog, statement, parameterTypes, options))
		}
		return &bound.Statement
	})
}

// BindType resolves a type name. For a built-in type or an array, the result has only a Type. catalog may be nil.
func BindType(catalog Catalog, typeName *pg.TypeName) (*schema.UserType, error) {
	return runBinder(catalog, "", nil, func(b *binder) *schema.UserType {
		_, hasField := getIntervalField(typeName)
		rejectIf(hasField, "declaring an interval type with a field")
		return b.names.bindTypeName(typeName)
	})
}

// BindScalar binds an expression without columns or subqueries, such as an argument
// of CALL. Unless target is types.Unknown, the value is converted to it as in an
// assignment. It also returns the parameter types, in which those of parameters
// that node does not use may still be unknown.
func BindScalar(catalog Catalog, node *pg.Node, target types.Type, parameterTypes []types.Type) (*expr.Expr, []types.Type, error) {
	value, err := runBinder(catalog, "", parameterTypes, func(b *binder) *expr.Expr {
		value := b.bindExpression(&scope{clause: clause{name: "this context"}}, node)
		if target != types.Unknown {
			value = must(b.resolver.Coerce(value, target, expr.Assignment))
		}
		value, parameterTypes = b.values.resolveUnknown(value), b.resolver.ParameterTypes
		return value
	})
	return value, parameterTypes, err
}

// BindDefault binds the default value of the column at ordinal, which is NULL without a DEFAULT.
func BindDefault(catalog Catalog, table *schema.Table, ordinal int) (*expr.Expr, error) {
	return runBinder(catalog, "", nil, func(b *binder) *expr.Expr { return b.bindDefault(table.Columns[ordinal]) })
}

// BindChecks binds the CHECK constraints of table over a table row.
func BindChecks(catalog Catalog, table *schema.Table) ([]Check, error) {
	return runBinder(catalog, "", nil, func(b *binder) []Check { return b.bindChecks(table) })
}

// boundStatement is a Statement whose Query is still logical.
type boundStatement struct {
	Statement
	// root is nil if the statement needs no query. outputs are expressions over it.
	root    *logical.Node
	outputs []*expr.Expr
	// isRootInList is set if root is the projection of the list of an INSERT's query, which is the start of the statement's.
	isRootInList bool
	// lockedTables holds the references whose rows the session locks after the query has yielded them.
	lockedTables []*pg.RangeVar
}

func (b *binder) bindStatement(node *pg.Node) boundStatement {
	switch n := node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return b.bindSelectStatement(n.SelectStmt)
	case *pg.Node_InsertStmt:
		return b.bindInsert(n.InsertStmt)
	case *pg.Node_UpdateStmt:
		s := n.UpdateStmt
		return b.bindModification(modification{s, s.Relation, s.WhereClause, s.FromClause, s.TargetList, s.ReturningList})
	case *pg.Node_DeleteStmt:
		s := n.DeleteStmt
		return b.bindModification(modification{s, s.Relation, s.WhereClause, s.UsingClause, nil, s.ReturningList})
	case *pg.Node_MergeStmt:
		panic(newUnsupported("MERGE"))
	default:
		panic(newUnsupportedNode(node))
	}
}

func (b *binder) bindSelectStatement(statement *pg.SelectStmt) boundStatement {
	b.mayRecheck = len(statement.LockingClause) > 0
	query, state := b.bindQuery(nil, statement)
	result := boundStatement{root: query.node, outputs: mapSlice(listValues(query.columns), b.values.resolveOutput)}
	result.Columns = b.builder.describeColumns(query.columns, result.outputs)
	b.bindLocks(statement, state, &result)
	return result
}

// resolveOutput converts a regclass or regnamespace to text, because the wire formats have no catalog to name it.
func (vr *valueResolver) resolveOutput(value *expr.Expr) *expr.Expr {
	return must(vr.resolver.ResolveCatalogNames(vr.nameRegType(vr.resolveUnknown(value))))
}

// describeColumns returns the names of columns with the types of values.
func (pb *planBuilder) describeColumns(columns []namedValue, values []*expr.Expr) []Column {
	described := make([]Column, len(columns))
	for i, column := range columns {
		described[i] = Column{column.name, values[i].Type.WithoutPadding(), pb.getOrigin(column.value), pb.values.resolveUnknown(column.value).Type, pb.values.domains[column.value]}
	}
	return described
}
