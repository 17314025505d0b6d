package schema

import "slices"

// ObjectNumber identifies an index among those of its table, or a check among its checks, and determines its object ID.
// It starts at 1 and never changes. The zero value is unassigned.
type ObjectNumber uint8

// The highest numbers that the object IDs of one table can hold.
const (
	MaxIndexNumber = 66
	MaxCheckNumber = 120
)

// AssignObjectNumbers numbers the indexes, checks and foreign keys that have no number, in order. The result depends only on t.
func (t *Table) AssignObjectNumbers() {
	var indexNumbers, checkNumbers []*ObjectNumber
	for i := range t.Indexes {
		indexNumbers = append(indexNumbers, &t.Indexes[i].Number)
	}
	for i := range t.Checks {
		checkNumbers = append(checkNumbers, &t.Checks[i].Number)
	}
	for i := range t.ForeignKeys {
		checkNumbers = append(checkNumbers, &t.ForeignKeys[i].Number)
	}
	assignNumbers(indexNumbers, &t.LastIndexNumber, MaxIndexNumber)
	assignNumbers(checkNumbers, &t.LastCheckNumber, MaxCheckNumber)
}

// assignNumbers cycles through 1 to maxNumber, so that the number of a dropped object is not reused at once.
func assignNumbers(numbers []*ObjectNumber, lastNumber *ObjectNumber, maxNumber ObjectNumber) {
	for _, number := range numbers {
		for attemptCount := ObjectNumber(0); *number == 0 && attemptCount < maxNumber; attemptCount++ {
			*lastNumber = *lastNumber%maxNumber + 1
			if !slices.ContainsFunc(numbers, func(other *ObjectNumber) bool { return *other == *lastNumber }) {
				*number = *lastNumber
			}
		}
	}
}
