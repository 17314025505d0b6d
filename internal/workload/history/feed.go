package history

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/workload/feed"
)

// One client follows a change feed, on one gateway after another, and applies it to a model of its own. After each
// transaction and keepalive, a digest of that model is checked like a read at the stream's position. The model has
// no history_items, so the client compares its copy of that table with the server's.
const (
	dropFeedSQL = `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'history_feed';
		DROP PUBLICATION IF EXISTS history_feed`
	feedName       = "history_feed"
	publicationSQL = "CREATE PUBLICATION history_feed FOR TABLE history_rows, history_markers, history_quota, history_items (id, code, kind, tag)"
	// meanStreamDuration is the time after which the client resumes on the next gateway.
	meanStreamDuration = 5 * time.Second
)

var rowHashSeed = maphash.MakeSeed()

func hashRow(hashed row) int64 { return int64(maphash.Comparable(rowHashSeed, hashed)) }

func getDigest(m *model) []tuple {
	return []tuple{{numbers: [4]int64{int64(m.rows.Len()), m.rowHashSum, m.markerCount, m.markerSum}}, {numbers: [4]int64{m.quota, m.balance}}}
}

// feedFollower is the state of that client.
type feedFollower struct {
	*session
	model *model
	// items has the rows of history_items by ID, and hasCode the values of their unique column. They are nil before its first TRUNCATE.
	items   map[string]feed.Row
	hasCode map[string]bool
	// model has the commits before position. The checker waits for the events of operation.
	position      pglogrepl.LSN
	operation     *operation
	itemCheckTime time.Time
	hasFailed     bool
}

// createFeed precedes the first rows of the tables in the model. It writes the items again, so that the feed has them.
func (s *session) createFeed(ctx context.Context) error {
	if err := s.execute(ctx, dropFeedSQL+";"+publicationSQL); err != nil {
		return err
	}
	s.follower = &feedFollower{session: s.newSession(), model: newModel(), operation: s.recorder.beginOperation(0)}
	if err := s.execute(ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", feedName); err != nil {
		return err
	}
	return s.execute(ctx, "TRUNCATE history_items;"+loadItemsSQL)
}

// followUntil follows the feed until it has the commits before endLSN, a violation has occurred, or ctx ends.
func (f *feedFollower) followUntil(ctx context.Context, endLSN pglogrepl.LSN) error {
	defer f.close()
	for ; f.position < endLSN && !f.hasFailed; f.gatewayIndex = (f.gatewayIndex + 1) % f.options.GatewayCount {
		err := f.attempt(ctx, func(context.Context) error { return nil }) // It connects.
		if err == nil {
			err = f.recordStreamError(ctx, f.followStream(ctx, endLSN))
		}
		if f.close(); isUnexpected(err) {
			f.hasFailed = true
			f.recorder.endOperation(f.operation)
		} else if f.position < endLSN && !timeutil.Sleep(ctx, retryDelay) {
			return errors.Join(ctx.Err(), err)
		}
	}
	return nil
}

// recordStreamError omits that of an active slot: the previous gateway has not noticed the end of its stream yet, or has failed.
func (f *feedFollower) recordStreamError(ctx context.Context, err error) error {
	if errors.Is(err, feed.ErrMalformedStream) {
		err = newViolation(WrongChange, "%v", err)
	} else if hasCode(err, sqlerror.ObjectInUse) {
		return nil
	}
	if err != nil && (ctx.Err() == nil || isUnexpected(err)) {
		f.recordError(err)
	}
	return err
}

func (f *feedFollower) followStream(ctx context.Context, endLSN pglogrepl.LSN) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(f.options.StatementTimeout, cancel)
	defer silence.Stop()
	consumer, err := feed.Connect(ctx, &f.conn.Config().Config)
	if err != nil {
		return err
	}
	defer func() { _ = consumer.Close(ctx) }() // The connection is closed even if the server is unreachable.
	err = consumer.Start(ctx, feedName, f.position, feedName)
	for endTime := time.Now().Add(time.Duration(f.random.ExpFloat64() * float64(meanStreamDuration))); err == nil && f.position < endLSN && time.Now().Before(endTime); {
		var received feed.Transaction
		silence.Reset(2 * f.options.StatementTimeout)
		if received, err = consumer.Receive(ctx); err == nil {
			err = f.applyTransaction(received)
		}
		if err == nil && len(received.Changes) == 0 {
			err = errors.Join(consumer.Confirm(ctx, f.position), f.compareItems(ctx))
		}
	}
	return err
}

