package admission

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// PollMarker is a pipe whose readiness Go's network poller reports after that of the sockets that were ready before.
type PollMarker struct {
	reader, writer *os.File
	raw            syscall.RawConn
}

// NewPollMarker returns a marker, which must be closed.
func NewPollMarker() (*PollMarker, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipe of the poll marker: %w", err)
	}
	raw, _ := reader.SyscallConn() // It fails only for a nil file.
	return &PollMarker{reader: reader, writer: writer, raw: raw}, nil
}

// Wait returns after a poll of the network has reached the marker. Calls must not overlap.
func (m *PollMarker) Wait() (err error) {
	var buffer [1]byte
	isWritten := false
	// A plain Read would find the byte without a poll.
	pollErr := m.raw.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, err = m.writer.Write(buffer[:])
		isWritten = true
		return err != nil
	})
	if err = errors.Join(err, pollErr); err == nil {
		_, err = m.reader.Read(buffer[:])
	}
	return err
}

// Close frees the pipe.
func (m *PollMarker) Close() error { return errors.Join(m.reader.Close(), m.writer.Close()) }
