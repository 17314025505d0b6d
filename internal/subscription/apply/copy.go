package apply

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// chunkPageCount is the number of the source's pages that one transaction copies.
const chunkPageCount = 512

// chunk is a range of the pages of a published table.
type chunk struct {
	table *subscription.PublishedTable
	// condition selects the pages.
	condition string
}

// tableCopy copies tables at one snapshot of the source.
type tableCopy struct {
	*worker
	snapshotName string
	chunks       []chunk
	// takenCount is the number of chunks that the writers have begun. A writer's position is the count at its last committed chunk.
	takenCount atomic.Uint64
}

// copyTables copies the tables that need it, and returns the subscription's record.
//
// The snapshot is that of a temporary slot, which is newer than the subscription's. So after a failure the copy
// can begin again at a new snapshot, while the subscription's slot stays as it is.
func (w *worker) copyTables(ctx context.Context, current *catalog.Subscription) (*catalog.Subscription, error) {
	needsCopy := func(table catalog.SubscribedTable) bool { return table.NeedsCopy }
	if !slices.ContainsFunc(current.Tables, needsCopy) {
		return current, nil
	}
	exporter, err := subscription.Connect(ctx, current, true)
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
	c := &tableCopy{worker: w, snapshotName: slot.SnapshotName}
	if err := c.prepareTables(ctx, current); err != nil {
		return nil, err
	}
	writers, writerCtx := errgroup.WithContext(ctx)
	for i := range min(catalog.SubscriptionWriterCount-1, len(c.chunks)) {
		writers.Go(func() error { return c.runWriter(writerCtx, catalog.StreamWriter+1+i) })
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	appliedLSN := current.Status.AppliedLSN
	if !slices.ContainsFunc(current.Tables, func(table catalog.SubscribedTable) bool { return !table.NeedsCopy }) {
		appliedLSN = uint64(startLSN) // No table needs an earlier change.
	}
	return w.updateRecord(ctx, appliedLSN, func(stored *catalog.Subscription) {
		stored.Status.AppliedLSN = appliedLSN
		for i := range stored.Tables {
			if table := &stored.Tables[i]; table.NeedsCopy {
				table.NeedsCopy, table.HasPartialCopy, table.StartLSN = false, false, uint64(startLSN)
			}
		}
	})
}

func (c *tableCopy) openSnapshot(ctx context.Context) (*subscription.Source, error) {
	source, err := subscription.Connect(ctx, c.claim, false)
	if err != nil {
		return nil, err
	}
	if _, err := source.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT $1", c.snapshotName); err != nil {
		source.Disconnect()
		return nil, err
	}
	return source, nil
}

