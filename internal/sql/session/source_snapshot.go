package session

import (
	"context"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The query of a CREATE TABLE AS or an INSERT may read a named snapshot, while its table is written in the present.

// sourceSnapshot is such a snapshot.
type sourceSnapshot struct {
	readTS      protocol.Timestamp
	definitions *catalog.Snapshot
}

// getSourceName returns the name of the snapshot that the query of statement reads, or "".
func getSourceName(statement *statement, values *settings.Values) (string, error) {
	create := statement.Node.GetCreateTableAsStmt()
	options := create.GetInto().GetOptions()
	if index := slices.IndexFunc(options, parser.IsSnapshotOption); index >= 0 {
		name := options[index].GetDefElem().Arg.GetString_().GetSval()
		if name == "" || slices.ContainsFunc(options[index+1:], parser.IsSnapshotOption) {
			return "", sqlerror.New(sqlerror.InvalidParameterValue, `parameter "snapshot" must be specified once, with a string constant`)
		}
		return name, nil
	}
	if values.SourceSnapshot == "" || (create == nil && statement.query.GetInsertStmt().GetSelectStmt() == nil) {
		return "", nil
	} else if create == nil && !statement.isData() {
		return "", sqlerror.Unsupported("an INSERT within another statement while %s is set", settings.SourceSnapshot)
	}
	return values.SourceSnapshot, nil
}

// findSourceSnapshot returns nil for a statement that reads none.
func (e *Engine) findSourceSnapshot(ctx context.Context, statement *statement, values *settings.Values) (*sourceSnapshot, error) {
	name, err := getSourceName(statement, values)
	if name == "" {
		return nil, err
	}
	snapshot, err := e.config.FindSnapshot(ctx, name)
	if err != nil {
		return nil, err
	}
	source := &sourceSnapshot{readTS: protocol.Timestamp(snapshot.Timestamp)}
	source.definitions, err = e.config.Catalog.GetSnapshot(ctx, source.readTS)
	return source, err
}

// getSourcePlan is getPlan for any statement. If that reads a named snapshot, it sets x.source, which closeSource releases.
func (x *execution) getSourcePlan() (*cachedPlan, error) {
	statement := x.prepared.statement
	source, err := x.session.engine.findSourceSnapshot(x.ctx, statement, x.settings)
	if err != nil {
		return nil, err
	} else if source == nil {
		return x.getPlan()
	}
	if err := x.openSource(source); err != nil {
		return nil, err
	}
	if insert := statement.Node.GetInsertStmt(); insert != nil {
		return x.planSourceInsert(insert, x.prepared.ParameterTypes)
	}
	planned, err := x.session.getPreparedPlan(x.ctx, x.prepared, source.definitions, x.SearchPath())
	if err != nil {
		return nil, err
	}
	return planned, x.source.requirePrivileges(planned.requirements...)
}

func (x *execution) openSource(snapshot *sourceSnapshot) error {
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	values, err := x.settings.With(settings.ReadTimestamp, strconv.FormatUint(uint64(snapshot.readTS), 10))
	if err != nil {
		return err
	}
	rows, err := x.Cluster().Transactions.BeginAt(snapshot.readTS)
	if err != nil {
		return err
	}
	// The environment stays that of x, whose sequences supply the defaults.
	source := *x
	source.settings, source.snapshot, source.pinned = values, snapshot.definitions, &pinnedSnapshot{rows: rows, catalog: snapshot.definitions}
	source.plannedPath, rows.ReplicaRead = x.SearchPath(), values.ReplicaRead
	x.source = &source
	return nil
}

func (x *execution) closeSource() {
	if x.source != nil {
		x.source.pinned.rows.Close()
		x.source = nil
	}
}

// targetSchemaName cannot occur in SQL text. So the target of a copy may have the name of one of its sources.
const targetSchemaName = "\x00"

// copyResolver resolves names in a named snapshot, except the table that is written and what its defaults may use.
type copyResolver struct {
	planner.Catalog
	present planner.Catalog
	target  *planner.Relation
}

func (r copyResolver) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	if schemaName == targetSchemaName {
		return r.target, nil
	}
	return r.Catalog.LookupRelation(schemaName, name)
}

