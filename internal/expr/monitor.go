package expr

import (
	"errors"

	"tessel/internal/types"
)

const (
	// reservationUnit is the granularity, in bytes, in which results are reported. Smaller results cost no call.
	reservationUnit = 1 << 20
	// rowsPerReport bounds the rows that a scalar definition computes after a cancellation.
	// Each bytesPerRow of a call's arguments and result count as another row: long numbers take milliseconds each.
	rowsPerReport, bytesPerRow = 64, 64
)

// errNotFoldable ends the evaluation of a constant expression that is too long for the planner.
var errNotFoldable = errors.New("the expression needs a monitor")

// foldingMonitor refuses every report, because planning has no memory budget and cannot be canceled.
type foldingMonitor struct{}

func (foldingMonitor) Report(int64) error { return errNotFoldable }

// NewFoldingEnvironment returns an environment in which an evaluation fails if it takes much memory or time.
func NewFoldingEnvironment() *Environment { return &Environment{Monitor: foldingMonitor{}} }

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
	// rowCount is the work since the last report.
	rowCount int64
}

// addCall records a call's result.
func (m *resultMeter) addCall(environment *Environment, arguments []types.Datum, value types.Datum) error {
	for i := range arguments {
		m.rowCount += int64(len(arguments[i].Text()) / bytesPerRow)
	}
	return m.addBytes(environment, int64(value.MemorySize()))
}

func (m *resultMeter) addBytes(environment *Environment, sizeBytes int64) error {
	m.size += sizeBytes
	m.rowCount += 1 + sizeBytes/bytesPerRow
	growth := m.size - m.size%reservationUnit - m.reportedSize
	if growth == 0 && m.rowCount < rowsPerReport {
		return nil
	}
	m.reportedSize, m.rowCount = m.reportedSize+growth, 0
	return environment.report(growth)
}
