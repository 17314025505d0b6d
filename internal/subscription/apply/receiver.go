package apply

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/semaphore"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

const (
	// statusInterval is the time between the confirmations to the source, each of which asks for a keepalive.
	statusInterval = 200 * time.Millisecond
	// silenceTimeout is PostgreSQL's default of wal_receiver_timeout.
	silenceTimeout = time.Minute
	// maxQueuedBytes bounds the messages that wait for the applier. A part counts as at least minPartBytes.
	maxQueuedBytes, minPartBytes = 4 * maxBatchBytes, 256
)

// part holds consecutive messages of one source transaction. One without messages only advances the LSN.
type part struct {
	// commitLSN is the start of the transaction's commit record.
	commitLSN     pglogrepl.LSN
	transactionID uint32
	receiptTime   time.Time
	messages      []pglogrepl.Message
	sizeBytes     int64
	// isFirst is set if no earlier part has messages of the transaction.
	isFirst bool
	// changesDefinitions is set if the part describes or truncates a table.
	changesDefinitions bool
	// endLSN is 0 unless the transaction ends here. All that the source had committed at endTime, unless that is zero, is then complete.
	endLSN  pglogrepl.LSN
	endTime time.Time
}

func (p *part) getWeight() int64 { return min(max(p.sizeBytes, minPartBytes), maxQueuedBytes) }

// receiver decodes the stream of a slot while the previous parts are applied.
type receiver struct {
	*worker
	connection *pgconn.PgConn
	// clock is another connection to the source, and flushed its last result, which is zero at first.
	clock   *subscription.Source
	flushed subscription.FlushPosition
	// limitLSN, unless 0, is where the stream's publications cease to apply.
	limitLSN pglogrepl.LSN
	parts    chan *part
	// queueSpace is acquired for each element of parts, and released by the applier.
	queueSpace *semaphore.Weighted
	// current is nil between transactions.
	current                  *part
	receivedLSN, lastPartLSN pglogrepl.LSN
	sendTime                 time.Time
	// hasMessage is set by each message, and hasKeepalive by a keepalive that has become a part. sendStatus clears both.
	hasMessage, hasKeepalive    bool
	receiptTime, nextStatusTime time.Time
}

// errLimitReached reports that every transaction before limitLSN has been received.
var errLimitReached = errors.New("the stream has reached its limit")

// run returns nil only after it has queued a last part that ends at limitLSN.
func (r *receiver) run(ctx context.Context) error {
	// A context for each message would cost more than its decoding.
	defer context.AfterFunc(ctx, func() { _ = r.connection.Conn().Close() })()
	err := r.receiveParts(ctx)
	// SET PUBLICATION has found the former publications intact after limitLSN, so one is missing only for a later change.
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	if errors.Is(err, errLimitReached) || r.limitLSN != 0 && isRefusal && refusal.Code == string(sqlerror.UndefinedObject) && r.current == nil {
		last := &part{isFirst: true, endLSN: r.limitLSN, receiptTime: time.Now()}
		if err = r.queueSpace.Acquire(ctx, last.getWeight()); err == nil {
			r.parts <- last
		}
	}
	return err
}

func (r *receiver) receiveParts(ctx context.Context) error {
	for r.receiptTime = time.Now(); ; {
		if !time.Now().Before(r.nextStatusTime) {
			if err := r.sendStatus(); err != nil {
				return err
			}
		}
		data, err := receiveData(context.Background(), r.connection)
		if pgconn.Timeout(err) && (r.hasMessage || time.Since(r.receiptTime) < silenceTimeout) {
			continue
		} else if err != nil {
			return err
		}
		r.hasMessage = true
		if err := r.handleData(ctx, data); err != nil {
			return err
		}
	}
}

