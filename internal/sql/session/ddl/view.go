package ddl

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

func (e *Executor) createView(ctx context.Context, statement *pg.ViewStmt, source string) (err error) {
	if len(statement.Options) > 0 || statement.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		return sqlerror.Unsupported("a view with options or WITH CHECK OPTION")
	}
	planned, err := planner.Plan(e.Catalog, parser.Statement{Node: statement.Query, Source: source}, nil)
	if err != nil {
		return err
	}
	if len(planned.ParameterTypes) > 0 || len(planned.ListLocks()) > 0 {
		return sqlerror.Unsupported("a view with parameters or FOR UPDATE")
	}
	viewName := proto.CloneOf(statement.View)
	if slices.ContainsFunc(planned.Dependencies, func(used *planner.Relation) bool { return catalog.IsTemporarySchema(used.Schema) }) {
		viewName.Relpersistence = "t"
	}
	schemaName, err := e.chooseSchema(ctx, viewName)
	if err != nil {
		return err
	}
	if err := e.requireReadable(planned.Accesses); err != nil {
		return err
	}
	var replaced *catalog.Relation
	if statement.Replace && e.Editor.Snapshot().Lookup(schemaName, viewName.Relname) != nil {
		replaced, err = e.lookupOwned(&pg.RangeVar{Schemaname: schemaName, Relname: viewName.Relname}, "view", false)
	} else {
		_, err = e.checkNewName(schemaName, viewName.Relname, false)
	}
	if err != nil {
		return err
	}
	query, err := e.excerpter.ExtractViewQuery(statement)
	if err != nil {
		return err
	}
	if query, err = planner.NormalizeView(e.Catalog, e.Environment, query); err != nil {
		return err
	}
	view, err := buildView(e.StoredCatalog, query, statement.Aliases)
	switch {
	case err != nil:
		return err
	case replaced == nil:
		return e.putNew(ctx, catalog.Relation{Schema: schemaName, Name: viewName.Relname, Owner: e.chooseOwner(schemaName), View: view})
	default:
		return e.replaceView(*replaced, view)
	}
}

// requireReadable keeps a role from blocking the changes of a relation by a view that it could not use.
func (e *Executor) requireReadable(accesses []planner.Access) error {
	privileges := e.getPrivileges()
	for _, access := range accesses {
		used := e.Editor.Snapshot().Lookup(access.Relation.Schema, access.Relation.Name)
		if used != nil && access.View == nil && !privileges.Get(used.ID).Contains(access.Privileges) {
			return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied for %s %s", used.GetKindName(), used.Name)
		}
	}
	return nil
}

func (e *Executor) replaceView(replaced catalog.Relation, view *catalog.View) error {
	name := replaced.FormatName()
	if slices.Contains(view.Dependencies, name) {
		return sqlerror.New(sqlerror.InvalidObjectDefinition, "view %q would depend on itself", name)
	}
	initialColumns, _ := e.listInitialColumns(replaced.View)
	hasSameType := e.newTypeComparison(replaced.View, view, initialColumns)
	for i, column := range initialColumns {
		if i >= len(view.Columns) || view.Columns[i].Name != column.Name || !hasSameType(i) {
			return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot drop, rename or change the type of view column %q", column.Name)
		}
	}
	// The new query may use other columns of its tables, but its additional columns may not take over
	// a name in a dependent view. So the dependents are first rebuilt without those.
	narrow := *view
	if narrow.Columns = view.Columns[:len(replaced.View.Columns)]; len(narrow.Columns) < len(view.Columns) {
		narrow.Query = selectLeadingColumns(view.Query, len(narrow.Columns))
	}
	for _, version := range []*catalog.View{&narrow, view} {
		replaced.View = version
		if err := e.Editor.Put(replaced); err != nil {
			return err
		}
		if err := e.rebuildDependentViews(&replaced, false, version == view); err != nil {
			return err
		}
	}
	return nil
}

// newTypeComparison returns whether the column at index has the same type in changed as in initial, a view from before the
// statement with initialColumns. The modifiers may differ if they do not in PostgreSQL.
func (e *Executor) newTypeComparison(initial, changed *catalog.View, initialColumns []catalog.ViewColumn) func(index int) bool {
	listDeclaredTypes := sync.OnceValues(func() (initialTypes, changedTypes []planner.DeclaredType) {
		// A query that does not bind has no types.
		initialTypes, _ = planner.ListDeclaredTypes(e.InitialCatalog, initial.Query)
		changedTypes, _ = planner.ListDeclaredTypes(e.StoredCatalog, changed.Query)
		return initialTypes, changedTypes
	})
	return func(index int) bool {
		if changed.Columns[index].Type == initialColumns[index].Type {
			return true
		}
		initialTypes, changedTypes := listDeclaredTypes()
		return index < min(len(initialTypes), len(changedTypes)) && initialTypes[index].IsReplaceableBy(changedTypes[index])
	}
}

