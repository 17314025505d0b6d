package ddl

import (
	"slices"
	"strconv"
	"strings"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
)

// maxIdentifierBytes is the length at which PostgreSQL's parser truncates names.
const maxIdentifierBytes = 63

// chooseName returns tableName_columnNames_suffix, numbered until isTaken is false. As in PostgreSQL, the
// longer of the first two parts is shortened until the result is an identifier.
func chooseName(tableName string, columnNames []string, suffix string, isTaken func(string) bool) string {
	for number := 0; ; number++ {
		ending := "_" + suffix
		if number > 0 {
			ending += strconv.Itoa(number)
		}
		first, separator, second := tableName, "", strings.Join(columnNames, "_")
		if second != "" {
			separator = "_"
		}
		for len(first)+len(separator)+len(second)+len(ending) > maxIdentifierBytes {
			if len(first) > len(second) {
				first = first[:len(first)-1]
			} else {
				second = second[:len(second)-1]
			}
		}
		if name := strings.ToValidUTF8(first+separator+second+ending, ""); !isTaken(name) {
			return name
		}
	}
}

// hasConstraint reports whether table has a constraint called name. An index from CREATE INDEX is none.
func hasConstraint(table *schema.Table, name string) bool {
	return name == table.PrimaryKeyName || table.FindForeignKey(name) >= 0 ||
		slices.ContainsFunc(table.Checks, func(check schema.Check) bool { return check.Name == name }) ||
		slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsConstraintNamed(name) })
}

// isConstraintNameUsed reports whether any table or domain of the schema has a constraint called name, which a generated name avoids.
func (b *tableBuilder) isConstraintNameUsed(name string) bool {
	return hasConstraint(b.table, name) || slices.ContainsFunc(b.Editor.Snapshot().ListContents(b.relation.Schema), func(other *catalog.Relation) bool {
		table := GetDefiningTable(other)
		return table != nil && hasConstraint(table, name)
	})
}

// isNameUsed reports whether a relation or an index of the table's schema is called name.
func (b *tableBuilder) isNameUsed(name string) bool {
	return b.Editor.Snapshot().HasName(b.relation.Schema, name)
}

// numberRepeatedNames turns lower, lower into lower, lower1.
func numberRepeatedNames(names []string) (unique []string) {
	for _, name := range names {
		candidate := name
		for number := 1; slices.Contains(unique, candidate); number++ {
			candidate = name + strconv.Itoa(number)
		}
		unique = append(unique, candidate)
	}
	return unique
}
