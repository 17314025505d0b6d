package system

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

func listUserTypes(state State) []*catalog.Relation {
	return slices.DeleteFunc(state.Snapshot().ListObjects(), func(relation *catalog.Relation) bool { return relation.UserType == nil })
}

// findUserType returns the enum or domain with the object ID oid, or nil.
func findUserType(state State, oid int64) *catalog.Relation {
	if relation := findOwner(state, oid); relation != nil && relation.UserType != nil && getOID(relation) == oid {
		return relation
	}
	return nil
}

// getTypeOID differs from the object ID on the wire for an enum.
func getTypeOID(state State, valueType types.Type) int64 {
	if valueType.Category() == types.CategoryEnum {
		if found := state.Snapshot().Lookup(valueType.Enum.Schema, valueType.Enum.Name); found != nil {
			return getOID(found)
		}
	}
	return int64(valueType.OID())
}

func isTypeVisible(state State, relation *catalog.Relation) bool {
	return state.SearchPath().FindSchema(state.Snapshot(), "", relation.Name) == relation.Schema
}

func formatUserType(state State, relation *catalog.Relation) string {
	if isTypeVisible(state, relation) {
		return expr.QuoteIdentifier(relation.Name)
	}
	return formatQualifiedName(relation.Schema, relation.Name)
}

// qualifyDomain is qualifyTable for the table form of a type.
func qualifyDomain(state State, relation *catalog.Relation) *schema.Table {
	table := relation.UserType.ToTable()
	if qualified, err := planner.QualifyTable(state.Names(), table); err == nil && needsQualifiedNames(state) {
		return qualified
	}
	return table
}

func describeUserType(state State, relation *catalog.Relation) row {
	definition := relation.UserType
	values := row{"oid": getOID(relation), "typname": relation.Name, "typnamespace": getSchemaOID(state, relation.Schema), "typowner": int64(relation.Owner),
		"typlen": int(definition.Type.Size()), "typdelim": ",", "typtype": "e", "typcategory": string(rune(definition.Type.Category())),
		"typstorage": getStorageCode(definition.Type), "typcollation": getCollationOID(definition.Type), "typinput": "enum_in"}
	if definition.IsDomain {
		values["typtype"], values["typinput"], values["typnotnull"] = "d", "domain_in", definition.NotNull
		values["typbasetype"], values["typtypmod"] = getTypeOID(state, definition.Type), int(definition.Type.Typmod())
		values["typdefault"] = nullIfEmpty(qualifyDomain(state, relation).Columns[0].Default)
		values["typdefaultbin"] = values["typdefault"]
	}
	return values
}

func listDomainConstraints(state State, relation *catalog.Relation) []constraint {
	return listConstraints(class{oid: getOID(relation), table: qualifyDomain(state, relation)})
}

// listAllConstraints serves pg_constraint.
func listAllConstraints(state State) ([]row, error) {
	rows, err := listForClasses(listTables, describeConstraints)(state)
	for _, relation := range listUserTypes(state) {
		for _, check := range listDomainConstraints(state, relation) {
			rows = append(rows, row{"oid": check.oid, "conname": check.name, "contype": "c", "connamespace": getSchemaOID(state, relation.Schema),
				"conrelid": 0, "contypid": getOID(relation), "convalidated": true, "conbin": check.argument})
		}
	}
	return rows, err
}

func listEnumLabels(state State) (rows []row, err error) {
	for _, relation := range listUserTypes(state) {
		if relation.UserType.IsDomain {
			continue
		}
		for i, label := range relation.UserType.Type.Enum.Labels {
			rows = append(rows, row{"oid": getOID(relation) + defaultPart, "enumtypid": getOID(relation), "enumsortorder": float64(i + 1), "enumlabel": label})
		}
	}
	return rows, nil
}
