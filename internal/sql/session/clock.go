package session

import (
	"cmp"
	"context"
	"sync"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/expr"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/types"
)

// Each time that a statement reports is that of an oracle timestamp which was requested after the client had sent the statement,
// or for now() the transaction's first one. A read at that time therefore has the commits that were acknowledged before, and none
// that is sent afterwards. A fresh snapshot is such a timestamp. Without one, a statement asks the oracle if it needs a time,
// except in a provisional transaction, which takes an estimate that its commit confirms.

// currentTimeInterval is for how long the calls of clock_timestamp() in one statement share a timestamp.
const currentTimeInterval = time.Millisecond

var errEstimateRefuted = clustererror.NewSerializationFailure("The database's clock has stepped during the transaction.")

// transactionClock outlasts the reruns of its transaction.
type transactionClock struct {
	// mutex also guards the statementTimes of the transaction's executions.
	mutex sync.Mutex
	// exactTime is the result of now(), or 0 until that is known.
	exactTime int64
	// estimate, if not nil, replaces exactTime in a provisional attempt.
	estimate *metaclient.TimeEstimate
}

// statementTimes has the times of an execution, which are 0 until they are known.
type statementTimes struct {
	clock                      *transactionClock
	statementTime, currentTime int64
	currentTimeExpiry          time.Time
}

func convertTimestamp(timestamp protocol.Timestamp) int64 {
	return types.TimestampFromTime(timestamp.Time())
}

// startClock connects the environment of x to the clock. Work outside a transaction has a clock of its own.
func (x *execution) startClock() {
	if x.times.clock = x.session.transaction.clock; x.times.clock == nil {
		x.times.clock = &transactionClock{}
	}
	x.environment.Clock, x.environment.StartTime = x, types.TimestampFromTime(time.Now())
}

// recordFreshTimestamp saves later readings a round trip. The gateway has requested timestamp after it had received the statement.
func (x *execution) recordFreshTimestamp(timestamp protocol.Timestamp) {
	x.times.clock.mutex.Lock()
	defer x.times.clock.mutex.Unlock()
	x.times.setUnknown(convertTimestamp(timestamp))
}

func (t *statementTimes) setUnknown(instant int64) {
	t.clock.exactTime = cmp.Or(t.clock.exactTime, instant)
	t.statementTime = cmp.Or(t.statementTime, max(instant, t.clock.exactTime))
}

// ReadClock implements expr.Clock.
func (x *execution) ReadClock(reading expr.ClockReading) (int64, error) {
	times, clock, meta := &x.times, x.times.clock, x.Cluster().Meta
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if !x.session.transaction.isProvisional {
		clock.estimate = nil
	} else if clock.estimate == nil && clock.exactTime == 0 && reading != expr.CurrentTime {
		clock.estimate = meta.EstimateTime()
	}
	var estimatedTime int64
	if clock.estimate != nil {
		estimatedTime = types.TimestampFromTime(clock.estimate.Time)
	}
	known := &times.currentTime
	switch {
	case reading != expr.CurrentTime && estimatedTime != 0:
		return estimatedTime, nil
	case reading == expr.TransactionTime:
		known = &clock.exactTime
	case reading == expr.StatementTime:
		known = &times.statementTime
	case !time.Now().Before(times.currentTimeExpiry):
		times.currentTime = 0
	}
	if *known == 0 {
		timestamp, err := meta.GetTimestamp(x.ctx)
		if err != nil {
			return 0, err
		}
		times.setUnknown(convertTimestamp(timestamp))
		times.currentTime, times.currentTimeExpiry = convertTimestamp(timestamp), time.Now().Add(currentTimeInterval)
	}
	return max(*known, estimatedTime), nil
}

// readStartTimes fixes the times that planned needs before it runs, however late it evaluates them.
func (x *execution) readStartTimes(planned *cachedPlan) (err error) {
	if planned.clockReadings&^expr.CurrentTime != 0 {
		_, err = x.environment.FixTimes(planned.clockReadings)
	}
	return err
}

// getLiteralTime returns the meaning of 'now' in a statement that has just been described.
func (s *Session) getLiteralTime(ctx context.Context) (int64, error) {
	x := s.newExecution(ctx, call{settings: s.settings}, nil)
	if x.times.clock.exactTime == 0 && s.spare != nil {
		return convertTimestamp(s.spare.ReadTS()), nil
	}
	return x.ReadClock(expr.TransactionTime)
}

// checkEstimate fails if a provisional attempt, whose commit timestamp is oracleCommitTS, has used a time that is not exact.
func (c *transactionClock) checkEstimate(meta *metaclient.Client, oracleCommitTS protocol.Timestamp) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.estimate != nil && !meta.ConfirmsEstimate(c.estimate, oracleCommitTS) {
		return errEstimateRefuted
	}
	return nil
}

// readMonitoringTime returns about what the database's clock shows at localTime, as a timestamptz.
func (e *Engine) readMonitoringTime(localTime time.Time) int64 {
	return types.TimestampFromTime(e.config.Meta.ConvertLocalTime(localTime))
}
