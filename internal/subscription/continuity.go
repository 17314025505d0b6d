package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Comparison decides whether the stream has every change of a table's published rows between two states of the publisher's catalog.
// pgoutput sends nothing for a table that leaves a publication, for the rows of an attached, detached or truncated partition, or for a rewrite.
type Comparison struct {
	Source  *Source
	Listing *Listing
	// Snapshot is the catalog of this cluster, and HasRow tells whether a query has a result in it.
	Snapshot *catalog.Snapshot
	HasRow   func(sql string) (bool, error)
}

// Verdict is the result of a comparison.
type Verdict struct {
	// State replaces the previous one.
	State catalog.SourceTable
	// Gap is nil unless the stream lacks changes of the table.
	Gap *sqlerror.Error
	// Warning has the cause and the remedy of State.IsRewritePending.
	Warning string
}

// FormatCopyHint returns the remedy that works for any table of a stopped subscription.
func FormatCopyHint(quotedName string) string {
	return fmt.Sprintf("To copy the table again, run TRUNCATE %s here, with any table that references it, and then ALTER SUBSCRIPTION ... REFRESH PUBLICATION.", quotedName)
}

// ReviseCopyHints returns text with another remedy instead of FormatCopyHint for each table of l that keeps removed rows. l may be nil.
func (l *Listing) ReviseCopyHints(text string) string {
	if l == nil {
		return text
	}
	for i := range l.Tables {
		if table := &l.Tables[i]; table.keepsRemovedRows() {
			text = strings.ReplaceAll(text, FormatCopyHint(table.FormatName()), keptRowsHint)
		}
	}
	return text
}

const keptRowsHint = "The publication omits deletes or truncations, so the table may have rows that exist only here, and a new copy would lose them. " +
	"Accept it with ALTER SUBSCRIPTION ... REFRESH PUBLICATION WITH (copy_data = false), and correct the rows that differ."

// NewGapError returns the error for a table whose rows have changed outside the stream. cause completes "the publisher has".
func NewGapError(quotedName, cause string) *sqlerror.Error {
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s may differ from the publisher, which has %s", quotedName, cause).
		WithHint("%s If it has the publisher's rows, for example after the same change here, REFRESH PUBLICATION WITH (copy_data = false) keeps it.", FormatCopyHint(quotedName))
}

// AdoptTable returns the state of a table that is known to be equal on both sides.
func (c *Comparison) AdoptTable(table *PublishedTable) catalog.SourceTable {
	state := table.State
	state.Leaves, state.TransactionHorizon = slices.Clone(state.Leaves), c.Listing.transactionHorizon
	local := c.Snapshot.Lookup(table.Schema, table.Name)
	if local == nil {
		return state
	}
	state.LocalID, state.LocalColumnIDs, state.LocalTruncateCount = local.ID, mapLocalColumns(local, table), local.TruncateCount
	state.LocalConversionVersion = GetConversionVersion(local)
	for i, leaf := range state.Leaves {
		class := c.Listing.classes[leaf.OID]
		if partition := c.Snapshot.Lookup(class.Schema, class.Name); partition != nil && partition.GetParentID() == local.ID {
			state.Leaves[i].LocalID = partition.ID
		}
	}
	return state
}

// CheckTarget fails if the name that the publisher gives to a table belongs to another one here than the relation localID.
func CheckTarget(snapshot *catalog.Snapshot, localID keys.TableID, schemaName, name string) *sqlerror.Error {
	target, previous := snapshot.Lookup(schemaName, name), snapshot.LookupID(localID)
	if target == nil || previous == nil || target == previous {
		return nil
	}
	return NewGapError(pgx.Identifier{schemaName, name}.Sanitize(), fmt.Sprintf("that name for the table that is called %q here", previous.FormatName()))
}

// checkNotEmptied fails if a client has truncated the table with the given state, or dropped it and created local, since its copy.
func checkNotEmptied(state catalog.SourceTable, local *catalog.Relation) *sqlerror.Error {
	if local == nil || state.LocalID == 0 || local.ID == state.LocalID && (!local.IsTruncatedByClient || local.TruncateCount <= state.LocalTruncateCount) {
		return nil
	}
	gap := NewGapError(pgx.Identifier{local.Schema, local.Name}.Sanitize(), "the rows that TRUNCATE or DROP TABLE has removed here")
	return gap.WithHint("%s If the subscription is running, DISABLE it before the TRUNCATE, and ENABLE it afterwards.", gap.Hint)
}

