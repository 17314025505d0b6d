package expr

import (
	"cmp"
	"sync/atomic"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Environment holds the values that are constant during one execution of a
// statement. Evaluation only reads it, so goroutines may share it. It serializes
// with CBOR, except for LazyParameters, Clock, Session and Monitor.
type Environment struct {
	Parameters []types.Datum `cbor:"1,keyasint,omitempty"`
	// TransactionTime and StatementTime are the readings of an environment without a Clock.
	TransactionTime int64    `cbor:"2,keyasint,omitempty"`
	StatementTime   int64    `cbor:"3,keyasint,omitempty"`
	TimeZone        TimeZone `cbor:"4,keyasint"`
	// Literals, if not nil, is the environment in which the statement was prepared, and in which its literals are read.
	Literals *Environment `cbor:"5,keyasint,omitempty"`
	// ParameterErrors holds, by index, the errors of subqueries that have failed to set their parameter.
	ParameterErrors map[int]*sqlerror.Error `cbor:"6,keyasint,omitempty"`
	DateOrder       types.DateOrder         `cbor:"7,keyasint,omitempty"`
	// StartTime is the timestamptz at which the statement began, by its gateway's wall clock. It only orders the work of statements.
	StartTime int64 `cbor:"20,keyasint,omitempty"`
	// LazyParameters holds, by index, the subqueries that run at the first evaluation of their NewLazySubquery. Their parameters are NULL.
	LazyParameters map[int]func() (types.Datum, error) `cbor:"-"`
	// Clock may be nil.
	Clock Clock `cbor:"-"`
	// Session is available to the functions in Resolver.Functions.
	Session any `cbor:"-"`
	// Monitor may be nil. Each row of a batch may be a call such as repeat(name, 1000000).
	Monitor types.Monitor `cbor:"-"`
	// MaxRowCount, if positive, bounds the rows that an Evaluator computes at once. See LimitRows.
	MaxRowCount int `cbor:"-"`
}

// TimeZone is a time zone that serializes as its name. The zero value is UTC.
type TimeZone struct {
	// Location is nil or a result of types.LoadTimeZone.
	Location *time.Location
	// Changed is nil unless the statement may set the zone. Once it has, this replaces Location.
	Changed *atomic.Pointer[time.Location]
}

// GetInputSettings returns the settings with which e reads text.
func (e *Environment) GetInputSettings() types.InputSettings {
	return types.InputSettings{Zone: e.getLocation(), DateOrder: e.DateOrder, Monitor: e.Monitor}
}

func (e *Environment) getLocation() *time.Location { return e.TimeZone.getLocation() }

func (z TimeZone) getLocation() *time.Location {
	if z.Changed != nil {
		return cmp.Or(z.Changed.Load(), z.Location, time.UTC)
	}
	return cmp.Or(z.Location, time.UTC)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (z TimeZone) MarshalBinary() ([]byte, error) { return []byte(z.getLocation().String()), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (z *TimeZone) UnmarshalBinary(name []byte) (err error) {
	z.Location, err = types.LoadTimeZone(string(name))
	return err
}
