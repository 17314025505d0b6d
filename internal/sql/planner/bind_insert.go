package planner

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

func (b *binder) bindInsert(statement *pg.InsertStmt) boundStatement {
	rejectIf(statement.Override == pg.OverridingKind_OVERRIDING_USER_VALUE, "OVERRIDING USER VALUE")
	outer := b.bindWith(nil, statement)
	target := b.bindWriteTarget(statement.Relation, privilege.Insert)
	table := target.relation.Table
	result := boundStatement{Statement: Statement{Write: &Write{Kind: Insert, Table: table, Checks: b.bindChecks(table)}}}
	ordinals := listInsertColumns(table, statement.Cols)
	getOrdinals := func(valueCount int) []int {
		if valueCount > len(ordinals) {
			fail(sqlerror.SyntaxError, "INSERT has more expressions than target columns")
		}
		if valueCount < len(statement.Cols) {
			fail(sqlerror.SyntaxError, "INSERT has more target columns than expressions")
		}
		return ordinals[:valueCount]
	}
	getColumn := func(valueIndex int) schema.Column {
		column := table.Columns[ordinals[valueIndex]]
		if statement.Override == pg.OverridingKind_OVERRIDING_SYSTEM_VALUE {
			column.Identity = schema.IdentityNone
		}
		return column
	}

	switch query := statement.SelectStmt.GetSelectStmt(); {
	case query == nil:
		result.Write.Rows = b.completeRows(table, nil, [][]*expr.Expr{nil})
	case isPlainValues(query):
		ordinals = getOrdinals(len(query.ValuesLists[0].GetList().Items))
		s := &scope{parent: outer, clause: clause{"VALUES", subqueries}}
		values := bindRows(query.ValuesLists, func(i int, node *pg.Node) *expr.Expr { return b.bindColumnValue(s, node, getColumn(i)) })
		rows := b.completeRows(table, ordinals, values)
		// PostgreSQL evaluates a single row in column order, but each of several rows as it is written, and then its defaults.
		hasValuesFirst := len(values) > 1 && slices.ContainsFunc(slices.Concat(values...), (*expr.Expr).HasStatefulCall)
		switch {
		case logical.CollectColumns(slices.Concat(rows...)...).IsEmpty():
			result.Write.Rows = rows
			if hasValuesFirst {
				omitted := slices.DeleteFunc(table.ListOrdinals(), func(ordinal int) bool { return slices.Contains(ordinals, ordinal) })
				result.Write.EvaluationOrder = slices.Concat(ordinals, omitted)
			}
		case hasValuesFirst:
			result.root = b.builder.newValues(values)
			result.outputs = b.completeRows(table, ordinals, [][]*expr.Expr{result.root.Defined})[0]
		default:
			result.root = b.builder.newValues(rows)
			result.outputs = result.root.Defined
		}
	default:
		source := b.bindSelect(outer, query)
		selected := b.builder.projectStatefulCalls(source)
		result.isRootInList = selected.node != source.node
		ordinals = getOrdinals(len(selected.columns))
		values := listValues(selected.columns)
		for i, value := range values {
			values[i] = b.values.coerceExplicitValue(value, getColumn(i))
		}
		result.root, result.outputs = selected.node, b.completeRows(table, ordinals, [][]*expr.Expr{values})[0]
	}
	defer b.enterTargetCatalog()()
	if statement.OnConflictClause != nil {
		result.Write.OnConflict = b.bindOnConflict(target, statement.OnConflictClause)
	}
	b.bindReturning(&scope{namespace: target.namespace}, target.node.Defined, statement.ReturningList, &result)
	if result.Write.returnsColumn() || statement.OnConflictClause.GetInfer() != nil {
		b.names.recordAccess(target.relation, privilege.Select)
	}
	return result
}

// isPlainValues reports whether query is VALUES without further clauses, so that
// its values take the types of the target columns and may be DEFAULT.
func isPlainValues(query *pg.SelectStmt) bool {
	return len(query.ValuesLists) > 0 && len(query.SortClause) == 0 && len(query.LockingClause) == 0 &&
		query.LimitCount == nil && query.LimitOffset == nil && query.WithClause == nil
}

// HiddenKeyTarget names the hidden key in the column list of an INSERT that a rewrite builds. SQL cannot spell it.
const HiddenKeyTarget = ""

