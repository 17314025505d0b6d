package system

import (
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
)

// formatForeignKey returns what follows FOREIGN KEY in the definition of key.
func formatForeignKey(state State, key *catalog.ForeignKey) string {
	formatColumns := func(table *schema.Table, ordinals []int) string {
		names := table.ListColumnNames(&schema.Index{Columns: ordinals})
		for i := range names {
			names[i] = expr.QuoteIdentifier(names[i])
		}
		return "(" + strings.Join(names, ", ") + ")"
	}
	parentName := expr.QuoteIdentifier(key.Parent.Name)
	if state.SearchPath().Lookup(state.Snapshot(), "", key.Parent.Name) != key.Parent {
		parentName = formatQualifiedName(key.Parent.Schema, key.Parent.Name)
	}
	text := formatColumns(key.Child.Table, key.ChildOrdinals) + " REFERENCES " + parentName + formatColumns(key.Parent.Table, key.ParentOrdinals)
	appendIf := func(applies bool, clause string) {
		if applies {
			text += " " + clause
		}
	}
	appendIf(key.IsMatchFull, "MATCH FULL")
	appendIf(key.OnUpdate != schema.NoAction, "ON UPDATE "+key.OnUpdate.FormatKeywords())
	appendIf(key.OnDelete != schema.NoAction, "ON DELETE "+key.OnDelete.FormatKeywords())
	appendIf(key.IsDeferrable, "DEFERRABLE")
	appendIf(key.IsInitiallyDeferred, "INITIALLY DEFERRED")
	appendIf(key.IsNotValid, "NOT VALID")
	return text
}

// findReferencedIndex returns the declared key or index of the parent to which key refers.
func findReferencedIndex(state State, key *catalog.ForeignKey) class {
	indexes := describeRelation(state, key.Parent)[1:]
	if position := slices.IndexFunc(indexes, func(index class) bool { return index.index.IsUniqueKeyOn(key.ParentOrdinals) }); position >= 0 {
		return indexes[position]
	}
	return class{index: &schema.Index{}} // The repair of a table may have dropped it.
}

// describeForeignKey completes values, the row of key in pg_constraint.
func describeForeignKey(state State, key *catalog.ForeignKey, values row) {
	values["confrelid"], values["confkey"], values["conindid"] = getOID(key.Parent), listAttributeNumbers(key.Parent.Table, key.ParentOrdinals), findReferencedIndex(state, key).oid
	values["confupdtype"], values["confdeltype"], values["confmatchtype"] = string(key.OnUpdate), string(key.OnDelete), "s"
	if values["condeferrable"], values["condeferred"] = key.IsDeferrable, key.IsInitiallyDeferred; key.IsMatchFull {
		values["confmatchtype"] = "f"
	}
}

func describeReferentialConstraints(state State, table class) (rows []row) {
	for _, described := range listConstraints(state, table) {
		key := described.foreignKey
		if key == nil {
			continue
		}
		values := newStandardRow(state, table)
		values["constraint_name"], values["match_option"] = key.Name, map[bool]string{false: "NONE", true: "FULL"}[key.IsMatchFull]
		values["update_rule"], values["delete_rule"] = key.OnUpdate.FormatKeywords(), key.OnDelete.FormatKeywords()
		if index := findReferencedIndex(state, key); index.index.Origin != schema.OriginCreateIndex {
			values["unique_constraint_catalog"], values["unique_constraint_schema"], values["unique_constraint_name"] = state.Settings().Database, key.Parent.Schema, index.name
		}
		rows = append(rows, values)
	}
	return rows
}
