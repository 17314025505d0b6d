package changefeed

import (
	"cmp"
	"slices"

	"tessel/internal/changefeed/publication"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// readPlan tells what a window reads of each source.
type readPlan struct {
	// changed gives its changes. deleted gives a delete for each row before the window, and inserted an insert for each row after it.
	// filled gives an update of source.filledOrdinals for each row after it, and filledBefore for each row before it.
	changed, deleted, inserted, filled, filledBefore sourceMap
	comparisons                                      []comparison
	crossings                                        []filterCrossing
	// addedTargets has the copies of tables with which a part of the commit is sent: without their new key, or with their earlier types.
	addedTargets []*table
	// err, if set, tells why no messages can describe the commit.
	err error
}

func newReadPlan() *readPlan {
	return &readPlan{changed: sourceMap{}, deleted: sourceMap{}, inserted: sourceMap{}, filled: sourceMap{}, filledBefore: sourceMap{}}
}

func (m sourceMap) add(added *source) { m[added.getPrefix()] = added }

// catalogChange is the one commit that turns previous into next.
//
// Each table that is published on either side sends the difference between its own rows before and after the commit, under the
// last definition of its target. Rows that only join or leave a publication with their table are not sent, as in PostgreSQL.
type catalogChange struct {
	previous, next                   *catalog.Snapshot
	previousSelection, nextSelection *selection
	// retired has, by relation ID, the prefixes that the commit has replaced or dropped, in that order.
	retired map[keys.TableID][]catalog.RetiredTable
}

// plan returns what to read, and the tables to truncate first.
func (c *catalogChange) plan() (plans []*readPlan, truncated []*table) {
	members, removed := newReadPlan(), newReadPlan()
	targets, previousSources, nextSources := map[keys.TableID]*table{}, indexSources(c.previousSelection), indexSources(c.nextSelection)
	for _, target := range c.nextSelection.tables {
		targets[target.ID] = target
	}
	for id, to := range nextSources {
		from := previousSources[id]
		if before := c.previous.LookupID(id); before == nil || c.isSentAsTruncation(to.target) && !c.isSentAsFormerParent(from, to) {
			members.inserted.add(to)
		} else if !c.isSentAsFormerParent(from, to) {
			planTable(members, c.listVersions(before), from, to)
		}
	}
	for id, from := range previousSources {
		after, to := c.next.LookupID(id), nextSources[id]
		if after != nil && (from.GetParentID() == 0 || after.GetParentID() == from.GetParentID() || to != nil && to.target.ID == from.target.ID) {
			continue
		}
		versions, destination := c.listVersionsInParent(from), *from
		last := versions[len(versions)-1].Relation
		if target := targets[from.target.ID]; target != nil {
			destination = *from.withTarget(target, last)
		}
		targets[from.target.ID], destination.omitsInserts = destination.target, to != nil && !c.isSentAsFormerParent(from, to)
		if !c.isSentAsTruncation(destination.target) {
			planTable(removed, versions, from, &destination)
		} else if last.TruncateCount != from.TruncateCount || from.ID == from.target.ID {
			removed.inserted.add(destination.withStored(last, 0))
		}
	}
	for _, target := range slices.Concat(c.nextSelection.tables, c.previousSelection.tables) {
		if (targets[target.ID] == target || c.next.LookupID(target.ID) == nil) && c.isSentAsTruncation(target) {
			truncated = append(truncated, target)
		}
	}
	return []*readPlan{members, removed}, truncated
}

func indexSources(s *selection) map[keys.TableID]*source {
	sourcesByID := make(map[keys.TableID]*source, len(s.sources))
	for _, next := range s.sources {
		sourcesByID[next.ID] = next
	}
	return sourcesByID
}

// isSentAsFormerParent reports whether the commit detaches a partition that was published via its root, and is then published by itself.
func (c *catalogChange) isSentAsFormerParent(from, to *source) bool {
	return from != nil && from.target.ID != from.ID && to.target.ID == to.ID && to.GetParentID() != from.GetParentID()
}

// listVersions returns the table under each of its prefixes, from that of before to the last.
func (c *catalogChange) listVersions(before *catalog.Relation) []catalog.RetiredTable {
	versions := slices.Clone(c.retired[before.ID])
	if after := c.next.LookupID(before.ID); after != nil {
		versions = append(versions, catalog.RetiredTable{Relation: after})
	}
	if len(versions) == 0 || versions[0].Table.ID != before.Table.ID { // Release 0.4.0 has made the commit.
		versions = slices.Insert(versions, 0, catalog.RetiredTable{Relation: before})
	}
	return versions
}

// listVersionsInParent is listVersions without the rewrites that follow a DETACH.
func (c *catalogChange) listVersionsInParent(from *source) []catalog.RetiredTable {
	versions := c.listVersions(c.previous.LookupID(from.ID))
	for i, version := range versions {
		if version.GetParentID() != from.GetParentID() && version.TruncateCount == versions[len(versions)-1].TruncateCount {
			return versions[:i+1]
		}
	}
	return versions
}

// isSentAsTruncation reports whether target gets a truncation and inserts. That also replaces rows which a subscriber cannot find
// any more, because its own ALTER TABLE may have changed their identity. But a foreign key would refuse the truncation, and with a
// filter or with expired partitions the subscriber has rows that the inserts lack.
func (c *catalogChange) isSentAsTruncation(target *table) bool {
	before := c.previous.LookupID(target.ID)
	if before == nil || !target.publishes(catalog.PublishTruncate) {
		return false
	}
	versions := c.listVersions(before)
	last := versions[len(versions)-1].Relation
	if len(versions) == 1 || last.TruncateCount != before.TruncateCount {
		return len(versions) > 1
	}
	losesIdentity := publication.ListKeyIDs(before.Table) == nil ||
		slices.ContainsFunc(versions, isKeyConverted) || slices.ContainsFunc(versions, isConversionMixed) ||
		slices.ContainsFunc(publication.ListKeyIDs(last.Table), func(id schema.ColumnID) bool { return before.Table.FindColumnByID(id) < 0 })
	return losesIdentity && target.publishes(catalog.PublishInsert|catalog.PublishDelete) && !target.hasCondition() &&
		!slices.ContainsFunc(c.next.ListForeignKeys(target.ID), func(key *catalog.ForeignKey) bool { return key.Parent.ID == target.ID })
}

// planTable plans a table whose target is not truncated. from is nil unless it was published before the commit.
func planTable(plan *readPlan, versions []catalog.RetiredTable, from, to *source) {
	first, last := versions[0].Relation, versions[len(versions)-1].Relation
	to = new(*to)
	if to.versions = versions; from != nil && hasColumnsOf(to.Table, from.Table) {
		to.addUniqueIndexes(from.Relation) // The subscriber may still have an index that the commit drops.
	}
	// The subscriber may lack a key that the commit declares, and lacks the values of one that it fills.
	declaresKey := from != nil && !to.hasKeyOf(from) && (len(versions) == 1 || publication.ListKeyIDs(from.Table) == nil)
	stableIDs := listStableColumnIDs(from, to)
	if declaresKey || fillsKey(stableIDs, to) || slices.ContainsFunc(versions, func(version catalog.RetiredTable) bool { return fillsKey(version.FilledColumnIDs, to) }) {
		to.target = new(*to.target)
		to.target.identityOrdinals, plan.addedTargets = nil, append(plan.addedTargets, to.target)
	}
	isTruncated, isConverted := last.TruncateCount != first.TruncateCount, slices.ContainsFunc(versions[:len(versions)-1], isKeyConverted)
	deleted := getDeletedRows(from, to)
	canDelete := deleted != nil && from.target.publishes(catalog.PublishDelete)
	isRewrittenUnderSameKey := !isTruncated && len(versions) > 1 && !isConverted && deleted != from && to.hasKeyOf(from) && publication.ListKeyIDs(to.Table) != nil
	deletesTruncatedRows := isTruncated && canDelete && to.target.publishes(catalog.PublishTruncate)
	switch {
	case from != nil && slices.ContainsFunc(versions, isConversionMixed):
		plan.err = sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a transaction has converted the key of table %q before it was published and before any slot existed",
			to.target.FormatName()).WithHint(copyAgainHint)
	case deletesTruncatedRows && !isConverted, isRewrittenUnderSameKey && canDelete && to.target.publishes(catalog.PublishInsert):
		if plan.deleted.add(deleted); publication.ListKeyIDs(to.Table) == nil {
			planStableColumns(plan, from, to, stableIDs)
		}
		plan.inserted.add(to.withStored(last, 0))
	case isTruncated && !deletesTruncatedRows:
		if plan.inserted.add(to.withStored(last, 0)); from != nil {
			plan.changed.add(getEarlyChanges(plan, first, from, to, -1))
		}
	case isConverted:
		planSteps(plan, versions, from, to, stableIDs)
	default:
		planStableColumns(plan, from, to, stableIDs)
		planSteps(plan, versions, from, to, nil)
	}
}

