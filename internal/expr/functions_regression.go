package expr

import (
	"math"

	"tessel/internal/types"
)

// PairMoments summarizes pairs (y, x). Each of XX, YY and XY is a sum of products of deviations from the mean.
type PairMoments struct{ Count, SumX, SumY, XX, YY, XY float64 }

// DecodePairMoments is the inverse of Encode. NULL stands for no pairs.
func DecodePairMoments(array types.Datum) PairMoments {
	if array.IsNull() {
		return PairMoments{}
	}
	fields := array.Elements()
	return PairMoments{fields[0].Float(), fields[1].Float(), fields[2].Float(), fields[3].Float(), fields[4].Float(), fields[5].Float()}
}

// Encode returns m as an array of float8.
func (m PairMoments) Encode() types.Datum {
	return types.NewArray([]datum{
		types.NewFloat(m.Count), types.NewFloat(m.SumX), types.NewFloat(m.SumY), types.NewFloat(m.XX), types.NewFloat(m.YY), types.NewFloat(m.XY),
	})
}

// divideUnless returns NULL if guard is 0.
func divideUnless(guard, dividend, divisor float64) datum {
	if guard == 0 {
		return types.Null
	}
	return types.NewFloat(dividend / divisor)
}

// divide returns NULL if divisor is 0.
func divide(dividend, divisor float64) datum { return divideUnless(divisor, dividend, divisor) }

// defineRegression registers the final step of each aggregate of two variables.
func (r *registry) defineRegression() {
	r.define("regr_count(_float8) int8", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(DecodePairMoments(arguments[0]).Count)), nil
	}, acceptingNull)
	for name, compute := range map[string]func(PairMoments) datum{
		"corr":           computeCorrelation,
		"covar_pop":      func(m PairMoments) datum { return divide(m.XY, m.Count) },
		"covar_samp":     func(m PairMoments) datum { return divide(m.XY, max(m.Count-1, 0)) },
		"regr_avgx":      func(m PairMoments) datum { return divide(m.SumX, m.Count) },
		"regr_avgy":      func(m PairMoments) datum { return divide(m.SumY, m.Count) },
		"regr_sxx":       func(m PairMoments) datum { return divideUnless(m.Count, m.XX, 1) },
		"regr_syy":       func(m PairMoments) datum { return divideUnless(m.Count, m.YY, 1) },
		"regr_sxy":       func(m PairMoments) datum { return divideUnless(m.Count, m.XY, 1) },
		"regr_slope":     func(m PairMoments) datum { return divide(m.XY, m.XX) },
		"regr_intercept": func(m PairMoments) datum { return divideUnless(m.XX, m.SumY-m.SumX*m.XY/m.XX, m.Count) },
		"regr_r2": func(m PairMoments) datum {
			if m.YY == 0 {
				return divideUnless(m.XX, 1, 1)
			}
			return divideUnless(m.XX, m.XY*m.XY, m.XX*m.YY)
		},
	} {
		r.define(name+"(_float8) float8", func(_ *Call, arguments []datum) (datum, error) { return compute(DecodePairMoments(arguments[0])), nil })
	}
}

func computeCorrelation(m PairMoments) datum {
	if m.YY == 0 {
		return types.Null
	}
	return divideUnless(m.XX, m.XY, math.Sqrt(m.XX*m.YY))
}
