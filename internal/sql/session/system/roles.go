package system

import (
	"slices"
	"strconv"
	"strings"
	"unicode"

	"tessel/internal/credentials"
	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// ownerName is the role that owns every object.
const ownerName = credentials.Administrator

func defineRoleTables() []*Table {
	return []*Table{
		defineTable(catalogSchema, "pg_roles", `rolname name, rolsuper bool, rolinherit bool=t, rolcreaterole bool=f, rolcreatedb bool=f,
			rolcanlogin bool, rolreplication bool=f, rolconnlimit int4=-1, rolpassword text=********, rolvaliduntil timestamptz,
			rolbypassrls bool=f, rolconfig _text, oid oid`, listRoles),
		defineTable(catalogSchema, "pg_user", `usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f,
			usebypassrls bool=f, passwd text=********, valuntil timestamptz, useconfig _text`, listUsers),
		defineTable(catalogSchema, "pg_auth_members", `roleid oid, member oid, grantor oid=10, admin_option bool=f`, listMemberships),
	}
}

func listRoles(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		if role.ID != catalog.PublicID {
			rows = append(rows, row{"oid": int64(role.ID), "rolname": role.Name, "rolcanlogin": role.CanLogin, "rolsuper": role.IsSuperuser})
		}
	}
	return rows, nil
}

func listUsers(state State) (rows []row, err error) {
	for _, role := range state.Snapshot().ListRoles() {
		if role.CanLogin {
			rows = append(rows, row{"usesysid": int64(role.ID), "usename": role.Name, "usesuper": role.IsSuperuser})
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

// formatAccessList returns pg_class.relacl of the class with the object ID oid, which is NULL without grants.
func formatAccessList(state State, oid int64) types.Datum {
	relation := findRelation(state, oid)
	if relation == nil {
		return types.Null
	}
	formatEntry := func(grantee string, granted privilege.Set) types.Datum {
		if strings.ContainsFunc(grantee, func(character rune) bool {
			return !unicode.In(character, unicode.Letter, unicode.Digit) && character != '_'
		}) {
			grantee = expr.QuoteIdentifier(grantee)
		}
		return types.NewString(grantee + "=" + granted.FormatLetters() + "/" + ownerName)
	}
	entries := []types.Datum{formatEntry(ownerName, ddl.GetAllPrivileges(relation))}
	for _, role := range state.Snapshot().ListRoles() {
		switch granted := role.Grants[relation.ID]; {
		case granted == 0 || role.ID == catalog.AdministratorID:
		case role.ID == catalog.PublicID:
			entries = append(entries, formatEntry("", granted))
		default:
			entries = append(entries, formatEntry(role.Name, granted))
		}
	}
	if len(entries) == 1 {
		return types.Null
	}
	return types.NewArray(entries)
}

// privilegeTest reports whether role has the privilege called name, in lower case, on object, by the grants of roles.
type privilegeTest func(state State, roles *catalog.Snapshot, role *catalog.Role, object types.Datum, name string) (bool, error)

// checkUnrevoked runs the test on the statement's catalog and, unless the session's role is a superuser, also on the
// current one. A view may hide rows by the result, which no old snapshot may keep true after a revocation.
func (test privilegeTest) checkUnrevoked(state State, role *catalog.Role, object types.Datum, name string) (bool, error) {
	if isHeld, err := test(state, state.Snapshot(), role, object, name); err != nil || !isHeld || state.IsSuperuser() {
		return isHeld, err
	}
	current, err := state.Cluster().Catalog.GetCurrentSnapshot(state.Context())
	if err != nil || current.LookupRoleID(role.ID) == nil {
		return false, err
	}
	return test(state, current, current.LookupRoleID(role.ID), object, name)
}

func defineRoleFunctions() []*expr.Function {
	isSuperuserUnless := func(commonName string) privilegeTest {
		return func(_ State, _ *catalog.Snapshot, role *catalog.Role, _ types.Datum, name string) (bool, error) {
			return name == commonName || role.IsSuperuser, nil
		}
	}
	var functions []*expr.Function
	for _, name := range []string{"has_table_privilege", "has_sequence_privilege", "has_any_column_privilege"} {
		functions = slices.Concat(functions,
			definePrivilegeFunctions(name, "text", hasNamedRelationPrivilege), definePrivilegeFunctions(name, "oid", hasRelationPrivilege))
	}
	return slices.Concat(functions,
		definePrivilegeFunctions("has_schema_privilege", "text", isSuperuserUnless("usage")),
		definePrivilegeFunctions("has_schema_privilege", "oid", isSuperuserUnless("usage")),
		definePrivilegeFunctions("has_database_privilege", "text", isSuperuserUnless("connect")),
		definePrivilegeFunctions("pg_has_role", "name", hasMembership),
		defineFunctions("pg_get_userbyid(oid) name", func(state State, arguments []types.Datum) (any, error) {
			if role := state.Snapshot().LookupRoleID(catalog.RoleID(arguments[0].Int())); role != nil {
				return role.Name, nil
			}
			return "unknown (OID=" + strconv.FormatInt(arguments[0].Int(), 10) + ")", nil
		}))
}

// definePrivilegeFunctions defines name([role,] object, privileges), which is true if any of the comma-separated privileges is held.
func definePrivilegeFunctions(name, objectType string, test privilegeTest) []*expr.Function {
	signatures := name + "(" + objectType + ", text) bool; " + name + "(name, " + objectType + ", text) bool"
	return defineFunctions(signatures, func(state State, arguments []types.Datum) (any, error) {
		roleName := state.Settings().User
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
