package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// systemSchemas hold only virtual tables.
var systemSchemas = []string{"pg_catalog", "information_schema", "tessel"}

// LookupRelation returns the relation of kindName ("table", "view" or "sequence"; any if empty) that name denotes.
func LookupRelation(snapshot *catalog.Snapshot, path catalog.SearchPath, name *pg.RangeVar, kindName string) (*catalog.Relation, error) {
	if err := checkQualifier(snapshot, path, name); err != nil {
		return nil, err
	}
	relation := path.Lookup(snapshot, name.Schemaname, name.Relname)
	if relation == nil || !relation.HasColumns() {
		return nil, sqlerror.New(sqlerror.UndefinedTable, "relation %q does not exist", schema.FormatName(name.Schemaname, name.Relname))
	}
	if kindName != "" && relation.GetKindName() != kindName {
		return nil, sqlerror.New(sqlerror.WrongObjectType, "%q is not a %s", name.Relname, kindName)
	}
	return relation, nil
}

func checkQualifier(snapshot *catalog.Snapshot, path catalog.SearchPath, name *pg.RangeVar) error {
	switch {
	case name.Catalogname != "":
		return sqlerror.Unsupported("a relation name qualified by a database")
	case name.Schemaname == "" || name.Schemaname == catalog.TemporaryAlias:
		return nil
	}
	_, err := lookupSchema(snapshot, path, name.Schemaname)
	return err
}

func lookupSchema(snapshot *catalog.Snapshot, path catalog.SearchPath, name string) (*catalog.Relation, error) {
	if slices.Contains(systemSchemas, name) {
		return nil, sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: schema %q is read-only", name)
	}
	if found := snapshot.LookupSchema(name); found != nil && path.CanSee(name) {
		return found, nil
	}
	return nil, sqlerror.New(sqlerror.InvalidSchemaName, "schema %q does not exist", name)
}

// convertNames returns the relation name in a list of up to three identifiers.
func convertNames(nodes []*pg.Node) *pg.RangeVar {
	names := append([]string{"", "", ""}, parser.ListNames(nodes)...)
	names = names[len(names)-3:]
	return &pg.RangeVar{Catalogname: names[0], Schemaname: names[1], Relname: names[2]}
}

// getPrivileges uses the transaction's catalog. The change commits only if that is still the current one.
func (e *Executor) getPrivileges() *catalog.Privileges {
	return e.Editor.Snapshot().ResolvePrivileges(e.RoleID)
}

// NewOwnerError returns the error for a role that does not own relation.
func NewOwnerError(relation *catalog.Relation) error {
	return sqlerror.New(sqlerror.InsufficientPrivilege, "must be owner of %s %s", relation.GetKindName(), relation.Name)
}

func (e *Executor) requireOwner(relation *catalog.Relation) error {
	if !e.getPrivileges().HasRole(relation.Owner) {
		return NewOwnerError(relation)
	}
	return nil
}

func (e *Executor) requireSuperuser(action string) error {
	if !e.getPrivileges().IsSuperuser {
		return sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied: only a superuser can %s", action)
	}
	return nil
}

// lookupOwned is LookupRelation for a relation that the role owns. With isOptional, a missing one yields a notice and nil.
func (e *Executor) lookupOwned(name *pg.RangeVar, kindName string, isOptional bool) (*catalog.Relation, error) {
	relation, err := LookupRelation(e.Editor.Snapshot(), e.Path, name, kindName)
	return e.checkOwned(relation, err, isOptional)
}

// lookupOwnedSchema is lookupOwned for a schema.
func (e *Executor) lookupOwnedSchema(name string, isOptional bool) (*catalog.Relation, error) {
	if catalog.IsTemporarySchema(name) {
		return nil, sqlerror.Unsupported("changing a temporary schema")
	}
	found, err := lookupSchema(e.Editor.Snapshot(), e.Path, name)
	return e.checkOwned(found, err, isOptional)
}

func (e *Executor) checkOwned(relation *catalog.Relation, lookupErr error, isOptional bool) (*catalog.Relation, error) {
	if code := sqlerror.GetCode(lookupErr); code == sqlerror.UndefinedTable || code == sqlerror.UndefinedObject || code == sqlerror.InvalidSchemaName {
		return nil, e.skipOrFail(isOptional, sqlerror.From(lookupErr))
	} else if lookupErr != nil {
		return nil, lookupErr
	}
	if err := e.requireOwner(relation); err != nil {
		return nil, err
	}
	return relation, nil
}

// chooseSchema returns the schema in which the role creates the relation called name. It creates the temporary schema.
func (e *Executor) chooseSchema(ctx context.Context, name *pg.RangeVar) (string, error) {
	snapshot, schemaName := e.Editor.Snapshot(), name.Schemaname
	if schemaName == "" && name.Relpersistence != "t" && e.Path.FindCurrentSchema(snapshot) == e.Path.TemporarySchema {
		schemaName = catalog.TemporaryAlias
	}
	isInTemporarySchema := schemaName == catalog.TemporaryAlias || schemaName == e.Path.TemporarySchema
	switch err := checkQualifier(snapshot, e.Path, name); {
	case err != nil:
		return "", err
	case name.Relpersistence == "u":
		return "", sqlerror.Unsupported("UNLOGGED")
	case isInTemporarySchema || name.Relpersistence == "t" && schemaName == "":
		return e.Path.TemporarySchema, e.createTemporarySchema(ctx)
	case name.Relpersistence == "t":
		return "", sqlerror.New(sqlerror.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
	case schemaName == "":
		if schemaName = e.Path.FindCurrentSchema(snapshot); schemaName == "" {
			return "", sqlerror.New(sqlerror.InvalidSchemaName, "no schema has been selected to create in")
		}
	}
	if !e.getPrivileges().Get(snapshot.LookupSchema(schemaName).ID).Contains(privilege.Create) {
		return "", sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied for schema %s", schemaName)
	}
	return schemaName, nil
}

// beginRelation returns the names and the owner of a relation that is to be created, or nil.
func (e *Executor) beginRelation(ctx context.Context, name *pg.RangeVar, ifNotExists bool) (*catalog.Relation, error) {
	schemaName, err := e.chooseSchema(ctx, name)
	if err != nil {
		return nil, err
	}
	if isFree, err := e.checkNewName(schemaName, name.Relname, ifNotExists); !isFree {
		return nil, err
	}
	return &catalog.Relation{Schema: schemaName, Name: name.Relname, Owner: e.chooseOwner(schemaName)}, nil
}

// chooseOwner returns the owner of a new object in a schema. What a superuser creates outlasts that role and its powers.
func (e *Executor) chooseOwner(schemaName string) catalog.RoleID {
	if e.getPrivileges().IsSuperuser && !catalog.IsTemporarySchema(schemaName) {
		return catalog.AdministratorID
	}
	return e.RoleID
}

// checkNewName reports whether a relation or an index called name is to be created.
func (e *Executor) checkNewName(schemaName, name string, ifNotExists bool) (isFree bool, err error) {
	if !e.Editor.Snapshot().HasName(schemaName, name) {
		return true, nil
	}
	return false, e.skipOrFail(ifNotExists, sqlerror.New(sqlerror.DuplicateTable, "relation %q already exists", name))
}
