package session

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/system"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const explainColumnName = "QUERY PLAN"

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

func (x *execution) newDDLExecutor(editor *catalog.Editor) *ddl.Executor {
	return &ddl.Executor{
		Statement:   x.prepared.statement.Statement,
		Editor:      editor,
		RoleID:      x.session.roleID,
		Catalog:     &nameResolver{ctx: x.ctx, engine: x.session.engine, getSnapshot: editor.Snapshot},
		Environment: &x.environment,
		SendNotice:  func(notice *sqlerror.Error) { x.sendNotice(Notice, notice) },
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
	return CommandTag{Command: command}, x.editCatalog(command, func(editor *catalog.Editor) error {
		if err := x.newDDLExecutor(editor).Execute(x.ctx); err != nil {
			return err
		}
		return x.buildPending(editor)
	})
}

func (x *execution) newBuilder() *ddl.Builder {
	engine := x.session.engine
	return &ddl.Builder{
		Meta: engine.config.Meta, Router: engine.config.Router, Transactions: engine.config.Transactions, Catalog: engine.config.Catalog,
		NewNames: engine.newNameResolver, Environment: &x.environment,
	}
}

// buildPending builds the new indexes and constraints of tables that only this transaction has written.
// The others are built after the commit, so they must not be able to fail it unless they are all there is.
func (x *execution) buildPending(editor *catalog.Editor) error {
	t := &x.session.transaction
	for _, pending := range ddl.ListPending(editor.Snapshot()) {
		switch {
		case editor.Snapshot().IsNewTable(pending.Relation):
			if err := x.newBuilder().BuildInTransaction(x.ctx, t.buffer.Transaction, editor, pending); err != nil {
				return err
			}
		case !pending.CanBeViolated() || x.pipeline == nil:
		case t.state == stateImplicit && len(x.pipeline) == 1 && len(t.log) == 0 && !t.isRerunForbidden:
			t.commitsEarly = true
		default:
			return sqlerror.New(sqlerror.ActiveSQLTransaction, "a constraint or unique index cannot be added to the existing table %q "+
				"inside a transaction block", pending.Relation.Name).WithHint("Send the statement by itself.")
		}
	}
	return nil
}

// buildCommitted builds the indexes and constraints that the committed changes of snapshot have left pending.
func (s *Session) buildCommitted(ctx context.Context, snapshot *catalog.Snapshot, isOnlyStatement bool) error {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	x.snapshot, x.isSuspendable, x.environment.TransactionTime = snapshot, true, x.environment.StatementTime
	for _, pending := range ddl.ListPending(snapshot) {
		if err := x.newBuilder().BuildOnline(ctx, pending); err != nil && isOnlyStatement {
			return err
		} else if err != nil {
			return sqlerror.New(sqlerror.StatementCompletionUnknown, "the transaction has committed, but an index on %q was not built: %v",
				pending.Relation.Name, convertError(ctx, err))
		}
	}
	return nil
}

func (x *execution) runCreateTableAs(node *pg.CreateTableAsStmt) (CommandTag, error) {
	tag := CommandTag{Command: "CREATE TABLE AS"}
	query, err := x.getPlan()
	if err != nil {
		return tag, err
	}
	var isCreated bool
	err = x.editCatalog(tag.Command, func(editor *catalog.Editor) (err error) {
		isCreated, err = x.newDDLExecutor(editor).CreateTableAs(x.ctx, node, query.Columns)
		return err
	})
	if err != nil || !isCreated || node.Into.SkipData {
		return tag, err
	}
	insert := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{
		Relation: node.Into.Rel, SelectStmt: node.Query, Override: pg.OverridingKind_OVERRIDING_NOT_SET,
	}}}
	statement := newStatement(parser.Statement{Node: insert, Source: x.prepared.statement.Source}, query.ParameterTypes)
	planned, err := x.session.engine.getPlan(x.ctx, statement, x.snapshot)
	if err != nil {
		return tag, err
	}
	tag, err = x.runPlan(planned, nil)
	return newCountTag("SELECT", tag.RowCount), err
}

