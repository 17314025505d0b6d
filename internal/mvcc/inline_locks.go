package mvcc

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A lock record costs a memtable insertion, and its deletion milliseconds later another one. So a
// region's newest small lock groups have no records. They are stored in Attributes.MachineState, which
// every batch writes anyway, as a list of length-prefixed records.

// maxInlineBytes bounds the inline groups of a region, because each batch writes all of them again.
const maxInlineBytes = 1 << 10

// getInlineSize returns the approximate size of the group's record.
func (g *lockGroup) getInlineSize() int {
	const overheadBytes = 40
	return overheadBytes + len(g.PrimaryKey) + len(g.mutations.encoded)
}

// storeLocks ends a batch. It gives records to the large groups, and to the oldest others until the rest fit inline.
func (m *machine) storeLocks() error {
	groups, sizeBytes := m.region.inlineGroups[:0], 0
	for _, group := range m.region.inlineGroups {
		if group.hasRecord || group.isResolved.Load() {
			continue
		} else if group.getInlineSize() <= maxInlineBytes {
			groups, sizeBytes = append(groups, group), sizeBytes+group.getInlineSize()
		} else if err := group.writeRecord(m.batch.Batch); err != nil {
			return err
		}
	}
	clear(m.region.inlineGroups[len(groups):])
	for ; sizeBytes > maxInlineBytes; groups = slices.Delete(groups, 0, 1) {
		if err := groups[0].writeRecord(m.batch.Batch); err != nil {
			return err
		}
		sizeBytes -= groups[0].getInlineSize()
	}
	if len(groups) == 0 {
		m.region.inlineGroups, m.batch.Attributes.MachineState = nil, nil
		return nil
	}
	state := make([]byte, 0, sizeBytes)
	for _, group := range groups {
		record := group.newRecord()
		size := record.SizeVT()
		state = append(binary.AppendUvarint(state, uint64(size)), make([]byte, size)...)
		if _, err := record.MarshalToSizedBufferVT(state[len(state)-size:]); err != nil {
			return err
		}
	}
	m.region.inlineGroups, m.batch.Attributes.MachineState = groups, state
	return nil
}

// recordInlineLocks gives a record to each inline group, before the region's bounds change.
func (r *region) recordInlineLocks(batch *pebble.Batch) error {
	for _, group := range r.inlineGroups {
		if err := group.writeRecord(batch); err != nil {
			return err
		}
	}
	return nil
}

func (r *region) loadInlineLocks(state []byte) error {
	for len(state) > 0 {
		record, rest, isValid := cutField(state)
		if !isValid {
			return fmt.Errorf("the last %d bytes of the inline locks are malformed", len(state))
		}
		group, err := r.loadLocks(record)
		if err != nil {
			return err
		}
		r.inlineGroups, state = append(r.inlineGroups, group), rest
	}
	return nil
}
