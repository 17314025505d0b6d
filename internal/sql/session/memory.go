package session

import (
	"context"
	"encoding/binary"
	"unsafe"

	"tessel/internal/admission"
	"tessel/internal/types"
)

const (
	// objectBytes estimates a prepared statement, a portal or a logged statement apart from its text and parameters.
	objectBytes = 256
	// cursorBytes estimates the goroutines and batches of a suspended query.
	cursorBytes = 512 << 10
	// minChargedParameterBytes is the size from which a parameter is charged before it is decoded.
	minChargedParameterBytes = 16 << 10
	// binaryArrayLengthOffset is that of the number of elements in the binary format.
	binaryArrayLengthOffset = 12
)

// sessionMemory charges the pool for a session's statements, parameters and portals. Queued requests
// still refer to those that the client has replaced, so the pool gets them back only when the queue has run.
type sessionMemory struct {
	account admission.MemoryAccount
	// heldBytes is the part of account that outlasts settleMemory: prepared statements and portals.
	heldBytes int64
	// largeStatements has the texts that were admitted since settleMemory. Only the last still has its admission.
	largeStatements []*admission.MemoryAccount
}

// addUntilSettled charges memory that the next settleMemory returns.
func (m *sessionMemory) addUntilSettled(sizeBytes int64) error {
	return m.account.Resize(m.account.GetUsed() + sizeBytes)
}

// endAdmission precedes a wait for another, which would otherwise wait for this one.
func (m *sessionMemory) endAdmission() {
	if count := len(m.largeStatements); count > 0 {
		m.largeStatements[count-1].EndReservation()
	}
}

// settleMemory is called when no request is queued. A transaction whose log gets no memory cannot be rerun.
func (s *Session) settleMemory() {
	m, t := &s.memory, &s.transaction
	for _, account := range m.largeStatements {
		account.Clear()
	}
	m.largeStatements = nil
	s.writeResources.EndStatements()
	if t.logBytes > s.settings.QueryMemoryLimit || m.account.Resize(m.heldBytes+t.logBytes) != nil {
		if t.logBytes > 0 {
			t.forbidRerun()
		}
		_ = m.account.Resize(m.heldBytes) // The session's next charge reports a refusal.
	}
}

func measureDatums(values []types.Datum) (sizeBytes int64) {
	for _, value := range values {
		sizeBytes += int64(value.MemorySize())
	}
	return sizeBytes
}

// Report implements types.Monitor for the expressions that run outside a query, such as those of VALUES and CHECK.
func (x *execution) Report(growth int64) error {
	if err := x.session.memory.addUntilSettled(growth); err != nil {
		return err
	}
	return context.Cause(x.ctx)
}

// ReserveParameter charges the memory for decoding a parameter of parameterType, until the queue has run.
func (s *Session) ReserveParameter(parameterType types.Type, data []byte, isBinary bool) error {
	if len(data) < minChargedParameterBytes {
		return nil
	}
	sizeBytes := types.EstimateParseMemory(parameterType, unsafe.String(unsafe.SliceData(data), len(data)))
	if parameterType.IsArray && isBinary {
		sizeBytes += types.DecodedElementBytes * min(int64(binary.BigEndian.Uint32(data[binaryArrayLengthOffset:])), int64(len(data)/4))
	}
	return s.memory.addUntilSettled(sizeBytes)
}