// listStableColumnIDs returns the columns that the commit adds to from, which may be nil, with a default such as now().
func listStableColumnIDs(from, to *source) (ids []schema.ColumnID) {
	for i := 0; from != nil && from.target.ID == to.target.ID && i < len(to.Table.Columns); i++ {
		if to.target.Table.Columns[i].IsAddedWithStableDefault && from.target.Table.FindColumnByID(to.target.Table.Columns[i].ID) < 0 {
			ids = append(ids, to.Table.Columns[i].ID)
		}
	}
	return ids
}

// planStableColumns plans the values of stableIDs for a commit that converts no key. They precede the commit's own changes,
// which may find their rows by them. After a rewrite, the earlier rows may not fit the table, so a table with a key gets them last.
func planStableColumns(plan *readPlan, from, to *source, stableIDs []schema.ColumnID) {
	if len(stableIDs) == 0 {
		return
	} else if len(to.versions) > 1 && to.target.identityOrdinals != nil {
		planFilledColumns(plan.filled, to.withStored(to.versions[len(to.versions)-1].Relation, 1), stableIDs)
		return
	}
	previous := to.withStored(from.Relation, -len(to.versions))
	previous.isLossy, previous.isFoundByKey = true, to.hasKeyOf(from) && publication.ListKeyIDs(to.Table) != nil
	planFilledColumns(plan.filledBefore, previous, stableIDs)
}

