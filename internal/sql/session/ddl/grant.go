package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// GetAllPrivileges returns the privileges that apply to relation.
func GetAllPrivileges(relation *catalog.Relation) privilege.Set {
	switch {
	case relation.Sequence != nil:
		return privilege.AllOnSequence
	case relation.Namespace != nil:
		return privilege.AllOnSchema
	default:
		return privilege.AllOnTable
	}
}

func formatGrantCommand(isGrant bool) string {
	if isGrant {
		return "GRANT"
	}
	return "REVOKE"
}

// grantPrivileges runs a GRANT or REVOKE of privileges.
func (e *Executor) grantPrivileges(statement *pg.GrantStmt) error {
	if statement.GrantOption || statement.Grantor != nil {
		return sqlerror.Unsupported("GRANT OPTION or GRANTED BY")
	}
	relations, err := e.listGrantTargets(statement)
	if err != nil {
		return err
	}
	changes := map[keys.TableID]privilege.Set{}
	for _, relation := range relations {
		if changes[relation.ID], err = parsePrivileges(statement.Privileges, relation); err != nil {
			return err
		}
		if !statement.IsGrant && relation.Namespace != nil && relation.Name == catalog.PublicSchema && changes[relation.ID].Contains(privilege.Usage) {
			return sqlerror.Unsupported("revoking USAGE on the schema public")
		}
	}
	changesTemporary, err := e.checkDatabaseGrant(statement)
	if err != nil {
		return err
	}
	for _, name := range statement.Grantees {
		role := e.Editor.Snapshot().LookupRoleID(catalog.PublicID)
		if name.GetRoleSpec().Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC {
			if role, err = e.lookupRole(name.GetRoleSpec()); err != nil {
				return err
			}
		}
		if err := e.changeOwnerPrivileges(role.ID, relations, changes, statement.IsGrant); err != nil {
			return err
		}
		changed := role.WithChangedGrants(changes, statement.IsGrant)
		if changesTemporary {
			changed.TemporaryGrant = new(statement.IsGrant)
		}
		if err := e.Editor.PutRole(changed); err != nil {
			return err
		}
	}
	return nil
}

// changeOwnerPrivileges applies changes to those of relations that the role with the ID roleID owns.
func (e *Executor) changeOwnerPrivileges(roleID catalog.RoleID, relations []*catalog.Relation, changes map[keys.TableID]privilege.Set, isGrant bool) error {
	for _, relation := range relations {
		changed := *e.Editor.Snapshot().LookupID(relation.ID)
		if changed.RevokedFromOwner |= changes[relation.ID]; isGrant {
			changed.RevokedFromOwner &^= changes[relation.ID]
		}
		if relation.Owner == roleID && changed.RevokedFromOwner != relation.RevokedFromOwner {
			if err := e.Editor.Put(changed); err != nil {
				return err
			}
		}
	}
	return nil
}

// parsePrivileges returns all privileges on relation if names is empty.
func parsePrivileges(names []*pg.Node, relation *catalog.Relation) (privileges privilege.Set, err error) {
	if len(names) == 0 {
		return GetAllPrivileges(relation), nil
	}
	for _, node := range names {
		name := node.GetAccessPriv()
		parsed := privilege.Parse(name.PrivName)
		switch {
		case len(name.Cols) > 0:
			return 0, sqlerror.Unsupported("a privilege on columns").WithHint("Grant SELECT on a view of these columns.")
		case parsed&GetAllPrivileges(relation) == 0:
			return 0, sqlerror.New(sqlerror.InvalidGrantOperation, "invalid privilege type %s for %s", strings.ToUpper(name.PrivName), relation.GetKindName())
		}
		privileges |= parsed
	}
	return privileges, nil
}

// listGrantTargets returns the relations and schemas of statement, if the role owns them all.
func (e *Executor) listGrantTargets(statement *pg.GrantStmt) (relations []*catalog.Relation, err error) {
	snapshot, isOnSequences := e.Editor.Snapshot(), statement.Objtype == pg.ObjectType_OBJECT_SEQUENCE
	for _, node := range statement.Objects {
		var found *catalog.Relation
		switch {
		case statement.Objtype == pg.ObjectType_OBJECT_DATABASE:
		case statement.Objtype == pg.ObjectType_OBJECT_SCHEMA:
			found, err = e.lookupOwnedSchema(node.GetString_().Sval, false)
		case statement.Objtype != pg.ObjectType_OBJECT_TABLE && !isOnSequences:
			err = sqlerror.Unsupported("%s on a %s", formatGrantCommand(statement.IsGrant), formatEnum(statement.Objtype.String(), "OBJECT_"))
		case statement.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA:
			_, err = lookupSchema(snapshot, e.Path, node.GetString_().Sval)
			relations = append(relations, slices.DeleteFunc(snapshot.ListRelations(), func(relation *catalog.Relation) bool {
				return (relation.Sequence != nil) != isOnSequences || relation.Schema != node.GetString_().Sval
			})...)
		case isOnSequences:
			found, err = e.lookupOwned(node.GetRangeVar(), "sequence", false)
		default:
			found, err = e.lookupOwned(node.GetRangeVar(), "", false)
		}
		if err != nil {
			return nil, err
		}
		if found != nil {
			relations = append(relations, found)
		}
	}
	privileges := e.getPrivileges()
	if index := slices.IndexFunc(relations, func(relation *catalog.Relation) bool { return !privileges.HasRole(relation.Owner) }); index >= 0 {
		return nil, NewOwnerError(relations[index])
	}
	return relations, nil
}

// checkDatabaseGrant accepts TEMPORARY on the database, and a grant of CONNECT, which every role has.
func (e *Executor) checkDatabaseGrant(statement *pg.GrantStmt) (changesTemporary bool, err error) {
	if statement.Objtype != pg.ObjectType_OBJECT_DATABASE {
		return false, nil
	}
	isSupported := len(statement.Privileges) > 0
	for _, node := range statement.Privileges {
		name := node.GetAccessPriv().PrivName
		isTemporary := name == "temp" || name == "temporary"
		changesTemporary, isSupported = changesTemporary || isTemporary, isSupported && (isTemporary || name == "connect" && statement.IsGrant)
	}
	if !isSupported {
		return false, sqlerror.Unsupported("this %s on a DATABASE", formatGrantCommand(statement.IsGrant))
	}
	return changesTemporary, e.requireSuperuser("change the privileges on the database")
}