// runVacuum has nothing to reclaim, because stores collect garbage continuously. Like ANALYZE, it refreshes the statistics.
func (x *execution) runVacuum(node *pg.VacuumStmt) (CommandTag, error) {
	tag := CommandTag{Command: "ANALYZE"}
	if node.IsVacuumcmd {
		tag.Command = "VACUUM"
	}
	if err := x.acquireSnapshot(); err != nil {
		return tag, err
	}
	if err := x.RequireSuperuser("run " + tag.Command); err != nil {
		return tag, err
	}
	var relations []*catalog.Relation
	for _, target := range node.Rels {
		relation, err := ddl.LookupRelation(x.snapshot, target.GetVacuumRelation().Relation, "table")
		if err != nil {
			return tag, err
		}
		relations = append(relations, relation)
	}
	if relations == nil {
		relations = x.snapshot.ListRelations()
	}
	for _, relation := range relations {
		if relation.Table == nil || x.snapshot.IsNewTable(relation) {
			continue
		}
		if err := x.Cluster().Catalog.Analyze(x.ctx, relation.Table); err != nil {
			return tag, err
		}
	}
	return tag, nil
}

// bindCall resolves a procedure and its arguments. Key values are converted to text.
func (s *Session) bindCall(ctx context.Context, node *pg.CallStmt, declaredTypes []types.Type) (*system.Procedure, []*expr.Expr, []types.Type, error) {
	call := node.Funccall
	procedure, err := s.engine.registry.LookupProcedure(parser.ListNames(call.Funcname), len(call.Args))
	if err != nil {
		return nil, nil, nil, err
	}
	argumentTypes := slices.Clone(procedure.ArgumentTypes)
	for len(argumentTypes) < len(call.Args) {
		argumentTypes = append(argumentTypes, *procedure.KeyValueType)
	}
	arguments, parameterTypes, err := s.bindArguments(ctx, call.Args, argumentTypes, declaredTypes)
	return procedure, arguments, parameterTypes, err
}

func (x *execution) runCall(node *pg.CallStmt) error {
	procedure, arguments, parameterTypes, err := x.session.bindCall(x.ctx, node, x.prepared.ParameterTypes)
	if err != nil {
		return err
	}
	values, err := x.evaluateArguments(arguments, parameterTypes)
	if err != nil {
		return err
	}
	if err := x.RequireSuperuser("call a procedure"); err != nil {
		return err
	}
	if index := slices.IndexFunc(values, types.Datum.IsNull); index >= 0 {
		return sqlerror.New(sqlerror.NullValueNotAllowed, "argument %d of the procedure must not be NULL", index+1)
	}
	return procedure.Run(x, values)
}

// parseExplainOptions reports whether the statement is to be run.
func parseExplainOptions(options []*pg.Node) (isAnalyzed bool, err error) {
	for _, node := range options {
		option := node.GetDefElem()
		text := parser.FormatOption(option.Arg)
		if option.Defname == "format" && text == "text" {
			continue
		}
		// The output is always as detailed as it can be, and has no costs.
		value, err := types.ParseText(types.Bool, text, time.UTC)
		if err != nil || !slices.Contains([]string{"analyze", "verbose", "costs", "timing", "summary"}, option.Defname) {
			return false, sqlerror.Unsupported("the EXPLAIN option %s %s", strings.ToUpper(option.Defname), text)
		}
		if option.Defname == "analyze" {
			isAnalyzed = value.Bool()
		}
	}
	return isAnalyzed, nil
}

func (x *execution) runExplain(node *pg.ExplainStmt) error {
	isAnalyzed, err := parseExplainOptions(node.Options)
	if err != nil {
		return err
	}
	planned, err := x.getPlan()
	if err != nil {
		return err
	}
	var annotate func(*plan.Node) []string
	var summary []string
	if isAnalyzed {
		statistics, startTime := &exec.Statistics{}, time.Now()
		x.sink, annotate = discardRows, statistics.Annotate
		if _, err := x.runPlan(planned, statistics); err != nil {
			return err
		}
		x.sink = nil
		summary = []string{
			fmt.Sprintf("Read Timestamp: %d", x.session.lastReadTS),
			fmt.Sprintf("Execution Time: %.3f ms", float64(time.Since(startTime))/float64(time.Millisecond)),
		}
	}
	lines := append(explainPlan(planned, annotate), summary...)
	return x.returnTextRows(listTextColumns(explainColumnName), slices.Collect(slices.Chunk(lines, 1)))
}

func explainPlan(planned *cachedPlan, annotate func(*plan.Node) []string) (lines []string) {
	var indent string
	if write := planned.Write; write != nil {
		command := writeCommands[write.Kind]
		lines, indent = []string{command[:1] + strings.ToLower(command[1:]) + " on " + write.Table.Name}, "  "
		if write.Point != nil {
			return append(lines, indent+"By primary key")
		}
		if write.Rows != nil {
			return append(lines, fmt.Sprintf("%sValues: %d rows", indent, len(write.Rows)))
		}
	}
	for _, line := range plan.Explain(planned.Query, annotate) {
		lines = append(lines, indent+line)
	}
	return lines
}