func (r copyResolver) LookupType(schemaName, name string) (*schema.UserType, string) {
	if userType, foundSchema := r.Catalog.LookupType(schemaName, name); userType != nil {
		return userType, foundSchema
	}
	return r.present.LookupType(schemaName, name)
}

// planInsertFrom plans insert, whose text is source, with its table in present and its query in past.
func (e *Engine) planInsertFrom(
	ctx context.Context, past, present *catalog.Snapshot, path catalog.SearchPath, insert *pg.InsertStmt, source string, parameterTypes []types.Type,
) (planned *cachedPlan, targetRequirements []requirement, err error) {
	stored, err := ddl.LookupRelation(present, path, insert.Relation, "table")
	if err != nil {
		return nil, nil, err
	}
	names := copyResolver{Catalog: e.newNameResolver(ctx, past, path), present: e.newNameResolver(ctx, present, path)}
	if names.target, err = names.present.LookupRelation(stored.Schema, stored.Name); err != nil {
		return nil, nil, err
	}
	insert = proto.CloneOf(insert)
	insert.Relation.Schemaname = targetSchemaName
	statement, err := planner.Plan(names, parser.Statement{Node: &pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}}, Source: source}, parameterTypes)
	if err != nil {
		return nil, nil, err
	} else if len(statement.ListLocks()) > 0 {
		return nil, nil, sqlerror.Unsupported("a locking clause in a query of a named snapshot")
	}
	var reads planner.Statement
	for _, access := range statement.Accesses {
		if access.Relation == names.target {
			targetRequirements = append(targetRequirements, requirement{relation: stored, privileges: access.Privileges})
		} else {
			reads.Accesses = append(reads.Accesses, access)
		}
	}
	return &cachedPlan{Statement: statement, snapshot: present, target: stored, requirements: listRequirements(&reads, past)}, targetRequirements, nil
}

// planSourceInsert returns the plan of insert with its query in x.source, if the role may run it.
func (x *execution) planSourceInsert(insert *pg.InsertStmt, parameterTypes []types.Type) (*cachedPlan, error) {
	planned, targetRequirements, err := x.session.engine.planInsertFrom(
		x.ctx, x.source.snapshot, x.snapshot, x.SearchPath(), insert, x.prepared.statement.Source, parameterTypes)
	if err != nil {
		return nil, err
	}
	if count := len(planned.ParameterTypes); count > len(x.parameters) {
		return nil, sqlerror.New(sqlerror.UndefinedParameter, "there is no parameter $%d", count)
	}
	if x.prepared.statement.isData() {
		if err := x.checkColumns(planned.Columns); err != nil {
			return nil, err
		}
	}
	if err := x.requirePrivileges(targetRequirements...); err != nil {
		return nil, err
	}
	if planned.Restricted != nil && !x.privileges.IsSuperuser {
		planned.Statement, planned.isRestricted = planned.Restricted, true
	}
	return planned, x.source.requirePrivileges(planned.requirements...)
}

// planForDescription returns the plan of a statement that is being prepared.
func (s *Session) planForDescription(ctx context.Context, statement *statement) (*cachedPlan, error) {
	source, err := s.engine.findSourceSnapshot(ctx, statement, s.settings)
	if err != nil {
		return nil, err
	}
	insert, path := statement.Node.GetInsertStmt(), s.getSearchPath(s.settings)
	if source != nil && insert == nil {
		return s.engine.getPlan(ctx, statement, source.definitions, path)
	}
	present, err := s.getCatalogForPrepare(ctx)
	if err != nil {
		return nil, err
	} else if source == nil {
		return s.engine.getPlan(ctx, statement, present, path)
	}
	planned, _, err := s.engine.planInsertFrom(ctx, source.definitions, present, path, insert, statement.Source, statement.declaredTypes)
	return planned, err
}
