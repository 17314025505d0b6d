package expr

import (
	"fmt"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// Volatility describes what the result of a function depends on.
type Volatility uint8

// The volatilities.
const (
	// Stable functions depend only on their arguments and the Environment.
	Stable Volatility = iota
	// Volatile functions may return a different result on every call.
	Volatile
)

// Polymorphic types, which are valid only in a Signature. Their modifiers
// distinguish them from types.Unknown.
var (
	// Any accepts every type.
	Any = types.Type{Modifier: -1}
	// AnyElement stands for the common type of all polymorphic arguments of a call.
	AnyElement = types.Type{Modifier: -2}
	// AnyArray stands for the array of AnyElement.
	AnyArray = AnyElement.Array()
	// AnyScalar accepts every type that is not an array.
	AnyScalar = types.Type{Modifier: -3}
)

// Signature is the argument and result types of one overload of a function.
type Signature struct {
	Arguments []types.Type
	Result    types.Type
	// IsVariadic lets the last argument occur any number of times, including zero.
	IsVariadic bool
}

// Function is one overload of a scalar function or operator.
type Function struct {
	Name string
	Signature
	Volatility Volatility
	// AcceptsNull is false if the result is NULL whenever an argument is NULL.
	// Evaluate is then never called with a NULL.
	AcceptsNull bool
	// Evaluate computes one result. It must not retain call or arguments.
	Evaluate func(call *Call, arguments []types.Datum) (types.Datum, error)

	// key identifies a built-in function on the wire. It is empty for others.
	key    string
	kernel kernel
	// clockReading is 0 unless the function reads the clock.
	clockReading ClockReading
	// isInPlace, scansJSON, searchesArray and countResultElements, which may be nil, refine the estimate of a call's memory.
	isInPlace           bool
	scansJSON           bool
	searchesArray       bool
	countResultElements func(arguments []types.Datum) int
}

// kernel fills the flat vector result, which already has its length and its
// NULLs, from flat or constant arguments. Values under a NULL are arbitrary. It
// returns false to leave the whole batch to Function.Evaluate.
type kernel func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool

// Call is the context in which a function is evaluated.
type Call struct {
	Environment *Environment
	// Expr is the call, which has the result type and the types of the arguments.
	Expr *Expr

	arguments []types.Datum
	// reservedBytes have been reported for the current call.
	reservedBytes int64
	// meter has the first error of addWork in the current call.
	meter types.WorkMeter
	// cachedValue was derived from the argument cachedKey, for example a compiled
	// regular expression from its pattern.
	cachedKey   string
	cachedValue any
	zoneCache   *zoneCache
	// repeatedInts holds constant arguments, repeated for every row.
	repeatedInts [2]repeatedInt
	// expandedDatums holds arguments that a kernel needs as datums.
	expandedDatums [2][]types.Datum
}

// getCached returns build(key), and reuses the result while key stays the same.
func getCached[T any](call *Call, key string, build func(key string) (T, error)) (T, error) {
	if cached, ok := call.cachedValue.(T); ok && call.cachedKey == key {
		return cached, nil
	}
	value, err := build(key)
	if err == nil {
		call.cachedKey, call.cachedValue = key, value
	}
	return value, err
}

func (f *Function) isSame(other *Function) bool {
	return f == other || (f != nil && other != nil && f.key != "" && f.key == other.key)
}

// MarshalBinary implements encoding.BinaryMarshaler for built-in functions.
func (f *Function) MarshalBinary() ([]byte, error) {
	if f.key == "" {
		return nil, fmt.Errorf("function %s is not built in and cannot be serialized", f.Name)
	}
	return []byte(f.key), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (f *Function) UnmarshalBinary(key []byte) error {
	builtin, ok := builtins.byKey[string(key)]
	if !ok {
		return fmt.Errorf("unknown built-in function %s", key)
	}
	*f = *builtin
	return nil
}
