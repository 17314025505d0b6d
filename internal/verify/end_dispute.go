package verify

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

// The source of a repair may lack rows or index entries. No query sees that as a difference between a table and its index,
// because the end of the dispute is the last step. A repair that is interrupted before it leaves the region disputed.
//
//  1. The replicas of all disputed regions that share an indexed table agree.
//  2. The indexes of those tables are compared with the rows, and the catalog marks those that differ. Foreign keys become NOT VALID.
//  3. The regions serve again, behind a fence. It refuses each older snapshot, whose catalog lacks the marks,
//     except the named ones in which all other indexes match. It also ends the continuous backup and the slots that
//     read the regions: they may have copied a replaced replica, and the repair is no change that they would get.

// endDisputes takes these steps for repaired, whose replicas agree. It returns a region that must be repaired first, if there is one.
// Its error is XX002 if the regions serve, but an index was disabled.
func (j Job) endDisputes(ctx context.Context, repaired *routing.Region) (blocker *routing.Region, err error) {
	if repaired.Span.Overlaps(keys.CatalogSpan()) {
		if err := j.recordCatalogLoss(ctx); err != nil {
			return nil, err
		}
	}
	v, err := j.newVerifier(ctx)
	if err != nil {
		return nil, err
	}
	defer v.reader.Close()
	regions, err := v.listRelatedDisputes(ctx, repaired)
	if err != nil {
		return nil, err
	}
	for _, region := range regions[1:] {
		if _, responses, err := v.waitForChecksums(ctx, region.Span.Start); err != nil {
			return nil, err
		} else if !hasEqualReplicas(responses) {
			return region, nil
		}
	}
	indexes, err := v.compareDisputedIndexes(ctx, listIndexedTables(v.image, regions), v.reader.ReadTS())
	if err == nil {
		err = v.disableIndexes(ctx, indexes.problems)
	}
	if err == nil {
		err = v.invalidateForeignKeys(ctx, regions)
	}
	if err != nil {
		return nil, err
	}
	fence, err := v.newFence(ctx, regions, indexes.indexCount)
	if err != nil {
		return nil, err
	}
	// An interruption leaves repaired disputed, so that the same command completes the repair.
	for _, region := range slices.Backward(regions) {
		if _, err := v.setDisputed(ctx, region, false, fence); err != nil {
			return nil, err
		}
		v.ReportFinding(fmt.Sprintf("region %d answers again", region.ID))
	}
	return nil, indexes.newError()
}

// recordCatalogLoss marks all tables and sequences, as an abandonment of no node. The source may lack changes of the catalog that rows depend on.
func (j Job) recordCatalogLoss(ctx context.Context) error {
	log, err := metaclient.Call(ctx, j.Meta, protocol.GetAbandonmentLog, &protocol.MetaAck{})
	if err != nil {
		return err
	}
	loss := &protocol.Abandonment{Epoch: protocol.ChooseAbandonmentEpoch(log.GetLastEpoch(), time.Now()), LostSpans: protocol.NewSpans([]keys.Span{keys.CatalogSpan()})}
	if response, err := metaclient.Call(ctx, j.Meta, protocol.RecordAbandonment, loss); err != nil {
		return err
	} else if response.Failure != "" {
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "cannot mark the tables: %s", response.Failure).WithHint("Run the repair again.")
	}
	j.ReportFinding("the source may lack schema changes, so each table and sequence is listed in tessel.data_loss until it is accepted")
	// Gateways may have cached the catalog of a replaced replica. A new version makes them read it again.
	return j.Catalog.RunChange(ctx, func(context.Context, *catalog.Editor) error { return nil })
}

// invalidateForeignKeys marks the foreign keys from or to the tables with a part in regions, because a lost row may leave orphans.
func (v *verifier) invalidateForeignKeys(ctx context.Context, regions []*routing.Region) error {
	if !slices.ContainsFunc(v.image.Relations, func(relation catalog.Relation) bool {
		return relation.Table != nil && len(relation.Table.ForeignKeys) > 0
	}) {
		return nil
	}
	return v.Catalog.RunChange(ctx, func(_ context.Context, editor *catalog.Editor) error {
		return editor.InvalidateForeignKeys(func(table *catalog.Relation) bool {
			return slices.ContainsFunc(regions, func(region *routing.Region) bool { return holdsPartOf(region.Span, *table) })
		}, v.ReportFinding)
	})
}