// listInsertColumns returns the ordinals of the column list, or of all visible columns without one.
func listInsertColumns(table *schema.Table, names []*pg.Node) []int {
	if len(names) == 0 {
		return slices.DeleteFunc(table.ListOrdinals(), func(ordinal int) bool { return table.Columns[ordinal].IsHidden })
	}
	var ordinals []int
	for _, name := range names {
		ordinal := table.PrimaryKey[0]
		if target := name.GetResTarget(); target.Name != HiddenKeyTarget {
			ordinal = findTargetColumn(table, target)
		}
		if slices.Contains(ordinals, ordinal) {
			fail(sqlerror.DuplicateColumn, "column %q specified more than once", table.Columns[ordinal].Name)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals
}

// completeRows turns rows with values for ordinals into table rows with defaults.
func (b *binder) completeRows(table *schema.Table, ordinals []int, rows [][]*expr.Expr) [][]*expr.Expr {
	defaults := make([]*expr.Expr, len(table.Columns))
	for ordinal, column := range table.Columns {
		if !slices.Contains(ordinals, ordinal) {
			defaults[ordinal] = b.bindDefault(column)
		}
	}
	return mapSlice(rows, func(values []*expr.Expr) []*expr.Expr { return assignColumns(defaults, ordinals, values) })
}

// assignColumns returns a copy of row with values at ordinals.
func assignColumns(row []*expr.Expr, ordinals []int, values []*expr.Expr) []*expr.Expr {
	assigned := slices.Clone(row)
	for i, ordinal := range ordinals {
		assigned[ordinal] = values[i]
	}
	return assigned
}

func (b *binder) bindOnConflict(target writeTarget, node *pg.OnConflictClause) *OnConflict {
	table := target.relation.Table
	result := &OnConflict{}
	if node.Infer != nil {
		result.ArbiterIDs = b.findArbiters(target.relation, node.Infer)
	}
	if node.Action != pg.OnConflictAction_ONCONFLICT_UPDATE {
		return result
	}
	if node.Infer == nil {
		fail(sqlerror.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	b.names.recordAccess(target.relation, privilege.Update)
	excluded := b.builder.bindTable(target.relation, &pg.Alias{Aliasname: "excluded"})
	s := &scope{namespace: target.merge(excluded.namespace), clause: clause{name: "ON CONFLICT"}}
	row := slices.Concat(target.node.Defined, excluded.node.Defined)
	ordinals, values := b.bindAssignments(s, table, node.TargetList)
	result.AssignedColumns, result.Values = ordinals, toRowExpressions(row, values)
	result.Filter = toRowExpression(row, b.bindCondition(s, "WHERE", node.WhereClause))
	return result
}

// findArbiters returns the key prefixes of the primary key and unique indexes that target names.
func (b *binder) findArbiters(relation *Relation, target *pg.InferClause) (arbiterIDs []keys.TableID) {
	table := relation.Table
	newColumn := func(ordinal int) *expr.Expr { return expr.NewColumn(ordinal, table.Columns[ordinal].Type) }
	elements := mapSlice(target.IndexElems, func(node *pg.Node) *expr.Expr {
		element := node.GetIndexElem()
		rejectIf(len(element.Collation) > 0 || len(element.Opclass) > 0 ||
			element.Ordering != pg.SortByDir_SORTBY_DEFAULT || element.NullsOrdering != pg.SortByNulls_SORTBY_NULLS_DEFAULT,
			"a collation, an operator class or an order in a conflict target")
		if element.Expr != nil {
			return b.bindRowExpression(table, element.Expr)
		}
		return newColumn(findTargetColumn(table, &pg.ResTarget{Name: element.Name}))
	})
	var conditions []*expr.Expr
	if target.WhereClause != nil {
		conditions = b.bindRowExpression(table, target.WhereClause).Conjuncts()
	}
	containsAll := func(superset, subset []*expr.Expr) bool {
		return !slices.ContainsFunc(subset, func(e *expr.Expr) bool { return !slices.ContainsFunc(superset, e.Equal) })
	}
	primaryKey := schema.Index{ID: table.ID, Name: table.PrimaryKeyName, IsUnique: true, Columns: table.PrimaryKey, Origin: schema.OriginPrimaryKey}
	expressions := append([]expr.IndexExpressions{{}}, must(BindComputedValues(table)).Indexes...)
	for i, index := range append([]schema.Index{primaryKey}, table.Indexes...) {
		indexKeys := slices.Clone(expressions[i].Keys)
		for _, ordinal := range index.Columns {
			if ordinal >= 0 {
				indexKeys = append(indexKeys, newColumn(ordinal))
			}
		}
		isNamed := target.Conname != "" && index.IsConstraintNamed(target.Conname)
		isInferred := containsAll(indexKeys, elements) && containsAll(elements, indexKeys) && containsAll(conditions, expressions[i].Predicate.Conjuncts())
		if index.IsUnique && (!index.IsBuilding || slices.Contains(relation.NewIndexIDs, index.ID)) && (isNamed || isInferred) {
			arbiterIDs = append(arbiterIDs, index.ID)
		}
	}
	if arbiterIDs != nil {
		return arbiterIDs
	}
	if target.Conname != "" {
		fail(sqlerror.UndefinedObject, "constraint %q for table %q does not exist", target.Conname, table.Name)
	}
	fail(sqlerror.InvalidColumnReference, "there is no unique constraint matching the ON CONFLICT specification")
	return nil
}
