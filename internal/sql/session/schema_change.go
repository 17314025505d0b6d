package session

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
)

// editCatalog runs edit as a part of the transaction, if the role may run the statement.
func (x *execution) editCatalog(command string, edit func(*catalog.Editor) error) error {
	return x.editCatalogUnchecked(command, func(editor *catalog.Editor) error {
		if err := x.authorizeCatalogChange(command); err != nil {
			return err
		}
		return edit(editor)
	})
}

// editCatalogUnchecked is editCatalog for a caller that has checked the privileges.
func (x *execution) editCatalogUnchecked(command string, edit func(*catalog.Editor) error) error {
	if err := x.checkWritable(command); err != nil {
		return err
	}
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	t := &x.session.transaction
	editor := x.Cluster().Catalog.NewEditor(t.buffer.Transaction, t.snapshot)
	err := edit(editor)
	t.snapshot, x.snapshot = editor.Snapshot(), editor.Snapshot()
	return err
}

func (x *execution) newDDLExecutor(ctx context.Context, editor *catalog.Editor) *ddl.Executor {
	// The views of other sessions may depend on a changed relation.
	path := x.SearchPath()
	path.SeesOtherSessions = true
	return &ddl.Executor{
		Path:                 x.SearchPath(),
		ClaimTemporarySchema: x.session.claimTemporarySchema,
		Editor:               editor,
		RoleID:               x.session.roleID,
		Catalog:              &nameResolver{ctx: ctx, engine: x.session.engine, getSnapshot: editor.Snapshot, path: path},
		Environment:          &x.environment,
		SendNotice:           func(notice *sqlerror.Error) { x.sendNotice(Notice, notice) },
	}
}

var leadingKeywords = regexp.MustCompile(`^(?i:(?:create|alter|drop|set)\s+(?:or\s+replace\s+|unique\s+)?)?[a-zA-Z]+`)

// runDDL runs a statement that changes the catalog. Any other statement that reaches it is unsupported.
func (x *execution) runDDL() (CommandTag, error) {
	statement := x.prepared.statement
	command := ddl.GetCommand(statement.Node)
	if command == "" {
		nodeName := strings.TrimPrefix(fmt.Sprintf("%T", statement.Node.Node), "*pg_query.Node_")
		return CommandTag{}, sqlerror.Unsupported("%s", cmp.Or(strings.ToUpper(leadingKeywords.FindString(statement.Text)), nodeName))
	}
	mayAdvance := x.mayReplaceSnapshot()
	err := x.editCatalog(command, func(editor *catalog.Editor) error {
		return x.newDDLExecutor(x.ctx, editor).Execute(x.ctx, statement.Statement)
	})
	if err == nil {
		err = x.buildPending(mayAdvance)
	}
	return CommandTag{Command: command}, err
}

func (x *execution) runCreateTableAs(node *pg.CreateTableAsStmt) (CommandTag, error) {
	tag := CommandTag{Command: "CREATE TABLE AS"}
	defer x.closeSource()
	query, err := x.getSourcePlan()
	if err != nil {
		return tag, err
	}
	var created *pg.RangeVar
	earlierSnapshot := x.snapshot
	err = x.editCatalog(tag.Command, func(editor *catalog.Editor) (err error) {
		created, err = x.newDDLExecutor(x.ctx, editor).CreateTableAs(x.ctx, node, query.Columns)
		return err
	})
	if err != nil || created == nil || node.Into.SkipData {
		return tag, err
	}
	var planned *cachedPlan
	if x.source != nil {
		planned, err = x.planSourceInsert(x.newInsert(created).Node.GetInsertStmt(), query.ParameterTypes)
	} else {
		names := x.session.engine.newNameResolver(x.ctx, x.snapshot, x.SearchPath())
		names.earlierSnapshot = earlierSnapshot
		if planned, err = createPlan(newStatement(x.newInsert(created), query.ParameterTypes), names); err == nil {
			planned = x.restrictPlan(planned)
		}
	}
	if err != nil {
		return tag, err
	}
	tag, err = x.runPlan(planned, nil)
	return newCountTag("SELECT", tag.RowCount), err
}

// newInsert returns the statement that inserts the rows of a CREATE TABLE AS into target.
func (x *execution) newInsert(target *pg.RangeVar) parser.Statement {
	insert := &pg.InsertStmt{Relation: target, SelectStmt: x.prepared.statement.query, Override: pg.OverridingKind_OVERRIDING_NOT_SET}
	return parser.Statement{Node: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}, Source: x.prepared.statement.Source}
}
