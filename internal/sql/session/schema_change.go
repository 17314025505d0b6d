package session

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
)

// editCatalog runs edit as a part of the transaction, if the role may run the statement.
func (x *execution) editCatalog(command string, edit func(*catalog.Editor) error) error {
	if err := x.lockIncrementedRows(); err != nil {
		return err
	}
	return x.editCatalogUnchecked(command, func(editor *catalog.Editor) error {
		if err := x.authorizeCatalogChange(command); err != nil {
			return err
		}
		// These must work at the limit, although they may lengthen a counter in a definition.
		if !strings.HasPrefix(command, "DROP ") && !strings.HasPrefix(command, "TRUNCATE") {
			editor.LimitGrowth(x.session.chargeDefinitions)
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
	editor := x.Cluster().Catalog.NewEditor(x.ctx, t.buffer.Transaction, t.snapshot)
	err := edit(editor)
	x.texts = append(x.texts, editor.Snapshot().DescribeChanges(t.snapshot)...)
	t.snapshot, x.snapshot = editor.Snapshot(), editor.Snapshot()
	return err
}

func (x *execution) newDDLExecutor(ctx context.Context, editor *catalog.Editor) *ddl.Executor {
	return &ddl.Executor{
		Editor:               editor,
		RoleID:               x.session.roleID,
		Path:                 x.SearchPath(),
		ClaimTemporarySchema: x.session.claimTemporarySchema,
		Catalog:              &nameResolver{ctx: ctx, engine: x.session.engine, getSnapshot: editor.Snapshot, path: x.SearchPath()},
		StoredCatalog:        &nameResolver{ctx: ctx, engine: x.session.engine, getSnapshot: editor.Snapshot, path: storedPath},
		InitialCatalog:       x.session.engine.newStoredResolver(ctx, editor.Snapshot()),
		Environment:          &x.environment,
		FinishBuild:          func(ctx context.Context, pending ddl.Pending) error { return x.newBuilder().FinishBuild(ctx, pending) },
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
	// A deferred check that passes now does not keep the statement from changing its tables.
	if err := x.checkAllDeferred(); err != nil && sqlerror.GetCode(err) != sqlerror.ForeignKeyViolation {
		return CommandTag{}, err
	}
	var validated []*catalog.ForeignKey
	var earlier *catalog.Snapshot
	var executor *ddl.Executor
	err := x.changeTables(command, func(editor *catalog.Editor) error {
		earlier, executor = editor.Snapshot(), x.newDDLExecutor(x.ctx, editor)
		if err := executor.Execute(x.ctx, statement.Statement); err != nil {
			return err
		}
		return x.validateEnforcedKeys(earlier, executor.Validations, &validated)
	})
	if err == nil {
		err = x.session.transaction.requireNoDeferredChecks()
	}
	if err == nil && len(executor.Rewrites) > 0 {
		err = x.rewriteTables(earlier, executor.Rewrites)
	}
	if err == nil {
		err = x.newBuilder().ValidateBounds(x.ctx, x.session.transaction.buffer.Transaction, x.snapshot, executor.BoundChecks)
	}
	if err == nil {
		err = x.validateChange(earlier)
	}
	if err == nil {
		err = x.validateNewKeys(executor.Validations)
	}
	if err == nil {
		err = x.editCatalogUnchecked(command, x.buildPending)
	}
	if err == nil && len(executor.Rewrites) > 0 {
		err = x.retireRewrittenTables(command, executor.Rewrites)
	}
	return CommandTag{Command: command}, err
}

// validateChange validates the constraints that the statement has added to or removed from the catalog earlier.
func (x *execution) validateChange(earlier *catalog.Snapshot) error {
	t := &x.session.transaction
	// The commit will not validate a removed constraint.
	tables, previousConstraints := ddl.ListUnconstrainedTables(earlier, t.snapshot), t.newConstraints
	for _, pending := range ddl.ListNewConstraints(earlier, t.snapshot) {
		t.newConstraints = append(t.newConstraints, ddl.RecordConstraints(t.buffer.Transaction, t.snapshot, pending))
		// If the commit may be next, it can validate without blocking writers.
		if t.getState() != sqltxn.Implicit || !x.isLast {
			tables = append(tables, pending.Relation)
		}
	}
	for _, table := range tables {
		if err := x.validateNewConstraints(table.Table.ID); err != nil {
			t.newConstraints = previousConstraints // ROLLBACK TO may follow.
			return err
		}
	}
	return nil
}

// validateNewConstraints precedes each use of the rows with storageID, so that the constraints which the transaction has added hold for them.
func (x *execution) validateNewConstraints(storageID keys.TableID) error {
	t := &x.session.transaction
	for _, constraints := range t.newConstraints {
		if constraints.GetStorageID() == storageID {
			if err := constraints.Validate(x.ctx, x.newBuilder(), &t.buffer); err != nil {
				return err
			}
		}
	}
	return nil
}

// findEarlierViolation returns the violation of a new constraint that precedes the statement's failure with err, or else err.
func (x *execution) findEarlierViolation(err error) error {
	t := &x.session.transaction
	for i := 0; i < len(t.newConstraints) && mayHideEarlierFailure(x.ctx, err); i++ {
		if violation := t.newConstraints[i].Validate(x.ctx, x.newBuilder(), &t.buffer); mayHideEarlierFailure(x.ctx, violation) {
			return violation
		}
	}
	return err
}

func (x *execution) newBuilder() *ddl.Builder {
	builder := x.session.engine.newBuilder(&x.environment, x.settings.StagingThreshold)
	builder.QueryMemoryLimit, builder.RestrictToOwner = x.settings.QueryMemoryLimit, x.restrictToOwner
	builder.ProcessID, builder.LockTimeout = x.session.key.ProcessID, x.settings.LockTimeout
	return builder
}

func (e *Engine) newBuilder(environment *expr.Environment, stagingThreshold int64) *ddl.Builder {
	return &ddl.Builder{
		Meta: e.config.Meta, Router: e.config.Router, Transactions: e.config.Transactions, Catalog: e.config.Catalog,
		TableLocks: e.config.TableLocks, NewNames: e.newStoredResolver, Memory: e.config.Memory, Environment: environment,
		QueryMemoryLimit: e.config.QueryMemoryLimit, SpillDirectory: e.config.SpillDirectory, StagingThreshold: stagingThreshold,
	}
}

// buildPending builds the new indexes and constraints of tables that only this transaction has written.
// The commit builds the others.
func (x *execution) buildPending(editor *catalog.Editor) error {
	for _, pending := range ddl.ListPending(editor.Snapshot()) {
		if editor.Snapshot().IsNewTable(pending.Relation) {
			if err := x.newBuilder().BuildInTransaction(x.ctx, x.session.transaction.buffer.Transaction, editor, pending); err != nil {
				return err
			}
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
	var created *catalog.Relation
	err = x.editCatalog(tag.Command, func(editor *catalog.Editor) (err error) {
		created, err = x.newDDLExecutor(x.ctx, editor).CreateTableAs(x.ctx, node, query.Columns)
		return err
	})
	if err != nil || created == nil || node.Into.SkipData {
		return tag, err
	}
	insert := &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{
		Relation:   &pg.RangeVar{Schemaname: created.Schema, Relname: created.Name, Inh: true},
		SelectStmt: node.Query, Override: pg.OverridingKind_OVERRIDING_NOT_SET,
	}}}
	statement := newStatement(parser.Statement{Node: insert, Source: x.prepared.statement.Source}, query.ParameterTypes)
	var planned *cachedPlan
	if x.source != nil {
		planned, err = x.getCopyPlan(statement.Statement, query.ParameterTypes)
	} else {
		path := x.SearchPath()
		path.HiddenID = created.ID
		planned, err = x.session.engine.getPlan(x.ctx, statement, x.snapshot, path)
	}
	if err != nil {
		return tag, err
	}
	tag, err = x.runPlan(planned, nil)
	return newCountTag("SELECT", tag.RowCount), err
}
