package catalog

import (
	"unsafe"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// These estimates include the rounding of the allocator. TestEstimateOfDefinitionsMatchesTheHeap compares them with the heap.
const (
	relationBytes = 768
	columnBytes   = 192
	indexBytes    = 768
	// snapshotEntryBytes is what each snapshot takes for each relation, even if it shares the definition.
	snapshotEntryBytes = 128
)

// EstimateMemory returns about the bytes that r keeps allocated after its last snapshot has been dropped.
func (r *Relation) EstimateMemory() int64 { return r.sizeBytes }

// measureMemory follows the decoding of r, whose strings are a second copy of its stored form.
func (r *Relation) measureMemory() {
	sizeBytes := relationBytes + 2*len(r.encoded)
	measure := func(expressions ...*expr.Expr) {
		for _, root := range expressions {
			root.Walk(func(node *expr.Expr) bool {
				sizeBytes += int(unsafe.Sizeof(*node)+unsafe.Sizeof(node)) + len(node.Value.Text())
				return true
			})
		}
	}
	switch {
	case r.Table != nil:
		sizeBytes += columnBytes * len(r.Table.Columns)
		measure(r.computed.Generated...)
		for _, index := range r.indexes {
			sizeBytes += indexBytes + columnBytes*len(index.Entries.Columns)
			if measure(index.Keys...); index.Predicate != nil {
				measure(index.Predicate)
			}
		}
	case r.View != nil:
		sizeBytes += columnBytes * len(r.View.Columns)
	case r.UserType != nil:
		sizeBytes += measureType(r.UserType.Type)
	}
	r.sizeBytes = int64(sizeBytes)
}

// measureType returns the bytes of the labels of an enum, or 0.
func measureType(valueType types.Type) (sizeBytes int) {
	if valueType.Kind == types.KindEnum {
		for _, label := range valueType.Enum.Labels {
			sizeBytes += len(label) + 1
		}
	}
	return sizeBytes
}

func measureDomain(domain *schema.UserType) int {
	if domain == nil {
		return 0
	}
	sizeBytes := len(domain.Default) + measureType(domain.Type)
	for _, check := range domain.Checks {
		sizeBytes += len(check.Expression)
	}
	return sizeBytes
}

// checkCopiedTypes precedes the encoding of r. Each column has a copy of its enum or domain, so a short statement could give gigabytes.
func (r *Relation) checkCopiedTypes() error {
	sizeBytes := 0
	if r.Table != nil {
		for _, column := range r.Table.Columns {
			sizeBytes += measureType(column.Type) + measureDomain(column.Domain)
		}
	} else if r.View != nil {
		for _, column := range r.View.Columns {
			sizeBytes += measureType(column.Type)
		}
	}
	return checkDefinitionSize(r.Name, sizeBytes)
}

func checkDefinitionSize(name string, sizeBytes int) error {
	if sizeBytes > txn.MaxRowBytes {
		return &txn.TooLargeError{Subject: "definition of " + expr.QuoteIdentifier(name), SizeBytes: sizeBytes, LimitBytes: txn.MaxRowBytes}
	}
	return nil
}

// snapshotSize sums Relation.EstimateMemory.
type snapshotSize struct {
	totalBytes, temporaryBytes int64
	// uncommittedBytes is for the relations that differ from the base. addedBytes also has those that later changes have replaced.
	uncommittedBytes, addedBytes int64
}

func (s snapshotSize) getPermanentBytes() int64 { return s.totalBytes - s.temporaryBytes }

// recordSize counts relation, which s gains, or with the sign -1 loses.
func (s *Snapshot) recordSize(relation *Relation, sign int64) {
	growth := sign * relation.sizeBytes
	if s.size.totalBytes += growth; relation.IsTemporary() {
		s.size.temporaryBytes += growth
	}
	if s.base != nil && s.base.byID[relation.ID] != relation {
		s.size.uncommittedBytes += growth
		s.size.addedBytes += max(growth, 0)
	}
}

// EstimateUncommittedMemory returns the bytes that s takes beyond its base and earlier, which is nil or a former state of the same transaction.
func (s *Snapshot) EstimateUncommittedMemory(earlier *Snapshot) int64 {
	if s == nil || s.base == nil || s == earlier {
		return 0
	}
	sizeBytes := s.size.uncommittedBytes
	if earlier != nil && earlier.base == s.base {
		sizeBytes = min(sizeBytes, s.size.addedBytes-earlier.size.addedBytes)
	}
	return sizeBytes + snapshotEntryBytes*int64(len(s.byID))
}
