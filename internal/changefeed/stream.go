package changefeed

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"tessel/internal/admission"
	"tessel/internal/changefeed/slot"
	"tessel/internal/clustererror"
	"tessel/internal/exec/spill"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// ClientTimeout ends the stream of a client that sends nothing, as PostgreSQL's wal_sender_timeout does.
	ClientTimeout = time.Minute
	// replyInterval is the client's silence after which keepalives ask for a reply.
	replyInterval = 5 * time.Second
	// keepaliveInterval separates the keepalives while a window is being read.
	keepaliveInterval   = time.Second
	keepaliveCheckBytes = 64 << 10
	// statusUpdateBytes is the length of a standby status update.
	statusUpdateBytes = 34
)

// Config is what a stream needs of its gateway and its session.
type Config struct {
	Meta    *metaclient.Client
	Router  *routing.Router
	Catalog *catalog.Catalog
	Memory  *admission.MemoryPool
	// SpillDirectory is nil if a transaction must fit in Memory.
	SpillDirectory *spill.Directory
	Slots          *slot.Holder
	TimeZone       *time.Location
	// UnfilledColumns is a comma-separated list of table.column: those that the client has left NULL for the values of a rewrite.
	UnfilledColumns string
	// CheckPrivileges precedes each window.
	CheckPrivileges func(context.Context) error
}

// Output receives the payloads of a stream's CopyData messages. Send does not retain payload, and may buffer it until Flush.
type Output interface {
	Send(payload []byte) error
	Flush() error
}

// Stream is one run of START_REPLICATION. It must be closed.
type Stream struct {
	Config
	options StartReplication
	lease   *slot.Lease
	// sentTS is the timestamp through which Output has all commits.
	sentTS       atomic.Uint64
	feedbackTime timeutil.AtomicTime
}

// Open acquires the slot of options.
func Open(ctx context.Context, config Config, options StartReplication) (*Stream, error) {
	now, err := config.Meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	} else if slot.FromLSN(options.LSN) > now {
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "requested starting point %s is ahead of this cluster's position %s", options.LSN, slot.ToLSN(now))
	}
	snapshot, err := config.Catalog.GetSnapshot(ctx, now)
	if err == nil {
		_, err = findPublications(snapshot, snapshot, options.PublicationNames)
	}
	if err != nil {
		return nil, err
	}
	s := &Stream{Config: config, options: options}
	if s.lease, err = config.Slots.Acquire(ctx, options.SlotName); err != nil {
		return nil, err
	}
	s.sentTS.Store(uint64(max(s.lease.GetConfirmedTS(), slot.FromLSN(options.LSN))))
	s.feedbackTime.Store(time.Now())
	return s, nil
}

// Close stores the confirmed position and releases the slot. If that fails, the client may get some transactions again.
func (s *Stream) Close(ctx context.Context) { _ = s.Slots.Release(ctx, s.lease) }

// HandleFeedback takes the payload of a client's CopyData message. It may be called during Run.
func (s *Stream) HandleFeedback(payload []byte) error {
	const hotStandbyFeedbackID = 'h'
	s.feedbackTime.Store(time.Now())
	switch {
	case len(payload) == statusUpdateBytes && payload[0] == pglogrepl.StandbyStatusUpdateByteID:
		flushed := pglogrepl.LSN(binary.BigEndian.Uint64(payload[9:]))
		s.lease.Confirm(min(slot.FromLSN(flushed), protocol.Timestamp(s.sentTS.Load())))
	case len(payload) == 0 || payload[0] != hotStandbyFeedbackID:
		return sqlerror.New(sqlerror.ProtocolViolation, "a CopyData message of %d bytes is no standby status update", len(payload))
	}
	return nil
}

// Run sends the stream until it fails or ctx ends, and returns the cause. Only the calling goroutine uses output.
func (s *Stream) Run(ctx context.Context, output Output) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer context.AfterFunc(s.lease.Context(), func() { cancel(context.Cause(s.lease.Context())) })()
	var group errgroup.Group
	windows := make(chan *window)
	group.Go(func() error {
		defer close(windows)
		reader := windowReader{Stream: s, positionTS: protocol.Timestamp(s.sentTS.Load()), length: initialWindowLength}
		return syncutil.RunRecovering(func() error { return reader.run(ctx, windows) })
	})
	sendErr := (&sender{Stream: s, output: output, described: map[keys.TableID]*table{}}).sendWindows(ctx, windows)
	if ctx.Err() != nil {
		sendErr = context.Cause(ctx)
	}
	cancel(nil)
	switch err := group.Wait(); {
	case sendErr != nil:
		return sendErr
	case clustererror.HasType[*txn.SnapshotTooOldError](err) || errors.Is(err, metaclient.ErrBelowSafePoint):
		return slot.NewLostError(s.lease.Name)
	default:
		return err
	}
}