// prepareTables lists the chunks, and leaves the tables empty and marked with HasPartialCopy.
func (c *tableCopy) prepareTables(ctx context.Context, current *catalog.Subscription) error {
	source, err := c.openSnapshot(ctx)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	published, err := source.ListTables(ctx)
	if err != nil {
		return err
	}
	snapshot, err := c.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return err
	}
	replica, err := c.newReplica(ctx)
	if err != nil {
		return err
	}
	defer replica.Close()
	var partialNames []string
	for _, table := range current.Tables {
		if !table.NeedsCopy {
			continue
		}
		name := pgx.Identifier{table.Schema, table.Name}.Sanitize()
		index := slices.IndexFunc(published, func(other subscription.PublishedTable) bool {
			return other.OID == table.SourceOID && other.Schema == table.Schema && other.Name == table.Name
		})
		if index < 0 {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s is no longer published under that name", name).WithHint(refreshHint)
		} else if _, err := subscription.MatchTable(snapshot, table.Schema, table.Name, published[index].Columns); err != nil {
			return err
		}
		if c.chunks = appendChunks(c.chunks, &published[index]); table.HasPartialCopy {
			partialNames = append(partialNames, name)
		} else if rowCount, err := replica.Run("SELECT 1 FROM "+name+" LIMIT 1", nil); err != nil {
			return err
		} else if rowCount > 0 {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s has rows before its copy", name).
				WithHint("Truncate it, or create the subscription with copy_data = false if it has the publisher's rows.")
		}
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

// appendChunks leaves the last chunk open-ended.
func appendChunks(chunks []chunk, table *subscription.PublishedTable) []chunk {
	firstPage := int64(0)
	for ; firstPage+chunkPageCount < table.PageCount; firstPage += chunkPageCount {
		chunks = append(chunks, chunk{table, fmt.Sprintf("ctid >= '(%d,0)' AND ctid < '(%d,0)'", firstPage, firstPage+chunkPageCount)})
	}
	return append(chunks, chunk{table, fmt.Sprintf("ctid >= '(%d,0)'", firstPage)})
}

func (c *tableCopy) runWriter(ctx context.Context, writerIndex int) error {
	source, err := c.openSnapshot(ctx)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	for position := c.takenCount.Add(1); position <= uint64(len(c.chunks)); position = c.takenCount.Add(1) {
		// A failure in the cluster must not discard the other chunks. The writer's position tells whether the attempt has committed.
		for delay, isCommitted := time.Duration(0), false; !isCommitted; delay = retryBackoff.GetNextDelay(delay) {
			if !timeutil.Sleep(ctx, delay) {
				return ctx.Err()
			}
			var sourceErr error
			if delay > 0 {
				var committedPosition uint64
				committedPosition, err = c.Catalog.CommitWriterPosition(ctx, c.claim, writerIndex, 0)
				isCommitted = err == nil && committedPosition == position
			}
			if err == nil && !isCommitted {
				sourceErr, err = c.copyChunk(ctx, source, writerIndex, position)
				isCommitted = err == nil
			}
			if sourceErr != nil {
				return sourceErr
			} else if err != nil && (needsOperator(err) || errors.Is(err, catalog.ErrSubscriptionChanged)) {
				return err
			} else if err != nil {
				c.Logger.Warn("copying a part of a published table failed and will be repeated", "subscription", c.claim.Name, "error", err)
			}
		}
	}
	return nil
}

// copyChunk copies the chunk before position. The source's connection stays usable unless sourceErr is set.
func (c *tableCopy) copyChunk(ctx context.Context, source *subscription.Source, writerIndex int, position uint64) (sourceErr, err error) {
	replica, err := c.newReplica(ctx)
	if err != nil {
		return nil, err
	}
	defer replica.Close()
	table := c.chunks[position-1].table
	name, columnList, only := pgx.Identifier{table.Schema, table.Name}.Sanitize(), formatColumnList(table.Columns), "ONLY"
	if table.IsPartitioned {
		only = ""
	}
	reader, writer := io.Pipe()
	var rowCount int64
	var loader errgroup.Group
	loader.Go(func() (err error) {
		rowCount, err = c.runInTransaction(replica, writerIndex, position, formatCopyFrom(name, table.Columns), reader)
		_, _ = io.Copy(io.Discard, reader) // The other end reports its own error.
		return addTableName(err, table.Name)
	})
	_, sourceErr = source.PgConn().CopyTo(ctx, writer,
		fmt.Sprintf("COPY (SELECT %s FROM %s %s WHERE (%s) AND %s) TO STDOUT", columnList, only, name, table.Filter, c.chunks[position-1].condition))
	writer.CloseWithError(sourceErr)
	if err = loader.Wait(); err == nil {
		c.updateStatus(func(status *catalog.SubscriptionStatus) { status.CopiedRowCount += rowCount })
	}
	return sourceErr, err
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
	return rowCount, w.commit(replica, writerIndex, position)
}

func (w *worker) commit(replica *session.Replica, writerIndex int, position uint64) error {
	return replica.Commit(func(ctx context.Context, transaction *txn.Transaction) error {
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