func (r *receiver) sendStatus() error {
	now := time.Now()
	if r.hasMessage {
		r.receiptTime = now
	}
	status := r.updateStatus(func(status *catalog.SubscriptionStatus) {
		if r.hasMessage {
			status.ReceivedLSN, status.SendTime, status.ReceiptTime = uint64(r.receivedLSN), r.sendTime.UnixMicro(), now.UnixMicro()
		}
	})
	r.hasMessage, r.hasKeepalive, r.nextStatusTime = false, false, now.Add(statusInterval)
	if err := r.connection.Conn().SetReadDeadline(r.nextStatusTime); err != nil {
		return err
	}
	return pglogrepl.SendStandbyStatusUpdate(context.Background(), r.connection,
		pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(status.AppliedLSN), ReplyRequested: true})
}

func (r *receiver) handleData(ctx context.Context, data []byte) error {
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		return r.handleKeepalive(ctx, data[1:])
	}
	record, decoded, err := decodeRecord(data)
	if err != nil {
		return err
	}
	r.receivedLSN, r.sendTime = max(r.receivedLSN, record.WALStart), record.ServerTime
	if begin, isBegin := decoded.(*pglogrepl.BeginMessage); isBegin {
		if r.limitLSN != 0 && begin.FinalLSN >= r.limitLSN {
			return errLimitReached
		}
		r.current = &part{commitLSN: begin.FinalLSN, transactionID: begin.Xid, isFirst: true}
		return nil
	} else if r.current == nil {
		return fmt.Errorf("the publisher has sent the message %s outside a transaction", decoded.Type())
	}
	finished := r.current
	switch message := decoded.(type) {
	case *pglogrepl.CommitMessage:
		r.current, finished.endLSN, finished.endTime = nil, message.TransactionEndLSN, message.CommitTime
		return r.enqueue(ctx, finished)
	case *pglogrepl.RelationMessage, *pglogrepl.TruncateMessage:
		finished.changesDefinitions = true
	}
	if finished.messages, finished.sizeBytes = append(finished.messages, decoded), finished.sizeBytes+int64(len(data)); finished.sizeBytes < maxBatchBytes {
		return nil
	}
	r.current = &part{commitLSN: finished.commitLSN, transactionID: finished.transactionID}
	return r.enqueue(ctx, finished)
}

// handleKeepalive passes the LSN on, so that the source can delete the log of unpublished tables.
func (r *receiver) handleKeepalive(ctx context.Context, data []byte) error {
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data)
	if err != nil || r.current != nil || r.hasKeepalive || keepalive.ServerWALEnd < r.lastPartLSN {
		return err
	} else if r.limitLSN != 0 && keepalive.ServerWALEnd >= r.limitLSN {
		return errLimitReached
	}
	r.hasKeepalive, r.receivedLSN, r.sendTime = true, max(r.receivedLSN, keepalive.ServerWALEnd), keepalive.ServerTime
	empty := &part{isFirst: true, endLSN: keepalive.ServerWALEnd}
	// The LSN is how far the source has decoded, which may be long ago. It also stands still while a new sender reads the log before it.
	isReached := keepalive.ServerWALEnd >= r.flushed.LSN || r.flushed.IdleTime != nil && keepalive.ServerTime.After(*r.flushed.IdleTime)
	if isReached {
		empty.endTime = r.flushed.Time
	}
	if isReached || keepalive.ServerWALEnd == r.lastPartLSN && r.flushed.IdleTime == nil {
		queryCtx, cancel := context.WithTimeout(ctx, silenceTimeout)
		defer cancel()
		if r.flushed, err = r.clock.ReadFlushPosition(queryCtx); err != nil {
			return err
		}
	}
	return r.enqueue(ctx, empty)
}

// enqueue keeps the connection alive while it waits for the applier.
func (r *receiver) enqueue(ctx context.Context, finished *part) error {
	for isAcquired := r.queueSpace.TryAcquire(finished.getWeight()); !isAcquired; {
		waitCtx, cancel := context.WithDeadline(ctx, r.nextStatusTime)
		isAcquired = r.queueSpace.Acquire(waitCtx, finished.getWeight()) == nil
		if cancel(); !isAcquired {
			if err := r.sendStatus(); err != nil {
				return err
			}
		}
	}
	r.lastPartLSN, finished.receiptTime = max(r.lastPartLSN, finished.endLSN), time.Now()
	r.parts <- finished
	return nil
}
