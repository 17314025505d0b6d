package system

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func getRoleName(state State, id catalog.RoleID) string {
	if role := state.Snapshot().LookupRoleID(id); role != nil {
		return role.Name
	}
	return "unknown (OID=" + strconv.Itoa(int(id)) + ")"
}

func defineRoleTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_roles", `rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool=f,
			rolcanlogin bool, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, rolvaliduntil timestamptz,
			rolbypassrls bool=f, rolconfig _text, oid oid`, listRoles),
		defineTable(catalogSchema, "pg_db_role_setting", `setdatabase oid=0, setrole oid, setconfig _text`, listRoleSettings),
		defineTable(catalogSchema, "pg_user", `usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f,
			usebypassrls bool=f, passwd text=********, valuntil timestamptz, useconfig _text`, listUsers),
		defineTable(catalogSchema, "pg_auth_members", `roleid oid, member oid, grantor oid=10, admin_option bool=f`, listMemberships),
	}
}

func listRoles(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		if role.ID != catalog.PublicID {
			described := row{"oid": int64(role.ID), "rolname": role.Name, "rolcanlogin": role.CanLogin, "rolsuper": role.IsSuperuser, "rolreplication": role.IsReplication, "rolconfig": formatSettings(role)}
			if role.ConnectionLimit != nil {
				described["rolconnlimit"] = int64(*role.ConnectionLimit)
			}
			rows = append(rows, described)
		}
	}
	return rows, nil
}

func listUsers(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		if role.CanLogin {
			rows = append(rows, row{"usesysid": int64(role.ID), "usename": role.Name, "usesuper": role.IsSuperuser, "userepl": role.IsReplication, "useconfig": formatSettings(role)})
		}
	}
	return rows, nil
}

func listMemberships(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		for _, groupID := range role.MemberOf {
			if state.Snapshot().LookupRoleID(groupID) != nil {
				rows = append(rows, row{"roleid": int64(groupID), "member": int64(role.ID)})
			}
		}
	}
	return rows, nil
}

// formatAccessList returns the access control list of relation, which may be nil. It is NULL without grants.
func formatAccessList(state State, relation *catalog.Relation) types.Datum {
	if relation == nil {
		return types.Null
	}
	var entries []types.Datum
	for _, role := range state.Snapshot().ListRoles() {
		granted := role.Grants[relation.ID]
		if role.ID == catalog.PublicID && relation.Namespace != nil && relation.Name == catalog.PublicSchema {
			granted |= privilege.Usage
		}
		if granted != 0 && role.ID != relation.Owner {
			entries = append(entries, formatAccessEntry(state, role.ID, granted, relation.Owner))
		}
	}
	if len(entries) == 0 && relation.RevokedFromOwner == 0 {
		return types.Null
	}
	owned := ddl.GetAllPrivileges(relation) &^ relation.RevokedFromOwner
	if owner := state.Snapshot().LookupRoleID(relation.Owner); owner != nil {
		owned |= owner.Grants[relation.ID]
	}
	if owned != 0 {
		entries = slices.Insert(entries, 0, formatAccessEntry(state, relation.Owner, owned, relation.Owner))
	}
	return types.NewArray(entries)
}

func formatAccessEntry(state State, grantee catalog.RoleID, granted privilege.Set, grantor catalog.RoleID) types.Datum {
	formatRole := func(id catalog.RoleID) string {
		switch name := getRoleName(state, id); {
		case id == catalog.PublicID:
			return ""
		case strings.ContainsFunc(name, func(character rune) bool {
			return !unicode.In(character, unicode.Letter, unicode.Digit) && character != '_'
		}):
			return expr.QuoteIdentifier(name)
		default:
			return name
		}
	}
	return types.NewString(formatRole(grantee) + "=" + granted.FormatLetters() + "/" + formatRole(grantor))
}

// privilegeTest reports whether role has the privilege called name, in lower case, on object, by the grants of roles.
type privilegeTest func(state State, roles *catalog.Snapshot, role *catalog.Role, object types.Datum, name string) (bool, error)

// checkUnrevoked runs the test on the statement's catalog and, unless the session's role is a superuser, also on the
// current one. A view may hide rows by the result, which no old snapshot may keep true after a revocation.
func (test privilegeTest) checkUnrevoked(state State, role *catalog.Role, object types.Datum, name string) (bool, error) {
	if isHeld, err := test(state, state.Snapshot(), role, object, name); err != nil || !isHeld || state.IsSuperuser() {
		return isHeld, err
	}
	// The statement's catalog is the present one, and a later grant must not reveal the rows of the past.
	if source := state.SourceCatalog(); source != nil {
		if source.LookupRoleID(role.ID) == nil {
			return false, nil
		} else if isHeld, err := test(state, source, source.LookupRoleID(role.ID), object, name); !isHeld {
			return false, err
		}
	}
	current, err := state.Cluster().Catalog.GetCurrentSnapshot(state.Context())
	if err != nil || current.LookupRoleID(role.ID) == nil {
		return false, err
	}
	return test(state, current, current.LookupRoleID(role.ID), object, name)
}

func defineRoleFunctions() []*expr.Function {
	var functions []*expr.Function
	for _, name := range []string{"has_table_privilege", "has_sequence_privilege", "has_any_column_privilege"} {
		functions = slices.Concat(functions,
			definePrivilegeFunctions(name, "text", hasNamedRelationPrivilege), definePrivilegeFunctions(name, "oid", hasRelationPrivilege))
	}
	return slices.Concat(functions,
		definePrivilegeFunctions("has_database_privilege", "text", func(_ State, roles *catalog.Snapshot, role *catalog.Role, _ types.Datum, name string) (bool, error) {
			return name == "connect" || role.IsSuperuser || strings.HasPrefix(name, "temp") && roles.ResolvePrivileges(role.ID).CanCreateTemporary, nil
		}),
		definePrivilegeFunctions("pg_has_role", "name", hasMembership),
		defineFunctions("pg_get_userbyid(oid) name", func(state State, arguments []types.Datum) (any, error) {
			return getRoleName(state, catalog.RoleID(arguments[0].Int())), nil
		}))
}

// definePrivilegeFunctions defines name([role,] object, privileges), which is true if any of the comma-separated privileges is held.
func definePrivilegeFunctions(name, objectType string, test privilegeTest) []*expr.Function {
	signatures := name + "(" + objectType + ", text) bool; " + name + "(name, " + objectType + ", text) bool"
	return defineFunctions(signatures, func(state State, arguments []types.Datum) (any, error) {
		roleName := state.GetCurrentUser()
		if len(arguments) == 3 {
			roleName, arguments = arguments[0].Text(), arguments[1:]
		}
		role, err := resolveRoleName(state, roleName)
		if err != nil {
			return nil, err
		}
		for privilegeName := range strings.SplitSeq(strings.ToLower(arguments[1].Text()), ",") {
			if isHeld, err := test.checkUnrevoked(state, role, arguments[0], strings.TrimSpace(privilegeName)); err != nil || isHeld {
				return isHeld, err
			}
		}
		return false, nil
	})
}

func resolveRoleName(state State, name string) (*catalog.Role, error) {
	if role := state.Snapshot().LookupRole(name); role != nil {
		return role, nil
	}
	return nil, sqlerror.New(sqlerror.UndefinedObject, "role %q does not exist", name)
}

func hasNamedRelationPrivilege(state State, roles *catalog.Snapshot, role *catalog.Role, relationName types.Datum, name string) (bool, error) {
	oid, err := resolveRelationName(state, relationName.Text())
	if err != nil {
		return false, err
	}
	return hasRelationPrivilege(state, roles, role, types.NewInt(oid), name)
}

func hasRelationPrivilege(state State, roles *catalog.Snapshot, role *catalog.Role, oid types.Datum, name string) (bool, error) {
	name, needsGrantOption := strings.CutSuffix(name, " with grant option")
	required, relation := privilege.Parse(name), findRelation(state, oid.Int())
	switch {
	case required == 0:
		return false, sqlerror.New(sqlerror.InvalidParameterValue, "unrecognized privilege type: %q", name)
	case needsGrantOption || role.IsSuperuser:
		return role.IsSuperuser, nil
	case relation == nil:
		return required == privilege.Select, nil
	default:
		return roles.ResolvePrivileges(role.ID).Get(relation.ID).Contains(required), nil
	}
}

// hasMembership treats MEMBER and USAGE alike, because every role inherits.
func hasMembership(state State, roles *catalog.Snapshot, role *catalog.Role, groupName types.Datum, name string) (bool, error) {
	group, err := resolveRoleName(state, groupName.Text())
	if err != nil {
		return false, err
	}
	return role.IsSuperuser || ((name == "member" || name == "usage") && roles.ListInheritedRoles(role.ID)[group.ID] != nil), nil
}

// formatSettings returns an array of name=value, or NULL if role has no settings.
func formatSettings(role *catalog.Role) types.Datum {
	if len(role.Settings) == 0 {
		return types.Null
	}
	var assignments []types.Datum
	for _, name := range slices.Sorted(maps.Keys(role.Settings)) {
		assignments = append(assignments, types.NewString(name+"="+role.Settings[name]))
	}
	return types.NewArray(assignments)
}

func listRoleSettings(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		if len(role.Settings) > 0 {
			rows = append(rows, row{"setrole": int64(role.ID), "setconfig": formatSettings(role)})
		}
	}
	return rows, nil
}
