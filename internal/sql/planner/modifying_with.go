package planner

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// WithSchema has the result of each of Statement.Steps, in a virtual table whose name is its index.
const WithSchema = "pg_with"

// Step is an item of a WITH clause that has an INSERT, UPDATE or DELETE. Each runs by itself, at most once, in the snapshot of the statement.
type Step struct {
	*Statement
	// Inputs has the indexes of the earlier steps that must run first.
	Inputs []int
}

// withParts has the fields of a SELECT, INSERT, UPDATE or DELETE that a data-modifying WITH needs.
type withParts struct {
	clause **pg.WithClause
	// target is nil for a SELECT.
	target *pg.RangeVar
}

func getWithParts(node *pg.Node) withParts {
	switch n := node.GetNode().(type) {
	case *pg.Node_SelectStmt:
		return withParts{&n.SelectStmt.WithClause, nil}
	case *pg.Node_InsertStmt:
		return withParts{&n.InsertStmt.WithClause, n.InsertStmt.Relation}
	case *pg.Node_UpdateStmt:
		return withParts{&n.UpdateStmt.WithClause, n.UpdateStmt.Relation}
	case *pg.Node_DeleteStmt:
		return withParts{&n.DeleteStmt.WithClause, n.DeleteStmt.Relation}
	default:
		return withParts{new(*pg.WithClause), nil}
	}
}

// HasModifyingWith reports whether the outermost WITH of statement, which may be nil, has an item that is not a SELECT.
func HasModifyingWith(statement *pg.Node) bool {
	return slices.ContainsFunc((*getWithParts(statement).clause).GetCtes(), func(item *pg.Node) bool {
		return item.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil
	})
}

func newSelectAll(schemaName, name string) *pg.SelectStmt {
	return &pg.SelectStmt{
		Op:         pg.SetOperation_SETOP_NONE,
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, -1), -1)},
		FromClause: []*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: &pg.RangeVar{Schemaname: schemaName, Relname: name, Inh: true}}}},
	}
}

// PlanWithSteps is Plan for a statement that may have a data-modifying WITH.
func PlanWithSteps(catalog Catalog, statement parser.Statement, parameterTypes []types.Type) (*Statement, error) {
	return planWithLabelParameters(parameterTypes, func(parameterTypes []types.Type) (*Statement, error) {
		if !HasModifyingWith(statement.Node) {
			return Plan(catalog, statement, parameterTypes)
		}
		return planSteps(catalog, nil, statement, parameterTypes)
	})
}

// planSteps plans a statement with a data-modifying WITH. source may be nil.
func planSteps(present, source Catalog, statement parser.Statement, parameterTypes []types.Type) (*Statement, error) {
	return runBinder(present, statement.Source, parameterTypes, func(b *binder) *Statement {
		main := proto.CloneOf(statement.Node)
		clause := *getWithParts(main).clause
		*getWithParts(main).clause, b.withResults = nil, map[string]*Relation{}
		parts, steps := make([]*pg.Node, len(clause.Ctes)+1), make([]Step, len(clause.Ctes)+1)
		for i := range parts {
			if parts[i] = main; i < len(clause.Ctes) {
				parts[i] = extractItem(clause, i)
			}
		}
		readsSource := findSourceReaders(parts, clause.Ctes)
		getCatalog := func(partIndex int) (Catalog, planOptions) {
			if source != nil && readsSource[partIndex] {
				return source, planOptions{withResults: b.withResults, targetCatalog: present}
			}
			return present, b.planOptions
		}
		// All parts are bound before any is planned, because they share the parameters.
		for i, part := range parts {
			steps[i].Inputs = b.connectInputs(part, clause.Ctes[:i])
			catalog, options := getCatalog(i)
			columns := must(runBinder(catalog, statement.Source, nil, func(inner *binder) []Column {
				inner.setOptions(options)
				inner.resolver.ParameterTypes = b.resolver.ParameterTypes
				columns := inner.bindStatement(part).Columns
				b.resolver.ParameterTypes = inner.resolver.ParameterTypes
				return columns
			}))
			b.withResults[strconv.Itoa(i)] = &Relation{Schema: WithSchema, Name: strconv.Itoa(i), Columns: columns, RowCount: lockedRowCountEstimate}
		}
		for i, part := range parts {
			catalog, options := getCatalog(i)
			steps[i].Statement = must(planStatement(catalog, parser.Statement{Node: part, Source: statement.Source}, b.values.getParameterTypes(), options))
		}
		last := len(steps) - 1
		for variant := steps[last].Statement; variant != nil; variant = variant.Restricted {
			variant.adoptSteps(steps[:last], steps[last].Inputs)
		}
		return steps[last].Statement
	})
}

