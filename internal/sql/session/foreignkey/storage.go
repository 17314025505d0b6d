package foreignkey

import (
	"slices"

	"tessel/internal/admission"
	"tessel/internal/exec/spill"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxReferenceBytes bounds the references that stay in memory. The commit writes an increment for each.
	maxReferenceBytes = 512 << 20
	// A result of VisitSpilled ends after maxVisitedCount values or maxVisitedBytes.
	maxVisitedCount, maxVisitedBytes = 64 * vector.BatchSize, 4 << 20
)

// Storage holds the values of a transaction's events: the first ones in memory, and the rest in a temporary file.
type Storage struct {
	Memory admission.MemoryAccount
	// Directory is nil if all values stay in memory.
	Directory *spill.Directory
	// StagingThreshold is the memory from which removed keys are spilled.
	StagingThreshold int64

	file *spill.File
}

// isFull reports whether further values of event are spilled.
func (s *Storage) isFull(event Event) bool {
	usedBytes := s.Memory.GetUsed()
	switch {
	case s.Directory == nil || usedBytes < min(s.StagingThreshold, s.Memory.Limit/2) || event.needsOneQuery():
		return false
	case event.Kind != Referenced:
		return true
	default:
		// A spilled reference excludes other references to its key, so it is the last resort.
		return usedBytes >= min(s.Memory.Limit/2, maxReferenceBytes) || s.Memory.Pool != nil && s.Memory.GetAvailable() < usedBytes
	}
}

// getExtentBytes returns the memory of the values that are spilled together.
func (s *Storage) getExtentBytes() int64 { return min(s.StagingThreshold/8, s.Memory.Limit/64) }

func (e Event) listValueTypes() []types.Type {
	valueTypes := e.Key.Parent.Table.ListTypes(e.Key.ParentOrdinals)
	switch e.Kind {
	case Referenced:
		return e.Key.Child.Table.ListTypes(e.Key.ChildOrdinals)
	case Updated:
		return slices.Concat(valueTypes, valueTypes)
	default:
		return valueTypes
	}
}

func (s *Storage) spillValues(event *Event, values [][]types.Datum) (err error) {
	if s.file == nil {
		if s.file, err = s.Directory.Create(); err != nil {
			return err
		}
	}
	batch := vector.NewBatch(event.listValueTypes())
	for _, row := range values {
		batch.AppendRow(row)
	}
	extent, err := s.file.Append(batch.AppendEncoded(nil))
	event.Spilled = append(event.Spilled, extent)
	return err
}

// VisitSpilled passes the spilled values of event to visit, in parts. A value may occur several times.
func (s *Storage) VisitSpilled(event Event, visit func(values [][]types.Datum) error) (err error) {
	var values [][]types.Datum
	sizeBytes := 0
	for i := 0; i < len(event.Spilled) && err == nil; i++ {
		err = s.file.VisitRows(event.Spilled[i], event.listValueTypes(), func(row []types.Datum) error {
			values = append(values, row)
			return nil
		})
		sizeBytes += event.Spilled[i].Length()
		if err == nil && (len(values) >= maxVisitedCount || sizeBytes >= maxVisitedBytes || i == len(event.Spilled)-1) {
			err, values, sizeBytes = visit(values), nil, 0
		}
	}
	return err
}

// CloseFile follows the transaction.
func (s *Storage) CloseFile() {
	s.file.Close()
	s.file = nil
}
