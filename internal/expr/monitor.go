package expr

import "tessel/internal/types"

const (
	// reservationUnit is the granularity, in bytes, in which results are reported. Smaller results cost no call.
	reservationUnit = 1 << 20
	// rowsPerReport bounds the rows that a scalar definition computes after a cancellation.
	rowsPerReport = 64
)

// Monitor bounds the time and memory of one batch, in which every row may be a call such as
// repeat(name, 1000000). It must be safe for concurrent use.
type Monitor interface {
	// Report records that results have grown by growth bytes, which may be 0 or negative.
	// It returns an error if the evaluation must end.
	Report(growth int64) error
}

func (e *Environment) report(growth int64) error {
	if e.Monitor == nil {
		return nil
	}
	return e.Monitor.Report(growth)
}

// resultMeter reports the size of the values that one node holds.
type resultMeter struct {
	// size is in bytes. The owner sets it to 0 when it discards its values.
	size         int64
	reportedSize int64
	rowCount     uint
}

func (m *resultMeter) add(environment *Environment, value types.Datum) error {
	m.size += int64(value.MemorySize())
	m.rowCount++
	growth := m.size - m.size%reservationUnit - m.reportedSize
	if growth == 0 && m.rowCount%rowsPerReport != 0 {
		return nil
	}
	m.reportedSize += growth
	return environment.report(growth)
}
