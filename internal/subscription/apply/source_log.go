package apply

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

func newLogError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, format, arguments...).
		WithHint("If another server or slot has the missing changes, name it with ALTER SUBSCRIPTION ... CONNECTION or SET (slot_name). Otherwise %s", subscription.RecreateHint)
}

// checkSource fails unless the source's log continues the one from which the tables have their rows. It returns the subscription's record.
func (w *worker) checkSource(ctx context.Context, source *subscription.Source) (*catalog.Subscription, error) {
	if err := source.ReleaseSlot(ctx); err != nil {
		return nil, err
	}
	confirmedLSN, err := source.ReadConfirmedLSN(ctx)
	if err != nil {
		return nil, err
	}
	system, err := pglogrepl.IdentifySystem(ctx, source.PgConn())
	if err != nil {
		return nil, err
	} else if w.claim.SourceID != "" && system.SystemID != w.claim.SourceID {
		return nil, newLogError("the publisher has the system identifier %s, expected %s", system.SystemID, w.claim.SourceID)
	}
	history, err := readTimelineHistory(ctx, source, system.Timeline)
	if err != nil {
		return nil, err
	}
	appliedLSN := w.claim.Status.AppliedLSN
	if appliedLSN == 0 && !needsCompleteCopy(w.claim) {
		if appliedLSN = w.claim.SlotLSN; appliedLSN == 0 {
			appliedLSN = uint64(confirmedLSN)
		}
	}
	if appliedLSN != 0 {
		if err := w.checkLog(ctx, source, system, history, pglogrepl.LSN(appliedLSN), confirmedLSN); err != nil {
			return nil, err
		}
	}
	return w.updateRecord(ctx, appliedLSN, func(stored *catalog.Subscription) {
		stored.SourceID, stored.Timeline, stored.TimelineHistory, stored.Status.AppliedLSN = system.SystemID, system.Timeline, history, appliedLSN
	})
}

// needsCompleteCopy reports whether a copy replaces all tables, so that none needs an earlier change.
func needsCompleteCopy(current *catalog.Subscription) bool {
	return len(current.Tables) > 0 && !slices.ContainsFunc(current.Tables, func(table catalog.SubscribedTable) bool { return !table.NeedsCopy })
}

// getCopyEndLSN returns the position of the newest copy.
func getCopyEndLSN(current *catalog.Subscription) (endLSN pglogrepl.LSN) {
	for _, table := range current.Tables {
		endLSN = max(endLSN, pglogrepl.LSN(table.StartLSN))
	}
	return endLSN
}

func (w *worker) checkLog(
	ctx context.Context, source *subscription.Source, system pglogrepl.IdentifySystemResult, history []catalog.TimelineFork, appliedLSN, confirmedLSN pglogrepl.LSN,
) error {
	known, usedLSN := w.claim, max(appliedLSN, getCopyEndLSN(w.claim))
	// Two promotions of one timeline may choose the same number, so the whole history counts.
	forkCount := len(known.TimelineHistory)
	isDescendant := len(history) >= forkCount && slices.Equal(history[:forkCount], known.TimelineHistory)
	switch {
	case known.Timeline == 0, isDescendant && system.Timeline == known.Timeline:
	case !isDescendant || len(history) == forkCount || history[forkCount].Timeline != known.Timeline:
		return newLogError("the tables have the changes of timeline %d up to %s, but the publisher's timeline %d does not descend from it", known.Timeline, usedLSN, system.Timeline)
	case history[forkCount].EndLSN < uint64(usedLSN):
		return newLogError("the tables have the changes of timeline %d up to %s, but the publisher's timeline %d has left it at %s",
			known.Timeline, usedLSN, system.Timeline, pglogrepl.LSN(history[forkCount].EndLSN))
	}
	if usedLSN > system.XLogPos || known.IsLogRewound {
		if _, err := w.updateRecord(ctx, 0, func(stored *catalog.Subscription) { stored.IsLogRewound = true }); err != nil {
			return err
		}
		return newLogError("the tables have the changes up to %s, but the publisher has returned to an earlier state of its log", usedLSN)
	} else if err := checkSlotPosition(known, appliedLSN, confirmedLSN); err != nil {
		return err
	}
	// A restored disk keeps its timeline, and has a slot that is behind. So has a publisher after a crash.
	if last := known.Status.LastCommit; last.LSN >= max(uint64(confirmedLSN), known.RefreshLSN) {
		if isFound, err := findCommit(ctx, known, last); err != nil {
			return err
		} else if !isFound {
			return newLogError("the tables have the transaction that committed at %s, but the publisher's log does not", pglogrepl.LSN(last.LSN))
		}
		return source.ReleaseSlot(ctx)
	}
	return nil
}

