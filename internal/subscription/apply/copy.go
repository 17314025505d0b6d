package apply

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
	"tessel/internal/txn"
)

const (
	// chunkPageCount is the number of the source's pages that one transaction copies.
	chunkPageCount = 512
	// sourceLockTimeout is below the default deadlock_timeout, so that the copy yields before a migration on the source is aborted.
	sourceLockTimeout = 500 * time.Millisecond
)

// chunk is a range of the pages of a published table.
type chunk struct {
	table *subscription.PublishedTable
	// condition selects the pages.
	condition string
}

// tableCopy copies tables at one snapshot of the source.
//
// A rewrite or TRUNCATE hides rows from that snapshot, and VACUUM FULL moves them between chunks. So the first writer's
// connection locks all tables for the whole copy, and then proves that nothing has changed them since the snapshot.
type tableCopy struct {
	*worker
	snapshotName string
	tables       []*subscription.PublishedTable
	// chunks has those that no writer has taken, and is closed. blockedChunks has those whose table only the first writer can lock.
	chunks, blockedChunks chan chunk
}

// copyTables copies the tables that need it, and returns the subscription's record.
//
// The snapshot is that of a temporary slot, which is newer than the subscription's. So after a failure the copy
// can begin again at a new snapshot, while the subscription's slot stays as it is.
func (w *worker) copyTables(ctx context.Context, current *catalog.Subscription) (*catalog.Subscription, error) {
	if !slices.ContainsFunc(current.Tables, func(table catalog.SubscribedTable) bool { return table.NeedsCopy }) {
		return current, nil
	}
	c := &tableCopy{worker: w}
	exporter, err := c.connect(ctx, true)
	if err != nil {
		return nil, err
	}
	defer exporter.Disconnect()
	slot, err := pglogrepl.CreateReplicationSlot(ctx, exporter.PgConn(), "tessel_copy_"+strings.ToLower(rand.Text()), subscription.OutputPlugin,
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err != nil {
		return nil, fmt.Errorf("creating a temporary replication slot: %w", err)
	}
	startLSN, err := pglogrepl.ParseLSN(slot.ConsistentPoint)
	if err != nil {
		return nil, err
	}
	c.snapshotName = slot.SnapshotName
	locker, err := c.openSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer locker.Disconnect()
	states, err := c.lockTables(ctx, locker, current)
	if err != nil {
		return nil, err
	} else if err := c.prepareTables(ctx, locker, current, states); err != nil {
		return nil, err
	} else if err := c.runWriters(ctx, locker); err != nil {
		return nil, err
	}
	appliedLSN := current.Status.AppliedLSN
	if needsCompleteCopy(current) {
		appliedLSN = uint64(startLSN)
	}
	return w.updateRecord(ctx, appliedLSN, func(stored *catalog.Subscription) {
		stored.Status.AppliedLSN, stored.NewSourceTables = appliedLSN, states
		for i := range stored.Tables {
			if table := &stored.Tables[i]; table.NeedsCopy {
				table.NeedsCopy, table.HasPartialCopy, table.StartLSN = false, false, uint64(startLSN)
			}
		}
	})
}

func (c *tableCopy) connect(ctx context.Context, isReplication bool) (*subscription.Source, error) {
	source, err := subscription.Connect(ctx, c.claim, isReplication)
	if err != nil {
		return nil, err
	} else if err := source.RegisterCopy(ctx); err != nil {
		source.Disconnect()
		return nil, err
	}
	return source, nil
}

func (c *tableCopy) openSnapshot(ctx context.Context) (*subscription.Source, error) {
	source, err := c.connect(ctx, false)
	if err != nil {
		return nil, err
	}
	if _, err := source.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT $1", c.snapshotName); err != nil {
		source.Disconnect()
		return nil, err
	}
	return source, nil
}

