package chaos

import (
	"fmt"
	"sync"
	"time"

	"tessel/internal/workload/history"
)

// FaultResult is what the clients saw of one fault.
type FaultResult struct {
	// GatewayStalls holds the longest time that any client waited for an answer, except the clients of a gateway that was the target.
	history.GatewayStalls
	// AfterHealing is the longest time that any client waited once the fault had ended.
	AfterHealing time.Duration
}

// stallMonitor attributes the clients' stalls to the current fault.
type stallMonitor struct {
	clientCount int

	mutex sync.Mutex
	// excludedGateway is -1 for none.
	excludedGateway int
	// healTime is zero while a fault is held.
	healTime time.Time
	// answeredClients holds the clients that were answered after healTime.
	answeredClients map[int]bool
	result          FaultResult
}

func newStallMonitor(clientCount int) *stallMonitor {
	return &stallMonitor{clientCount: clientCount, excludedGateway: -1, healTime: time.Now(), answeredClients: map[int]bool{}}
}

func (m *stallMonitor) addStall(stall history.Stall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stall.GatewayIndex != m.excludedGateway {
		m.result.Add(stall)
	}
	if m.healTime.IsZero() {
		return
	}
	m.result.AfterHealing = max(m.result.AfterHealing, min(stall.Duration, stall.StartTime.Add(stall.Duration).Sub(m.healTime)))
	if stall.StartTime.After(m.healTime) {
		m.answeredClients[stall.ClientIndex] = true
	}
}

func (m *stallMonitor) beginFault() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.excludedGateway, m.healTime, m.result = -1, time.Time{}, FaultResult{}
	clear(m.answeredClients)
}

func (m *stallMonitor) excludeGateway(index int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.excludedGateway = index
}

func (m *stallMonitor) markHealed() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.healTime = time.Now()
}

// checkAllAnswered fails until each client has completed an operation that began after the healing.
func (m *stallMonitor) checkAllAnswered() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.answeredClients) < m.clientCount {
		return fmt.Errorf("%d of %d clients were answered", len(m.answeredClients), m.clientCount)
	}
	return nil
}

func (m *stallMonitor) getResult() FaultResult {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.result
}
