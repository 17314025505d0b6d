package system

import (
	"maps"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// findTypeOwner is findOwner for an enum or a domain.
func findTypeOwner(state State, oid int64) *catalog.Relation {
	if relation := state.Snapshot().LookupID(keys.TableID(oid >> partBits)); relation != nil && relation.UserType != nil {
		return relation
	}
	return nil
}

// findUserType returns the type that has the object ID oid, or whose array has, or nil.
func findUserType(state State, oid int64) *catalog.Relation {
	if relation := findTypeOwner(state, oid); relation != nil && oid-getOID(relation) <= catalog.ArrayTypePart {
		return relation
	}
	return nil
}

// getColumnTypeOID differs from the object ID on the wire for an enum and a domain.
func getColumnTypeOID(state State, column schema.Column) int64 {
	if column.Domain != nil {
		if found := state.Snapshot().Lookup(column.Domain.Schema, column.Domain.Name); found != nil {
			if (planner.DeclaredType{Type: column.Type, Domain: column.Domain}).IsDomainArray() {
				return getOID(found) + catalog.ArrayTypePart
			}
			return getOID(found)
		}
	}
	return state.Snapshot().GetTypeOID(column.Type)
}

// listDeclaredColumns binds the query of a view, which stores only the types in which its columns are computed.
func listDeclaredColumns(state State, described class) []schema.Column {
	if described.kind != "v" || described.relation == nil {
		return described.columns
	}
	declaredTypes, err := state.Snapshot().ListDeclaredTypes(described.relation, state.Names())
	if err != nil {
		return described.columns // The query no longer binds.
	}
	columns := slices.Clone(described.columns)
	for i := range min(len(columns), len(declaredTypes)) {
		columns[i].Type, columns[i].Domain = declaredTypes[i].Type, declaredTypes[i].Domain
	}
	return columns
}

func getColumnTypmod(column schema.Column) int {
	if column.Domain != nil {
		return -1
	}
	return int(column.Type.Typmod())
}

func isTypeVisible(state State, relation *catalog.Relation) bool {
	return state.SearchPath().FindSchema(state.Snapshot(), "", relation.Name) == relation.Schema
}

// formatUserType takes the object ID of relation or of its array.
func formatUserType(state State, relation *catalog.Relation, oid int64) string {
	name := formatQualifiedName(relation.Schema, relation.Name)
	if isTypeVisible(state, relation) {
		name = expr.QuoteIdentifier(relation.Name)
	}
	if oid != getOID(relation) {
		return name + "[]"
	}
	return name
}

// qualifyDomain is qualifyTable for the table form of a type.
func qualifyDomain(state State, relation *catalog.Relation) *schema.Table {
	return qualifyTable(state, &catalog.Relation{Table: relation.UserType.ToTable()}).Table
}

// describeUserType returns the rows of pg_type for a domain or an enum, and for its array.
func describeUserType(state State, relation *catalog.Relation) []row {
	const enumSize = 4
	definition, oid := relation.UserType, getOID(relation)
	values := row{"oid": oid, "typname": relation.Name, "typnamespace": getSchemaOID(state, relation.Schema), "typowner": int64(relation.Owner),
		"typlen": int(definition.Type.Size()), "typdelim": ",", "typcategory": string(rune(definition.Type.Category())),
		"typstorage": getStorageCode(definition.Type), "typcollation": getCollationOID(definition.Type)}
	array := maps.Clone(values)
	array["oid"], array["typname"], array["typcategory"], array["typinput"], array["typelem"] = oid+catalog.ArrayTypePart, "_"+relation.Name, "A", "array_in", oid
	array["typstorage"], values["typarray"] = "x", oid+catalog.ArrayTypePart
	if definition.IsDomain {
		array["typlen"] = -1
		values["typtype"], values["typinput"], values["typnotnull"] = "d", "domain_in", definition.NotNull
		values["typbasetype"], values["typtypmod"] = getColumnTypeOID(state, schema.Column{Type: definition.Type}), int(definition.Type.Typmod())
		if definition.Default != "" {
			text := parenthesizeDefault(qualifyDomain(state, relation).Columns[0].Default)
			values["typdefault"], values["typdefaultbin"] = text, text
		}
	} else {
		values["typtype"], values["typinput"], values["typlen"] = "e", "enum_in", enumSize
	}
	return []row{values, array}
}

func listDomainConstraints(state State, relation *catalog.Relation) []constraint {
	return listConstraints(state, class{oid: getOID(relation), table: qualifyDomain(state, relation)})
}

// listAllConstraints serves pg_constraint.
func listAllConstraints(state State) ([]row, error) {
	rows, err := listForClasses(listTables, describeConstraints)(state)
	for _, relation := range state.Snapshot().ListUserTypes() {
		for _, check := range listDomainConstraints(state, relation) {
			rows = append(rows, row{"oid": check.oid, "conname": check.name, "contype": "c", "connamespace": getSchemaOID(state, relation.Schema),
				"conrelid": 0, "contypid": getOID(relation), "convalidated": true, "conbin": check.argument})
		}
	}
	return rows, err
}

// listEnumLabels serves pg_enum. The labels of one enum have distinct object IDs.
func listEnumLabels(state State) (rows []row, err error) {
	for _, relation := range state.Snapshot().ListUserTypes() {
		if relation.UserType.IsDomain {
			continue
		}
		for i, label := range relation.UserType.Type.Enum.Labels {
			rows = append(rows, row{"oid": getOID(relation) + int64(i), "enumtypid": getOID(relation), "enumsortorder": float64(i + 1), "enumlabel": label})
		}
	}
	return rows, nil
}

func defineTypeFunctions() []*expr.Function {
	return slices.Concat(
		defineFunctions("to_regtype(text) regtype", resolveTypeName),
		defineFunctions(planner.RegTypeInputFunction+"(text) regtype", func(state State, arguments []types.Datum) (any, error) {
			if oid, _ := resolveTypeName(state, arguments); oid != nil {
				return oid, nil
			}
			return types.ParseText(types.RegType, arguments[0].Text(), nil)
		}),
		defineFunctions("pg_type_is_visible(oid) bool", func(state State, arguments []types.Datum) (any, error) {
			relation := findUserType(state, arguments[0].Int())
			return relation == nil || isTypeVisible(state, relation), nil
		}))
}

func resolveTypeName(state State, arguments []types.Datum) (any, error) {
	node, err := parser.ParseName("NULL::", arguments[0].Text())
	if err != nil || node.GetTypeCast() == nil {
		return nil, err
	}
	switch found, _ := planner.BindType(state.SessionNames(), node.GetTypeCast().TypeName); {
	case found == nil:
		return nil, nil
	case found.IsDomain:
		return getColumnTypeOID(state, schema.Column{Domain: found}), nil
	default:
		return getColumnTypeOID(state, schema.Column{Type: found.Type}), nil
	}
}
