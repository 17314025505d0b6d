package activity

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/types"
)

// sessionNumberBits is the number of low bits of a process ID that tell a gateway's sessions apart.
const sessionNumberBits = 20

// Config configures NewTracker.
type Config struct {
	// FindCommit, which may be nil, is that of the gateway's txn.Client.
	FindCommit func(startTS protocol.Timestamp) (processID uint32, isFound bool)
	Meta       *metaclient.Client
	// Node describes this gateway, which has joined the cluster.
	Node *protocol.Node
	// GetDrainStatus answers the drain of a protocol.GatewayCall, without a request.
	GetDrainStatus func(*protocol.TableDrain) *protocol.TableDrainStatus
	// ReportRowLocks is that of the gateway's txn.Client.
	ReportRowLocks func(*protocol.RowLockRecovery) *protocol.RowLockReportPage
	// ReportSessionLocks is that of the gateway's txn.Client.
	ReportSessionLocks func(isOnlyWaiters bool) []*protocol.SessionLocks
	// SlowQueryThreshold is the duration from which a statement is logged, or 0 for no log.
	SlowQueryThreshold time.Duration
	Logger             *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Session is a session as other goroutines see it.
type Session interface {
	Describe() *protocol.SessionInfo
	// Cancel fails the running statement, if there is one. Terminate also ends the session.
	Cancel()
	Terminate()
}

// Key identifies a session and authenticates the protocol's requests to cancel its statements.
type Key struct {
	ProcessID uint32
	Secret    [4]byte
}

type registration struct {
	Session
	secret [4]byte
}

// Tracker is safe for concurrent use.
type Tracker struct {
	config         Config
	statements     statementTable
	slowLog        slowLog
	forwardLimiter *rate.Limiter

	mutex sync.Mutex
	// sessions is keyed by process ID. It and lastSessionNumber are guarded by mutex.
	sessions          map[uint32]registration
	lastSessionNumber uint32
}

// NewTracker returns a tracker without sessions. Other gateways reach it only during Run.
func NewTracker(config Config) *Tracker {
	t := &Tracker{
		config: config, sessions: map[uint32]registration{}, forwardLimiter: rate.NewLimiter(maxForwardRate, maxForwardRate),
		// A gateway that has had the same index is unlikely to have used the same numbers.
		lastSessionNumber: mathrand.Uint32(),
	}
	t.statements.initialize()
	t.slowLog.initialize(config)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_sql_oldest_transaction_seconds", Help: "Age of the oldest open transaction, which holds back garbage collection.",
	}, t.measureOldestTransaction)
	return t
}

// Run answers other gateways and expires old statistics, until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() { t.answerCalls(ctx) })
	for timeutil.Sleep(ctx, slotDuration) {
		t.statements.advanceSlot()
	}
}

// Register makes session visible under a new key, until Unregister.
func (t *Tracker) Register(session Session) (key Key) {
	_, _ = rand.Read(key.Secret[:]) // Documented never to fail.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key.ProcessID == 0 || t.sessions[key.ProcessID].Session != nil {
		t.lastSessionNumber++
		key.ProcessID = t.config.Node.GatewayIndex<<sessionNumberBits | t.lastSessionNumber%(1<<sessionNumberBits)
	}
	t.sessions[key.ProcessID] = registration{session, key.Secret}
	return key
}

// Unregister removes the session that has key.
func (t *Tracker) Unregister(key Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.sessions, key.ProcessID)
}

func (t *Tracker) describeSessions() (described []*protocol.SessionInfo) {
	t.mutex.Lock()
	sessions := maps.Clone(t.sessions)
	t.mutex.Unlock()
	for _, processID := range slices.Sorted(maps.Keys(sessions)) {
		info := sessions[processID].Describe()
		info.ProcessId = processID
		described = append(described, info)
	}
	return described
}

func (t *Tracker) measureOldestTransaction() (seconds float64) {
	for _, info := range t.describeSessions() {
		if info.TransactionStartTime != 0 {
			seconds = max(seconds, t.config.Meta.ConvertLocalTime(time.Now()).Sub(types.TimestampToTime(info.TransactionStartTime)).Seconds())
		}
	}
	return seconds
}

func (t *Tracker) deliverSignal(signal *protocol.SessionSignal) protocol.SignalResult {
	t.mutex.Lock()
	target, exists := t.sessions[signal.GetProcessId()]
	t.mutex.Unlock()
	switch {
	case !exists:
		return protocol.SignalResult_SIGNAL_RESULT_NO_SESSION
	case !target.acceptsSignal(signal):
		return protocol.SignalResult_SIGNAL_RESULT_DENIED
	case signal.Terminates:
		target.Terminate()
	default:
		target.Cancel()
	}
	return protocol.SignalResult_SIGNAL_RESULT_DELIVERED
}

func (r registration) acceptsSignal(signal *protocol.SessionSignal) bool {
	if len(signal.SecretKey) > 0 {
		return subtle.ConstantTimeCompare(r.secret[:], signal.SecretKey) == 1
	}
	return signal.IsSuperuser || signal.RoleId == r.Describe().RoleId
}

// GetGatewayIndex returns the index of this gateway.
func (t *Tracker) GetGatewayIndex() uint32 { return t.config.Node.GatewayIndex }
