package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/workload/client"
)

const (
	lastReadSetting   = "tessel.last_read_timestamp"
	lastCommitSetting = "tessel.last_commit_timestamp"
	retryDelay        = 50 * time.Millisecond
)

// session is one client's connection, which it opens again when it fails.
type session struct {
	*Workload
	clientIndex, gatewayIndex int
	random                    *rand.Rand
	conn                      *pgx.Conn
	// editConfig, if not nil, changes the configuration that Options.Connect uses.
	editConfig func(*pgx.ConnConfig)
	// stallStart is the start of the first attempt since the last answer, or zero.
	stallStart time.Time
}

func (w *Workload) newSession() *session {
	index := w.sessionCount.Add(1) - 1
	return &session{Workload: w, clientIndex: int(index), gatewayIndex: int(index) % w.options.GatewayCount, random: rand.New(rand.NewPCG(uint64(w.options.Seed), index))}
}

// attempt runs action on an open connection, with a client-side timeout, and records its error.
func (s *session) attempt(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*s.options.StatementTimeout)
	defer cancel()
	err := s.connect(ctx)
	if err == nil {
		err = action(ctx)
	}
	if err == nil {
		return nil
	}
	if !errors.Is(ctx.Err(), context.Canceled) { // The end of the load is no failure of the cluster.
		s.recordError(err)
	}
	if s.conn != nil && (client.GetSQLState(err) == "" || s.rollBack(ctx) != nil) {
		s.close()
	}
	return err
}

func (s *session) rollBack(ctx context.Context) error {
	const idleStatus = 'I'
	if s.conn.PgConn().TxStatus() == idleStatus && !s.conn.IsClosed() {
		return nil
	}
	return s.execute(ctx, "ROLLBACK")
}

// retry repeats attempt on one gateway after another, until it succeeds or ctx ends.
func (s *session) retry(ctx context.Context, action func(context.Context) error) error {
	for {
		err := s.attempt(ctx, action)
		if err == nil {
			return nil
		}
		s.close()
		s.gatewayIndex = (s.gatewayIndex + 1) % s.options.GatewayCount
		if isUnexpected(err) || !timeutil.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func (s *session) connect(ctx context.Context) (err error) {
	if s.conn != nil {
		return nil
	}
	if s.conn, err = s.options.Connect(ctx, s.gatewayIndex); err != nil {
		return err
	}
	if s.editConfig != nil {
		config := s.conn.Config()
		s.editConfig(config)
		s.close()
		if s.conn, err = pgx.ConnectConfig(ctx, config); err != nil {
			return err
		}
	}
	if err = s.execute(ctx, fmt.Sprintf("SET statement_timeout = %d", s.options.StatementTimeout.Milliseconds())); err != nil {
		s.close()
	}
	return err
}

func (s *session) close() {
	if s.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), retryDelay)
		defer cancel()
		_ = s.conn.Close(ctx) // The connection is closed even if the server is unreachable.
		s.conn = nil
	}
}

func hasCode(err error, code sqlerror.Code) bool { return client.GetSQLState(err) == string(code) }

// isRefusal reports whether err is an answer of a working cluster.
func isRefusal(err error) bool {
	return hasCode(err, sqlerror.SerializationFailure) || hasCode(err, sqlerror.DeadlockDetected) ||
		hasCode(err, sqlerror.UniqueViolation) || hasCode(err, sqlerror.SnapshotTooOld) ||
		isQuotaExceeded(err)
}

func isUnexpected(err error) bool {
	switch sqlerror.Code(client.GetSQLState(err)) {
	case "":
		_, isViolation := errors.AsType[Violation](err)
		return isViolation
	case sqlerror.StatementCompletionUnknown, sqlerror.QueryCanceled, sqlerror.SystemError, sqlerror.ConnectionFailure,
		sqlerror.AdminShutdown, sqlerror.CannotConnectNow:
		return false
	default:
		return !isRefusal(err)
	}
}

