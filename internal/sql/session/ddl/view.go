package ddl

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

func (e *Executor) createView(ctx context.Context, statement *pg.ViewStmt, source string) (err error) {
	if len(statement.Options) > 0 || statement.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		return sqlerror.Unsupported("a view with options or WITH CHECK OPTION")
	}
	name := statement.View.Relname
	var replaced *catalog.Relation
	if statement.Replace && e.Editor.Snapshot().Lookup(name) != nil {
		replaced, err = LookupRelation(e.Editor.Snapshot(), statement.View, "view")
	} else {
		_, err = e.checkNewName(statement.View, false)
	}
	if err != nil {
		return err
	}
	view, err := buildView(e.Catalog, parser.Statement{Node: statement.Query, Source: source}, statement.Aliases)
	if err != nil {
		return err
	}
	if view.Query, err = e.excerpter.ExtractViewQuery(statement); err != nil {
		return err
	}
	if view.Query, err = planner.NormalizeViewLiterals(e.Catalog, e.Environment, view.Query); err != nil {
		return err
	}
	if replaced == nil {
		id, err := e.Editor.AllocateID(ctx)
		if err != nil {
			return err
		}
		return e.Editor.Put(catalog.Relation{ID: id, Name: name, View: view})
	}
	if slices.Contains(view.Dependencies, name) {
		return sqlerror.New(sqlerror.InvalidObjectDefinition, "view %q would depend on itself", name)
	}
	initialColumns, _ := e.listInitialColumns(replaced.View)
	for i, column := range initialColumns {
		if i >= len(view.Columns) || view.Columns[i].Name != column.Name || view.Columns[i].Type != column.Type {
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
		if err := e.Editor.Put(catalog.Relation{ID: replaced.ID, Name: name, View: version}); err != nil {
			return err
		}
		if err := e.rebuildDependentViews(name, false, version == view); err != nil {
			return err
		}
	}
	return nil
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

// buildView plans query and returns its columns and dependencies.
func buildView(relations planner.Catalog, query parser.Statement, aliases []*pg.Node) (*catalog.View, error) {
	planned, err := planner.Plan(relations, query, nil)
	if err != nil {
		return nil, err
	}
	if len(planned.ParameterTypes) > 0 || len(planned.ListLocks()) > 0 {
		return nil, sqlerror.Unsupported("a view with parameters or FOR UPDATE")
	}
	names, err := nameColumns(planned.Columns, aliases)
	if err != nil {
		return nil, err
	}
	view := &catalog.View{}
	if view.UsedColumns, err = planner.ListUsedColumns(relations, query); err != nil {
		return nil, err
	}
	for i, column := range planned.Columns {
		view.Columns = append(view.Columns, catalog.ViewColumn{Name: names[i], QueryName: column.Name, Type: column.Type})
	}
	for _, dependency := range planned.Dependencies {
		if dependency.Schema == "public" {
			view.Dependencies = append(view.Dependencies, dependency.Name)
		}
	}
	return view, nil
}

// checkDependentViews plans the views that use the changed relation again. A view is stored as
// text, so it breaks if it no longer binds, or uses or yields other columns. With cascade, it is dropped.
func (e *Executor) checkDependentViews(changedName string, cascade bool) error {
	return e.rebuildDependentViews(changedName, cascade, true)
}

func (e *Executor) rebuildDependentViews(changedName string, cascade, needsSameUsedColumns bool) error {
	for _, relation := range e.Editor.Snapshot().ListRelations() {
		if relation.View == nil || !slices.Contains(relation.View.Dependencies, changedName) {
			continue
		}
		initialColumns, wasUsable := e.listInitialColumns(relation.View)
		rebuilt, err := rebuildView(e.Catalog, relation.View)
		switch {
		case !wasUsable && e.keepsUsedColumns(relation.View, changedName):
			continue
		case err == nil && slices.Equal(rebuilt.Columns, initialColumns) &&
			(!needsSameUsedColumns || slices.Equal(rebuilt.UsedColumns, relation.View.UsedColumns)):
			rebuilt.Query = relation.View.Query
			err = e.Editor.Put(catalog.Relation{ID: relation.ID, Name: relation.Name, View: rebuilt})
		case cascade:
			e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to view %s", relation.Name))
			err = e.Editor.Drop(relation)
		default:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop or change %s because view %s depends on it", changedName, relation.Name).
				WithHint("Drop the view first, or use DROP ... CASCADE.")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func rebuildView(relations planner.Catalog, view *catalog.View) (*catalog.View, error) {
	statements, err := parser.Parse(view.Query)
	if err != nil {
		return nil, err
	}
	return buildView(relations, statements[0], listAliases(view))
}

// listInitialColumns returns the columns of view before the statement. The stored ones may have the types
// that an earlier release has derived, so they are used only if the view does not plan any more.
func (e *Executor) listInitialColumns(view *catalog.View) (columns []catalog.ViewColumn, isUsable bool) {
	if initial, err := rebuildView(e.InitialCatalog, view); err == nil {
		return initial.Columns, true
	}
	return view.Columns, false
}

// keepsUsedColumns reports whether the relation called name exists, with all its columns that view uses. A view never loses a column.
func (e *Executor) keepsUsedColumns(view *catalog.View, name string) bool {
	relation := e.Editor.Snapshot().Lookup(name)
	return relation != nil && (relation.Table == nil || !slices.ContainsFunc(view.UsedColumns, func(used string) bool {
		columnName, isOfTable := strings.CutPrefix(used, name+".")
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