func (f *feedFollower) applyTransaction(received feed.Transaction) error {
	positionTS := protocol.Timestamp(received.EndLSN - 1)
	for _, change := range received.Changes {
		if !f.applyChange(change) {
			return newViolation(WrongChange, "the change %q at %d contradicts the earlier ones", change, positionTS)
		}
	}
	f.position = received.EndLSN
	f.recorder.recordRead(readEvent{
		description: fmt.Sprintf("the change feed after %d changes (gateway %d)", len(received.Changes), f.gatewayIndex+1),
		readTS:      positionTS, query: query{sql: "the digest", evaluate: getDigest}, result: getDigest(f.model),
	})
	f.recorder.updateReport(func(report *Report) {
		f.operation.lowerBound = positionTS
		report.FeedChangeCount += len(received.Changes)
	})
	return nil
}

var mutationKindsByType = map[pglogrepl.MessageType]mutationKind{
	pglogrepl.MessageTypeInsert: mutationInsert, pglogrepl.MessageTypeUpdate: mutationUpdate, pglogrepl.MessageTypeDelete: mutationDelete,
}

// applyChange reports whether a subscriber could apply change.
func (f *feedFollower) applyChange(change feed.Change) (isValid bool) {
	values := change.Row
	if values == nil {
		values = change.Previous
	}
	var decoded tuple
	for i, value := range values {
		if value != nil && i < len(decoded.numbers) {
			decoded.numbers[i], _ = strconv.ParseInt(*value, 10, 64) // A wrong value changes the digest.
		} else if value != nil {
			decoded.text = *value
		}
	}
	switch change.Relation.RelationName {
	case "history_rows":
		return f.model.apply(mutation{mutationKindsByType[change.Type], decoded.toRow()})
	case "history_markers":
		if *values[1] == "t" {
			f.model.markerCount, f.model.markerSum = f.model.markerCount+1, f.model.markerSum+decoded.numbers[0]
		}
		return change.Type == pglogrepl.MessageTypeInsert
	case "history_quota":
		f.model.quota, f.model.balance = decoded.numbers[1], decoded.numbers[2]
		return change.Type == pglogrepl.MessageTypeUpdate
	default:
		return f.applyItemChange(change, values)
	}
}

func (f *feedFollower) applyItemChange(change feed.Change, values feed.Row) (isValid bool) {
	if change.Type == pglogrepl.MessageTypeTruncate {
		f.items, f.hasCode = map[string]feed.Row{}, map[string]bool{}
		return true
	}
	previous := f.items[*values[0]]
	isValid = (previous == nil) == (change.Type == pglogrepl.MessageTypeInsert)
	if delete(f.items, *values[0]); previous != nil && previous[1] != nil {
		delete(f.hasCode, *previous[1])
	}
	if change.Row != nil {
		if f.items[*values[0]] = values; values[1] != nil {
			isValid, f.hasCode[*values[1]] = isValid && !f.hasCode[*values[1]], true
		}
	}
	return isValid
}

func (f *feedFollower) compareItems(ctx context.Context) error {
	if f.items == nil || time.Since(f.itemCheckTime) < 2*itemCheckInterval {
		return nil
	}
	f.itemCheckTime = time.Now()
	results, err := f.conn.PgConn().Exec(ctx, fmt.Sprintf(`SET LOCAL tessel.read_timestamp = '%d';
		SELECT concat_ws('|', id, coalesce(code::text, 'NULL'), coalesce(kind::text, 'NULL'), coalesce(tag::text, 'NULL')) FROM history_items`, f.position-1)).ReadAll()
	if hasCode(err, sqlerror.SnapshotTooOld) {
		return nil
	} else if err != nil {
		return err
	}
	var expected, actual []string
	for _, values := range results[1].Rows {
		expected = append(expected, string(values[0]))
	}
	for item := range maps.Values(f.items) {
		actual = append(actual, item.String())
	}
	slices.Sort(expected)
	if slices.Sort(actual); !slices.Equal(expected, actual) {
		return newViolation(WrongChange, "at %d history_items is %s, but its change feed gives %s", f.position-1, strings.Join(expected, " "), strings.Join(actual, " "))
	}
	return nil
}

// finish follows the feed to the present, and drops its slot.
func (f *feedFollower) finish(ctx context.Context) error {
	defer f.recorder.endOperation(f.operation)
	var endLSN pglogrepl.LSN
	err := f.retry(ctx, func(ctx context.Context) error {
		return f.conn.QueryRow(ctx, "SELECT pg_current_wal_lsn()").Scan(&endLSN)
	})
	if err == nil {
		err = f.followUntil(ctx, endLSN)
	}
	if err != nil {
		return fmt.Errorf("follow the change feed from %s to %s: %w", f.position, endLSN, err)
	}
	defer f.close()
	return f.retry(ctx, func(ctx context.Context) error {
		for timeutil.Sleep(ctx, retryDelay) {
			if err := f.execute(ctx, dropFeedSQL); !hasCode(err, sqlerror.ObjectInUse) {
				return err
			}
		}
		return ctx.Err()
	})
}
