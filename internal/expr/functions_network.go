package expr

import "tessel/internal/types"

func (r *registry) defineNetwork() {
	r.define("host(inet) text", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewString(string(types.AppendAddress(nil, arguments[0].Inet().Addr()))), nil
	})
	r.define("masklen(inet) int4", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(arguments[0].Inet().Bits())), nil
	})
	r.define("family(inet) int4", func(_ *Call, arguments []datum) (datum, error) {
		if arguments[0].Inet().Addr().Is4() {
			return types.NewInt(4), nil
		}
		return types.NewInt(6), nil
	})
	defineOverlap := func(operator string, hasLengths func(left, right int) bool) {
		r.define(operator+"(inet, inet) bool", func(_ *Call, arguments []datum) (datum, error) {
			left, right := arguments[0].Inet(), arguments[1].Inet()
			return types.NewBool(left.Overlaps(right) && hasLengths(left.Bits(), right.Bits())), nil
		})
	}
	defineOverlap("<<", func(left, right int) bool { return left > right })
	defineOverlap("<<=", func(left, right int) bool { return left >= right })
	defineOverlap(">>", func(left, right int) bool { return left < right })
	defineOverlap(">>=", func(left, right int) bool { return left <= right })
	defineOverlap("&&", func(int, int) bool { return true })
}
