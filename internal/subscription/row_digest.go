package subscription

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/changefeed/publication"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
)

// DigestQueries has the queries that return equal digests on both sides if the unverified leaves of a table have equal rows.
type DigestQueries struct {
	QuotedName string
	// SourceSQL and localSQL return the column "hash" for each row.
	SourceSQL, localSQL string
	// cursorName is that of the publisher's sorted hashes. It is empty if neither side may have rows that the other lacks.
	cursorName                         string
	allowsExtraRows, allowsMissingRows bool
}

// PlanDigests returns the queries for table, whose state is state. isNeeded is false if no unverified leaf has a counterpart here.
func (c *Comparison) PlanDigests(state catalog.SourceTable, table *PublishedTable) (queries DigestQueries, isNeeded bool) {
	local := c.Snapshot.LookupID(state.LocalID)
	if local == nil {
		return queries, false
	}
	sourceScans, localScans := c.listUnverifiedScans(state, table, local)
	// concat uses a type's output function, as the stream does, so a column may be text here. A column that does not match stops the next change.
	rowText, keyIDs := "''", publication.ListKeyIDs(local.Table)
	for _, column := range table.Columns {
		if received, err := matchColumn(local, column); err == nil && (!state.AllowsUpdatedRows || keyIDs == nil || slices.Contains(keyIDs, received.ID)) {
			rowText += fmt.Sprintf(" || concat(%s IS NULL, %[1]s, ',')", pgx.Identifier{column.Name}.Sanitize())
		}
	}
	queries = DigestQueries{
		QuotedName: table.FormatName(), SourceSQL: formatHashQuery("convert_to("+rowText+", 'UTF8')", sourceScans, table.Filter),
		localSQL: formatHashQuery(rowText, localScans, "true"), allowsExtraRows: state.AllowsExtraRows, allowsMissingRows: state.AllowsMissingRows,
	}
	if state.AllowsExtraRows || state.AllowsMissingRows {
		queries.cursorName = fmt.Sprint("row_hashes_", table.OID)
	}
	return queries, sourceScans != nil || localScans != nil
}

// listUnverifiedScans returns the FROM items of both sides. local is the table here.
func (c *Comparison) listUnverifiedScans(state catalog.SourceTable, table *PublishedTable, local *catalog.Relation) (sourceScans, localScans []string) {
	formatName := func(relation *catalog.Relation) string {
		return pgx.Identifier{relation.Schema, relation.Name}.Sanitize()
	}
	hasCounterpart := map[keys.TableID]bool{}
	for _, leaf := range state.Leaves {
		class, partition := c.Listing.classes[leaf.OID], c.Snapshot.LookupID(leaf.LocalID)
		isInRemainder := state.IsRemainderUnverified && local.IsPartitioned() && (leaf.IsDefault || leaf.LocalID == 0)
		hasCounterpart[leaf.LocalID] = !isInRemainder
		switch {
		case !isInRemainder && (!leaf.IsUnverified || leaf.LocalID != 0 && partition == nil):
			continue
		case !isInRemainder && partition == nil, !class.IsReadable:
			return []string{table.FormatScan()}, []string{formatName(local)}
		case !isInRemainder:
			localScans = append(localScans, formatName(partition))
		}
		sourceScans = append(sourceScans, "ONLY "+class.formatName())
	}
	if !state.IsRemainderUnverified || !local.IsPartitioned() {
		return sourceScans, localScans
	}
	for _, partition := range c.Snapshot.ListPartitions(local) {
		// A partition that copy_data = false has accepted may be one that the publisher has expired.
		isMatched, isNamed := hasCounterpart[partition.ID]
		if !isMatched && (isNamed || isDefaultPartition(partition) || partition.ID > state.AcceptedStorageID) {
			localScans = append(localScans, formatName(partition))
		}
	}
	return sourceScans, localScans
}

func formatHashQuery(rowBytes string, scans []string, filter string) string {
	branches := make([]string, len(scans))
	for i, scan := range scans {
		branches[i] = fmt.Sprintf("SELECT hashtextextended(md5(%s), 0) AS hash FROM %s WHERE %s", rowBytes, scan, filter)
	}
	if len(scans) == 0 {
		branches = []string{"SELECT 0 AS hash WHERE false"}
	}
	return strings.Join(branches, " UNION ALL ")
}

func formatDigestQuery(hashSQL string) string {
	return "SELECT concat(count(*), ' ', sum(hash)) AS digest FROM (" + hashSQL + ") AS hashes"
}

// LocalReader runs queries on this cluster.
type LocalReader interface {
	HasRow(sql string) (bool, error)
	VisitIntegers(sql string, visit func(int64) error) error
}

// MatchDigest reports whether the rows here equal those of digest, or else one side has all rows of the other and q allows that. It takes each digest once.
func (s *Source) MatchDigest(ctx context.Context, q DigestQueries, digest *RowDigest, local LocalReader) (bool, error) {
	isMatch, err := local.HasRow(fmt.Sprintf("SELECT 1 FROM (%s) AS digests WHERE digest = '%s'", formatDigestQuery(q.localSQL), digest.Value))
	if err != nil || q.cursorName == "" {
		return isMatch, err
	}
	if !isMatch {
		merge := hashMerge{source: s, cursorName: q.cursorName}
		if err := merge.run(ctx, local, q.localSQL); err != nil {
			return false, err
		}
		isMatch = q.allowsExtraRows && !merge.hasMissingRow || q.allowsMissingRows && !merge.hasExtraRow
	}
	return isMatch, s.closeCursor(ctx, q.cursorName)
}

// RowDigest is the digest of the publisher's rows at one snapshot.
type RowDigest struct {
	Value string
	// Flushed was read after the snapshot.
	Flushed FlushPosition
	// The snapshot lacks the transactions in runningIDs, and those from nextID on.
	runningIDs []uint32
	nextID     uint32
	// replayedLSN is 0 unless the source is a standby, which lists no runningIDs.
	replayedLSN pglogrepl.LSN
}

// ReadRowDigest reads all rows that queries selects. After an error, s may be in a transaction.
func (s *Source) ReadRowDigest(ctx context.Context, queries DigestQueries) (_ *RowDigest, err error) {
	d := &RowDigest{}
	read := func() error {
		return s.QueryRow(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE '0/0' END::text, pg_snapshot_xmax(pg_current_snapshot())::xid::text::oid,
			ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid::text::oid), (`+formatDigestQuery(queries.SourceSQL)+")").
			Scan(&d.replayedLSN, &d.nextID, &d.runningIDs, &d.Value)
	}
	if queries.cursorName == "" {
		err = read()
	} else {
		err = s.holdSortedHashes(ctx, queries.cursorName, queries.SourceSQL, read)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the rows of table %s on the publisher: %w", queries.QuotedName, err)
	}
	d.Flushed, err = s.ReadFlushPosition(ctx)
	return d, err
}

// IncludesTransaction reports whether the snapshot has the transaction with the ID transactionID, which has committed at commitLSN.
func (d *RowDigest) IncludesTransaction(transactionID uint32, commitLSN pglogrepl.LSN) bool {
	return int32(transactionID-d.nextID) < 0 && !slices.Contains(d.runningIDs, transactionID) && (d.replayedLSN == 0 || commitLSN < d.replayedLSN)
}
