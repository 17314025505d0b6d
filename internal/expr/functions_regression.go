package expr

import (
	"math"

	"tessel/internal/types"
)

// pairMoments describes n pairs (y, x). Each of xx, yy and xy is n times a sum of products of
// deviations from the mean. They are computed exactly, and only then rounded.
type pairMoments struct {
	n, sumX, sumY, xx, yy, xy float64
	// interceptTimesXX avoids the cancellation in mean(y) - slope * mean(x).
	interceptTimesXX float64
}

// divide returns NULL if divisor is 0.
func divide(dividend, divisor float64) datum {
	if divisor == 0 {
		return types.Null
	}
	return types.NewFloat(dividend / divisor)
}

// defineRegression registers the final step of each aggregate of two variables.
func (r *registry) defineRegression() {
	for name, compute := range map[string]func(pairMoments) datum{
		"corr":           func(m pairMoments) datum { return divide(m.xy, math.Sqrt(m.xx*m.yy)) },
		"covar_pop":      func(m pairMoments) datum { return divide(m.xy, m.n*m.n) },
		"covar_samp":     func(m pairMoments) datum { return divide(m.xy, m.n*(m.n-1)) },
		"regr_avgx":      func(m pairMoments) datum { return divide(m.sumX, m.n) },
		"regr_avgy":      func(m pairMoments) datum { return divide(m.sumY, m.n) },
		"regr_sxx":       func(m pairMoments) datum { return divide(m.xx, m.n) },
		"regr_syy":       func(m pairMoments) datum { return divide(m.yy, m.n) },
		"regr_sxy":       func(m pairMoments) datum { return divide(m.xy, m.n) },
		"regr_slope":     func(m pairMoments) datum { return divide(m.xy, m.xx) },
		"regr_intercept": func(m pairMoments) datum { return divide(m.interceptTimesXX, m.xx) },
		"regr_r2": func(m pairMoments) datum {
			if m.yy == 0 {
				return divide(m.xx, m.xx)
			}
			return divide(m.xy*m.xy, m.xx*m.yy)
		},
	} {
		// The arguments are the count, and the sums of x, y, x*x, y*y and x*y.
		r.define(name+"(numeric, numeric, numeric, numeric, numeric, numeric) float8", func(_ *Call, sums []datum) (datum, error) {
			const n, x, y, xx, yy, xy = 0, 1, 2, 3, 4, 5
			subtractProducts := func(a, b, c, d int) float64 {
				return sums[a].Numeric().Multiply(sums[b].Numeric()).Subtract(sums[c].Numeric().Multiply(sums[d].Numeric())).Float()
			}
			return compute(pairMoments{
				n: sums[n].Numeric().Float(), sumX: sums[x].Numeric().Float(), sumY: sums[y].Numeric().Float(),
				xx: subtractProducts(n, xx, x, x), yy: subtractProducts(n, yy, y, y), xy: subtractProducts(n, xy, x, y),
				interceptTimesXX: subtractProducts(y, xx, x, xy),
			}), nil
		})
	}
}
