package ddl

import (
	"slices"
	"strconv"
	"strings"
)

// chooseName returns table_columns_suffix, numbered until isTaken is false. As in PostgreSQL, the longer
// of the first two parts is shortened until the name fits an identifier.
func chooseName(tableName string, columnNames []string, suffix string, isTaken func(string) bool) string {
	for number := 0; ; number++ {
		ending := "_" + suffix
		if number > 0 {
			ending += strconv.Itoa(number)
		}
		middle := strings.Join(append([]string{""}, numberRepeatedNames(columnNames)...), "_")
		tableLength, middleLength := len(tableName), len(middle)
		for tableLength+middleLength+len(ending) > maxIdentifierBytes {
			if tableLength >= middleLength {
				tableLength--
			} else {
				middleLength--
			}
		}
		name := strings.ToValidUTF8(tableName[:tableLength], "") + strings.ToValidUTF8(middle[:middleLength], "") + ending
		if !isTaken(name) {
			return name
		}
	}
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

// hasConstraintInSchema reports whether the table, or another table or domain of its schema, has a check called name.
func (b *tableBuilder) hasConstraintInSchema(name string) bool {
	for _, other := range b.Editor.Snapshot().ListContents(b.relation.Schema) {
		table := other.Table
		if other.UserType != nil {
			table = other.UserType.ToTable()
		}
		if table != nil && other.ID != b.relation.ID && hasCheck(table, name) {
			return true
		}
	}
	return b.hasConstraint(name)
}
