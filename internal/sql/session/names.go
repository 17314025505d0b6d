package session

import (
	"context"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/system"
)

func (s *Session) getSearchPath(values *settings.Values) catalog.SearchPath {
	return catalog.SearchPath{Schemas: values.SearchPath, User: values.User, TemporarySchema: s.temporarySchema}
}

// SearchPath implements system.State.
func (x *execution) SearchPath() catalog.SearchPath { return x.session.getSearchPath(x.settings) }

// Names implements system.State.
func (x *execution) Names() planner.Catalog {
	return x.session.engine.newNameResolver(x.ctx, x.snapshot, x.SearchPath())
}

// nameResolver implements planner.Catalog.
type nameResolver struct {
	ctx         context.Context
	engine      *Engine
	getSnapshot func() *catalog.Snapshot
	path        catalog.SearchPath
	// earlierSnapshot, if not nil, resolves unqualified names, which a table that was just created must not take over.
	earlierSnapshot *catalog.Snapshot
}

func (e *Engine) newNameResolver(ctx context.Context, snapshot *catalog.Snapshot, path catalog.SearchPath) *nameResolver {
	return &nameResolver{ctx: ctx, engine: e, getSnapshot: func() *catalog.Snapshot { return snapshot }, path: path}
}

func (r *nameResolver) GetFunctions() map[string][]*expr.Function {
	return r.engine.registry.Functions()
}

func (r *nameResolver) lookupStored(schemaName, name string) *catalog.Relation {
	if r.earlierSnapshot != nil && schemaName == "" {
		return r.path.Lookup(r.earlierSnapshot, schemaName, name)
	}
	return r.path.Lookup(r.getSnapshot(), schemaName, name)
}

func (r *nameResolver) LookupType(schemaName, name string) (*schema.UserType, string) {
	if stored := r.lookupStored(schemaName, name); stored != nil {
		return stored.UserType, stored.Schema
	}
	return nil, ""
}

func (r *nameResolver) LookupRelation(schemaName, name string) (*planner.Relation, error) {
	if table := r.engine.registry.LookupTable(schemaName, name); table != nil {
		return &table.Relation, nil
	}
	stored := r.lookupStored(schemaName, name)
	if stored == nil {
		return nil, nil
	}
	relation := &planner.Relation{Schema: stored.Schema, Name: name, IsStored: true, Table: stored.Table}
	switch {
	case stored.Table != nil:
		estimate := r.engine.config.Catalog.GetEstimate(r.ctx, stored.Table)
		relation.RowCount, relation.Statistics = estimate.RowCount, estimate.Statistics
	case stored.View != nil:
		relation.ViewQuery = stored.View.Query
		for _, column := range stored.View.Columns {
			relation.Columns = append(relation.Columns, planner.Column{Name: column.Name, Type: column.Type})
		}
	case stored.Sequence != nil:
		relation.Columns = system.SequenceColumns
	default:
		return nil, nil
	}
	return relation, nil
}
