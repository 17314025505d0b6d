package changefeed

import (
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
// the commit, so they are read as rows and not as changes. A rewrite is never sent as a truncation, which a foreign key would
// refuse on the subscriber, and which would remove rows that the subscriber has from other publications.
func planCatalogChange(previous, next *catalog.Snapshot, previousSelection, nextSelection *selection) readPlan {
	plan := readPlan{changed: sourceMap{}, deleted: sourceMap{}, inserted: sourceMap{}}
	isTruncated := func(relation *catalog.Relation) bool {
		before, after := previous.LookupID(relation.ID), next.LookupID(relation.ID)
		return before != nil && after != nil && before.TruncateCount != after.TruncateCount
	}
	for _, target := range nextSelection.tables {
		if isTruncated(target.Relation) && target.publishes(catalog.PublishTruncate) {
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
		if replacesRows || isTruncated(before) {
			plan.inserted[prefix] = to
		}
		switch {
		case !wasPublished || isTruncated(to.target.Relation) && to.target.publishes(catalog.PublishTruncate):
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
