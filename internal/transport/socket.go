package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// maxSystemCallBytes bounds one read or write, during which the goroutine cannot be preempted.
const maxSystemCallBytes = 256 << 10

// socket is a TCP connection with less work for Go's scheduler than a net.TCPConn: its system calls keep their
// processor, its deadlines rarely change a timer, and a sender can write without a goroutine that may block.
type socket struct {
	// Conn is a *net.TCPConn. Its other methods would bypass unwritten.
	net.Conn
	raw              syscall.RawConn
	reading, writing socketDirection

	// The mutex of writing guards the rest. While isDeferring, Write appends to unwritten what it would wait for.
	isDeferring bool
	unwritten   []byte
}

// socketDirection is the state of a socket's reads or writes.
type socketDirection struct {
	deadline lazyDeadline
	// transfer is the argument of syscall.RawConn. It uses and sets the fields below, which saves each call an allocation.
	transfer func(descriptor uintptr) (isDone bool)

	mutex  sync.Mutex
	buffer []byte
	count  int
	err    error
}

// wrapSocket takes the results of a TCP dial or accept.
func wrapSocket(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := &socket{Conn: conn, raw: raw}
	s.reading.transfer, s.reading.deadline.set = s.readAvailable, conn.SetReadDeadline
	s.writing.transfer, s.writing.deadline.set = s.writeAvailable, conn.SetWriteDeadline
	return s, nil
}

// SyscallConn implements syscall.Conn.
func (s *socket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }

func (s *socket) SetReadDeadline(deadline time.Time) error {
	return s.reading.deadline.request(deadline)
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	return s.writing.deadline.request(deadline)
}

func (s *socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.reading.mutex.Lock()
	defer s.reading.mutex.Unlock()
	return s.runTransfer(&s.reading, buffer, true)
}

func (s *socket) Write(data []byte) (int, error) {
	s.writing.mutex.Lock()
	defer s.writing.mutex.Unlock()
	if err := s.flushLocked(); err != nil {
		return 0, err
	} else if len(s.unwritten) > 0 {
		s.unwritten = append(s.unwritten, data...)
		return len(data), nil
	}
	count, err := s.runTransfer(&s.writing, data, false)
	if err == nil && count < len(data) {
		s.unwritten, count = append(s.unwritten, data[count:]...), len(data)
	}
	return count, err
}

func (s *socket) flushLocked() error {
	count, err := s.runTransfer(&s.writing, s.unwritten, false)
	if s.unwritten = s.unwritten[count:]; len(s.unwritten) == 0 {
		s.unwritten = nil
	}
	return err
}

// flush waits until the kernel has taken all that writeWithoutWaiting has left.
func (s *socket) flush() error {
	_, err := s.Write(nil)
	return err
}

// writeWithoutWaiting writes data to conn, which is the socket or a layer above it that nobody else writes to.
// Unless isComplete, the socket keeps a part for the next Write or flush.
func (s *socket) writeWithoutWaiting(conn io.Writer, data []byte) (isComplete bool, err error) {
	s.writing.mutex.Lock()
	s.isDeferring = true
	s.writing.mutex.Unlock()
	_, err = conn.Write(data)
	s.writing.mutex.Lock()
	defer s.writing.mutex.Unlock()
	s.isDeferring = false
	return len(s.unwritten) == 0, err
}

// runTransfer returns the errors of a net.TCPConn. The caller holds the mutex of direction.
func (s *socket) runTransfer(direction *socketDirection, buffer []byte, isRead bool) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	operation, run := "write", syscall.RawConn.Write
	if isRead {
		operation, run = "read", syscall.RawConn.Read
	}
	direction.buffer, direction.count, direction.err = buffer, 0, nil
	for err = run(s.raw, direction.transfer); err != nil && errors.Is(err, os.ErrDeadlineExceeded) && direction.deadline.renew(); {
		err = run(s.raw, direction.transfer)
	}
	direction.buffer = nil
	if failure, isFailure := errors.AsType[*net.OpError](err); isFailure {
		failure.Op = operation
	} else if direction.err != nil {
		err = &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(operation, direction.err)}
	} else if err == nil && isRead && direction.count == 0 {
		err = io.EOF
	}
	return direction.count, err
}

func (s *socket) readAvailable(descriptor uintptr) (isDone bool) {
	r := &s.reading
	for {
		switch count, errno := readDescriptor(descriptor, r.buffer[:min(len(r.buffer), maxSystemCallBytes)]); errno {
		case 0:
			r.count = count
			return true
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		default:
			r.err = errno
			return true
		}
	}
}

func (s *socket) writeAvailable(descriptor uintptr) (isDone bool) {
	for w := &s.writing; w.count < len(w.buffer); {
		switch count, errno := writeDescriptor(descriptor, w.buffer[w.count:min(len(w.buffer), w.count+maxSystemCallBytes)]); errno {
		case 0:
			w.count += count
		case syscall.EINTR:
		case syscall.EAGAIN:
			return s.isDeferring
		default:
			w.err = errno
			return true
		}
	}
	return true
}

// lazyDeadline postpones or removes a connection's deadline only when that has expired. A session
// otherwise changes two timers four times for each statement of a transaction.
type lazyDeadline struct {
	set func(time.Time) error

	mutex sync.Mutex
	// armed is the connection's deadline, and not after requested. The zero time is after all others.
	requested, armed time.Time
}

func (d *lazyDeadline) request(deadline time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.requested = deadline; deadline.IsZero() || !d.armed.IsZero() && !deadline.Before(d.armed) {
		return nil
	}
	d.armed = deadline
	return d.set(deadline)
}

// renew follows the expiry of the armed deadline, and reports whether the requested one is still to come.
func (d *lazyDeadline) renew() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.requested.IsZero() && !d.requested.After(time.Now()) {
		return false
	}
	d.armed = d.requested
	return d.set(d.armed) == nil
}

// findSocket returns the socket below conn, or nil on another network than TCP.
func findSocket(conn net.Conn) *socket {
	if layer, isLayer := conn.(interface{ NetConn() net.Conn }); isLayer {
		conn = layer.NetConn()
	}
	found, _ := conn.(*socket)
	return found
}
