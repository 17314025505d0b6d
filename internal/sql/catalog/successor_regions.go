package catalog

import (
	"bytes"
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/tablepartition"
)

// A region below the mean size of its table divided by negligibleSizeDivisor passes on no boundary. Ascending keys would otherwise
// add empty regions to each further partition.
const negligibleSizeDivisor = 4

// CopyRegions gives the partition at index of table, and its indexes, the region boundaries and the placement of the one before it.
// They are not merged for holdTime. It leaves alone what has been split already.
func (c *Catalog) CopyRegions(ctx context.Context, table *Partitioned, index int, holdTime time.Duration) error {
	sets := []*tablepartition.Set{table.Set}
	for position, parentIndex := range table.Table.Indexes {
		if !parentIndex.IsBuilding {
			sets = append(sets, table.GetEntries(position))
		}
	}
	for _, set := range sets {
		source, target := &set.Members[index-1], set.Members[index].Table
		existing, err := c.meta.ListRegions(ctx, keys.TableSpan(target.ID))
		if err != nil {
			return err
		} else if len(existing) > 1 {
			continue
		}
		regions, err := c.meta.ListRegions(ctx, keys.TableSpan(source.Table.ID))
		if err != nil {
			return err
		}
		// The columns from the partition key on have other values in the next partition.
		prefixLength := slices.Index(set.Table.PrimaryKey, set.KeyOrdinal)
		if prefixLength < 0 {
			prefixLength = len(source.Table.PrimaryKey)
		}
		if splitKeys, templateIDs := translateBoundaries(source.Table, prefixLength, target.ID, regions); len(splitKeys) > 0 {
			if err := c.meta.SplitLike(ctx, splitKeys, templateIDs, holdTime); err != nil {
				return err
			}
		}
	}
	return nil
}

// translateBoundaries returns the starts of regions, cut to prefixLength key columns of source, under the key prefix targetID.
// templateIDs has for each the last of regions with that start, which gets the newest rows. The first key is that prefix.
func translateBoundaries(
	source *schema.Table, prefixLength int, targetID keys.TableID, regions []*protocol.RegionStatus,
) (splitKeys []keys.Key, templateIDs []uint64) {
	var totalBytes uint64
	for _, region := range regions {
		totalBytes += region.SizeBytes
	}
	if source.HasHiddenKey() {
		prefixLength = 0 // Hidden keys ascend.
	}
	for _, region := range regions {
		if region.SizeBytes == 0 || region.SizeBytes*uint64(len(regions))*negligibleSizeDivisor < totalBytes {
			continue
		}
		splitKey := keys.TablePrefix(targetID)
		if start := region.Route.Region.StartKey; len(splitKeys) > 0 {
			splitKey = append(splitKey, cutKeyColumns(source, prefixLength, start[keys.TablePrefixLength:])...)
		}
		if last := len(splitKeys) - 1; last >= 0 && bytes.Equal(splitKeys[last], splitKey) {
			splitKeys, templateIDs = splitKeys[:last], templateIDs[:last]
		}
		splitKeys, templateIDs = append(splitKeys, splitKey), append(templateIDs, uint64(region.Route.Region.ID()))
	}
	return splitKeys, templateIDs
}

// cutKeyColumns returns encoded, a key of table without its prefix, without what follows its first columnCount columns.
func cutKeyColumns(table *schema.Table, columnCount int, encoded []byte) []byte {
	end := 0
	for _, ordinal := range table.PrimaryKey[:columnCount] {
		_, size := rowcodec.DecodeKeyDatum(encoded[end:], table.Columns[ordinal].Type)
		if size == 0 {
			return encoded
		}
		end += size
	}
	return encoded[:end]
}
