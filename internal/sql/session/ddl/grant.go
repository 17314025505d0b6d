package ddl

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// GetAllPrivileges returns the privileges that apply to relation.
func GetAllPrivileges(relation *catalog.Relation) privilege.Set {
	if relation.Sequence != nil {
		return privilege.AllOnSequence
	}
	return privilege.AllOnTable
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
	}
	for _, name := range statement.Grantees {
		role := e.Editor.Snapshot().LookupRoleID(catalog.PublicID)
		if name.GetRoleSpec().Roletype != pg.RoleSpecType_ROLESPEC_PUBLIC {
			if role, err = e.lookupRole(name.GetRoleSpec()); err != nil {
				return err
			}
		}
		if err := e.Editor.PutRole(changeGrants(*role, changes, statement.IsGrant)); err != nil {
			return err
		}
	}
	return nil
}

func changeGrants(role catalog.Role, changes map[keys.TableID]privilege.Set, isGrant bool) catalog.Role {
	grants := map[keys.TableID]privilege.Set{}
	maps.Copy(grants, role.Grants)
	for id, changed := range changes {
		if grants[id] &^= changed; isGrant {
			grants[id] |= changed
		}
	}
	role.Grants = grants
	return role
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

func (e *Executor) listGrantTargets(statement *pg.GrantStmt) (relations []*catalog.Relation, err error) {
	snapshot, isOnSequences := e.Editor.Snapshot(), statement.Objtype == pg.ObjectType_OBJECT_SEQUENCE
	if !isOnSequences && statement.Objtype != pg.ObjectType_OBJECT_TABLE {
		return nil, checkImplicitGrant(statement)
	}
	if statement.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		return slices.DeleteFunc(snapshot.ListRelations(), func(relation *catalog.Relation) bool {
			return (relation.Sequence != nil) != isOnSequences
		}), checkSchemaNames(statement.Objects)
	}
	for _, node := range statement.Objects {
		name, kindName := node.GetRangeVar(), "sequence"
		if found := snapshot.Lookup(name.Relname); found != nil && !isOnSequences {
			kindName = found.GetKindName()
		}
		relation, err := LookupRelation(snapshot, name, kindName)
		if err != nil {
			return nil, err
		}
		relations = append(relations, relation)
	}
	return relations, nil
}

func checkSchemaNames(names []*pg.Node) error {
	for _, name := range parser.ListNames(names) {
		if err := checkSchema(&pg.RangeVar{Schemaname: name}); err != nil {
			return err
		}
	}
	return nil
}

// checkImplicitGrant accepts the grants of what every role has: USAGE on the schema and CONNECT on the database.
func checkImplicitGrant(statement *pg.GrantStmt) error {
	if statement.IsGrant && len(statement.Privileges) == 1 {
		switch name := statement.Privileges[0].GetAccessPriv().PrivName; {
		case statement.Objtype == pg.ObjectType_OBJECT_SCHEMA && name == "usage":
			return checkSchemaNames(statement.Objects)
		case statement.Objtype == pg.ObjectType_OBJECT_DATABASE && name == "connect":
			return nil
		}
	}
	return sqlerror.Unsupported("this %s on a %s", formatGrantCommand(statement.IsGrant), formatEnum(statement.Objtype.String(), "OBJECT_"))
}
