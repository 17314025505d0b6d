package metaclient

import (
	"sync"

	"tessel/internal/protocol"
)

type storeRun struct{ nodeID, incarnation uint64 }

// syncMarkRegistry holds the last protocol.SyncMark of each run of a store that a response to a write has carried.
type syncMarkRegistry struct {
	mutex sync.Mutex
	marks map[storeRun]uint64
}

// RecordSyncMarks takes those of a protocol.WriteResponse.
func (c *Client) RecordSyncMarks(marks map[uint64]uint64) {
	c.syncMarks.mutex.Lock()
	defer c.syncMarks.mutex.Unlock()
	for nodeID, mark := range marks {
		run := storeRun{nodeID, protocol.SyncMark(mark).GetIncarnation()}
		c.syncMarks.marks[run] = max(c.syncMarks.marks[run], mark)
	}
}

// ListSyncMarks returns the last recorded mark of each run of a store.
func (c *Client) ListSyncMarks(nodeID uint64) (marks []uint64) {
	c.syncMarks.mutex.Lock()
	defer c.syncMarks.mutex.Unlock()
	for run, mark := range c.syncMarks.marks {
		if run.nodeID == nodeID {
			marks = append(marks, mark)
		}
	}
	return marks
}
