package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/sql/catalog"
	"tessel/internal/subscription"
	"tessel/internal/timeutil"
)

// copyWriter copies chunks one after the other.
type copyWriter struct {
	*tableCopy
	source *subscription.Source
	index  int
	// position is the number of chunks that it has begun, and is stored with each.
	position uint64
}

func (c *tableCopy) runWriters(ctx context.Context, locker *subscription.Source) error {
	writers, writerCtx := errgroup.WithContext(ctx)
	first := &copyWriter{tableCopy: c, source: locker, index: catalog.StreamWriter + 1}
	for i := range min(catalog.SubscriptionWriterCount-1, len(c.chunks)) - 1 {
		writers.Go(func() error { return c.runOtherWriter(writerCtx, first.index+1+i) })
	}
	writers.Go(func() error { return first.copyChunks(writerCtx, c.chunks) })
	if err := writers.Wait(); err != nil {
		return err
	}
	close(c.blockedChunks)
	return first.copyChunks(ctx, c.blockedChunks)
}

// runOtherWriter must not wait for a lock: the statement ahead of it in the queue waits for the end of the copy.
func (c *tableCopy) runOtherWriter(ctx context.Context, writerIndex int) error {
	source, err := c.openSnapshot(ctx)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	writer, isLocked := &copyWriter{tableCopy: c, source: source, index: writerIndex}, map[uint32]bool{}
	for next := range c.chunks {
		if _, hasTried := isLocked[next.table.OID]; !hasTried {
			if isLocked[next.table.OID], err = tryLockTable(ctx, source, next.table); err != nil {
				return err
			}
		}
		if !isLocked[next.table.OID] {
			c.blockedChunks <- next
		} else if err := writer.copyChunk(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

func (c *copyWriter) copyChunks(ctx context.Context, chunks <-chan chunk) error {
	for next := range chunks {
		if err := c.copyChunk(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// copyChunk retries after a failure in the cluster, which must not discard the other chunks. The stored position tells whether an attempt has committed.
func (c *copyWriter) copyChunk(ctx context.Context, next chunk) error {
	c.position++
	for delay := time.Duration(0); timeutil.Sleep(ctx, delay); delay = retryBackoff.GetNextDelay(delay) {
		var committedPosition uint64
		var sourceErr, err error
		if delay > 0 {
			committedPosition, err = c.Catalog.CommitWriterPosition(ctx, c.claim, c.index, 0)
		}
		if err == nil && committedPosition != c.position {
			sourceErr, err = c.attemptChunk(ctx, next)
		}
		if sourceErr != nil || err == nil || needsOperator(err) || errors.Is(err, catalog.ErrSubscriptionChanged) {
			return cmp.Or(sourceErr, err)
		}
		c.Logger.Warn("copying a part of a published table failed and will be repeated", "subscription", c.claim.Name, "error", err)
	}
	return ctx.Err()
}

// attemptChunk leaves the source's connection usable unless sourceErr is set.
func (c *copyWriter) attemptChunk(ctx context.Context, next chunk) (sourceErr, err error) {
	replica, err := c.newReplica(ctx)
	if err != nil {
		return nil, err
	}
	defer replica.Close()
	table := next.table
	reader, writer := io.Pipe()
	var rowCount int64
	var loader errgroup.Group
	loader.Go(func() (err error) {
		rowCount, err = c.runInTransaction(replica, c.index, c.position, formatCopyFrom(table.FormatName(), table.Columns), reader)
		_, _ = io.Copy(io.Discard, reader) // The other end reports its own error.
		return addTableName(err, table.Schema, table.Name)
	})
	_, sourceErr = c.source.PgConn().CopyTo(ctx, writer,
		fmt.Sprintf("COPY (SELECT %s FROM %s WHERE (%s) AND %s) TO STDOUT", formatColumnList(table.Columns), table.FormatScan(), table.Filter, next.condition))
	writer.CloseWithError(sourceErr)
	if err = loader.Wait(); err == nil {
		c.updateStatus(func(status *catalog.SubscriptionStatus) { status.CopiedRowCount += rowCount })
	}
	return sourceErr, err
}
