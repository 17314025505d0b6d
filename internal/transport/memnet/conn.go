package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeCapacity is the number of unread bytes at which writes block.
const pipeCapacity = 4 << 20

type packet struct {
	// payload is nil in the packet that marks the end of the stream.
	payload     []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection.
type pipe struct {
	network *Network
	link    link

	mutex         sync.Mutex
	packets       []packet
	byteCount     int
	readErr       error
	writeErr      error
	readDeadline  time.Time
	writeDeadline time.Time
	// changed, if not nil, is closed at the next change of the fields above.
	changed chan struct{}
}

func newPipe(network *Network, link link) *pipe { return &pipe{network: network, link: link} }

func (p *pipe) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.notifyLocked()
}

func (p *pipe) notifyLocked() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// waitLocked releases the mutex until the pipe changes, unblocked closes or a non-zero wakeTime is reached.
func (p *pipe) waitLocked(unblocked <-chan struct{}, wakeTime time.Time) {
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	changed := p.changed
	p.mutex.Unlock()
	defer p.mutex.Lock()
	var timeout <-chan time.Time
	if !wakeTime.IsZero() {
		timer := time.NewTimer(time.Until(wakeTime))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-changed:
	case <-unblocked:
	case <-timeout:
	}
}

func (p *pipe) abort(err error) {
	p.update(func() { p.packets, p.readErr, p.writeErr = nil, err, err })
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (p *pipe) write(payload []byte) (int, error) {
	delay := p.network.drawDelay(p.link)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.writeErr == nil && p.byteCount >= pipeCapacity {
		if hasPassed(p.writeDeadline) {
			return 0, os.ErrDeadlineExceeded
		}
		p.waitLocked(nil, p.writeDeadline)
	}
	if p.writeErr != nil || len(payload) == 0 {
		return 0, p.writeErr
	}
	p.packets = append(p.packets, packet{payload: bytes.Clone(payload), arrivalTime: time.Now().Add(delay)})
	p.byteCount += len(payload)
	p.notifyLocked()
	return len(payload), nil
}

func (p *pipe) read(buffer []byte) (int, error) {
	for {
		if count, err := p.tryRead(buffer, p.network.findBlock(p.link)); count > 0 || err != nil || len(buffer) == 0 {
			return count, err
		}
	}
}

// tryRead reads from the first packet, or waits for a change and returns 0 without an error.
// It reads nothing right after a wait, because the link may have been blocked meanwhile.
func (p *pipe) tryRead(buffer []byte, unblocked <-chan struct{}) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.readErr != nil:
		return 0, p.readErr
	case hasPassed(p.readDeadline):
		return 0, os.ErrDeadlineExceeded
	case len(p.packets) == 0 || unblocked != nil:
		p.waitLocked(unblocked, p.readDeadline)
		return 0, nil
	}
	first := &p.packets[0]
	if wakeTime := first.arrivalTime; time.Now().Before(wakeTime) {
		if !p.readDeadline.IsZero() && p.readDeadline.Before(wakeTime) {
			wakeTime = p.readDeadline
		}
		p.waitLocked(nil, wakeTime)
		return 0, nil
	}
	if first.payload == nil {
		return 0, io.EOF
	}
	count := copy(buffer, first.payload)
	if first.payload = first.payload[count:]; len(first.payload) == 0 {
		p.packets = p.packets[1:]
	}
	p.byteCount -= count
	p.notifyLocked()
	return count, nil
}

// conn is one end of a connection.
type conn struct {
	input  *pipe
	output *pipe
}

func (c *conn) Read(buffer []byte) (int, error)  { return c.input.read(buffer) }
func (c *conn) Write(buffer []byte) (int, error) { return c.output.write(buffer) }
func (c *conn) LocalAddr() net.Addr              { return addr(c.output.link.source + ":0") }
func (c *conn) RemoteAddr() net.Addr             { return addr(c.output.link.destination + ":0") }

func (c *conn) Close() error {
	c.input.update(func() { c.input.packets, c.input.readErr, c.input.writeErr = nil, net.ErrClosed, syscall.EPIPE })
	c.output.update(func() { c.output.packets, c.output.writeErr = append(c.output.packets, packet{}), net.ErrClosed })
	network := c.input.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	delete(network.conns, c)
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return c.SetReadDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
