package session

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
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
	case create == nil && statement.query.GetInsertStmt().GetSelectStmt() == nil:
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

// targetSchemaName cannot occur in SQL text. So the target of a copy may have the name of one of its sources.
const targetSchemaName = "\x00"

// copyResolver resolves names in a named snapshot, except that of the table that is written.
type copyResolver struct {
	*nameResolver
	target *planner.Relation
}

func (r copyResolver) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	if schemaName == targetSchemaName {
		return r.target, nil
	}
	return r.nameResolver.LookupRelation(schemaName, name)
}

// copyPlan is the plan of an INSERT whose query reads a named snapshot. Its cachedPlan names only the target.
type copyPlan struct {
	*cachedPlan
	// reads has the same Statement, with the relations and requirements in the snapshot.
	reads *cachedPlan
}

// planCopy plans statement, an INSERT, with its table in present and its query in past.
func (e *Engine) planCopy(
	ctx context.Context, statement parser.Statement, parameterTypes []types.Type, past, present *catalog.Snapshot, path catalog.SearchPath,
) (copyPlan, error) {
	insert := proto.CloneOf(statement.Node.GetInsertStmt())
	stored, err := ddl.LookupRelation(present, path, insert.Relation, "table")
	if err != nil {
		return copyPlan{}, err
	}
	names := copyResolver{nameResolver: e.newPlanningResolver(ctx, past, path)}
	defer names.memory.Clear()
	if names.target, err = e.newStoredResolver(ctx, present).LookupRelation(stored.Schema, stored.Name); err != nil {
		return copyPlan{}, err
	}
	insert.Relation.Schemaname, statement.Node = targetSchemaName, &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}
	planned, err := planner.Plan(names, statement, parameterTypes)
	if err != nil {
		return copyPlan{}, err
	} else if len(planned.ListLocks()) > 0 || planned.ChangesSettings {
		return copyPlan{}, sqlerror.Unsupported("a locking clause or set_config() in a query that reads the past")
	}
	writes := &cachedPlan{
		Statement: planned, path: path, target: stored, tableIDs: []keys.TableID{stored.ID},
		clockReadings: planned.Query.ListClockReadings(), vectorNodeCount: planned.Query.CountVectorNodes(),
	}
	var pastAccesses planner.Statement
	for _, access := range planned.Accesses {
		if access.Relation == names.target {
			writes.requirements = append(writes.requirements, requirement{relation: stored, privileges: access.Privileges})
		} else {
			pastAccesses.Accesses = append(pastAccesses.Accesses, access)
		}
	}
	reads := &cachedPlan{Statement: planned, requirements: listRequirements(&pastAccesses, past)}
	for _, dependency := range planned.Dependencies {
		if dependency.IsStored && dependency != names.target {
			reads.relations = append(reads.relations, past.Lookup(dependency.Schema, dependency.Name))
		}
	}
	return copyPlan{writes, reads}, nil
}

// authorizeSource checks a plan of x.source like a read at its timestamp, and returns the variant that the role may run.
func (x *execution) authorizeSource(planned *cachedPlan) (*cachedPlan, error) {
	past := *x
	past.snapshot = x.source.catalog
	return past.restrictPlan(planned), cmp.Or(past.requirePrivileges(planned.requirements...), x.checkCopiesComplete(planned, past.snapshot))
}

// getCopyPlan returns the plan of statement, an INSERT, with its query in x.source, if the role may run it.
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
	return planned.cachedPlan, x.checkTablesIntact(planned.cachedPlan)
}

// getSourcePlan is getPlan for a statement that reads x.source. For a CREATE TABLE AS it plans only the query.
func (x *execution) getSourcePlan() (*cachedPlan, error) {
	statement := x.prepared.statement
	if statement.query.GetInsertStmt() == nil {
		planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, x.source.catalog)
		if err != nil {
			return nil, err
		}
		return x.authorizeSource(planned)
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
	x.plan = planned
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
	if statement.query.GetInsertStmt() == nil {
		return s.engine.getPlan(ctx, statement, source.catalog, path)
	}
	planned, err := s.engine.planCopy(ctx, parser.Statement{Node: statement.query, Source: statement.Source}, statement.declaredTypes, source.catalog, present, path)
	return planned.cachedPlan, err
}
