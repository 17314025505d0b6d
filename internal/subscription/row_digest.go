package subscription

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
)

const (
	// maxRowHashCount bounds the memory of a comparison that allows extra rows. A table with more rows on the publisher must be equal.
	maxRowHashCount = 8 << 20
	// rowHashesPerQuery is the number of row hashes that one scan of the table here looks for. At up to 21 bytes each, they fit the 8 MiB limit of a query.
	rowHashesPerQuery = 1 << 18
)

// DigestQueries has the queries that return equal digests on both sides if the unverified leaves of a table have equal rows.
type DigestQueries struct {
	QuotedName, SourceSQL, LocalSQL string
	// sourceHashSQL and localHashSQL return the column "hash" for each row.
	sourceHashSQL, localHashSQL string
	allowsExtraRows             bool
}

// PlanDigests returns the queries for table, whose state is state. isNeeded is false if no unverified leaf has a counterpart here.
func (c *Comparison) PlanDigests(state catalog.SourceTable, table *PublishedTable) (queries DigestQueries, isNeeded bool) {
	local := c.Snapshot.LookupID(state.LocalID)
	if local == nil {
		return queries, false
	}
	sourceScans, localScans := c.listUnverifiedScans(state, table, local)
	// concat uses a type's output function, as the stream does, so a column may be text here. A column that does not match stops the next change.
	rowText := "''"
	for _, column := range table.Columns {
		if _, err := matchColumn(local, column); err == nil {
			rowText += fmt.Sprintf(" || concat(%s IS NULL, %[1]s, ',')", pgx.Identifier{column.Name}.Sanitize())
		}
	}
	sourceHashSQL, localHashSQL := formatHashQuery("convert_to("+rowText+", 'UTF8')", sourceScans, table.Filter), formatHashQuery(rowText, localScans, "true")
	return DigestQueries{
		QuotedName: table.FormatName(), SourceSQL: formatDigestQuery(sourceHashSQL), LocalSQL: formatDigestQuery(localHashSQL),
		sourceHashSQL: sourceHashSQL, localHashSQL: localHashSQL, allowsExtraRows: state.AllowsExtraRows,
	}, sourceScans != nil || localScans != nil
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

// MatchDigest reports whether the rows here, which hasRow queries, equal those of digest, or include them if extra rows are allowed.
func (q DigestQueries) MatchDigest(digest *RowDigest, hasRow func(sql string) (bool, error)) (bool, error) {
	isEqual, err := hasRow(fmt.Sprintf("SELECT 1 FROM (%s) AS digests WHERE digest = '%s'", q.LocalSQL, digest.Value))
	if err != nil || isEqual || !q.allowsExtraRows || len(digest.rowHashes) > maxRowHashCount {
		return isEqual, err
	}
	for hashes := range slices.Chunk(digest.rowHashes, rowHashesPerQuery) {
		var elements []byte
		for _, hash := range hashes {
			elements = strconv.AppendInt(append(elements, ','), hash, 10)
		}
		hasAll, err := hasRow(fmt.Sprintf("SELECT 1 FROM (%s) AS hashes WHERE hash IN (SELECT unnest('{%s}'::int8[])) HAVING count(DISTINCT hash) = %d",
			q.localHashSQL, elements[1:], len(hashes)))
		if err != nil || !hasAll {
			return false, err
		}
	}
	return true, nil
}

// RowDigest is the result of DigestQueries.SourceSQL at one snapshot.
type RowDigest struct {
	Value string
	// rowHashes has the distinct hashes of the rows if the queries allow extra rows.
	rowHashes []int64
	// Flushed was read after the snapshot.
	Flushed FlushPosition
	// The snapshot lacks the transactions in runningIDs, and those from nextID on.
	runningIDs []uint32
	nextID     uint32
	// replayedLSN is 0 unless the source is a standby, which lists no runningIDs.
	replayedLSN pglogrepl.LSN
}

// ReadRowDigest reads all rows that queries selects.
func (s *Source) ReadRowDigest(ctx context.Context, queries DigestQueries) (*RowDigest, error) {
	d, hashesSQL := &RowDigest{}, "NULL::int8[]"
	if queries.allowsExtraRows {
		hashesSQL = fmt.Sprintf("ARRAY(SELECT DISTINCT hash FROM (%s) AS hashes LIMIT %d)", queries.sourceHashSQL, maxRowHashCount+1)
	}
	err := s.QueryRow(ctx, `SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE '0/0' END::text, pg_snapshot_xmax(pg_current_snapshot())::xid::text::oid,
		ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid::text::oid), (`+queries.SourceSQL+"), "+hashesSQL).
		Scan(&d.replayedLSN, &d.nextID, &d.runningIDs, &d.Value, &d.rowHashes)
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