// CheckFollowable is checkNotEmptied, unless published, which may be nil, lacks an action: a TRUNCATE may then be how the table here follows it.
func CheckFollowable(state catalog.SourceTable, local *catalog.Relation, published *PublishedTable) *sqlerror.Error {
	if local != nil && local.ID == state.LocalID && (published == nil || !published.HasActions(allActions)) {
		return nil
	}
	return checkNotEmptied(state, local)
}

// checkLeavesLogged fails if no change of a leaf of table is sent.
func (c *Comparison) checkLeavesLogged(table *PublishedTable) *sqlerror.Error {
	for _, leaf := range table.State.Leaves {
		if class := c.Listing.classes[leaf.OID]; class.IsUnlogged {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher sends no change of %s, an unlogged part of table %s", class.formatName(), table.FormatName()).
				WithHint("Run ALTER TABLE ... SET LOGGED there. %s", FormatCopyHint(table.FormatName()))
		}
	}
	return nil
}

// CompareTable compares table with its previous state. It must precede the application of every change that follows that state.
func (c *Comparison) CompareTable(ctx context.Context, previous catalog.SourceTable, table *PublishedTable) (Verdict, error) {
	t := &tableComparison{Comparison: c, previous: previous, table: table, next: c.AdoptTable(table), local: c.Snapshot.Lookup(table.Schema, table.Name)}
	t.next.LocalID, t.next.AcceptedLSN = cmp.Or(t.next.LocalID, previous.LocalID), previous.AcceptedLSN
	t.next.MissingValues, t.next.AcceptedStorageID = previous.MissingValues, previous.AcceptedStorageID
	t.next.LocalTruncateCount, t.next.IsRemainderUnverified = previous.LocalTruncateCount, previous.IsRemainderUnverified
	t.next.LocalConversionVersion, t.next.MayLackRows, t.next.MayHaveOtherRows = previous.LocalConversionVersion, previous.MayLackRows, previous.MayHaveOtherRows
	if gap := cmp.Or(CheckTarget(c.Snapshot, previous.LocalID, table.Schema, table.Name), CheckFollowable(previous, t.local, table), c.checkLeavesLogged(table)); gap != nil {
		return Verdict{State: previous, Gap: gap}, nil
	}
	for _, check := range []func(context.Context) (cause string, err error){t.checkMembership, t.checkPartitions, t.checkColumnNames, t.checkColumns, t.checkEnumLabels, t.checkFiles} {
		if cause, err := check(ctx); err != nil {
			return Verdict{}, err
		} else if cause != "" {
			return Verdict{State: previous, Gap: NewGapError(table.FormatName(), cause)}, nil
		}
	}
	t.spreadUnverified()
	t.setAllowedDifferences()
	// A state that differed only by its horizon would be stored after each change of any table.
	unchanged := t.next
	if unchanged.TransactionHorizon = previous.TransactionHorizon; t.isRewritePending || reflect.DeepEqual(unchanged, previous) {
		return Verdict{State: unchanged, Warning: t.warning}, nil
	}
	return Verdict{State: t.next}, nil
}

// tableComparison has a method for each part of a state. That returns the cause of a gap, or "".
type tableComparison struct {
	*Comparison
	previous, next catalog.SourceTable
	table          *PublishedTable
	// local is nil while the table has another name here.
	local *catalog.Relation
	// movedLeaves has those with a new file.
	movedLeaves []movedLeaf
	// isRewritePending is set if next keeps their previous files, because a column must first change here too.
	isRewritePending bool
	// isTableUnverified has all leaves compared.
	isTableUnverified bool
	// warning is that of the Verdict.
	warning string
}

// movedLeaf has an index into the leaves of the published table.
type movedLeaf struct {
	index            int
	previousFileNode uint32
}

