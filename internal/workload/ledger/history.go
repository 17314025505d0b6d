package ledger

import "sync"

// outcome is what the client knows about a transfer.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeCommitted
	outcomeFailed
)

// runIDShift is the position of a run's ID in the IDs of its transfers.
const runIDShift = 32

// attempt is a transfer of this run.
type attempt struct {
	createdAt int64
	outcome   outcome
}

// accountState is what the acknowledged transfers of this run did to one account.
type accountState struct {
	balance       int64
	transferCount int64
	// newestCreatedAt and newestTransferID identify the account's newest entry.
	newestCreatedAt  int64
	newestTransferID int64
}

// history records the transfers of this run. It is safe for concurrent use.
type history struct {
	generator *generator
	seed      int64
	// firstTransferID is the ID of attempts[0].
	firstTransferID int64

	mutex    sync.Mutex
	attempts []attempt
	// accounts is indexed by account ID. The balances start as those read before the run.
	accounts      []accountState
	totalCount    int64
	tierCounts    [riskTierCount + 1]int64
	largestByRisk [maxRiskScore + 1]int64
	// largeCounts counts the transfers with an amount of at least maxMinAmount, by risk score.
	largeCounts [maxRiskScore + 1]int64
}

// startTransfer returns the run's next transfer. Only one goroutine calls it.
func (h *history) startTransfer(createdAt int64) transfer {
	h.mutex.Lock()
	index := int64(len(h.attempts))
	h.attempts = append(h.attempts, attempt{createdAt: createdAt})
	h.mutex.Unlock()
	return h.generateTransfer(index, createdAt)
}

func (h *history) generateTransfer(index, createdAt int64) transfer {
	t := h.generator.generateTransfer(h.seed, index)
	t.ID, t.CreatedAt = h.firstTransferID+index, createdAt
	return t
}

func (h *history) recordOutcome(t transfer, result outcome) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.attempts[t.ID-h.firstTransferID].outcome = result
	if result != outcomeCommitted {
		return
	}
	h.accounts[t.MerchantID].addEntry(t, t.Amount)
	h.accounts[t.DebitAccountID].addEntry(t, -t.Amount)
	h.totalCount++
	h.tierCounts[h.generator.getRiskTier(t.MerchantID)]++
	h.largestByRisk[t.RiskScore] = max(h.largestByRisk[t.RiskScore], t.Amount)
	if t.Amount >= maxMinAmount {
		h.largeCounts[t.RiskScore]++
	}
}

func (a *accountState) addEntry(t transfer, amount int64) {
	a.balance += amount
	a.transferCount++
	if t.ID > a.newestTransferID {
		a.newestCreatedAt, a.newestTransferID = t.CreatedAt, t.ID
	}
}

// acknowledgedState holds lower bounds for a query's answer, from the transfers of this run that were
// acknowledged before the query was sent. All of them are newer than any value of parameters.Since.
type acknowledgedState struct {
	Dataset
	account               accountState
	merchantTransferCount int64
	totalCount            int64
	// riskyCount counts transfers that certainly reach both MinRiskScore and MinAmount.
	riskyCount int64
	// largestRiskyAmount is the largest amount among the transfers that reach MinRiskScore.
	largestRiskyAmount int64
	// tierCount counts the transfers to merchants that reach MinRiskTier.
	tierCount int64
}

func (h *history) getAcknowledgedState(p parameters) *acknowledgedState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &acknowledgedState{
		Dataset:               h.generator.Dataset,
		account:               h.accounts[p.AccountID],
		merchantTransferCount: h.accounts[p.MerchantID].transferCount,
		totalCount:            h.totalCount,
	}
	for score := p.MinRiskScore; score <= maxRiskScore; score++ {
		state.riskyCount += h.largeCounts[score]
		state.largestRiskyAmount = max(state.largestRiskyAmount, h.largestByRisk[score])
	}
	for _, count := range h.tierCounts[p.MinRiskTier:] {
		state.tierCount += count
	}
	return state
}
