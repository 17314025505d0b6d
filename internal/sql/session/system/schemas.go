package system

import (
	"maps"
	"slices"
	"strconv"

	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

var fixedSchemaOIDs = map[string]int64{catalogSchema: 11, catalog.PublicSchema: 2200, informationSchema: 11_000, clusterSchema: 11_001}

// getSchemaOID returns 0 if there is no such schema.
func getSchemaOID(state State, name string) int64 {
	if found := state.Snapshot().LookupSchema(name); found != nil && name != catalog.PublicSchema {
		return getOID(found)
	}
	return fixedSchemaOIDs[name]
}

// listSchemaNames omits the temporary schemas of other sessions.
func listSchemaNames(state State) []string {
	names := slices.Collect(maps.Keys(fixedSchemaOIDs))
	for _, found := range state.Snapshot().ListSchemas() {
		if found.Name != catalog.PublicSchema && state.SearchPath().CanSee(found.Name) {
			names = append(names, found.Name)
		}
	}
	slices.Sort(names)
	return names
}

// findSchemaName returns "" if no schema has the object ID oid.
func findSchemaName(state State, oid int64) string {
	for _, name := range listSchemaNames(state) {
		if getSchemaOID(state, name) == oid {
			return name
		}
	}
	return ""
}

// listNamespaces serves both pg_namespace and information_schema.schemata.
func listNamespaces(state State) (rows []row, err error) {
	for _, name := range listSchemaNames(state) {
		owner, accessList := catalog.AdministratorID, types.Null
		if found := state.Snapshot().LookupSchema(name); found != nil {
			owner, accessList = found.Owner, formatAccessList(state, found)
		}
		rows = append(rows, row{
			"oid": getSchemaOID(state, name), "nspname": name, "nspowner": int64(owner), "nspacl": accessList,
			"catalog_name": state.Settings().Database, "schema_name": name, "schema_owner": getRoleName(state, owner),
		})
	}
	return rows, nil
}

func defineSchemaFunctions() []*expr.Function {
	return slices.Concat(
		defineFunctions("current_schema() name", func(state State, _ []types.Datum) (any, error) {
			return nullIfEmpty(append(listWrittenSchemas(state), "")[0]), nil
		}),
		defineFunctions("current_schemas(bool) _name", listCurrentSchemas),
		defineFunctions("pg_my_temp_schema() oid", func(state State, _ []types.Datum) (any, error) {
			return getSchemaOID(state, state.SearchPath().TemporarySchema), nil
		}),
		defineFunctions("pg_is_other_temp_schema(oid) bool", returnConstant(false)),
		defineFunctions("regnamespace(text) regnamespace", resolveSchemaName),
		defineFunctions("text(regnamespace) text", func(state State, arguments []types.Datum) (any, error) {
			if name := findSchemaName(state, arguments[0].Int()); name != "" {
				return expr.QuoteIdentifier(name), nil
			}
			return strconv.FormatInt(arguments[0].Int(), 10), nil
		}),
		definePrivilegeFunctions("has_schema_privilege", "text", hasSchemaPrivilege),
		definePrivilegeFunctions("has_schema_privilege", "oid", func(state State, roles *catalog.Snapshot, role *catalog.Role, oid types.Datum, name string) (bool, error) {
			return hasSchemaPrivilege(state, roles, role, types.NewString(findSchemaName(state, oid.Int())), name)
		}))
}

// listWrittenSchemas returns the existing schemas that search_path names, those of the system included.
func listWrittenSchemas(state State) (names []string) {
	path := state.SearchPath()
	for _, name := range path.Schemas {
		if name == "$user" && path.User == clusterSchema {
			continue // The administrator only happens to have the name of that schema.
		}
		if name = path.ExpandName(name); getSchemaOID(state, name) != 0 && path.CanSee(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func listCurrentSchemas(state State, arguments []types.Datum) (any, error) {
	names := listWrittenSchemas(state)
	for _, implicit := range []string{catalogSchema, state.SearchPath().TemporarySchema} {
		if arguments[0].Bool() && getSchemaOID(state, implicit) != 0 && !slices.Contains(names, implicit) {
			names = slices.Insert(names, 0, implicit)
		}
	}
	var elements []types.Datum
	for _, name := range names {
		elements = append(elements, types.NewString(name))
	}
	return types.NewArray(elements), nil
}

func newMissingSchemaError(name string) error {
	return sqlerror.New(sqlerror.InvalidSchemaName, "schema %q does not exist", name)
}

func resolveSchemaName(state State, arguments []types.Datum) (any, error) {
	if names, err := parser.ParseQualifiedName(arguments[0].Text()); err == nil && len(names) == 1 && getSchemaOID(state, names[0]) != 0 {
		return getSchemaOID(state, names[0]), nil
	}
	return nil, newMissingSchemaError(arguments[0].Text())
}

func hasSchemaPrivilege(state State, roles *catalog.Snapshot, role *catalog.Role, schemaName types.Datum, name string) (bool, error) {
	switch found := state.Snapshot().LookupSchema(schemaName.Text()); {
	case getSchemaOID(state, schemaName.Text()) == 0:
		return false, newMissingSchemaError(schemaName.Text())
	case found == nil:
		return name == "usage" || role.IsSuperuser, nil
	default:
		return roles.ResolvePrivileges(role.ID).Get(found.ID)&privilege.Parse(name) != 0 || role.IsSuperuser, nil
	}
}
