package tablelock

import (
	"cmp"
	"sync"
	"sync/atomic"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
)

// Manager has the participants of one gateway. It is safe for concurrent use.
type Manager struct {
	meta         *metaclient.Client
	transactions *txn.Client
	catalog      *catalog.Catalog
	// intentTS is the highest protocol.TableDrain.intent_ts.
	intentTS atomic.Uint64
	// intentTimestamps maps the keys.TableID of each table that was drained to its highest intent_ts.
	// A lock snapshot from then on has that intent, and makes the entry obsolete.
	intentTimestamps sync.Map
	// drainSignal fires when intentTS rises.
	drainSignal syncutil.Broadcast

	mutex        sync.Mutex
	participants map[*Participant]struct{}
}

// NewManager returns a manager without participants.
func NewManager(meta *metaclient.Client, transactions *txn.Client, definitions *catalog.Catalog) *Manager {
	return &Manager{meta: meta, transactions: transactions, catalog: definitions, participants: map[*Participant]struct{}{}}
}

// Participant is one session, as a writer and as the holder of locks. Its methods must not be called concurrently.
type Participant struct {
	manager   *Manager
	processID uint32
	writer    writerState
	// grants is in the order of acquisition.
	grants []grant
	// holderTS is the start_ts of its first intent, or 0.
	holderTS protocol.Timestamp
	// definitionLocks is nil, or a transaction that only holds those.
	definitionLocks *txn.Transaction
}

// NewParticipant returns a participant that the caller must close. processID is that of its session, or 0.
func (m *Manager) NewParticipant(processID uint32) *Participant {
	created := &Participant{manager: m, processID: cmp.Or(processID, txn.NewBackgroundProcessID())}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.participants[created] = struct{}{}
	return created
}

// EndTransaction releases the locks of p, and ends its use of tables.
func (p *Participant) EndTransaction() {
	p.ReleaseLocks(Mark{})
	p.writer.reset()
}

// Close follows the last EndTransaction.
func (p *Participant) Close() {
	p.manager.mutex.Lock()
	defer p.manager.mutex.Unlock()
	delete(p.manager.participants, p)
}

// GetDrainStatus describes the gateway's open writers to drain. Those that begin later find its intent.
func (m *Manager) GetDrainStatus(drain *protocol.TableDrain) *protocol.TableDrainStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if drain.IntentTs > m.intentTS.Load() {
		m.intentTS.Store(drain.IntentTs)
		defer m.drainSignal.Fire()
	}
	for id, intentTS := range m.intentTimestamps.Range {
		if intentTS.(protocol.Timestamp) <= m.catalog.GetLockSnapshotTS() {
			m.intentTimestamps.Delete(id)
		}
	}
	for _, id := range drain.TableIds {
		m.intentTimestamps.Store(keys.TableID(id), max(m.getIntentTS(keys.TableID(id)), protocol.Timestamp(drain.IntentTs)))
	}
	status := &protocol.TableDrainStatus{AllowsConcurrentHolders: true}
	listBlocked := sync.OnceValue(func() map[uint32]bool { return m.transactions.ListBlockedSessions(drainTimeout) })
	for participant := range m.participants {
		participant.writer.addToDrainStatus(drain, status, func() bool { return listBlocked()[participant.processID] })
	}
	return status
}

// getIntentTS returns the highest of the intentTimestamps of tableIDs, or 0.
func (m *Manager) getIntentTS(tableIDs ...keys.TableID) (intentTS protocol.Timestamp) {
	for _, id := range tableIDs {
		if value, isFound := m.intentTimestamps.Load(id); isFound {
			intentTS = max(intentTS, value.(protocol.Timestamp))
		}
	}
	return intentTS
}