// checkSlotPosition is needed because START_REPLICATION silently begins at confirmedLSN if that follows appliedLSN.
func checkSlotPosition(current *catalog.Subscription, appliedLSN, confirmedLSN pglogrepl.LSN) error {
	if appliedLSN < confirmedLSN {
		return newLogError("the tables have the changes up to %s, but replication slot %q has those from %s on", appliedLSN, current.SlotName, confirmedLSN)
	}
	return nil
}

func readTimelineHistory(ctx context.Context, source *subscription.Source, timeline int32) (history []catalog.TimelineFork, err error) {
	if timeline == 1 {
		return nil, nil
	}
	file, err := pglogrepl.TimelineHistory(ctx, source.PgConn(), timeline)
	if err != nil {
		return nil, fmt.Errorf("reading the history of the publisher's timeline %d: %w", timeline, err)
	}
	for line := range strings.Lines(string(file.Content)) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var parent int32
		var high, low uint64
		if _, err := fmt.Sscanf(line, "%d %X/%X", &parent, &high, &low); err != nil {
			return nil, newLogError("the history of the publisher's timeline %d has the invalid line %q", timeline, line)
		}
		history = append(history, catalog.TimelineFork{Timeline: parent, EndLSN: high<<32 | low})
	}
	return history, nil
}

func startStream(ctx context.Context, source *subscription.Source, slotName string, publications []string, startLSN pglogrepl.LSN) error {
	names := make([]string, len(publications))
	for i, name := range publications {
		names[i] = pgx.Identifier{name}.Sanitize()
	}
	err := pglogrepl.StartReplication(ctx, source.PgConn(), pgx.Identifier{slotName}.Sanitize(), startLSN, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names '" + strings.ReplaceAll(strings.Join(names, ","), "'", "''") + "'"},
	})
	if err != nil {
		return fmt.Errorf("starting the stream of replication slot %q: %w", slotName, err)
	}
	return nil
}

// findCommit reports whether the slot sends the transaction expected again. It confirms nothing.
func findCommit(ctx context.Context, current *catalog.Subscription, expected catalog.SourceCommit) (isFound bool, err error) {
	source, err := subscription.Connect(ctx, current, true)
	if err != nil {
		return false, err
	}
	defer source.Disconnect()
	if err := startStream(ctx, source, current.SlotName, current.Publications, pglogrepl.LSN(expected.LSN)); err != nil {
		return false, err
	}
	for {
		receiveCtx, cancel := context.WithTimeout(ctx, 2*silenceTimeout)
		data, err := receiveData(receiveCtx, source.PgConn())
		if cancel(); err != nil {
			return false, err
		}
		if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
			if err != nil || uint64(keepalive.ServerWALEnd) > expected.LSN {
				return false, err
			} else if !keepalive.ReplyRequested {
				continue
			} else if err := pglogrepl.SendStandbyStatusUpdate(ctx, source.PgConn(), pglogrepl.StandbyStatusUpdate{}); err != nil {
				return false, err
			}
			continue
		}
		_, decoded, err := decodeRecord(data)
		begin, isBegin := decoded.(*pglogrepl.BeginMessage)
		return isBegin && identifyCommit(begin.FinalLSN, begin.CommitTime) == expected, err
	}
}

func identifyCommit(lsn pglogrepl.LSN, commitTime time.Time) catalog.SourceCommit {
	return catalog.SourceCommit{LSN: uint64(lsn), Time: commitTime.UnixMicro()}
}

// receiveData returns the next message of a stream, which is not empty.
func receiveData(ctx context.Context, connection *pgconn.PgConn) ([]byte, error) {
	for {
		received, err := connection.ReceiveMessage(ctx)
		if err != nil {
			return nil, fmt.Errorf("receiving from the publisher: %w", err)
		}
		switch message := received.(type) {
		case *pgproto3.CopyData:
			if len(message.Data) > 0 {
				return message.Data, nil
			}
		case *pgproto3.ErrorResponse:
			return nil, fmt.Errorf("the publisher has ended the stream: %w", pgconn.ErrorResponseToPgError(message))
		case *pgproto3.NoticeResponse, *pgproto3.ParameterStatus:
		default:
			return nil, fmt.Errorf("the publisher has ended the stream with the message %T", message)
		}
	}
}

// decodeRecord decodes a message of receiveData that is no keepalive.
func decodeRecord(data []byte) (record pglogrepl.XLogData, decoded pglogrepl.Message, err error) {
	if data[0] != pglogrepl.XLogDataByteID {
		return record, nil, fmt.Errorf("the publisher has sent a message of an unknown type: %.1q", data)
	} else if record, err = pglogrepl.ParseXLogData(data[1:]); err != nil {
		return record, nil, err
	}
	// The decoded values refer to the bytes, which the connection reuses.
	decoded, err = pglogrepl.Parse(append([]byte(nil), record.WALData...))
	return record, decoded, err
}