// isMembershipContinuous reports whether the same rows and actions have been published from previous to next, without an interruption.
func isMembershipContinuous(previous, next []catalog.SourceMembership) bool {
	return slices.Equal(previous, next) || slices.ContainsFunc(previous, func(membership catalog.SourceMembership) bool {
		return membership.IsComplete && slices.Contains(next, membership)
	})
}

func (t *tableComparison) checkMembership(context.Context) (string, error) {
	switch {
	case !isMembershipContinuous(t.previous.Memberships, t.next.Memberships):
		return "altered its publication, or not published it for a time", nil
	case t.previous.ParentOID == t.next.ParentOID:
	case t.local == nil:
		t.next.ParentOID = t.previous.ParentOID
	case (t.local.GetParentID() == 0) != (t.next.ParentOID == 0):
		return "attached or detached it", nil
	}
	return "", nil
}

func findLeaf(leaves []catalog.SourceLeaf, oid uint32) (leaf catalog.SourceLeaf, isFound bool) {
	index, isFound := slices.BinarySearchFunc(leaves, oid, func(leaf catalog.SourceLeaf, oid uint32) int { return cmp.Compare(leaf.OID, oid) })
	if isFound {
		leaf = leaves[index]
	}
	return leaf, isFound
}

func (t *tableComparison) formatLeaf(index int) string {
	return t.Listing.classes[t.next.Leaves[index].OID].formatName()
}

// findLocalPartition returns nil if the counterpart of leaf has been dropped or detached here.
func (t *tableComparison) findLocalPartition(leaf catalog.SourceLeaf) *catalog.Relation {
	if partition := t.Snapshot.LookupID(leaf.LocalID); partition != nil && partition.GetParentID() != 0 {
		return partition
	}
	return nil
}

func isDefaultPartition(partition *catalog.Relation) bool {
	return partition.Table.PartitionOf.IsDefault
}

// checkPartitions also sets movedLeaves.
func (t *tableComparison) checkPartitions(ctx context.Context) (string, error) {
	for _, leaf := range t.previous.Leaves {
		if _, isKept := findLeaf(t.next.Leaves, leaf.OID); isKept {
			continue
		} else if leaf.LocalID == 0 {
			return "detached or dropped one of its partitions", nil
		} else if partition := t.findLocalPartition(leaf); partition != nil {
			return fmt.Sprintf("detached or dropped its partition %q", partition.FormatName()), nil
		}
		// A row of the leaf may have gone to another partition here.
		if t.table.HasActions("iud") && (leaf.IsDefault || t.local != nil && slices.ContainsFunc(t.Snapshot.ListPartitions(t.local), isDefaultPartition)) {
			t.next.IsRemainderUnverified = true
		}
	}
	for i, leaf := range t.next.Leaves {
		known, isKnown := findLeaf(t.previous.Leaves, leaf.OID)
		if !isKnown {
			var hasBegunEmpty bool
			if err := t.Source.QueryRow(ctx, hasBegunEmptyQuery, leaf.OID, t.table.OID).Scan(&hasBegunEmpty); err != nil {
				return "", err
			} else if hasBegunEmpty {
				known.FileNode = leaf.OID // That is the number of a table's first file.
			} else if cause, err := t.checkAttachedLeaf(ctx, i); err != nil || cause != "" {
				return cause, err
			} else {
				continue
			}
		} else if known.Attachment != leaf.Attachment {
			// DETACH CONCURRENTLY updates the row of pg_inherits before it deletes it.
			if known.LocalID == 0 || leaf.LocalID != 0 || t.findLocalPartition(known) != nil {
				return "detached its partition " + t.formatLeaf(i) + " for a time", nil
			}
			t.next.Leaves[i].Attachment = known.Attachment
		}
		t.next.Leaves[i].IsUnverified = known.IsUnverified
		if t.next.Leaves[i].LocalID = cmp.Or(leaf.LocalID, known.LocalID); known.FileNode != leaf.FileNode {
			t.movedLeaves = append(t.movedLeaves, movedLeaf{i, known.FileNode})
		}
	}
	return "", nil
}

