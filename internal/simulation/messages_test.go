package simulation

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/transport"
)

// messageFaults reorders, duplicates and drops the messages within each connection between two nodes.
type messageFaults struct {
	mutex  sync.Mutex
	random *rand.Rand
	// percent is the share of the messages that is affected.
	percent int

	reorderedCount, droppedCount, duplicatedMessageCount, duplicatedRequestCount int
	forwardedBatchCount, coordinatedScanCount                                    int
	// digest covers the time and the size of each write, so two runs with the same one have taken the same course.
	digest uint32
}

func newMessageFaults(seed uint64) *messageFaults {
	return &messageFaults{random: rand.New(rand.NewPCG(seed, 101))}
}

func (f *messageFaults) setPercent(percent int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.percent = percent
}

func (f *messageFaults) addCounts(counters map[string]float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counters["reordered_messages"], counters["dropped_messages"] = float64(f.reorderedCount), float64(f.droppedCount)
	counters["duplicated_messages"], counters["duplicated_requests"] = float64(f.duplicatedMessageCount), float64(f.duplicatedRequestCount)
	counters["forwarded_batches"], counters["coordinated_scans"] = float64(f.forwardedBatchCount), float64(f.coordinatedScanCount)
}

// duplicateRequest returns nil unless frame is a request that its sender may repeat at any time. The
// others rely on TCP, which never runs a call twice: a rejection of them must mean that nothing happened.
func duplicateRequest(frame transport.Frame) transport.Frame {
	for _, duplicate := range []func(transport.Frame) transport.Frame{
		protocol.StoreWrite.DuplicateRequest, protocol.StoreWriteBulk.DuplicateRequest, protocol.ConfirmTerms.DuplicateRequest,
		protocol.StoreWriteBatches.DuplicateRequest, protocol.OwnerForwardBatch.DuplicateRequest,
	} {
		if duplicated := duplicate(frame); duplicated != nil {
			return duplicated
		}
	}
	return nil
}

// countOwnerRequests counts the requests in written that a gateway passes on to its stores.
func (f *messageFaults) countOwnerRequests(written []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.forwardedBatchCount += len(protocol.OwnerForwardBatch.FindRequests(written))
	for _, request := range protocol.StoreRunFragment.FindRequests(written) {
		if len(request.Assignments) > 0 {
			f.coordinatedScanCount++
		}
	}
}

func (f *messageFaults) updateDigest(written []byte) (digest uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	event := binary.AppendVarint(binary.AppendVarint(nil, time.Now().UnixNano()), int64(len(written)))
	f.digest = crc32.Update(f.digest, crc32.IEEETable, event)
	return f.digest
}

// drawFault returns whether to send frame now, and a frame to send after delay, or nil.
func (f *messageFaults) drawFault(frame transport.Frame) (isSent bool, delayed transport.Frame, delay time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.percent == 0 || f.random.IntN(100) >= f.percent {
		return true, nil, 0
	}
	// The longest delay outlasts the shortest retention, so a duplicate can arrive after its outcome was collected.
	delay = drawDuration(f.random, drawItem(f.random, 5*time.Millisecond, 50*time.Millisecond, 500*time.Millisecond, 5*time.Second))
	if !frame.IsStreamMessage() {
		if delayed = duplicateRequest(frame); delayed != nil {
			f.duplicatedRequestCount++
		}
		return true, delayed, delay
	}
	switch f.random.IntN(3) {
	case 0:
		f.droppedCount++
		return false, nil, 0
	case 1:
		f.reorderedCount++
		return false, bytes.Clone(frame), delay
	default:
		f.duplicatedMessageCount++
		return true, bytes.Clone(frame), delay
	}
}

func (f *messageFaults) wrapConn(conn net.Conn) net.Conn { return &faultyConn{Conn: conn, faults: f} }

type faultyConn struct {
	net.Conn
	faults *messageFaults
}

func (c *faultyConn) Write(written []byte) (int, error) {
	c.faults.updateDigest(written)
	frames := transport.SplitFrames(written)
	if frames == nil {
		return c.Conn.Write(written)
	}
	c.faults.countOwnerRequests(written)
	sent := make([]byte, 0, len(written))
	for _, frame := range frames {
		isSent, delayed, delay := c.faults.drawFault(frame)
		if isSent {
			sent = append(sent, frame...)
		}
		if delayed != nil {
			time.AfterFunc(delay, func() { _, _ = c.Conn.Write(delayed) }) // A closed connection loses the frame.
		}
	}
	if _, err := c.Conn.Write(sent); err != nil {
		return 0, err
	}
	return len(written), nil
}
