package session

import (
	"cmp"
	"context"
	"encoding/binary"
	"unsafe"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/types"
)

const (
	// objectBytes estimates a prepared statement, a portal, a savepoint or a logged statement apart from its text and parameters.
	objectBytes = 256
	// minChargedParameterBytes is the size from which a parameter is charged before it is decoded.
	minChargedParameterBytes = 1 << 10
	// A session gets guaranteedBytes for its requests, and for its prepared statements, even from a full pool. It could
	// otherwise not send the statement that frees its memory.
	guaranteedBytes = 128 << 10
	// binaryArrayLengthOffset is that of the number of elements in the binary format.
	binaryArrayLengthOffset = 12
)

// sessionMemory charges the pool for a session's statements, parameters and portals. Queued requests
// still refer to those that the client has replaced, so the pool gets them back only when the queue has run.
type sessionMemory struct {
	account admission.MemoryAccount
	// heldBytes is the memory of the portals and of the unnamed statement. settledBytes is account after settleMemory.
	heldBytes, settledBytes int64
	// preparedBytes is the memory of the named statements, which are in Engine.preparedMemory.
	preparedBytes int64
	// definitionBytes is the part of account for the uncommitted changes of the catalog.
	definitionBytes int64
	// settleCount is the number of calls of settleMemory.
	settleCount uint64
	// largeStatements has the texts that were admitted since settleMemory. Only the last still has its admission.
	largeStatements []*admission.MemoryAccount
}

// addUntilSettled charges memory that the next settleMemory returns.
func (m *sessionMemory) addUntilSettled(sizeBytes int64) error {
	err := m.account.Add(sizeBytes)
	if err == nil || m.account.GetUsed()-m.settledBytes <= guaranteedBytes {
		return nil
	}
	return err
}

// addRetained is addUntilSettled for memory that the session keeps, so the guarantee does not start anew with each request.
func (m *sessionMemory) addRetained(sizeBytes int64) error {
	if err := m.account.Add(sizeBytes); err != nil && m.account.GetUsed() > guaranteedBytes {
		return err
	}
	return nil
}

// chargePrepared records that name gets prepared, or with the sign -1 loses it, even if it returns an error.
func (s *Session) chargePrepared(name string, prepared *Prepared, sign int64) error {
	statement, m := prepared.charged, &s.memory
	if name == "" {
		m.heldBytes += sign * statement.sizeBytes
		return nil
	}
	sizeBytes := objectBytes + int64(len(name))
	if statement == nil {
		sizeBytes += prepared.measureSource()
		m.preparedBytes += sign * sizeBytes
	} else {
		m.preparedBytes += sign * (sizeBytes + statement.sizeBytes)
		if statement.holderCount.Add(sign) == max(sign, 0) {
			sizeBytes += statement.sizeBytes
		}
	}
	if err := s.engine.preparedMemory.Add(sign * sizeBytes); err != nil && m.preparedBytes > guaranteedBytes {
		return err
	}
	return nil
}

// chargeReplacedSettings charges previous, the settings before a statement, if the transaction may still refer to them.
func (s *Session) chargeReplacedSettings(previous *settings.Values) error {
	t := &s.transaction
	if previous == s.settings || t.getState() == sqltxn.None || t.log.IsRerunForbidden() && !t.hasSavepoints() && len(s.portals) <= 1 {
		return nil
	}
	t.replacedSettingsBytes += previous.GetSize()
	return s.memory.addRetained(previous.GetSize())
}

// measureDefinitions returns the memory of the uncommitted changes in snapshot, which may be nil, and in the savepoints.
func (t *transaction) measureDefinitions(snapshot *catalog.Snapshot) (sizeBytes int64) {
	if snapshot == nil || !snapshot.HasUncommittedChanges() {
		return 0
	}
	var earlier *catalog.Snapshot
	for _, savepoint := range t.block.ListSavepoints() {
		sizeBytes += savepoint.Mark.snapshot.EstimateUncommittedMemory(earlier)
		earlier = savepoint.Mark.snapshot
	}
	return sizeBytes + snapshot.EstimateUncommittedMemory(earlier)
}

// chargeDefinitions precedes the change of the transaction's catalog to snapshot.
func (s *Session) chargeDefinitions(snapshot *catalog.Snapshot) error {
	previousBytes := s.memory.definitionBytes
	s.memory.definitionBytes = s.transaction.measureDefinitions(snapshot)
	return s.memory.addRetained(s.memory.definitionBytes - previousBytes)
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
	m.settleCount++
	s.writeResources.EndStatements()
	m.definitionBytes = t.measureDefinitions(t.snapshot)
	heldBytes := m.heldBytes + m.definitionBytes + s.settings.GetSize() + t.replacedSettingsBytes + objectBytes*int64(len(t.block.ListSavepoints()))
	if t.getState() != sqltxn.None {
		heldBytes += t.block.GetSessionSettings().GetSize()
	}
	if (m.account.Resize(heldBytes+t.log.GetSizeBytes()) != nil || t.log.GetSizeBytes() > s.engine.config.QueryMemoryLimit) && t.log.GetSizeBytes() > guaranteedBytes {
		t.log.ForbidRerun()
		_ = m.account.Resize(heldBytes) // The session's next charge reports a refusal.
	}
	m.settledBytes = m.account.GetUsed()
}

func measureDatums(values []types.Datum) (sizeBytes int64) {
	for _, value := range values {
		sizeBytes += int64(value.MemorySize())
	}
	return sizeBytes
}

// sessionMonitor implements types.Monitor for the work outside a query, such as planning and the expressions of VALUES.
type sessionMonitor struct {
	ctx    context.Context
	memory *sessionMemory
}

func (m *sessionMonitor) Report(growth int64) error {
	if err := m.memory.addUntilSettled(growth); err != nil || m.ctx.Err() == nil {
		return err
	}
	return context.Cause(m.ctx)
}

// DecodeParameter parses a parameter that is not NULL. A long one has the memory limit, the timeout and the cancellation of a statement.
func (s *Session) DecodeParameter(parameterType types.Type, data []byte, isBinary bool) (value types.Datum, err error) {
	decode := func(monitor types.Monitor) (types.Datum, error) {
		if isBinary {
			return types.ParseMonitoredBinary(parameterType, data, monitor)
		}
		return s.settings.GetInputSettings(monitor).ParseText(parameterType, string(data))
	}
	needsCatalog := !isBinary && expr.IsCatalogReference(parameterType.Element())
	if len(data) < minChargedParameterBytes && !needsCatalog {
		return decode(nil)
	}
	sizeBytes := types.EstimateParseMemory(parameterType, unsafe.String(unsafe.SliceData(data), len(data)))
	if parameterType.IsArray && isBinary {
		sizeBytes += types.DecodedElementBytes * min(int64(binary.BigEndian.Uint32(data[binaryArrayLengthOffset:])), int64(len(data)/4))
	}
	err = s.runOutsideStatement(func(ctx context.Context) (err error) {
		if err = s.memory.addUntilSettled(sizeBytes); err == nil && needsCatalog {
			value, err = s.decodeCatalogReference(ctx, parameterType, string(data))
		} else if err == nil {
			value, err = decode(&sessionMonitor{ctx, &s.memory})
		}
		// Bind charges the value. Until then, only its excess over the message is uncounted.
		return cmp.Or(s.memory.addUntilSettled(int64(max(value.MemorySize()-len(data), 0))-sizeBytes), err)
	})
	return value, err
}
