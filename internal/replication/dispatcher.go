package replication

import (
	"slices"
)

// dispatcher lets one goroutine send messages, start a sync and schedule replicas in batches. Nothing is certain
// to happen before flush.
type dispatcher struct {
	host         *Host
	peers        []*peer
	replicas     []*Replica
	messageCount int
	needsSync    bool
}

func (d *dispatcher) send(e *envelope) {
	p := e.peer
	p.outboxMutex.Lock()
	if p.outbox = e.appendTo(p.outbox); len(p.outbox) >= maxOutboxSize {
		p.flushLocked()
	}
	p.outboxMutex.Unlock()
	if d.messageCount++; !e.isBackground {
		d.addPeer(p)
	}
}

// addPeer makes flush send the outbox of p.
func (d *dispatcher) addPeer(p *peer) {
	if !slices.Contains(d.peers, p) {
		d.peers = append(d.peers, p)
	}
}

func (d *dispatcher) schedule(replica *Replica) {
	if replica.markScheduled() {
		d.replicas = append(d.replicas, replica)
	}
}

func (d *dispatcher) flush() {
	if d.needsSync {
		d.needsSync = false
		d.host.logWriter.nonEmpty.Notify()
	}
	for _, p := range d.peers {
		p.outboxMutex.Lock()
		if len(p.outbox) > 0 {
			p.flushLocked()
		}
		p.outboxMutex.Unlock()
	}
	if len(d.replicas) > 0 {
		d.host.scheduler.push(d.replicas...)
		clear(d.replicas)
	}
	if d.messageCount > 0 {
		d.host.metrics.messages.Add(float64(d.messageCount))
	}
	d.peers, d.replicas, d.messageCount = d.peers[:0], d.replicas[:0], 0
}