// tryLockTable locks table with its partitions and indexes until the end of the transaction. Unlike LOCK TABLE, it needs the privilege for only one column.
func tryLockTable(ctx context.Context, source *subscription.Source, table *subscription.PublishedTable) (isLocked bool, err error) {
	_, err = source.Exec(ctx, fmt.Sprintf("SAVEPOINT locking; SET LOCAL lock_timeout = %d; SELECT FROM %s LIMIT 0; SET LOCAL lock_timeout = 0; RELEASE locking",
		sourceLockTimeout.Milliseconds(), table.FormatScan()))
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && refusal.Code == string(sqlerror.LockNotAvailable) {
		_, err = source.Exec(ctx, "ROLLBACK TO locking; RELEASE locking")
		return false, err
	}
	return err == nil, err
}

// lockTables sets c.tables, invalidates the foreign keys that the copy may violate, and returns the states that the subscription's tables have after the copy.
func (c *tableCopy) lockTables(ctx context.Context, locker *subscription.Source, current *catalog.Subscription) (catalog.SourceTables, error) {
	listing, err := locker.ListTables(ctx, current.Publications)
	if err != nil {
		return nil, err
	}
	snapshot, err := c.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	states, err := c.Catalog.ReadSourceTables(ctx, current.ID)
	if err != nil {
		return nil, err
	}
	comparison := subscription.Comparison{Listing: listing, Snapshot: snapshot}
	for _, table := range current.Tables {
		if !table.NeedsCopy {
			continue
		}
		published := listing.FindTable(table.SourceOID)
		if published == nil || published.Schema != table.Schema || published.Name != table.Name {
			return nil, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s is no longer published under that name",
				pgx.Identifier{table.Schema, table.Name}.Sanitize()).WithHint(refreshHint)
		} else if _, err := subscription.MatchTable(snapshot, table.Schema, table.Name, published.Columns); err != nil {
			return nil, err
		} else if isLocked, err := tryLockTable(ctx, locker, published); !isLocked {
			return nil, cmp.Or(err, fmt.Errorf("the copy waits for a lock on table %s of the publisher", published.FormatName()))
		}
		c.tables, states[table.SourceOID] = append(c.tables, published), comparison.AdoptTable(published)
	}
	observer, err := c.connect(ctx, false)
	if err != nil {
		return nil, err
	}
	defer observer.Disconnect()
	// This connection could wait for a statement that waits for the locker.
	if _, err := observer.Exec(ctx, fmt.Sprint("SET lock_timeout = ", sourceLockTimeout.Milliseconds())); err != nil {
		return nil, err
	} else if listing, err = observer.ListTables(ctx, current.Publications); err != nil {
		return nil, err
	}
	for _, table := range c.tables {
		if !reflect.DeepEqual(table, listing.FindTable(table.OID)) {
			return nil, fmt.Errorf("the publisher has changed table %s at the start of its copy", table.FormatName())
		}
	}
	var unenforced []*catalog.ForeignKey
	keyMatcher := subscription.NewKeyMatcher(comparison.Listing, states)
	for _, table := range current.Tables {
		if table.NeedsCopy {
			write := subscription.Write{Inserts: true, RemovesKeys: table.HasPartialCopy}
			unenforced = append(unenforced, keyMatcher.ListUnenforcedKeys(snapshot, states[table.SourceOID].LocalID, write)...)
		}
	}
	return states, c.invalidateForeignKeys(ctx, unenforced)
}

