package changefeed

import (
	"slices"

	"tessel/internal/changefeed/publication"
	"tessel/internal/sql/catalog"
)

// readPlan tells what a window reads of each source.
type readPlan struct {
	// changed gives its changes. deleted gives a delete for each row before the window, and inserted an insert for each row after it.
	changed, deleted, inserted sourceMap
	truncated                  []*table
}

// planCatalogChange returns the plan for the one commit that turns previous into next.
//
// A TRUNCATE and a rewrite give a table a new key prefix. Its rows, like those of a new table, may have been written before
// the commit, so they are read as rows and not as changes. A rewrite is sent as deletes and inserts, unless isRewriteTruncation.
func planCatalogChange(previous, next *catalog.Snapshot, previousSelection, nextSelection *selection) readPlan {
	plan := readPlan{changed: sourceMap{}, deleted: sourceMap{}, inserted: sourceMap{}}
	isTruncated := func(relation *catalog.Relation) bool {
		before, after := previous.LookupID(relation.ID), next.LookupID(relation.ID)
		return before != nil && after != nil && before.TruncateCount != after.TruncateCount
	}
	sendsTruncation := func(target *table) bool {
		return target.publishes(catalog.PublishTruncate) && (isTruncated(target.Relation) || isRewriteTruncation(previous, next, target))
	}
	for _, target := range nextSelection.tables {
		if sendsTruncation(target) {
			plan.truncated = append(plan.truncated, target)
		}
	}
	for prefix, to := range nextSelection.sources {
		before := previous.LookupID(to.ID)
		if before != nil && before.Table.ID == prefix {
			plan.changed[prefix] = to
			continue
		} else if before == nil {
			plan.inserted[prefix] = to
			continue
		}
		from, wasPublished := previousSelection.sources[before.Table.ID]
		replacesRows := wasPublished && from.target.publishes(catalog.PublishDelete)
		if isTruncated(before) {
			replacesRows = replacesRows && to.target.publishes(catalog.PublishTruncate)
		} else {
			replacesRows = replacesRows && to.target.publishes(catalog.PublishInsert)
		}
		if replacesRows || isTruncated(before) || sendsTruncation(to.target) {
			plan.inserted[prefix] = to
		}
		switch {
		case !wasPublished || sendsTruncation(to.target):
		case replacesRows:
			plan.deleted[before.Table.ID] = from
		default:
			plan.changed[before.Table.ID] = from
		}
	}
	// The commit may have written a table before it dropped or detached it.
	for prefix, from := range previousSelection.sources {
		if after := next.LookupID(from.ID); after == nil || from.GetParentID() != 0 && after.GetParentID() != from.GetParentID() {
			plan.changed[prefix] = from
			delete(plan.deleted, prefix)
		}
	}
	return plan
}

// isRewriteTruncation reports whether target is rewritten, and is to be sent as a truncation and inserts. A subscriber finds a row
// without a key by all its values, which its own ALTER TABLE may have changed. But a foreign key would refuse the truncation, and
// with a filter or with expired partitions the subscriber has rows that the inserts lack.
func isRewriteTruncation(previous, next *catalog.Snapshot, target *table) bool {
	before := previous.LookupID(target.ID)
	return before != nil && before.Table.ID != target.Table.ID && before.Table.HasHiddenKey() && publication.ListIdentityOrdinals(before.Table) == nil &&
		target.publishes(catalog.PublishInsert|catalog.PublishDelete) && !slices.ContainsFunc(target.filters, func(f filter) bool { return f.condition != nil }) &&
		!slices.ContainsFunc(next.ListForeignKeys(target.ID), func(key *catalog.ForeignKey) bool { return key.Parent.ID == target.ID })
}
