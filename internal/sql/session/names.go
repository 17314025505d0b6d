package session

import (
	"context"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
)

// storedPath lets stored SQL name the temporary relations of any session.
var storedPath = catalog.SearchPath{SeesOtherSessions: true}

func (s *Session) getSearchPath(values *settings.Values) catalog.SearchPath {
	return catalog.SearchPath{Schemas: values.SearchPath, User: values.User, TemporarySchema: s.temporarySchema}
}

// SearchPath implements system.State.
func (x *execution) SearchPath() catalog.SearchPath { return x.session.getSearchPath(x.settings) }

// Names implements system.State.
func (x *execution) Names() planner.Catalog {
	return x.session.engine.newStoredResolver(x.ctx, x.snapshot)
}

// SessionNames implements system.State.
func (x *execution) SessionNames() planner.Catalog {
	return x.session.engine.newNameResolver(x.ctx, x.snapshot, x.SearchPath())
}

// nameLookup is a name with the relation that it has denoted, or nil.
type nameLookup struct {
	schemaName, name string
	found            *catalog.Relation
}

// isValidFor reports whether the names of the plan denote the same relations in path. snapshot is that of the plan.
func (p *cachedPlan) isValidFor(snapshot *catalog.Snapshot, path catalog.SearchPath) bool {
	return !slices.ContainsFunc(p.lookups, func(lookup nameLookup) bool {
		return path.Lookup(snapshot, lookup.schemaName, lookup.name) != lookup.found
	})
}

// newPlanningResolver returns a resolver that charges the planner's memory, which the caller must clear.
func (e *Engine) newPlanningResolver(ctx context.Context, snapshot *catalog.Snapshot, path catalog.SearchPath) *nameResolver {
	names := e.newNameResolver(ctx, snapshot, path)
	names.memory.Pool = e.config.Memory
	return names
}

// nameResolver implements planner.Catalog.
type nameResolver struct {
	// hasVolatileSettings is set for a statement that calls set_config.
	hasVolatileSettings bool
	// isSource is set for the earlier catalog in which the query of an INSERT is planned.
	isSource bool

	ctx         context.Context
	engine      *Engine
	getSnapshot func() *catalog.Snapshot
	path        catalog.SearchPath
	// lookups has the distinct look-ups of stored relations so far.
	lookups []nameLookup
	// memory has what planning takes beyond the estimate of the statement's text.
	memory admission.MemoryAccount
	// statisticsBytes is the memory of the statistics of the relations so far.
	statisticsBytes int64
}

// Report implements types.Monitor.
func (r *nameResolver) Report(growth int64) error {
	if err := r.memory.Add(growth); err != nil {
		return err
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	return nil
}

func (e *Engine) newNameResolver(ctx context.Context, snapshot *catalog.Snapshot, path catalog.SearchPath) *nameResolver {
	return &nameResolver{ctx: ctx, engine: e, getSnapshot: func() *catalog.Snapshot { return snapshot }, path: path}
}

// newStoredResolver returns a resolver for stored SQL, whose names need no search path.
func (e *Engine) newStoredResolver(ctx context.Context, snapshot *catalog.Snapshot) planner.Catalog {
	return e.newNameResolver(ctx, snapshot, storedPath)
}

func (r *nameResolver) GetFunctions() map[string][]*expr.Function {
	if r.hasVolatileSettings {
		return r.engine.registry.GetFunctionsWithVolatileSettings()
	}
	return r.engine.registry.Functions()
}

func (r *nameResolver) lookupStored(schemaName, name string) *catalog.Relation {
	stored := r.path.Lookup(r.getSnapshot(), schemaName, name)
	if lookup := (nameLookup{schemaName, name, stored}); !slices.Contains(r.lookups, lookup) {
		r.lookups = append(r.lookups, lookup)
	}
	return stored
}

// LookupType implements planner.TypeCatalog.
func (r *nameResolver) LookupType(schemaName, name string) *schema.UserType {
	if stored := r.lookupStored(schemaName, name); stored != nil {
		return stored.UserType
	}
	return nil
}

// FindOwnedSequence implements planner.SequenceCatalog.
func (r *nameResolver) FindOwnedSequence(schemaName, tableName, columnName string) string {
	if table := r.lookupStored(schemaName, tableName); table != nil && table.Table != nil {
		if sequence := r.getSnapshot().FindOwnedSequence(table, columnName); sequence != nil {
			return sequence.Name
		}
	}
	return ""
}

// HasUserTypes implements planner.TypeCatalog.
func (r *nameResolver) HasUserTypes() bool { return len(r.getSnapshot().ListUserTypes()) > 0 }

func (r *nameResolver) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	if table := r.engine.registry.LookupTable(schemaName, name); table != nil {
		return &table.Relation, nil
	}
	stored := r.lookupStored(schemaName, name)
	if stored == nil || !stored.HasColumns() {
		return nil, nil
	}
	relation := &planner.Relation{Schema: stored.Schema, Name: name, OID: system.GetRelationOID(stored), IsStored: true, IsInSource: r.isSource, Table: stored.Table}
	switch {
	case stored.Table != nil:
		if partitioned := r.getSnapshot().GetPartitioned(stored); partitioned != nil {
			relation.Table, relation.Partitions = partitioned.Table, partitioned.Set
		}
		relation.NewIndexIDs = r.getSnapshot().ListNewUniqueIndexes(stored)
		estimate := r.engine.config.Catalog.Estimator.GetEstimate(r.ctx, stored.Table, &r.statisticsBytes)
		relation.RowCount, relation.Statistics = estimate.RowCount, estimate.Statistics
	case stored.View != nil:
		relation.ViewQuery = stored.View.Query
		for _, column := range stored.View.Columns {
			relation.Columns = append(relation.Columns, planner.Column{Name: column.Name, Type: column.Type})
		}
	default:
		relation.Columns = system.SequenceColumns
	}
	return relation, nil
}
