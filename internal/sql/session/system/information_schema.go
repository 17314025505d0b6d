package system

import (
	"slices"

	"tessel/internal/schema"
	"tessel/internal/types"
)

const constraintColumns = `constraint_catalog name, constraint_schema name, constraint_name name,
	table_catalog name, table_schema name, table_name name, `

func defineInformationSchema() []*Table {
	return []*Table{
		defineTable(informationSchema, "schemata", `catalog_name name, schema_name name, schema_owner name`, listNamespaces),
		defineTable(informationSchema, "tables", `table_catalog name, table_schema name, table_name name, table_type varchar,
			is_insertable_into varchar, is_typed varchar=NO`, listForClasses(listClasses, describeStandardTable)),
		defineTable(informationSchema, "columns", `table_catalog name, table_schema name, table_name name, column_name name,
			ordinal_position int4, column_default varchar, is_nullable varchar, data_type varchar, character_maximum_length int4,
			numeric_precision int4, numeric_scale int4, datetime_precision int4, collation_name name, domain_schema name, domain_name name, udt_catalog name,
			udt_schema name=pg_catalog, udt_name name, is_identity varchar, identity_generation varchar, is_generated varchar=NEVER,
			generation_expression varchar, is_updatable varchar`, listForClasses(listClasses, describeStandardColumns)),
		defineTable(informationSchema, "views", `table_catalog name, table_schema name, table_name name, view_definition varchar,
			check_option varchar=NONE, is_updatable varchar=NO, is_insertable_into varchar=NO`, listViews),
		defineTable(informationSchema, "table_constraints", constraintColumns+`constraint_type varchar, is_deferrable varchar=NO,
			initially_deferred varchar=NO, enforced varchar=YES`, listForClasses(listTables, describeStandardConstraints)),
		defineTable(informationSchema, "key_column_usage", constraintColumns+`column_name name, ordinal_position int4,
			position_in_unique_constraint int4`, listForClasses(listTables, describeConstraintColumns(false))),
		defineTable(informationSchema, "constraint_column_usage", constraintColumns+`column_name name`,
			listForClasses(listTables, describeConstraintColumns(true))),
		defineTable(informationSchema, "referential_constraints", `constraint_catalog name, constraint_schema name, constraint_name name,
			unique_constraint_catalog name, unique_constraint_schema name, unique_constraint_name name, match_option varchar,
			update_rule varchar, delete_rule varchar`, listForClasses(listTables, describeReferentialConstraints)),
	}
}

func formatYesNo(value bool) string {
	if value {
		return "YES"
	}
	return "NO"
}

// newStandardRow returns the columns that name a table.
func newStandardRow(state State, described class) row {
	database := state.Settings().Database
	return row{"table_catalog": database, "constraint_catalog": database, "udt_catalog": database,
		"table_schema": described.schemaName, "constraint_schema": described.schemaName, "table_name": described.name}
}

func describeStandardTable(state State, described class) []row {
	tableType, isListed := map[string]string{"r": "BASE TABLE", "v": "VIEW"}[described.kind]
	if !isListed {
		return nil
	}
	if described.kind == "r" && described.relation.IsTemporary() {
		tableType = "LOCAL TEMPORARY"
	}
	values := newStandardRow(state, described)
	values["table_type"], values["is_insertable_into"] = tableType, formatYesNo(described.table != nil)
	return []row{values}
}

func describeStandardColumns(state State, described class) (rows []row) {
	if described.kind == "i" {
		return nil
	}
	for _, column := range described.columns {
		values := newStandardRow(state, described)
		values["column_name"], values["ordinal_position"] = column.Name, int(column.ID)
		values["column_default"], values["is_nullable"] = nullIfEmpty(getVisibleDefault(column)), formatYesNo(!column.NotNull && (column.Domain == nil || !column.Domain.NotNull))
		if column.Generated != "" {
			values["column_default"], values["is_generated"], values["generation_expression"] = nil, "ALWAYS", column.Generated
		}
		values["is_identity"], values["is_updatable"] = formatYesNo(column.Identity != schema.IdentityNone), formatYesNo(described.table != nil)
		values["identity_generation"] = map[schema.Identity]any{schema.IdentityByDefault: "BY DEFAULT", schema.IdentityAlways: "ALWAYS"}[column.Identity]
		if describeStandardType(values, column.Type); column.Domain != nil {
			values["domain_schema"], values["domain_name"] = column.Domain.Schema, column.Domain.Name
		}
		rows = append(rows, values)
	}
	return rows
}

func describeStandardType(values row, columnType types.Type) {
	values["data_type"], values["udt_name"] = columnType.WithoutModifier().String(), columnType.CatalogName()
	if columnType.Kind == types.KindEnum {
		values["data_type"], values["udt_schema"] = "USER-DEFINED", columnType.Enum.Schema
	}
	precision, scale, hasPrecision := columnType.PrecisionAndScale()
	switch {
	case columnType.IsArray:
		values["data_type"] = "ARRAY"
	case columnType.MaxLength() > 0:
		values["character_maximum_length"] = columnType.MaxLength()
	case columnType.IsInteger():
		values["numeric_precision"], values["numeric_scale"] = 8*int(columnType.Size()), 0
	case columnType.Class() == types.ClassFloat:
		values["numeric_precision"] = map[types.Kind]int{types.KindFloat4: 24, types.KindFloat8: 53}[columnType.Kind]
	case columnType.Kind == types.KindDate:
		values["datetime_precision"] = 0
	case columnType.Category() == types.CategoryDateTime || columnType.Category() == types.CategoryTimespan:
		// The low 16 bits of a modifier are the digits of a second.
		if values["datetime_precision"] = 6; columnType.Typmod() >= 0 {
			values["datetime_precision"] = int(uint16(columnType.Typmod()))
		}
	case hasPrecision:
		values["numeric_precision"], values["numeric_scale"] = precision, scale
	}
}

func describeStandardConstraints(state State, table class) (rows []row) {
	for _, described := range listConstraints(state, table) {
		values := newStandardRow(state, table)
		values["constraint_name"], values["constraint_type"] = described.name, described.keywords
		if key := described.foreignKey; key != nil {
			values["is_deferrable"], values["initially_deferred"] = formatYesNo(key.IsDeferrable), formatYesNo(key.IsInitiallyDeferred)
		}
		rows = append(rows, values)
	}
	return rows
}

func describeConstraintColumns(includesChecks bool) func(State, class) []row {
	return func(state State, table class) (rows []row) {
		for _, described := range listConstraints(state, table) {
			if described.keywords == "CHECK" && !includesChecks {
				continue
			}
			for i, ordinal := range described.listOrdinals(table.table) {
				values := newStandardRow(state, table)
				values["constraint_name"], values["column_name"], values["ordinal_position"] = described.name, table.table.Columns[ordinal].Name, i+1
				if key := described.foreignKey; key != nil && includesChecks {
					values["table_schema"], values["table_name"], values["column_name"] = key.Parent.Schema, key.Parent.Name, key.Parent.Table.Columns[key.ParentOrdinals[i]].Name
				} else if key != nil {
					values["position_in_unique_constraint"] = slices.Index(findReferencedIndex(state, key).index.Columns, key.ParentOrdinals[i]) + 1
				}
				rows = append(rows, values)
			}
		}
		return rows
	}
}
