package types

// WorkMeter checks for a cancellation during a loop on one goroutine. The zero value never fails.
type WorkMeter struct {
	// Monitor may be nil.
	Monitor Monitor
	// Err is the first error of Monitor.
	Err           error
	uncheckedWork int
}

// Add records that the loop has processed count bytes or elements, and returns Err.
func (m *WorkMeter) Add(count int) error {
	if m.uncheckedWork += count; m.uncheckedWork >= ElementsPerCheck && m.Monitor != nil && m.Err == nil {
		m.uncheckedWork, m.Err = 0, m.Monitor.Report(0)
	}
	return m.Err
}

// AddValue records an operation on value, such as a comparison or an addition, and returns Err.
func (m *WorkMeter) AddValue(value Datum) error {
	if value.tag == tagNumeric {
		return m.Add(len(value.text) + value.Numeric().Scale())
	}
	return m.Add(len(value.text))
}

// MeterComparisons returns compare for a sort that can be canceled. Once meter has an Err, all values are equal, so the sort ends soon, in any order.
func MeterComparisons[T any](meter *WorkMeter, compare func(a, b T) int) func(a, b T) int {
	const comparisonsPerCheck = 64 // One of long numbers or arrays takes milliseconds.
	return func(a, b T) int {
		if meter.Add(ElementsPerCheck/comparisonsPerCheck) != nil {
			return 0
		}
		return compare(a, b)
	}
}
