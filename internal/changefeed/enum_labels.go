package changefeed

import (
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// getTypeWithLastLabels returns the type of column, which belongs to the first of versions. If that is an enum, each label has
// the name that the commit leaves it with: RENAME VALUE changes no row, so the text of a label does not identify it.
// lastType is the column's type after the commit.
func getTypeWithLastLabels(column schema.Column, versions []catalog.RetiredTable, lastType types.Type) types.Type {
	if column.Type.Kind != types.KindEnum {
		return column.Type
	}
	labels, indexes := slices.Clone(column.Type.Enum.Labels), make([]int, len(column.Type.Enum.Labels))
	for i := range indexes {
		indexes[i] = i
	}
	rename := func(names []string) {
		for i, index := range indexes {
			labels[i] = names[index]
		}
	}
	for i, version := range versions {
		ordinal := version.Table.FindColumnByID(column.ID)
		if ordinal < 0 {
			break
		}
		names := version.Table.Columns[ordinal].Type.Enum.Labels
		rename(names)
		insertion, isKept := version.LabelInsertions[column.ID]
		if i == len(versions)-1 { // A label may be renamed after the partition has been dropped.
			if lastType.IsSameEnum(version.Table.Columns[ordinal].Type) && len(lastType.Enum.Labels) == len(names) {
				rename(lastType.Enum.Labels)
			}
		} else if !isKept && version.TruncateCount == versions[i+1].TruncateCount {
			break
		}
		for j := range indexes {
			if isKept && indexes[j] >= insertion {
				indexes[j]++
			}
		}
	}
	renamed := column.Type
	renamed.Enum = types.NewEnum(column.Type.Enum.Schema, column.Type.Enum.Name, labels).Enum
	return renamed
}
