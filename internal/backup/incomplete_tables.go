package backup

import (
	"slices"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
)

// appendPartitionIDs returns tableIDs with the IDs of the partitions that those tables have in image.
func appendPartitionIDs(tableIDs []keys.TableID, image *catalog.Image) []keys.TableID {
	result := slices.Clone(tableIDs)
	for _, relation := range image.Relations {
		if slices.Contains(tableIDs, relation.GetParentID()) {
			result = append(result, relation.ID)
		}
	}
	return result
}

// describeIncompleteTables returns the end of a summary, which is "" if image has none of tableIDs. A parent stands for its partitions.
func describeIncompleteTables(image *catalog.Image, tableIDs []keys.TableID) string {
	var names []string
	for _, relation := range image.Relations {
		if slices.Contains(tableIDs, relation.ID) && !slices.Contains(tableIDs, relation.GetParentID()) {
			names = append(names, relation.FormatName())
		}
	}
	if names == nil {
		return ""
	}
	return "; these tables are incomplete, because a subscription was copying them: " + strings.Join(names, ", ")
}