// checkAttachedLeaf sets IsUnverified for a new leaf that has pages or may have been truncated, unless one of its rows was written between its creation and its attachment.
func (t *tableComparison) checkAttachedLeaf(ctx context.Context, leafIndex int) (string, error) {
	if pageCount, err := t.Source.CountPages(ctx, t.next.Leaves[leafIndex:leafIndex+1]); err != nil || pageCount == 0 {
		leaf := &t.next.Leaves[leafIndex]
		leaf.IsUnverified = leaf.FileNode != leaf.OID && t.table.HasActions("t")
		return "", err
	}
	hasEarlierRow, err := t.hasLeafRow(ctx, leafIndex, fmt.Sprintf(`EXISTS (SELECT FROM pg_inherits i JOIN pg_attribute system ON attrelid = inhrelid AND attnum = -1
		WHERE inhrelid = %d AND (age(leaf.xmin) BETWEEN age(i.xmin) + 1 AND age(system.xmin)
			OR leaf.xmin = i.xmin AND leaf.xmax = '0' AND leaf.cmin::text::int8 < i.cmin::text::int8))`, t.next.Leaves[leafIndex].OID))
	if err != nil || hasEarlierRow {
		return "attached the partition " + t.formatLeaf(leafIndex) + " with rows", err
	}
	t.next.Leaves[leafIndex].IsUnverified = true
	return "", nil
}

// hasBegunEmptyQuery tells whether the leaf $1 and each of its ancestors below $2 were created as partitions. ATTACH PARTITION updates
// every column's row of pg_attribute, so none then has the transaction and command of the system columns.
const hasBegunEmptyQuery = `WITH RECURSIVE path (oid) AS (SELECT $1::oid UNION ALL SELECT inhparent FROM pg_inherits JOIN path ON inhrelid = oid WHERE inhparent <> $2::oid)
	SELECT bool_and(EXISTS (SELECT FROM pg_attribute a JOIN pg_attribute system USING (attrelid)
		WHERE attrelid = oid AND a.attnum > 0 AND a.attinhcount > 0 AND system.attnum = -1 AND a.xmin = system.xmin AND a.cmin = system.cmin)) FROM path`

// checkColumns leaves a column's previous state in place while the table here cannot receive it, since its next change stops the subscription.
func (t *tableComparison) checkColumns(ctx context.Context) (string, error) {
	t.next.Columns = nil
	published := t.table.Columns
	var pendingMismatch error
	for _, state := range t.table.State.Columns {
		index := slices.IndexFunc(t.previous.Columns, func(other catalog.SourceColumn) bool { return other.Number == state.Number })
		var known catalog.SourceColumn
		if index >= 0 {
			known = t.previous.Columns[index]
		}
		isRetyped := known.TypeOID != state.TypeOID || known.Modifier != state.Modifier
		// Any rewrite, also VACUUM FULL, removes a missing value from the column's row.
		isRewritten := t.movedLeaves != nil && (isRetyped || known.Version != state.Version && known.HasMissingValue == state.HasMissingValue)
		if !state.IsPublished {
			t.next.Columns = append(t.next.Columns, state)
			continue
		}
		column := published[0]
		published = published[1:]
		local, mismatch := matchColumn(t.local, column)
		switch {
		case index >= 0 && !known.IsPublished:
			return fmt.Sprintf("begun to publish its column %q", column.Name), nil
		case mismatch != nil && (isRetyped || isRewritten):
			if pendingMismatch = mismatch; index >= 0 {
				t.next.Columns = append(t.next.Columns, known)
			}
			continue
		case mismatch != nil && t.previous.IsUnverified() && t.local != nil && GetConversionVersion(t.local) > t.previous.LocalConversionVersion:
			// A conversion here has been reverted for the pending changes, and the comparison would omit its column.
			pendingMismatch, t.next.IsRewritePending = mismatch, true
		case isRewritten:
			// If the column had to get the new type here too, the operator has repeated the conversion.
			isConverted := local.Type == types.Text || local.Type.String() != column.Type.Name
			if index < 0 || !isRetyped {
				var err error
				if isConverted, err = t.inspectMovedLeaves(ctx, state.Version); err != nil {
					return "", err
				}
				// Without a new type, the stream does not show which changes precede the rewrite.
				isConverted = isConverted || isConversionUnverifiable(t.previous, t.table, local)
			}
			if isConverted {
				return fmt.Sprintf("rewritten it with a change of column %q", column.Name), nil
			}
		}
		// A new type may print the same stored values differently.
		if index >= 0 && known.TypeOID != state.TypeOID && mismatch == nil && local.Type == types.Text && (!isTextOID(known.TypeOID) || !isTextOID(state.TypeOID)) {
			t.isTableUnverified = true
		}
		if index < 0 {
			if cause, err := t.checkNewColumn(ctx, state.Number, column.Name); err != nil || cause != "" {
				return cause, err
			}
		}
		t.next.Columns = append(t.next.Columns, state)
	}
	if pendingMismatch != nil {
		return "", t.postponeRewrite(ctx, sqlerror.From(pendingMismatch))
	}
	return "", nil
}