// hasSameColumns compares rebuilt with initial, which has initialColumns.
func (e *Executor) hasSameColumns(initial, rebuilt *catalog.View, initialColumns []catalog.ViewColumn) bool {
	if len(rebuilt.Columns) != len(initialColumns) {
		return false
	}
	hasSameType := e.newTypeComparison(initial, rebuilt, initialColumns)
	for i, column := range initialColumns {
		if rebuilt.Columns[i].Name != column.Name || rebuilt.Columns[i].QueryName != column.QueryName || !hasSameType(i) {
			return false
		}
	}
	return true
}

// selectLeadingColumns returns a query for the first columnCount columns of query.
func selectLeadingColumns(query string, columnCount int) string {
	names := make([]string, columnCount)
	for i := range names {
		names[i] = "c" + strconv.Itoa(i)
	}
	list := strings.Join(names, ", ")
	return fmt.Sprintf("SELECT q.%s FROM (%s) q (%s)", strings.Join(names, ", q."), query, list)
}

// buildView plans the stored query text, and returns the view with its columns and dependencies.
func buildView(relations planner.Catalog, text string, aliases []*pg.Node) (*catalog.View, error) {
	query, err := parser.ParseQuery(text)
	if err != nil {
		return nil, err
	}
	planned, err := planner.PlanStored(relations, query)
	if err != nil {
		return nil, err
	}
	names, err := nameColumns(planned.Columns, aliases)
	if err != nil {
		return nil, err
	}
	view := &catalog.View{Query: text}
	if view.UsedColumns, err = planner.ListUsedColumns(relations, query); err != nil {
		return nil, err
	}
	for i, column := range planned.Columns {
		view.Columns = append(view.Columns, catalog.ViewColumn{Name: names[i], QueryName: column.Name, Type: column.Type})
	}
	for _, dependency := range planned.Dependencies {
		if dependency.IsStored {
			view.Dependencies = append(view.Dependencies, schema.FormatName(dependency.Schema, dependency.Name))
		}
	}
	return view, nil
}

// checkDependentViews plans the views that use the changed relation again. A view is stored as
// text, so it breaks if it no longer binds, or uses or yields other columns. With cascade, it is dropped.
func (e *Executor) checkDependentViews(changed *catalog.Relation, cascade bool) error {
	return e.rebuildDependentViews(changed, cascade, true)
}

func (e *Executor) rebuildDependentViews(changed *catalog.Relation, cascade, needsSameUsedColumns bool) error {
	changedName := changed.FormatName()
	for _, relation := range e.Editor.Snapshot().ListRelations() {
		if relation.View == nil || !slices.Contains(relation.View.Dependencies, changedName) {
			continue
		}
		initialColumns, wasUsable := e.listInitialColumns(relation.View)
		rebuilt, err := rebuildView(e.StoredCatalog, relation.View)
		switch {
		case !wasUsable && e.keepsUsedColumns(relation.View, changed):
			continue
		case err == nil && e.hasSameColumns(relation.View, rebuilt, initialColumns) &&
			(!needsSameUsedColumns || slices.Equal(rebuilt.UsedColumns, relation.View.UsedColumns)):
			dependent := *relation
			dependent.View = rebuilt
			err = e.Editor.Put(dependent)
		case cascade:
			e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to view %s", relation.FormatName()))
			err = e.Editor.Drop(relation)
		default:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop or change %s because view %s depends on it", changedName, relation.FormatName()).
				WithHint("Drop the view first, or use DROP ... CASCADE.")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func rebuildView(relations planner.Catalog, view *catalog.View) (*catalog.View, error) {
	return buildView(relations, view.Query, listAliases(view))
}

// listInitialColumns returns the columns of view before the statement. The stored ones may have the types
// that an earlier release has derived, so they are used only if the view does not plan any more.
func (e *Executor) listInitialColumns(view *catalog.View) (columns []catalog.ViewColumn, isUsable bool) {
	if initial, err := rebuildView(e.InitialCatalog, view); err == nil {
		return initial.Columns, true
	}
	return view.Columns, false
}

// keepsUsedColumns reports whether a relation has the name of changed, with all its columns that view uses. A view never loses a column.
func (e *Executor) keepsUsedColumns(view *catalog.View, changed *catalog.Relation) bool {
	relation := e.Editor.Snapshot().Lookup(changed.Schema, changed.Name)
	return relation != nil && (relation.Table == nil || !slices.ContainsFunc(view.UsedColumns, func(used string) bool {
		columnName, isOfTable := strings.CutPrefix(used, changed.FormatName()+".")
		_, isFound := relation.Table.FindColumn(columnName)
		return isOfTable && !isFound
	}))
}

func listAliases(view *catalog.View) []*pg.Node {
	aliases := make([]*pg.Node, len(view.Columns))
	for i, column := range view.Columns {
		aliases[i] = pg.MakeStrNode(column.Name)
	}
	return aliases
}
