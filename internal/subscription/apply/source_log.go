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
	var startTime time.Time
	if err := source.QueryRow(ctx, "SELECT pg_postmaster_start_time()").Scan(&startTime); err != nil {
		return nil, err
	}
	var states catalog.SourceTables
	if appliedLSN != 0 {
		if err := w.checkLog(ctx, system, history, pglogrepl.LSN(appliedLSN), confirmedLSN); err != nil {
			return nil, err
		}
		provenLSN, err := w.checkCommits(ctx, source, uint64(confirmedLSN))
		if isRestarted := w.claim.SourceStartTime != 0 && w.claim.SourceStartTime != startTime.UnixMicro(); err == nil && isRestarted {
			states, err = w.markUnprovenTables(ctx, provenLSN)
		}
		if err != nil {
			return nil, err
		}
	}
	return w.updateRecord(ctx, appliedLSN, func(stored *catalog.Subscription) {
		stored.SourceStartTime, stored.NewSourceTables = startTime.UnixMicro(), states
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

func (w *worker) checkLog(ctx context.Context, system pglogrepl.IdentifySystemResult, history []catalog.TimelineFork, appliedLSN, confirmedLSN pglogrepl.LSN) error {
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
	}
	return checkSlotPosition(known, appliedLSN, confirmedLSN)
}

// checkCommits exposes a restored disk, which keeps its timeline and has a slot that is behind, as a publisher after a crash does.
// The slot must send the last applied transaction again, and no other one before the applied LSN.
// The tables have the published changes of this log up to provenLSN.
func (w *worker) checkCommits(ctx context.Context, source *subscription.Source, confirmedLSN uint64) (provenLSN uint64, err error) {
	status, startLSN := w.claim.Status, confirmedLSN
	var expected catalog.SourceCommit
	if status.LastCommit.LSN >= max(confirmedLSN, w.claim.RefreshLSN) {
		expected, startLSN = status.LastCommit, status.LastCommit.LSN
	}
	if provenLSN = startLSN; startLSN >= max(status.TrackedLSN, w.claim.RefreshLSN) {
		provenLSN = max(startLSN, status.AppliedLSN)
	}
	if expected.LSN == 0 && provenLSN == startLSN {
		return provenLSN, nil
	} else if err := requireOnlyCommit(ctx, w.claim, expected, startLSN, provenLSN); err != nil {
		return 0, err
	}
	return provenLSN, source.ReleaseSlot(ctx)
}

// markUnprovenTables returns the states in which each table with rows from after provenLSN is unverified.
func (w *worker) markUnprovenTables(ctx context.Context, provenLSN uint64) (catalog.SourceTables, error) {
	states, err := w.Catalog.ReadSourceTables(ctx, w.claim.ID)
	for _, table := range w.claim.Tables {
		isUnproven := max(table.StartLSN, w.claim.Status.AppliedLSN) > provenLSN
		for i := range states[table.SourceOID].Leaves {
			leaf := &states[table.SourceOID].Leaves[i]
			leaf.IsUnverified = leaf.IsUnverified || isUnproven
		}
		if state := states[table.SourceOID]; isUnproven && state.IsUnverified() {
			state.AllowsExtraRows, state.AllowsMissingRows, state.AllowsUpdatedRows = false, false, false // A difference may be that of a lost transaction.
			states[table.SourceOID] = state
		}
	}
	return states, err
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

// requireOnlyCommit fails unless the slot sends the transaction expected, if that is not zero, and no other change between startLSN and endLSN.
// It confirms nothing.
func requireOnlyCommit(ctx context.Context, current *catalog.Subscription, expected catalog.SourceCommit, startLSN, endLSN uint64) error {
	source, err := subscription.Connect(ctx, current, true)
	if err != nil {
		return err
	}
	defer source.Disconnect()
	if err := startStream(ctx, source, current.SlotName, current.Publications, pglogrepl.LSN(startLSN)); err != nil {
		return err
	}
	var received catalog.SourceCommit
	for isFound, positionLSN := expected.LSN == 0, uint64(0); !isFound || positionLSN < endLSN; {
		decoded, keepaliveLSN, err := receiveWithoutConfirming(ctx, source.PgConn())
		if err != nil {
			return err
		}
		switch message := decoded.(type) {
		case nil:
			positionLSN = uint64(keepaliveLSN)
		case *pglogrepl.BeginMessage:
			received = identifyCommit(message.FinalLSN, message.CommitTime)
			isFound, positionLSN = isFound || received == expected, received.LSN
		case *pglogrepl.CommitMessage: // PostgreSQL 14 also sends the transactions without a published change.
			positionLSN = uint64(message.TransactionEndLSN)
		default:
			if isFound && received != expected {
				return newLogError("the publisher's log has a transaction that committed at %s, but the tables have passed that position without it", pglogrepl.LSN(received.LSN))
			}
		}
		if !isFound && positionLSN > expected.LSN {
			return newLogError("the tables have the transaction that committed at %s, but the publisher's log does not", pglogrepl.LSN(expected.LSN))
		}
	}
	return nil
}

// receiveWithoutConfirming returns the next message of a stream, or else the position of a keepalive.
func receiveWithoutConfirming(ctx context.Context, connection *pgconn.PgConn) (decoded pglogrepl.Message, keepaliveLSN pglogrepl.LSN, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*silenceTimeout)
	defer cancel()
	data, err := receiveData(ctx, connection)
	if err != nil {
		return nil, 0, err
	} else if data[0] != pglogrepl.PrimaryKeepaliveMessageByteID {
		_, decoded, err = decodeRecord(data)
		return decoded, 0, err
	}
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
	if err == nil && keepalive.ReplyRequested {
		err = pglogrepl.SendStandbyStatusUpdate(ctx, connection, pglogrepl.StandbyStatusUpdate{})
	}
	return nil, keepalive.ServerWALEnd, err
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