// postponeRewrite keeps the previous files until the column of mismatch has changed here. A stop would leave the changes from before the rewrite
// unapplied, and they may not fit the table afterwards. So the stream goes on, and the table is unreadable unless the new files have kept its rows.
func (t *tableComparison) postponeRewrite(ctx context.Context, mismatch *sqlerror.Error) error {
	// A scan that has found no kept row has read the whole leaf, and is not repeated.
	t.next.IsRewritePending = t.next.IsRewritePending || t.previous.IsRewritePending
	for _, leaf := range t.movedLeaves {
		if t.next.Leaves[leaf.index].FileNode = leaf.previousFileNode; !t.next.IsRewritePending {
			hasKeptRows, err := t.hasKeptRows(ctx, leaf.index)
			if err != nil {
				return err
			}
			t.next.IsRewritePending = !hasKeptRows
		}
	}
	if t.movedLeaves, t.isRewritePending = nil, true; t.next.IsRewritePending {
		t.warning = fmt.Sprintf("The publisher has rewritten table %s, which cannot be read while %s. Let the subscription catch up or stop first. %s",
			t.table.FormatName(), mismatch.Message, mismatch.Hint)
	}
	return nil
}

func isTextOID(oid uint32) bool { return oid == types.Text.OID() || oid == types.Varchar.OID() }

// inspectMovedLeaves reports whether the transaction columnVersion, which has changed a column, has rewritten a leaf.
// It sets IsUnverified for each leaf whose rows prove neither that nor the opposite.
func (t *tableComparison) inspectMovedLeaves(ctx context.Context, columnVersion uint32) (isRewritten bool, err error) {
	for _, leaf := range t.movedLeaves {
		if hasKeptRows, err := t.hasKeptRows(ctx, leaf.index); err != nil {
			return false, err
		} else if hasKeptRows {
			continue
		} else if isRewritten, err := t.hasLeafRow(ctx, leaf.index, fmt.Sprintf("xmin = '%d'::xid", columnVersion)); err != nil || isRewritten {
			return isRewritten, err
		}
		t.next.Leaves[leaf.index].IsUnverified = true
	}
	return false, nil
}

// checkNewColumn requires that the rows here have the value that ADD COLUMN has given to those of the publisher, and records it for the pending inserts.
func (t *tableComparison) checkNewColumn(ctx context.Context, number int16, name string) (string, error) {
	var oids []uint32
	for _, leaf := range t.next.Leaves {
		oids = append(oids, leaf.OID)
	}
	var value *string
	var literal string
	err := t.Source.QueryRow(ctx, `SELECT min(array_to_string(attmissingval, '')), quote_nullable(min(array_to_string(attmissingval, '')))
		FROM pg_attribute WHERE attrelid = ANY($1::oid[]) AND attname = $2`, oids, name).Scan(&value, &literal)
	if err != nil {
		return "", err
	} else if value == nil && t.movedLeaves != nil { // A rewrite removes attmissingval.
		t.isTableUnverified = true
		return "", nil
	}
	// COALESCE gives the literal the column's type. Not every type has an equality.
	hasOther, err := t.HasRow(fmt.Sprintf("SELECT 1 FROM %s WHERE %s::text IS DISTINCT FROM coalesce(%s, CASE WHEN false THEN %[2]s END)::text LIMIT 1",
		t.table.FormatName(), pgx.Identifier{name}.Sanitize(), literal))
	if err != nil || hasOther {
		return fmt.Sprintf("given its rows another value of the new column %q", name), err
	}
	missingValues := map[int16]*string{number: value}
	maps.Copy(missingValues, t.next.MissingValues)
	t.next.MissingValues = missingValues
	return "", nil
}

