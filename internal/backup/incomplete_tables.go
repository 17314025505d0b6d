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

// selectIncompleteTables returns the IDs in tableIDs that image has. A parent stands for its partitions.
func selectIncompleteTables(image *catalog.Image, tableIDs []keys.TableID) (selectedIDs []keys.TableID) {
	for _, relation := range image.Relations {
		if slices.Contains(tableIDs, relation.ID) && !slices.Contains(tableIDs, relation.GetParentID()) {
			selectedIDs = append(selectedIDs, relation.ID)
		}
	}
	return selectedIDs
}

// describeIncompleteTables returns the end of a summary, which is "" if image has none of tableIDs.
func describeIncompleteTables(image *catalog.Image, tableIDs []keys.TableID) string {
	var names []string
	for _, relation := range image.Relations {
		if slices.Contains(tableIDs, relation.ID) {
			names = append(names, relation.FormatName())
		}
	}
	if names == nil {
		return ""
	}
	return "; a restore leaves these incomplete tables unreadable, because a subscription was comparing or copying them: " + strings.Join(names, ", ")
}
