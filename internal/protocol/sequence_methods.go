package protocol

import "tessel/internal/transport"

// RunPoolCommands is a method of the meta leader. It returns one result for each command.
var RunPoolCommands = transport.NewMethod[PoolCommands, PoolResults]("meta.RunPoolCommands", transport.ClassControl)

// CountValues returns the number of values in the range, which may be nil.
func (x *CounterRange) CountValues() uint64 { return x.GetEnd() - x.GetFirst() }