// spreadUnverified follows the checks. The rows of a default leaf may be in any partition here that the publisher has lacked until now.
func (t *tableComparison) spreadUnverified() {
	t.next.IsRemainderUnverified = t.next.IsRemainderUnverified || slices.ContainsFunc(t.next.Leaves, func(leaf catalog.SourceLeaf) bool { return leaf.IsDefault && leaf.IsUnverified })
	for i, leaf := range t.next.Leaves {
		if _, isKnown := findLeaf(t.previous.Leaves, leaf.OID); t.isTableUnverified || !isKnown && t.next.IsRemainderUnverified {
			t.next.Leaves[i].IsUnverified = true
		}
	}
}

// setAllowedDifferences lets the comparison after a migration or a new file accept the effects of the actions that are not published.
// After any other cause, such as a restored disk, such a difference may be the omitted change itself. So may an updated value after a migration.
func (t *tableComparison) setAllowedDifferences() {
	isMigrated := t.isTableUnverified || !slices.Equal(t.previous.Columns, t.next.Columns)
	switch {
	case !t.next.IsUnverified():
	case t.previous.IsUnverified():
		t.next.AllowsExtraRows, t.next.AllowsMissingRows = t.previous.AllowsExtraRows, t.previous.AllowsMissingRows
		t.next.AllowsUpdatedRows = t.previous.AllowsUpdatedRows && !isMigrated
	case isMigrated || t.movedLeaves != nil:
		// A new file alone may hide a published delete or truncation, which looks like a purge by the other action.
		publishesRemovals := t.table.HasActions("d") || t.table.HasActions("t")
		t.next.AllowsExtraRows, t.next.AllowsMissingRows = t.table.keepsRemovedRows() && (isMigrated || !publishesRemovals), !t.table.HasActions("i")
		t.next.AllowsUpdatedRows = !t.table.HasActions("u") && !isMigrated
	}
}

// checkEnumLabels has the rows compared after ALTER TYPE ... RENAME VALUE. A new label may have been used under another name too,
// unless the enums here have no label that the publisher lacks.
func (t *tableComparison) checkEnumLabels(context.Context) (string, error) {
	for oid, label := range t.next.EnumLabels {
		if previousLabel, isKnown := t.previous.EnumLabels[oid]; isKnown && label != previousLabel || !isKnown && t.previous.EnumLabels != nil && t.acceptsOtherLabels() {
			t.isTableUnverified = true
			break
		}
	}
	return "", nil
}

// acceptsOtherLabels reports whether a column here that may receive an enum can store a label that the publisher lacks.
func (t *tableComparison) acceptsOtherLabels() bool {
	labels := slices.Collect(maps.Values(t.next.EnumLabels))
	return slices.ContainsFunc(t.table.Columns, func(column Column) bool {
		local, mismatch := matchColumn(t.local, column)
		return mismatch == nil && column.Type.Builtin == types.Unknown &&
			(local.Type.Kind != types.KindEnum || slices.ContainsFunc(local.Type.Enum.Labels, func(label string) bool { return !slices.Contains(labels, label) }))
	})
}

// MapMissingValues returns the MissingValues of state by the names of the published columns.
func (t *PublishedTable) MapMissingValues(state catalog.SourceTable) map[string]*string {
	values := map[string]*string{}
	for name, number := range t.State.ColumnNumbers {
		if value, isKnown := state.MissingValues[number]; isKnown {
			values[name] = value
		}
	}
	return values
}