func (s *session) recordError(err error) {
	if violation, isViolation := errors.AsType[Violation](err); isViolation {
		s.recorder.recordViolation(violation)
		return
	}
	if isUnexpected(err) {
		s.recorder.recordViolation(newViolation(UnexpectedError, "gateway %d: %v", s.gatewayIndex+1, err))
	}
	code := client.GetSQLState(err)
	if code == "" {
		code = "connection"
	}
	s.recorder.updateReport(func(report *Report) { report.ErrorCounts[code]++ })
	if !isRefusal(err) {
		serverError, _ := errors.AsType[*pgconn.PgError](err)
		s.options.Logger.Info("statement failed", "gateway", s.gatewayIndex+1, "error", err, "detail", cmp.Or(serverError, &pgconn.PgError{}).Detail)
	}
}

// measureStall is called after an attempt that began at startTime. An attempt that is large by
// design ends a stall at its start.
func (s *session) measureStall(ctx context.Context, isCommit, isLarge bool, startTime time.Time, err error) {
	if s.stallStart.IsZero() {
		s.stallStart = startTime
	}
	if err != nil && !isRefusal(err) {
		timeutil.Sleep(ctx, retryDelay)
	} else if isLarge {
		s.endStall(isCommit, startTime)
	} else {
		s.endStall(isCommit, time.Now())
	}
}

func (s *session) endStall(isCommit bool, endTime time.Time) {
	if s.stallStart.IsZero() {
		return
	}
	stall := Stall{ClientIndex: s.clientIndex, GatewayIndex: s.gatewayIndex, IsCommit: isCommit, StartTime: s.stallStart, Duration: endTime.Sub(s.stallStart)}
	s.stallStart = time.Time{}
	s.recorder.updateReport(func(report *Report) { report.Stalls[stall.GatewayIndex].Add(stall) })
	if s.options.OnStall != nil {
		s.options.OnStall(stall)
	}
}

func (s *session) execute(ctx context.Context, sql string, arguments ...any) error {
	if _, err := s.conn.Exec(ctx, sql, arguments...); err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return nil
}

func (s *session) getTimestamp(ctx context.Context, setting string) (protocol.Timestamp, error) {
	var text string
	if err := s.conn.QueryRow(ctx, "SHOW "+setting).Scan(&text); err != nil {
		return 0, err
	}
	timestamp, err := strconv.ParseUint(text, 10, 64)
	if err != nil || timestamp == 0 {
		return 0, newViolation(UnexpectedError, "%s is %q, but must be a positive integer", setting, text)
	}
	return protocol.Timestamp(timestamp), nil
}

// runQuery returns the query's result with its timestamp.
func (s *session) runQuery(ctx context.Context, sent query) (read readEvent, err error) {
	read.query = sent
	rows, _ := s.conn.Query(ctx, sent.sql, sent.arguments...) // CollectRows returns the error.
	if read.result, err = pgx.CollectRows(rows, decodeTuple); err != nil {
		return read, fmt.Errorf("%s: %w", sent.sql, err)
	}
	read.readTS, err = s.getTimestamp(ctx, lastReadSetting)
	return read, err
}

func decodeTuple(source pgx.CollectableRow) (decoded tuple, err error) {
	values, err := source.Values()
	for column, value := range values {
		number, isNumber := value.(int64)
		text, isText := value.(string)
		switch isNumberColumn := column < len(decoded.numbers); {
		case isNumberColumn && isNumber:
			decoded.numbers[column] = number
		case isNumberColumn && value == nil:
			decoded.numbers[column] = nullNumber
		case !isNumberColumn && (value == nil || isText && text != ""):
			decoded.text = text
		default:
			return decoded, newViolation(WrongResult, "column %d has the unexpected value %#v", column+1, value)
		}
	}
	return decoded, err
}

// drawWeighted returns an element of choices with a probability that is proportional to its weight.
func drawWeighted[T any](random *rand.Rand, choices []T, getWeight func(T) int) (chosen T) {
	totalWeight := 0
	for _, choice := range choices {
		if totalWeight += getWeight(choice); random.IntN(totalWeight) < getWeight(choice) {
			chosen = choice
		}
	}
	return chosen
}