// prepareTables lists the chunks, and leaves the tables empty, unreadable and marked with HasPartialCopy.
func (c *tableCopy) prepareTables(ctx context.Context, locker *subscription.Source, current *catalog.Subscription, states catalog.SourceTables) error {
	replica, err := c.newReplica(ctx)
	if err != nil {
		return err
	}
	defer replica.Close()
	var partialNames []string
	var chunks []chunk
	var incompleteIDs []keys.TableID
	for _, table := range c.tables {
		name := table.FormatName()
		isPartial := slices.ContainsFunc(current.Tables, func(other catalog.SubscribedTable) bool { return other.SourceOID == table.OID && other.HasPartialCopy })
		if isPartial {
			partialNames = append(partialNames, name)
		} else if hasRow, err := replica.HasRow("SELECT 1 FROM " + name + " LIMIT 1"); err != nil {
			return err
		} else if hasRow {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s has rows before its copy", name).
				WithHint("Truncate it, or create the subscription with copy_data = false if it has the publisher's rows.")
		}
		pageCount, err := locker.CountPages(ctx, table.State.Leaves)
		if err != nil {
			return err
		} else if chunks = appendChunks(chunks, table, pageCount); pageCount > 0 || isPartial {
			incompleteIDs = append(incompleteIDs, states[table.OID].LocalID)
		}
	}
	c.chunks, c.blockedChunks = make(chan chunk, len(chunks)), make(chan chunk, len(chunks))
	for _, next := range chunks {
		c.chunks <- next
	}
	close(c.chunks)
	snapshot, err := c.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return err
	} else if err := c.setIncompleteCopies(ctx, append(incompleteIDs, snapshot.ListIncompleteCopies(current.ID)...)); err != nil {
		return err
	}
	if partialNames != nil {
		if _, err := c.runInTransaction(replica, catalog.StreamWriter, 0, "TRUNCATE "+strings.Join(partialNames, ", "), nil); err != nil {
			return err
		}
	}
	c.updateStatus(func(status *catalog.SubscriptionStatus) { status.CopiedRowCount, status.Error = 0, "" })
	_, err = c.updateRecord(ctx, 0, func(stored *catalog.Subscription) {
		for i := range stored.Tables {
			stored.Tables[i].HasPartialCopy = stored.Tables[i].NeedsCopy
		}
	})
	return err
}

// setIncompleteCopies makes the relations tableIDs the subscription's only ones that clients cannot read.
func (w *worker) setIncompleteCopies(ctx context.Context, tableIDs []keys.TableID) error {
	snapshot, err := w.Catalog.FetchCurrentSnapshot(ctx)
	if slices.Sort(tableIDs); err != nil || slices.Equal(slices.Compact(slices.Clone(tableIDs)), snapshot.ListIncompleteCopies(w.claim.ID)) {
		return err
	}
	return w.Catalog.CommitIncompleteCopies(ctx, w.claim, tableIDs)
}

// appendChunks leaves the last chunk open-ended.
func appendChunks(chunks []chunk, table *subscription.PublishedTable, pageCount int64) []chunk {
	firstPage := int64(0)
	for ; firstPage+chunkPageCount < pageCount; firstPage += chunkPageCount {
		chunks = append(chunks, chunk{table, fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", firstPage, firstPage+chunkPageCount)})
	}
	return append(chunks, chunk{table, fmt.Sprintf("ctid >= '(%d,0)'", firstPage)})
}

func (w *worker) newReplica(ctx context.Context) (*session.Replica, error) {
	return w.Engine.NewReplica(ctx, "subscription "+w.claim.Name)
}

// runInTransaction commits one statement together with the position of a writer.
func (w *worker) runInTransaction(replica *session.Replica, writerIndex int, position uint64, sql string, copyData io.Reader) (rowCount int64, err error) {
	if _, err := replica.Run("BEGIN", nil); err != nil {
		return 0, err
	} else if rowCount, err = replica.Run(sql, copyData); err != nil {
		return 0, err
	}
	return rowCount, replica.Commit(func(ctx context.Context, transaction *txn.Transaction) error {
		_, err := w.claim.AdvanceWriter(ctx, transaction, writerIndex, position)
		return err
	})
}

func formatColumnList(columns []subscription.Column) string {
	names := make([]string, len(columns))
	for i, column := range columns {
		names[i] = pgx.Identifier{column.Name}.Sanitize()
	}
	return strings.Join(names, ", ")
}

func formatCopyFrom(quotedName string, columns []subscription.Column) string {
	return fmt.Sprintf("COPY %s (%s) FROM STDIN", quotedName, formatColumnList(columns))
}
