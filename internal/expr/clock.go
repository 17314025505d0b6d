package expr

import (
	"math"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// ClockReading selects one of the times of a statement. The union of several is a set.
type ClockReading uint8

// The readings.
const (
	// TransactionTime is the result of now().
	TransactionTime ClockReading = 1 << iota
	// StatementTime is the result of statement_timestamp().
	StatementTime
	// CurrentTime is the result of clock_timestamp(). In an Environment without a Clock it is StatementTime.
	CurrentTime
)

// unreadTime is a time that Environment.FixTimes has left out.
const unreadTime = math.MinInt64

// Clock is the database's clock for one statement. A reading may take a round trip. It is safe for concurrent use.
type Clock interface {
	// ReadClock returns a timestamptz. Only that of CurrentTime changes between calls.
	ReadClock(reading ClockReading) (int64, error)
}

func (e *Environment) readClock(reading ClockReading) (int64, error) {
	switch {
	case e.Clock != nil:
		return e.Clock.ReadClock(reading)
	case reading == TransactionTime && e.TransactionTime != unreadTime:
		return e.TransactionTime, nil
	case reading != TransactionTime && e.StatementTime != unreadTime:
		return e.StatementTime, nil
	}
	return 0, sqlerror.New(sqlerror.InternalError, "the environment lacks clock reading %d", reading)
}

// readClockAs returns a reading as a value of the type target.
func (e *Environment) readClockAs(reading ClockReading, target types.Type) (types.Datum, error) {
	instant, err := e.readClock(reading)
	if err != nil {
		return types.Null, err
	}
	return convertValue(e, types.TimestampTZ, target, types.NewInt(instant))
}

// FixTimes returns an equivalent of e that needs no Clock for the expressions which take only readings.
func (e *Environment) FixTimes(readings ClockReading) (fixed *Environment, err error) {
	if e == nil || e.Clock == nil {
		return e, nil
	}
	fixed = new(*e)
	fixed.Clock, fixed.TransactionTime, fixed.StatementTime = nil, unreadTime, unreadTime
	if readings&TransactionTime != 0 {
		fixed.TransactionTime, err = e.readClock(TransactionTime)
	}
	if readings&StatementTime != 0 && err == nil {
		fixed.StatementTime, err = e.readClock(StatementTime)
	}
	if err == nil {
		fixed.Literals, err = e.Literals.FixTimes(readings)
	}
	return fixed, err
}

// ListClockReadings returns the readings that an evaluation of e may take.
func (e *Expr) ListClockReadings() (readings ClockReading) {
	e.Walk(func(node *Expr) bool {
		if node.Function != nil {
			readings |= node.Function.clockReading
		} else if node.Kind == KindCast && node.Type.Element().Category() == types.CategoryDateTime && mayNameCurrentTime(node.Arguments[0]) {
			readings |= TransactionTime
		}
		return true
	})
	return readings
}

// mayNameCurrentTime reports whether the operand of a cast may be, or contain, a word such as 'today'.
func mayNameCurrentTime(operand *Expr) bool {
	if operand.Kind != KindConstant || operand.Value.IsNull() || !isTextual(operand.Type) {
		return isTextual(operand.Type.Element())
	}
	text := strings.ToLower(operand.Value.Text())
	for word := range relativeDays {
		if strings.Contains(text, word) {
			return true
		}
	}
	return strings.Contains(text, "now")
}

func readingClock(reading ClockReading) option {
	return func(function *Function) { function.clockReading = reading }
}

func (r *registry) defineClock() {
	read := func(call *Call, _ []datum) (datum, error) {
		return call.Environment.readClockAs(call.Expr.Function.clockReading, call.Expr.Type)
	}
	r.define("now transaction_timestamp current_timestamp() timestamptz; current_date() date; localtimestamp() timestamp; localtime() time",
		read, readingClock(TransactionTime))
	r.define("statement_timestamp() timestamptz", read, readingClock(StatementTime))
	r.define("clock_timestamp() timestamptz", read, readingClock(CurrentTime), volatile)
}
