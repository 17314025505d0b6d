package expr

import "tessel/internal/types"

func (r *registry) defineOverlaps() {
	r.define(forTypes("overlaps($, $, $, $) bool; overlaps($, interval, $, interval) bool;"+
		"overlaps($, $, $, interval) bool; overlaps($, interval, $, $) bool", "timestamp timestamptz"), testOverlap, acceptingNull)
}

// period is a half-open range of time. Its end is NULL if its start is.
type period struct{ start, end datum }

// getPeriod returns the period whose endpoints, or whose start and length, are the arguments from index on.
func getPeriod(call *Call, arguments []datum, index int) (p period, err error) {
	p = period{arguments[index], arguments[index+1]}
	if call.Expr.Function.Arguments[index+1] == types.IntervalType && !p.end.IsNull() {
		if p.start.IsNull() {
			return period{}, nil
		}
		zone := (&Environment{}).getLocation()
		if call.Expr.Function.Arguments[index] == types.TimestampTZ {
			zone = call.Environment.getLocation()
		}
		p.end, err = wrapInt(types.AddInterval(p.start.Int(), p.end.Interval(), zone))
	}
	// NULL compares as the largest value.
	if types.Compare(p.start, p.end) > 0 {
		p = period{p.end, p.start}
	}
	return p, err
}

func testOverlap(call *Call, arguments []datum) (datum, error) {
	earlier, err := getPeriod(call, arguments, 0)
	if err != nil {
		return types.Null, err
	}
	later, err := getPeriod(call, arguments, 2)
	if err != nil || earlier.start.IsNull() || later.start.IsNull() {
		return types.Null, err
	}
	if earlier.start.Int() > later.start.Int() {
		earlier, later = later, earlier
	}
	switch {
	case !earlier.end.IsNull() && earlier.start != later.start && later.start.Int() < earlier.end.Int():
		return types.NewBool(true), nil
	case earlier.end.IsNull() || later.end.IsNull():
		return types.Null, nil
	default:
		return types.NewBool(earlier.start == later.start), nil
	}
}
