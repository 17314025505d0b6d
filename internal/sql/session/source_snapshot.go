package session

import (
	"cmp"
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The query of a CREATE TABLE AS or an INSERT may read a named snapshot or a past time, while its table is written in the present.

// getSourceTimestamp returns the past time at which the query of statement reads, or 0.
func (e *Engine) getSourceTimestamp(ctx context.Context, statement *statement, values *settings.Values) (protocol.Timestamp, error) {
	create := statement.Node.GetCreateTableAsStmt()
	name, options := values.SourceSnapshot, create.GetInto().GetOptions()
	switch index := slices.IndexFunc(options, parser.IsSnapshotOption); {
	case index >= 0:
		name = options[index].GetDefElem().Arg.GetString_().GetSval()
		if name == "" || slices.ContainsFunc(options[index+1:], parser.IsSnapshotOption) {
			return 0, sqlerror.New(sqlerror.InvalidParameterValue, `parameter "snapshot" must be specified once, with a string constant`)
		}
	case create == nil && !planner.HasInsertQuery(statement.query):
		return 0, nil
	case name == "":
		return values.SourceTimestamp, e.checkReadTimestamp(ctx, settings.SourceTimestamp, values.SourceTimestamp)
	case values.SourceTimestamp != 0:
		return 0, sqlerror.New(sqlerror.InvalidParameterValue, "tessel.source_snapshot and %s must not both be set", settings.SourceTimestamp)
	}
	named, err := e.config.FindSnapshot(ctx, name)
	return protocol.Timestamp(named.GetTimestamp()), err
}

// openSourceSnapshot returns nil for a statement that reads none. The caller closes the rows.
func (e *Engine) openSourceSnapshot(ctx context.Context, statement *statement, values *settings.Values) (*pinnedSnapshot, error) {
	readTS, err := e.getSourceTimestamp(ctx, statement, values)
	if err != nil || readTS == 0 {
		return nil, err
	}
	rows, err := e.config.Transactions.BeginInPast(ctx, readTS)
	if err != nil {
		return nil, err
	}
	rows.ReplicaRead = values.ReplicaRead
	source := &pinnedSnapshot{rows: rows}
	if source.catalog, err = e.config.Catalog.GetSnapshot(ctx, rows.ReadTS()); err != nil {
		rows.Close()
		return nil, err
	}
	return source, nil
}

// SourceCatalog implements system.State.
func (x *execution) SourceCatalog() *catalog.Snapshot {
	if x.source == nil {
		return nil
	}
	return x.source.catalog
}

func (x *execution) closeSource() {
	if x.source != nil {
		x.source.rows.Close()
		x.source = nil
	}
}

// copyPlan is the plan of a statement in which the query of an INSERT reads a source. Its cachedPlan names only the relations of the present.
type copyPlan struct {
	*cachedPlan
	// reads has the same Statement, with the relations and requirements in the source.
	reads *cachedPlan
}

// planCopy plans statement with the query of each INSERT in past, and everything else in present.
func (e *Engine) planCopy(
	ctx context.Context, statement parser.Statement, parameterTypes []types.Type, past, present *catalog.Snapshot, path catalog.SearchPath,
) (copyPlan, error) {
	presentNames, pastNames := e.newPlanningResolver(ctx, present, path), e.newPlanningResolver(ctx, past, path)
	defer presentNames.memory.Clear()
	defer pastNames.memory.Clear()
	pastNames.isSource = true
	planned, err := planner.PlanWithSource(presentNames, pastNames, statement, parameterTypes)
	if err != nil {
		return copyPlan{}, err
	} else if planned.ChangesSettings || locksSource(planned) {
		return copyPlan{}, sqlerror.Unsupported("a locking clause or set_config() in a query that reads the past")
	}
	return copyPlan{newCachedPlan(planned, present, false), newCachedPlan(planned, past, true)}, nil
}

// locksSource reports whether a part of planned that reads its source has a locking clause.
func locksSource(planned *planner.Statement) bool {
	main := *planned
	main.Steps = nil
	return main.ReadsSource && len(main.ListLocks()) > 0 ||
		slices.ContainsFunc(planned.Steps, func(step planner.Step) bool { return locksSource(step.Statement) })
}

// authorizeSource checks a plan of x.source like a read at its timestamp, and returns the variant that the role may run.
func (x *execution) authorizeSource(planned *cachedPlan) (*cachedPlan, error) {
	past := *x
	past.snapshot = x.source.catalog
	return past.restrictPlan(planned), cmp.Or(past.requirePrivileges(planned.requirements...), x.checkCopiesComplete(planned, past.snapshot))
}

// getCopyPlan returns the plan of statement with the query of each INSERT in x.source, if the role may run it.
func (x *execution) getCopyPlan(statement parser.Statement, parameterTypes []types.Type) (*cachedPlan, error) {
	planned, err := x.session.engine.planCopy(x.ctx, statement, parameterTypes, x.source.catalog, x.snapshot, x.SearchPath())
	if err != nil {
		return nil, err
	}
	if count := len(planned.ParameterTypes); count > len(x.parameters) {
		return nil, sqlerror.New(sqlerror.UndefinedParameter, "there is no parameter $%d", count)
	}
	if err := x.requirePrivileges(planned.requirements...); err != nil {
		return nil, err
	}
	reads, err := x.authorizeSource(planned.reads)
	if err != nil {
		return nil, err
	}
	planned.Statement = reads.Statement
	return x.restrictPlan(planned.cachedPlan), x.checkTablesIntact(planned.cachedPlan)
}

// getSourcePlan is getPlan for a statement that reads x.source. For a CREATE TABLE AS it plans only the query.
func (x *execution) getSourcePlan() (*cachedPlan, error) {
	statement := x.prepared.statement
	if statement.Node.GetCreateTableAsStmt() != nil {
		planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, x.source.catalog)
		if err != nil {
			return nil, err
		}
		return x.authorizeSource(planned)
	}
	if statement.hasSteps {
		// A part may read the present.
		if err := x.lockIncrementedRows(); err != nil {
			return nil, err
		}
	}
	planned, err := x.getCopyPlan(parser.Statement{Node: statement.query, Source: statement.Source}, x.prepared.ParameterTypes)
	if err == nil && statement.isData() {
		err = x.checkColumns(planned.Columns)
	}
	if err != nil {
		return nil, err
	}
	if isOutdated, err := x.admitPlan(planned); err != nil {
		return nil, err
	} else if isOutdated {
		return x.getPlan()
	}
	x.plan, x.session.transaction.followsDirectWrite = planned, !planned.hasQuery()
	return planned, nil
}

// planForDescription returns the plan of a statement that is being prepared.
func (s *Session) planForDescription(ctx context.Context, statement *statement) (*cachedPlan, error) {
	present, err := s.getCatalogForPrepare(ctx)
	if err != nil {
		return nil, err
	}
	path := s.getSearchPath(s.settings)
	source, err := s.engine.openSourceSnapshot(ctx, statement, s.settings)
	if err != nil {
		return nil, err
	} else if source == nil {
		return s.engine.getPlan(ctx, statement, present, path)
	}
	defer source.rows.Close()
	if statement.Node.GetCreateTableAsStmt() != nil {
		return s.engine.getPlan(ctx, statement, source.catalog, path)
	}
	planned, err := s.engine.planCopy(ctx, parser.Statement{Node: statement.query, Source: statement.Source}, statement.declaredTypes, source.catalog, present, path)
	return planned.cachedPlan, err
}