func isKeyConverted(version catalog.RetiredTable) bool { return version.IsKeyConverted }

func isConversionMixed(version catalog.RetiredTable) bool { return version.IsConversionMixed }

// planSteps plans the writes between the conversions of a key. A subscriber converts its keys itself, as it must for PostgreSQL.
// It cannot repeat a volatile expression, so the values of those precede the next writes. Those of stableIDs follow the first conversion.
func planSteps(plan *readPlan, versions []catalog.RetiredTable, from, to *source, stableIDs []schema.ColumnID) {
	// Until the last conversion of the key, the updates of another rewrite would have keys that the subscriber has converted already.
	isOmitted := func(i int) bool {
		return versions[i].IsKeyConverted || versions[i+1].IsUnwritten && slices.ContainsFunc(versions[i+1:], isKeyConverted)
	}
	var filledIDs []schema.ColumnID
	// The rewrites of versions[firstOmitted:start] are omitted, and no write lies between them.
	for start, firstOmitted := 0, 0; start < len(versions); {
		end := start
		for end < len(versions)-1 && !isOmitted(end) {
			end++
		}
		if start < end || end == len(versions)-1 {
			rewritten := to.withStored(versions[start].Relation, start+1-len(versions))
			if start > 0 {
				filledIDs, stableIDs = append(filledIDs, stableIDs...), nil
				planFilledColumns(plan.filled, rewritten, filledIDs)
				planCrossing(plan, firstOmitted, start, from, rewritten)
			}
			filledIDs, firstOmitted = nil, end
		}
		filledIDs = append(filledIDs, versions[end].FilledColumnIDs...)
		step := end + 1 - len(versions)
		current := to.withStored(versions[end].Relation, step)
		switch {
		case len(versions) == 1:
			plan.changed.add(current)
		case end == 0:
			early := getEarlyChanges(plan, versions[0].Relation, from, to, step)
			if plan.changed.add(early); to.target.identityOrdinals == nil {
				early.clearColumns(stableIDs) // The subscriber finds its rows by them, and gets their values only after the conversion.
			}
		case start == 0:
			previous := to.withStored(versions[0].Relation, step)
			previous.isLossy = true
			deleted := new(*cmp.Or(getDeletedRows(from, to), previous))
			deleted.step = step
			plan.comparisons = append(plan.comparisons, comparison{previous: previous, deleted: deleted, current: current, startsBeforeCommit: true})
		case start < end:
			previous := to.withStored(versions[start].Relation, step)
			plan.comparisons = append(plan.comparisons, comparison{previous: previous, deleted: previous, current: current, sharesKeys: end == start+1 && versions[start-1].IsKeyConverted})
		}
		start = end + 1
	}
}