// extractItem returns the item of clause at index as a statement.
func extractItem(clause *pg.WithClause, index int) *pg.Node {
	definition := clause.Ctes[index].GetCommonTableExpr()
	rejectIf(definition.SearchClause != nil || definition.CycleClause != nil, "SEARCH or CYCLE in WITH")
	if slices.ContainsFunc(clause.Ctes[:index], func(item *pg.Node) bool { return item.GetCommonTableExpr().Ctename == definition.Ctename }) {
		fail(sqlerror.DuplicateAlias, "WITH query name %q specified more than once", definition.Ctename)
	}
	for _, later := range clause.Ctes[index+1:] {
		rejectIf(clause.Recursive && countReads(definition.Ctequery)[later.GetCommonTableExpr().Ctename] > 0, "a reference to a later item of WITH RECURSIVE")
	}
	if !clause.Recursive || countReads(definition.Ctequery)[definition.Ctename] == 0 {
		return definition.Ctequery
	} else if definition.Ctequery.GetSelectStmt() == nil {
		fail(sqlerror.InvalidRecursion, "recursive query %q must not contain data-modifying statements", definition.Ctename)
	}
	query := newSelectAll("", definition.Ctename)
	query.WithClause = &pg.WithClause{Ctes: []*pg.Node{clause.Ctes[index]}, Recursive: true}
	return newSelectStatement(query, "").Node
}

// countReads is countReferences without the target of statement, which is never a WITH item.
func countReads(statement *pg.Node) map[string]int {
	counts := countReferences(statement)
	if target := getWithParts(statement).target; target != nil && target.Schemaname == "" {
		counts[target.Relname]--
	}
	return counts
}

// connectInputs gives part a WITH item that reads the result of each of the earlier items that it names, and returns their indexes.
func (b *binder) connectInputs(part *pg.Node, earlier []*pg.Node) (inputs []int) {
	counts, clause := countReads(part), getWithParts(part).clause
	var readers []*pg.Node
	for i, item := range earlier {
		definition, name := item.GetCommonTableExpr(), strconv.Itoa(i)
		if counts[definition.Ctename] == 0 {
			continue
		}
		if b.withResults[name].Columns == nil {
			fail(sqlerror.FeatureNotSupported, "WITH query %q does not have a RETURNING clause", definition.Ctename)
		}
		reader := &pg.CommonTableExpr{Ctename: definition.Ctename, Aliascolnames: definition.Aliascolnames, Ctequery: newSelectStatement(newSelectAll(WithSchema, name), "").Node}
		inputs, readers = append(inputs, i), append(readers, &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: reader}})
	}
	if len(readers) > 0 {
		*clause = &pg.WithClause{Ctes: append(readers, (*clause).GetCtes()...), Recursive: (*clause).GetRecursive()}
	}
	return inputs
}

// adoptSteps makes s cover what steps use. A step always hides the rows that its views discard.
func (s *Statement) adoptSteps(steps []Step, inputs []int) {
	s.Steps, s.Inputs = slices.Clone(steps), inputs
	for i, step := range steps {
		rejectIf(step.ChangesSettings || s.ChangesSettings, "set_config() in a statement with a data-modifying WITH")
		if step.Restricted != nil {
			s.Steps[i].Statement = step.Restricted
		}
		s.Dependencies, s.Accesses = slices.Concat(s.Dependencies, step.Dependencies), slices.Concat(s.Accesses, step.Accesses)
		s.CheckedLiterals, s.HasStatefulCalls = slices.Concat(s.CheckedLiterals, step.CheckedLiterals), s.HasStatefulCalls || step.HasStatefulCalls
	}
}