func hasEqualReplicas(responses []*protocol.ChecksumResponse) bool {
	return !slices.ContainsFunc(responses, func(response *protocol.ChecksumResponse) bool {
		return response == nil || response.IsQuarantined || !bytes.Equal(response.Checksum, responses[0].GetChecksum())
	})
}

// listRelatedDisputes returns repaired, and then each disputed region that shares an indexed table with one in the list.
func (v *verifier) listRelatedDisputes(ctx context.Context, repaired *routing.Region) ([]*routing.Region, error) {
	statuses, err := v.refreshRoutes(ctx, keys.FullSpan())
	if err != nil {
		return nil, err
	}
	related := []*routing.Region{repaired}
	for i := 0; i < len(related); i++ {
		tables := listIndexedTables(v.image, related[i:i+1])
		for _, status := range statuses {
			descriptor := status.Route.Region
			if descriptor.IsDisputed && slices.ContainsFunc(tables, func(table catalog.Relation) bool { return holdsPartOf(descriptor.Span(), table) }) &&
				!slices.ContainsFunc(related, func(region *routing.Region) bool { return region.ID == descriptor.ID() }) {
				related = append(related, routing.NewRegion(status.Route))
			}
		}
	}
	return related, nil
}

// listIndexedTables returns the tables of image that have indexes, and a part in one of regions.
func listIndexedTables(image *catalog.Image, regions []*routing.Region) []catalog.Relation {
	return slices.DeleteFunc(slices.Clone(image.Relations), func(relation catalog.Relation) bool {
		return relation.Table == nil || len(relation.Table.Indexes) == 0 ||
			!slices.ContainsFunc(regions, func(region *routing.Region) bool { return holdsPartOf(region.Span, relation) })
	})
}

// holdsPartOf reports whether span has rows, index entries or the definition of table.
func holdsPartOf(span keys.Span, table catalog.Relation) bool {
	return span.Overlaps(keys.CatalogSpan()) || slices.ContainsFunc(table.Table.ListStorageIDs(), func(id keys.TableID) bool { return span.Overlaps(keys.TableSpan(id)) })
}

// newFence refuses no snapshot if no indexed table has a part in regions, either now, when they have indexCount indexes, or in a named snapshot.
func (v *verifier) newFence(ctx context.Context, regions []*routing.Region, indexCount int) (*protocol.ReadFence, error) {
	fence := &protocol.ReadFence{}
	for _, ts := range v.snapshotTimestamps {
		indexes, err := v.compareIndexesAt(ctx, regions, protocol.Timestamp(ts))
		switch indexCount += indexes.indexCount; {
		case err != nil && clustererror.Convert(err).Code != sqlerror.SnapshotTooOld:
			return nil, err
		case err == nil && len(indexes.problems) == 0:
			fence.ExemptTimestamps = append(fence.ExemptTimestamps, ts)
		default:
			v.ReportFinding(fmt.Sprintf("the indexes of the named snapshot at timestamp %d do not match their tables, so the repaired regions no longer serve it", ts))
		}
	}
	now, err := v.Meta.GetTimestamp(ctx)
	if fence.MinChangeTimestamp = uint64(now); indexCount > 0 {
		fence.MinTimestamp = uint64(now)
	}
	return fence, err
}

func (v *verifier) compareIndexesAt(ctx context.Context, regions []*routing.Region, readTS protocol.Timestamp) (indexReport, error) {
	reader, err := v.Transactions.BeginInPast(ctx, readTS)
	if err != nil {
		return indexReport{}, err
	}
	defer reader.Close()
	image, err := v.Catalog.ReadImage(ctx, reader)
	if err != nil {
		return indexReport{}, err
	}
	image.RemovePendingIndexes()
	tables := listIndexedTables(image, regions)
	for _, relation := range tables {
		// No query of that snapshot reads them.
		relation.Table.Indexes = slices.DeleteFunc(relation.Table.Indexes, func(index schema.Index) bool { return index.IsDamaged || v.isIndexFenced(index.ID) })
	}
	return v.compareDisputedIndexes(ctx, tables, readTS)
}

// compareDisputedIndexes repeats compareIndexes, because the router does not retry a read of a disputed region.
func (v *verifier) compareDisputedIndexes(ctx context.Context, tables []catalog.Relation, readTS protocol.Timestamp) (indexReport, error) {
	for attempt := 0; ; attempt++ {
		indexes, err := v.compareIndexes(ctx, tables, readTS)
		if !clustererror.HasType[*routing.DisputedError](err) || attempt == maxRepairAttemptCount || !timeutil.Sleep(ctx, repairBackoff.GetDelay(attempt)) {
			return indexes, err
		}
	}
}
