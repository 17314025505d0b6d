package session

import (
	"context"
	"slices"
	"strings"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxNamedObjectCount bounds the prepared statements of a session, and likewise its portals.
const maxNamedObjectCount = 1 << 16

// Prepared is a statement with the description that its client was given.
type Prepared struct {
	ParameterTypes []types.Type
	// Columns is nil if the statement returns no rows.
	Columns []planner.Column

	// statement is nil in a named statement that retains only its source. loadPrepared returns a copy that has both.
	statement *statement
	source    *preparedSource
	// isDescribed is false for a statement of a simple query, which may return any columns.
	isDescribed bool
	// checkedPlan is the last plan that matched the description.
	checkedPlan weak.Pointer[cachedPlan]
	// charged is the first value of statement, whose memory the session holds. It is nil if source is set.
	charged *statement
	// literals has the time zone and the time of the preparation. It is nil except for a described SELECT, INSERT, UPDATE or DELETE.
	literals *expr.Environment
	// enumIDs is nil, or has for each parameter the ID of the enum that PREPARE has declared, or 0.
	enumIDs []keys.TableID
}

// ParseQuery returns a portal for each statement of a simple query, which ends the unnamed statement and portal.
func (s *Session) ParseQuery(sql string) ([]*Portal, error) {
	s.ClosePrepared("")
	s.ClosePortal("")
	statements := s.engine.statements.get(statementKey{sql: sql, isReplica: s.isReplica})
	var err error
	if statements == nil {
		err = s.runOutsideStatement(func(ctx context.Context) (err error) {
			statements, err = s.parse(ctx, sql, nil)
			return err
		})
	}
	portals := make([]*Portal, len(statements))
	for i, statement := range statements {
		portals[i] = &Portal{prepared: &Prepared{statement: statement}}
	}
	return portals, err
}

// Prepare creates a prepared statement. With the empty name, it removes the previous one even if it fails.
func (s *Session) Prepare(name, sql string, declaredTypes []types.Type) error {
	return s.runOutsideStatement(func(ctx context.Context) error {
		if name == "" {
			s.ClosePrepared(name)
		}
		statements, err := s.parse(ctx, sql, declaredTypes)
		if s.parseDuration = 0; err != nil {
			return err
		}
		if len(statements) > 1 {
			return sqlerror.New(sqlerror.SyntaxError, "cannot insert multiple commands into a prepared statement")
		}
		startTime := s.publishStatement(statements[0])
		if err = s.prepareStatement(ctx, name, statements[0], preparedSource{sql: sql}); err != nil {
			s.recordExecution(statements[0].tracked, startTime, &err)
		}
		return err
	})
}

func (s *Session) prepareStatement(ctx context.Context, name string, statement *statement, source preparedSource) error {
	switch {
	case s.transaction.block.CheckStatement(statement.isAllowedAfterFailure()) != nil:
		return sqltxn.ErrFailed
	case name != "" && s.prepared[name] != nil:
		return sqlerror.New(sqlerror.DuplicatePreparedStatement, "prepared statement %q already exists", name)
	case len(s.prepared) >= maxNamedObjectCount:
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a session can have at most %d prepared statements", maxNamedObjectCount)
	}
	prepared := &Prepared{ParameterTypes: statement.declaredTypes, statement: statement, charged: statement, isDescribed: true}
	if err := s.describe(ctx, prepared); err != nil {
		return err
	}
	if statement.isData() {
		literalTime, err := s.getLiteralTime(ctx)
		if err != nil {
			return err
		}
		prepared.literals = &expr.Environment{TransactionTime: literalTime, TimeZone: expr.TimeZone{Location: s.settings.TimeZone}, DateOrder: s.settings.DateOrder}
	}
	if last := len(s.memory.largeStatements) - 1; name != "" && last >= 0 && statement.sizeBytes > maxSmallStatementBytes {
		s.memory.largeStatements[last].Clear() // The prepared statement takes over the charge.
	}
	if name != "" && !s.canRetain(statement) {
		source.sql, source.declaredTypes, source.lastParsed = strings.Clone(source.sql), statement.declaredTypes, weak.Make(statement)
		prepared.statement, prepared.charged, prepared.source = nil, nil, new(source)
	}
	err := s.setPrepared(name, prepared)
	if err != nil {
		s.ClosePrepared(name)
	}
	return err
}

// setPrepared gives name to prepared, even if it reports a lack of memory.
func (s *Session) setPrepared(name string, prepared *Prepared) error {
	s.ClosePrepared(name)
	s.prepared[name] = prepared
	return s.chargePrepared(name, prepared, 1)
}

// getLiteralEnvironment returns p.literals. p may be nil.
func (p *Prepared) getLiteralEnvironment() *expr.Environment {
	if p == nil {
		return nil
	}
	return p.literals
}

// describe sets the parameter types and result columns of prepared.
func (s *Session) describe(ctx context.Context, prepared *Prepared) (err error) {
	statement := prepared.statement
	if statement.query != nil {
		planned, err := s.planForDescription(ctx, statement)
		if err != nil {
			return err
		}
		if prepared.ParameterTypes = planned.ParameterTypes; statement.isData() {
			prepared.Columns = planned.Columns
		}
	}
	switch node := statement.Node.GetNode().(type) {
	case *pg.Node_ExplainStmt:
		prepared.Columns = listTextColumns(explainColumnName)
	case *pg.Node_VariableShowStmt:
		prepared.Columns, _, err = s.showSetting(node.VariableShowStmt.Name)
	case *pg.Node_CallStmt:
		_, _, prepared.ParameterTypes, err = s.bindCall(ctx, node.CallStmt, statement.declaredTypes)
	case *pg.Node_FetchStmt:
		if portal := s.portals[node.FetchStmt.Portalname]; portal != nil && !node.FetchStmt.Ismove {
			prepared.Columns = portal.GetColumns()
		}
	case *pg.Node_ExecuteStmt:
		if target := s.prepared[node.ExecuteStmt.Name]; target != nil {
			prepared.Columns = target.Columns
		}
	}
	return err
}

// getCatalogForPrepare returns the catalog that the next statement would see, without fixing the transaction's snapshot.
func (s *Session) getCatalogForPrepare(ctx context.Context) (_ *catalog.Snapshot, err error) {
	if snapshot := s.transaction.snapshot; snapshot != nil && (!hasStatementSnapshots(s.settings) || snapshot.HasUncommittedChanges()) {
		return snapshot, nil
	}
	readTS := s.settings.ReadTimestamp
	if readTS == 0 {
		if s.spare == nil {
			if s.spare, err = s.engine.config.Transactions.Begin(ctx); err != nil {
				return nil, err
			}
		}
		readTS = s.spare.ReadTS()
	}
	return s.getCommittedCatalog(ctx, readTS)
}

// getPreparedPlan returns the plan of prepared in snapshot, which may have changed since it was described.
func (s *Session) getPreparedPlan(ctx context.Context, prepared *Prepared, snapshot *catalog.Snapshot) (*cachedPlan, error) {
	planned, err := s.engine.getPlan(ctx, prepared.statement, snapshot, s.getSearchPath(s.settings))
	if err != nil || planned == prepared.checkedPlan.Value() {
		return planned, err
	}
	if !prepared.isDescribed {
		if count := len(planned.ParameterTypes); count > 0 {
			return nil, sqlerror.New(sqlerror.UndefinedParameter, "there is no parameter $%d", count)
		}
		return planned, nil
	}
	if !slices.Equal(planned.ParameterTypes, prepared.ParameterTypes) {
		// The client keeps sending the types that were inferred at first.
		prepared.statement = newStatement(prepared.statement.Statement, prepared.ParameterTypes)
		if planned, err = s.engine.getPlan(ctx, prepared.statement, snapshot, s.getSearchPath(s.settings)); err != nil {
			return nil, err
		}
	}
	if prepared.statement.isData() {
		if !hasSameResultType(planned.Columns, prepared.Columns) {
			return nil, errChangedResultType
		}
		prepared.Columns = planned.Columns
	}
	prepared.checkedPlan = weak.Make(planned)
	return planned, nil
}

// hasSameResultType ignores the origins, which change when a table is created again.
func hasSameResultType(first, second []planner.Column) bool {
	return slices.EqualFunc(first, second, func(a, b planner.Column) bool {
		return a.Name == b.Name && (a.Type == b.Type || a.Type.IsSameEnum(b.Type))
	})
}

// errChangedResultType has the message and the routine by which drivers know to prepare the statement again.
var errChangedResultType = sqlerror.New(sqlerror.FeatureNotSupported, "cached plan must not change result type").WithRoutine("RevalidateCachedQuery")

// LookupPrepared returns the description of the prepared statement called name.
func (s *Session) LookupPrepared(name string) (*Prepared, error) {
	if prepared := s.prepared[name]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.New(sqlerror.InvalidSQLStatementName, "prepared statement %q does not exist", name)
}

// ClosePrepared removes the prepared statement called name, if there is one.
func (s *Session) ClosePrepared(name string) {
	if prepared := s.prepared[name]; prepared != nil {
		_ = s.chargePrepared(name, prepared, -1) // Only growth fails.
		delete(s.prepared, name)
	}
}

// closePrepared is ClosePrepared for a statement, which the failure of an earlier one may have to undo.
func (x *execution) closePrepared(name string) {
	x.writer.SavePrepared(name)
	x.session.ClosePrepared(name)
}

func (x *execution) closeNamedStatements() {
	for name := range x.session.prepared {
		if name != "" {
			x.closePrepared(name)
		}
	}
}

// GetPrepared returns the prepared statement called name, or nil.
func (s *Session) GetPrepared(name string) *Prepared { return s.prepared[name] }

// RestorePrepared undoes the changes of name since GetPrepared returned prepared.
func (s *Session) RestorePrepared(name string, prepared *Prepared) {
	if s.ClosePrepared(name); prepared != nil {
		_ = s.setPrepared(name, prepared) // The memory exists already.
	}
}

func (x *execution) runPrepare(node *pg.PrepareStmt) (err error) {
	declaredTypes := make([]types.Type, len(node.Argtypes))
	for i, typeName := range node.Argtypes {
		if declaredTypes[i], err = x.bindParameterType(typeName.GetTypeName()); err != nil {
			return err
		}
	}
	x.writer.SavePrepared(node.Name)
	outer := x.prepared.statement
	err = x.session.prepareStatement(x.ctx, node.Name, newInnerStatement(outer, node, declaredTypes), preparedSource{sql: outer.Text, isPrepareCommand: true})
	if err != nil || !slices.ContainsFunc(declaredTypes, func(declared types.Type) bool { return declared.Kind == types.KindEnum }) {
		return err
	}
	snapshot, err := x.session.getCatalogForPrepare(x.ctx)
	if err == nil {
		x.session.prepared[node.Name].recordDeclaredEnums(snapshot)
	}
	return err
}

func (x *execution) bindParameterType(typeName *pg.TypeName) (types.Type, error) {
	declared, err := planner.BindType(nil, typeName)
	if sqlerror.GetCode(err) == sqlerror.UndefinedObject {
		snapshot, snapshotErr := x.session.getCatalogForPrepare(x.ctx)
		if snapshotErr != nil {
			return types.Unknown, snapshotErr
		}
		declared, err = planner.BindType(x.session.engine.newNameResolver(x.ctx, snapshot, x.SearchPath()), typeName)
	}
	if err != nil {
		return types.Unknown, err
	} else if declared.HasConstraints() {
		return types.Unknown, sqlerror.Unsupported("a parameter of a domain with constraints").WithHint("Declare the base type, and cast the parameter.")
	} else if declared.IsDomain {
		return declared.Type, nil // Unlike a modifier in the list, that of a domain applies to the arguments.
	}
	return declared.Type.WithoutModifier(), nil
}

// runExecute continues the execution as that of the named statement.
func (x *execution) runExecute(node *pg.ExecuteStmt) (_ CommandTag, err error) {
	if x.executed == nil {
		if x.executed, err = x.session.loadPrepared(x.ctx, node.Name); err != nil {
			return CommandTag{}, err
		}
	}
	target := x.executed
	if !target.statement.isData() {
		return CommandTag{}, sqlerror.Unsupported("EXECUTE of a statement other than SELECT, INSERT, UPDATE or DELETE")
	}
	if len(node.Params) != len(target.ParameterTypes) {
		return CommandTag{}, sqlerror.New(sqlerror.SyntaxError, "wrong number of parameters for prepared statement %q", node.Name).
			WithDetail("Expected %d parameters but got %d.", len(target.ParameterTypes), len(node.Params))
	}
	if err := x.acquireSnapshot(); err != nil {
		return CommandTag{}, err
	}
	target.refreshDeclaredEnums(x.snapshot)
	arguments, parameterTypes, err := bindArguments(x.SessionNames(), node.Params, target.ParameterTypes, x.prepared.ParameterTypes)
	if err != nil {
		return CommandTag{}, err
	}
	parameters, err := x.evaluateArguments(arguments, parameterTypes)
	if err != nil {
		return CommandTag{}, err
	}
	if err := x.checkColumns(target.Columns); err != nil {
		return CommandTag{}, err
	}
	x.prepared, x.parameters, x.environment.Parameters, x.environment.Literals = target, parameters, parameters, target.literals
	return x.runQuery()
}

// bindArguments converts the arguments of a CALL or EXECUTE to targetTypes, and infers the types of their parameters.
func bindArguments(names planner.Catalog, nodes []*pg.Node, targetTypes, declaredTypes []types.Type) (
	arguments []*expr.Expr, parameterTypes []types.Type, err error,
) {
	arguments, parameterTypes = make([]*expr.Expr, len(nodes)), declaredTypes
	for i, node := range nodes {
		if arguments[i], parameterTypes, err = planner.BindScalar(names, node, targetTypes[i], parameterTypes); err != nil {
			return nil, nil, err
		}
	}
	return arguments, parameterTypes, nil
}

func (x *execution) evaluateArguments(arguments []*expr.Expr, parameterTypes []types.Type) (values []types.Datum, err error) {
	if len(parameterTypes) > len(x.environment.Parameters) {
		return nil, sqlerror.New(sqlerror.UndefinedParameter, "there is no parameter $%d", len(parameterTypes))
	}
	if err := x.acquireSnapshot(); err != nil {
		return nil, err
	}
	values = make([]types.Datum, len(arguments))
	for i, argument := range arguments {
		if values[i], err = argument.Evaluate(&x.environment, nil); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (x *execution) runDeallocate(node *pg.DeallocateStmt) (CommandTag, error) {
	if node.Isall {
		x.closeNamedStatements()
		return CommandTag{Command: "DEALLOCATE ALL"}, nil
	}
	_, err := x.session.LookupPrepared(node.Name)
	x.closePrepared(node.Name)
	return CommandTag{Command: "DEALLOCATE"}, err
}