// fillsKey reports whether filledIDs has a column of the key of to.
func fillsKey(filledIDs []schema.ColumnID, to *source) bool {
	return slices.ContainsFunc(to.target.identityOrdinals, func(ordinal int) bool { return slices.Contains(filledIDs, to.Table.Columns[ordinal].ID) })
}

// planFilledColumns adds to filled an update from NULL for the columns of rewritten with filledIDs.
func planFilledColumns(filled sourceMap, rewritten *source, filledIDs []schema.ColumnID) {
	for _, ordinal := range rewritten.target.ordinals {
		if slices.Contains(filledIDs, rewritten.Table.Columns[ordinal].ID) {
			rewritten.filledOrdinals = append(rewritten.filledOrdinals, ordinal)
		}
	}
	if len(rewritten.filledOrdinals) > 0 {
		filled.add(rewritten)
	}
}

// getDeletedRows returns the source that deletes the rows which a subscriber has of from, which may be nil.
func getDeletedRows(from, to *source) *source {
	if from == nil || from.target.ID != to.target.ID || !to.canIdentify(from) {
		return from
	}
	deleted := to.withStored(from.Relation, 0)
	deleted.previousTarget, deleted.isLossy = from.target, true
	return deleted
}

// getEarlyChanges returns the source for the changes of first, the table before its first rewrite or truncation.
// They keep their definition if it is unchanged until then, so that a subscriber can apply them before it converts its rows.
func getEarlyChanges(plan *readPlan, first *catalog.Relation, from, to *source, step int) *source {
	// No record tells whether a root was renamed before the rewrite of its partition.
	if from != nil && from.target.ID == to.target.ID && (from.ID == from.target.ID || from.target.FormatName() == to.target.FormatName()) &&
		first.FormatName() == from.FormatName() && first.KeepsColumnsOf(from.Relation) &&
		len(first.Table.Columns) == len(from.Table.Columns) {
		early := new(*from)
		early.versions, early.omitsInserts = to.versions, to.omitsInserts
		if early = early.withStored(first, step); early.useStoredTypes() { // The transaction has widened a type or changed labels.
			plan.addedTargets = append(plan.addedTargets, early.target)
		}
		return early
	}
	return to.withStored(first, step)
}

// hasColumnsOf reports whether each row of table starts with one of previous.
func hasColumnsOf(table, previous *schema.Table) bool {
	return len(table.Columns) >= len(previous.Columns) && slices.EqualFunc(table.Columns[:len(previous.Columns)], previous.Columns,
		func(a, b schema.Column) bool { return a.ID == b.ID && hasSameValues(a.Type, b.Type) })
}
