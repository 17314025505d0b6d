package expr

import (
	"github.com/fxamacker/cbor/v2"

	"tessel/internal/types"
)

// EncodeBindings encodes the part of e that expressions can read. In environments with equal encodings, they give
// equal results for equal rows. It returns false if they may not even in one environment. An expression may be nil.
func (e *Environment) EncodeBindings(expressions ...*Expr) (encoded []byte, isDeterministic bool) {
	var readings ClockReading
	var parameters []types.Datum
	isDeterministic = e.Clock == nil && len(e.ParameterErrors) == 0
	for _, expression := range expressions {
		readings |= expression.ListClockReadings()
		isDeterministic = isDeterministic && !expression.IsVolatile() && !expression.HasStatefulCall()
		expression.Walk(func(node *Expr) bool {
			if node.Kind == KindParameter && node.Index < len(e.Parameters) {
				parameters = append(parameters, e.Parameters[node.Index])
			}
			return true
		})
	}
	reduced := e.selectSettings(readings)
	reduced.Parameters = parameters
	encoded, err := cbor.Marshal(reduced)
	return encoded, isDeterministic && err == nil
}

// selectSettings returns a copy of e without its parameters, and without the times that are not among readings.
func (e *Environment) selectSettings(readings ClockReading) *Environment {
	if e == nil {
		return nil
	}
	reduced := new(*e)
	reduced.Parameters, reduced.StartTime, reduced.Literals = nil, 0, e.Literals.selectSettings(readings)
	if readings&TransactionTime == 0 {
		reduced.TransactionTime = 0
	}
	if readings&^TransactionTime == 0 {
		reduced.StatementTime = 0
	}
	return reduced
}
