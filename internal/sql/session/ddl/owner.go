package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func (e *Executor) alterOwner(statement *pg.AlterOwnerStmt) (err error) {
	var found *catalog.Relation
	switch statement.ObjectType {
	case pg.ObjectType_OBJECT_SCHEMA:
		found, err = e.lookupOwnedSchema(statement.Object.GetString_().Sval, false)
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		found, err = e.lookupOwned(convertNames(listObjectNames(statement.Object)), "type", false)
	default:
		err = sqlerror.Unsupported("ALTER %s", formatEnum(statement.ObjectType.String(), "OBJECT_"))
	}
	if err != nil {
		return err
	}
	return e.changeOwner(found, statement.Newowner)
}

// changeOwner gives relation and its sequences to a role that the session's role is a member of. Otherwise a view
// could gain the privileges of any role.
func (e *Executor) changeOwner(relation *catalog.Relation, name *pg.RoleSpec) error {
	owner, err := e.lookupRole(name)
	switch {
	case err != nil || owner.ID == relation.Owner:
		return err
	case !e.getPrivileges().HasRole(owner.ID):
		return sqlerror.New(sqlerror.InsufficientPrivilege, "must be member of role %q", owner.Name)
	case relation.Sequence != nil && relation.Sequence.OwnerID != 0:
		return sqlerror.Unsupported("changing the owner of a sequence that belongs to a table")
	}
	for _, owned := range append(e.listOwnedSequences(relation.ID), relation) {
		changed := *owned
		changed.Owner = owner.ID
		if err := e.Editor.Put(changed); err != nil {
			return err
		}
	}
	return nil
}

// listOwnedBy omits what is temporary, which ends with the role's sessions.
func (e *Executor) listOwnedBy(role *catalog.Role) []*catalog.Relation {
	return slices.DeleteFunc(e.Editor.Snapshot().ListObjects(), func(relation *catalog.Relation) bool { return relation.Owner != role.ID || relation.IsTemporary() })
}

func (e *Executor) reassignOwned(statement *pg.ReassignOwnedStmt) error {
	for _, name := range statement.Roles {
		role, err := e.lookupRole(name.GetRoleSpec())
		if err != nil {
			return err
		}
		for _, relation := range e.listOwnedBy(role) {
			if relation.Sequence != nil && relation.Sequence.OwnerID != 0 {
				continue
			}
			if err := e.changeOwner(relation, statement.Newrole); err != nil {
				return err
			}
		}
	}
	return nil
}