// checkFiles sets IsUnverified. The catalog shows only the last replacement of a file, so it cannot prove that there was no other.
func (t *tableComparison) checkFiles(ctx context.Context) (string, error) {
	// Unless a column has changed, a new file comes from VACUUM FULL, TRUNCATE or SET LOGGED.
	hasSameColumns, sendsTruncations := slices.Equal(t.previous.Columns, t.next.Columns), t.table.HasActions("t")
	if hasSameColumns && (t.table.isNamed && !t.table.IsPartitioned || !sendsTruncations && !t.table.HasActions("i")) {
		return "", nil
	}
	for _, leaf := range t.movedLeaves {
		if hasKeptRows, err := t.hasKeptRows(ctx, leaf.index); err != nil {
			return "", err
		} else if hasKeptRows {
			continue
		} else if !sendsTruncations {
			// The rows here are then meant to outlast a truncation.
			if isTruncated, err := t.isOnlyTruncated(ctx, leaf.index); err != nil {
				return "", err
			} else if isTruncated && hasSameColumns {
				continue
			}
		} else if isTruncated, err := t.isTruncatedAlone(ctx, leaf.index); err != nil || isTruncated {
			return "truncated or rewritten its partition " + t.formatLeaf(leaf.index), err
		}
		t.next.Leaves[leaf.index].IsUnverified = true
	}
	return "", nil
}

// isOnlyTruncated reports whether a leaf's new file has begun empty. It has not been analyzed, and has no row of the transaction that has made it.
func (t *tableComparison) isOnlyTruncated(ctx context.Context, leafIndex int) (bool, error) {
	mayBeRewritten, err := t.hasLeafRow(ctx, leafIndex, fmt.Sprintf("EXISTS (SELECT FROM pg_class c WHERE c.oid = %d AND (c.reltuples >= 0 OR c.xmin = leaf.xmin))", t.next.Leaves[leafIndex].OID))
	return !mayBeRewritten && t.Listing.classes[t.next.Leaves[leafIndex].OID].IsReadable, err
}

// isTruncatedAlone reports whether the catalog shows that a partition was truncated without the others. That leaves reltuples at -1 until
// the next ANALYZE, and a TRUNCATE of the whole table would have replaced the file of every leaf.
func (t *tableComparison) isTruncatedAlone(ctx context.Context, leafIndex int) (isTruncated bool, err error) {
	hasSameFile := func(known catalog.SourceLeaf) bool {
		leaf, _ := findLeaf(t.next.Leaves, known.OID)
		return leaf.FileNode == known.FileNode
	}
	if !slices.ContainsFunc(t.previous.Leaves, hasSameFile) {
		return false, nil
	}
	err = t.Source.QueryRow(ctx, "SELECT reltuples < 0 FROM pg_class WHERE oid = $1", t.next.Leaves[leafIndex].OID).Scan(&isTruncated)
	return isTruncated, err
}

// hasKeptRows reports whether a leaf's new file has a row from before the previous state. VACUUM FULL and CLUSTER keep the
// rows' transaction IDs, while none of those outlasts TRUNCATE, SET LOGGED or another rewrite.
func (t *tableComparison) hasKeptRows(ctx context.Context, leafIndex int) (hasKeptRows bool, err error) {
	// The rows have 32-bit IDs, which tell their order only within half of that range.
	const maxHorizonAge = 1 << 30
	horizon := t.previous.TransactionHorizon
	if horizon == 0 || t.Listing.transactionHorizon > horizon+maxHorizonAge {
		return false, nil
	}
	return t.hasLeafRow(ctx, leafIndex, fmt.Sprintf("age(xmin) NOT BETWEEN -%d AND age('%d'::xid)", maxHorizonAge, uint32(horizon)))
}

// hasLeafRow reports whether a row of a leaf on the publisher satisfies condition, in which the table has the alias "leaf".
func (t *tableComparison) hasLeafRow(ctx context.Context, leafIndex int, condition string) (hasRow bool, err error) {
	class := t.Listing.classes[t.next.Leaves[leafIndex].OID]
	scan := "ONLY " + class.formatName()
	if !class.IsReadable {
		scan = t.table.FormatScan()
	}
	err = t.Source.QueryRow(ctx, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s leaf WHERE tableoid = %d AND %s)", scan, class.OID, condition)).Scan(&hasRow)
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && refusal.Code == string(sqlerror.InsufficientPrivilege) {
		return false, nil // The role may read only some columns.
	}
	return hasRow, err
}
