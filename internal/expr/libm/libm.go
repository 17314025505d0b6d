// Package libm calls the transcendental functions of the C library, as PostgreSQL does.
//
// Those of Go's math package are less accurate: 1.05^30 is wrong in its last two digits, and acos(0.99999) in its last four.
package libm

/*
#cgo LDFLAGS: -lm
#include <math.h>

typedef double (*unary_function)(double);

const unary_function tessel_acos = acos, tessel_asin = asin, tessel_atan = atan, tessel_cbrt = cbrt, tessel_cos = cos,
	tessel_exp = exp, tessel_log = log, tessel_log10 = log10, tessel_sin = sin, tessel_tan = tan;

static void apply_to_all(unary_function function, double *results, const double *values, size_t count) {
	for (size_t i = 0; i < count; i++) {
		results[i] = function(values[i]);
	}
}

static double apply(unary_function function, double value) { return function(value); }
*/
import "C"

import (
	"math"
	"unsafe"
)

// Function is a function of one number.
type Function struct{ pointer C.unary_function }

// The functions of one number.
var (
	Acos  = Function{C.tessel_acos}
	Asin  = Function{C.tessel_asin}
	Atan  = Function{C.tessel_atan}
	Cbrt  = Function{C.tessel_cbrt}
	Cos   = Function{C.tessel_cos}
	Exp   = Function{C.tessel_exp}
	Log   = Function{C.tessel_log}
	Log10 = Function{C.tessel_log10}
	Sin   = Function{C.tessel_sin}
	Tan   = Function{C.tessel_tan}
)

// Apply returns f(value).
func (f Function) Apply(value float64) float64 { return float64(C.apply(f.pointer, C.double(value))) }

// ApplyToAll sets results[i] to f(values[i]) for each of values, with one call into C.
func (f Function) ApplyToAll(results, values []float64) {
	C.apply_to_all(f.pointer, getData(results[:len(values)]), getData(values), C.size_t(len(values)))
}

func getData(values []float64) *C.double { return (*C.double)(unsafe.SliceData(values)) }

// Pow returns base raised to exponent.
func Pow(base, exponent float64) float64 {
	// pow errs by at most 0.52 units in the last place, so it returns a product that errs by less than 0.46.
	if square := float64(base * base); exponent == 2 && square > 0x1p-900 && square+1.1*math.FMA(base, base, -square) == square {
		return square
	}
	return float64(C.pow(C.double(base), C.double(exponent)))
}

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 { return float64(C.atan2(C.double(y), C.double(x))) }
