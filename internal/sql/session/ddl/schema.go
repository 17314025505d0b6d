package ddl

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func (e *Executor) createSchema(ctx context.Context, statement *pg.CreateSchemaStmt) (err error) {
	if len(statement.SchemaElts) > 0 {
		return sqlerror.Unsupported("statements within CREATE SCHEMA")
	}
	owner := e.Editor.Snapshot().LookupRoleID(catalog.AdministratorID)
	if statement.Authrole != nil {
		if owner, err = e.lookupRole(statement.Authrole); err != nil {
			return err
		}
	}
	name := cmp.Or(statement.Schemaname, owner.Name)
	switch {
	case strings.HasPrefix(name, "pg_"):
		return sqlerror.New(sqlerror.ReservedName, "unacceptable schema name %q", name)
	case slices.Contains(systemSchemas, name) || e.Editor.Snapshot().LookupSchema(name) != nil:
		return e.skipOrFail(statement.IfNotExists, sqlerror.New(sqlerror.DuplicateSchema, "schema %q already exists", name))
	}
	return e.putNew(ctx, catalog.Relation{Name: name, Namespace: &catalog.Namespace{}, Owner: owner.ID})
}

// putNew stores definition under a new ID.
func (e *Executor) putNew(ctx context.Context, definition catalog.Relation) (err error) {
	if definition.ID, err = e.Editor.AllocateID(ctx); err != nil {
		return err
	}
	return e.Editor.Put(definition)
}

func (e *Executor) createTemporarySchema(ctx context.Context) error {
	if !e.getPrivileges().CanCreateTemporary {
		return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied to create temporary tables")
	}
	if e.Editor.Snapshot().LookupSchema(e.Path.TemporarySchema) != nil {
		return nil
	}
	return e.putNew(ctx, catalog.Relation{Name: e.Path.TemporarySchema, Namespace: new(e.ClaimTemporarySchema()), Owner: e.RoleID})
}

func (e *Executor) dropSchemas(ctx context.Context, statement *pg.DropStmt) error {
	for _, object := range statement.Objects {
		found, err := e.lookupOwnedSchema(object.GetString_().Sval, statement.MissingOk)
		switch {
		case found == nil:
		case found.Name == catalog.PublicSchema:
			err = sqlerror.Unsupported("dropping the schema public")
		case statement.Behavior != pg.DropBehavior_DROP_CASCADE && len(e.Editor.Snapshot().ListContents(found.Name)) > 0:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop schema %s because other objects depend on it", found.Name).
				WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
		default:
			err = e.DropSchema(ctx, found.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DropSchema drops the schema called name, if it exists, with its contents and all that depends on them.
func (e *Executor) DropSchema(ctx context.Context, name string) error {
	found := e.Editor.Snapshot().LookupSchema(name)
	if found == nil {
		return nil
	}
	if err := e.DropRelations(ctx, e.Editor.Snapshot().ListContents(name), true); err != nil {
		return err
	}
	return e.Editor.Drop(found)
}
