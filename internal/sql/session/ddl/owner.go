package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

func (e *Executor) alterOwner(statement *pg.AlterOwnerStmt) (err error) {
	var found *catalog.Relation
	switch statement.ObjectType {
	case pg.ObjectType_OBJECT_SCHEMA:
		found, err = e.lookupOwnedSchema(statement.Object.GetString_().Sval, false)
	case pg.ObjectType_OBJECT_PUBLICATION:
		found, err = e.lookupOwnedPublication(statement.Object.GetString_().Sval, false)
	case pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN:
		found, err = e.lookupOwnedType(statement.Object.GetList().GetItems(), statement.ObjectType, false)
	default:
		err = sqlerror.Unsupported("ALTER %s", formatEnum(statement.ObjectType.String(), "OBJECT_"))
	}
	if err != nil {
		return err
	}
	return e.changeOwner(found, statement.Newowner)
}

// changeRelationOwner runs OWNER TO of statement. ALTER TABLE accepts any kind of relation.
func (e *Executor) changeRelationOwner(statement *pg.AlterTableStmt, owner *pg.RoleSpec) error {
	kindName := strings.ToLower(formatEnum(statement.Objtype.String(), "OBJECT_"))
	if !slices.Contains([]string{"table", "view", "sequence"}, kindName) {
		return sqlerror.Unsupported("ALTER %s", strings.ToUpper(kindName))
	}
	relation, err := e.lookupOwned(statement.Relation, strings.TrimPrefix(kindName, "table"), statement.MissingOk)
	if relation == nil {
		return err
	}
	return e.changeOwner(relation, owner)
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