// sender frames the records of windows as transactions.
type sender struct {
	*Stream
	output  Output
	payload []byte
	// uncheckedBytes were sent since the last check for a keepalive within a window.
	uncheckedBytes int
	// header is that of the messages at commitTS, which is 0 between transactions.
	commitTS protocol.Timestamp
	header   []byte
	// described has, by relation ID, the table of the last Relation message. lastTable is one of them.
	described map[keys.TableID]*table
	lastTable *table
}

// sendWindows returns nil once windows is closed.
func (s *sender) sendWindows(ctx context.Context, windows <-chan *window) (err error) {
	for err = s.sendKeepalive(); err == nil; {
		select {
		case next, isOpen := <-windows:
			if !isOpen {
				return nil
			}
			err = s.sendWindow(ctx, next)
		case <-time.After(keepaliveInterval):
		}
		if err == nil {
			err = s.sendKeepalive()
		}
	}
	return err
}

func (s *Stream) needsReply() bool {
	return time.Since(s.feedbackTime.Load()) >= replyInterval
}

func (s *sender) sendKeepalive() error {
	var requestsReply byte
	if s.needsReply() {
		requestsReply = 1
	}
	s.payload = binary.BigEndian.AppendUint64(append(s.payload[:0], pglogrepl.PrimaryKeepaliveMessageByteID), uint64(slot.ToLSN(protocol.Timestamp(s.sentTS.Load()))))
	if err := s.output.Send(append(appendTime(s.payload, time.Now()), requestsReply)); err != nil {
		return err
	}
	return s.output.Flush()
}

func (s *sender) sendWindow(ctx context.Context, w *window) error {
	defer w.close()
	if len(w.truncated) > 0 {
		if err := s.sendChange(w.throughTS, appendTruncate(nil, w.truncated), w.truncated...); err != nil {
			return err
		}
	}
	err := w.sorter.visitSorted(func(next *record) error {
		if err := ctx.Err(); err != nil || !w.uniqueKeys.isSent(next) {
			return err
		}
		return s.sendChange(next.commitTS, next.message, w.tables[next.tableIndex])
	})
	if err == nil {
		err = s.finishTransaction()
	}
	if err == nil {
		s.sentTS.Store(uint64(w.throughTS))
	}
	return err
}

// beginMessage returns the payload of an XLogData message at lsn, to which the caller appends its content.
func (s *sender) beginMessage(lsn pglogrepl.LSN) []byte {
	s.payload = binary.BigEndian.AppendUint64(append(s.payload[:0], pglogrepl.XLogDataByteID), uint64(lsn))
	return appendTime(binary.BigEndian.AppendUint64(s.payload, uint64(lsn)), time.Now())
}

func (s *sender) sendPayload(payload []byte) error {
	s.payload, s.uncheckedBytes = payload, s.uncheckedBytes+len(payload)
	if err := s.output.Send(payload); err != nil || s.uncheckedBytes < keepaliveCheckBytes {
		return err
	}
	// A PostgreSQL subscriber that is busy with a large transaction sends feedback only in reply to a keepalive.
	if s.uncheckedBytes = 0; s.needsReply() {
		return s.sendKeepalive()
	}
	return nil
}

// getChangeLSN returns the LSN of the messages before a commit. A client that stops within a transaction may resume at the LSN of its
// last change, and then skip the messages with that LSN, as Debezium does. So none has the requested LSN, and it gets them all again.
func (s *sender) getChangeLSN(commitTS protocol.Timestamp) pglogrepl.LSN {
	if pglogrepl.LSN(commitTS) == s.options.LSN {
		return s.options.LSN - 1
	}
	return pglogrepl.LSN(commitTS)
}

// sendChange sends message, which refers to tables, in the transaction at commitTS.
func (s *sender) sendChange(commitTS protocol.Timestamp, message []byte, tables ...*table) (err error) {
	if commitTS != s.commitTS {
		if err := s.finishTransaction(); err != nil {
			return err
		}
		s.commitTS, s.header = commitTS, append(s.header[:0], s.beginMessage(s.getChangeLSN(commitTS))...)
		err = s.sendPayload(appendBegin(append(s.payload[:0], s.header...), commitTS))
	}
	for _, target := range tables {
		if target != s.lastTable && target != s.described[target.ID] && err == nil {
			s.described[target.ID], err = target, s.sendPayload(append(append(s.payload[:0], s.header...), target.relationMessage...))
		}
		s.lastTable = target
	}
	if err != nil {
		return err
	}
	return s.sendPayload(append(append(s.payload[:0], s.header...), message...))
}

func (s *sender) finishTransaction() error {
	commitTS := s.commitTS
	if commitTS == 0 {
		return nil
	}
	s.commitTS = 0
	s.sentTS.Store(uint64(commitTS)) // The client may confirm it before Send returns.
	return s.sendPayload(appendCommit(s.beginMessage(slot.ToLSN(commitTS)), commitTS))
}
