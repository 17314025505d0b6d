package ledger

import "sync"

// accountState is what the acknowledged transfers of this run did to one account.
type accountState struct {
	balance       int64
	transferCount int64
	// newestCreatedAt and newestTransferID identify the account's newest entry.
	newestCreatedAt  int64
	newestTransferID int64
}

// history summarizes the acknowledged transfers of this run. It is safe for concurrent use.
type history struct {
	mutex sync.Mutex
	// dataset.DeletedCount may be lower than the ledger's current value.
	dataset Dataset
	// accounts is indexed by account ID. The balances start as those read before the run.
	accounts []accountState
	transferCounts
}

// transferCounts covers the transfers since the counts have last started.
type transferCounts struct {
	// oldestCreatedAt requires a totalCount above 0.
	oldestCreatedAt int64
	totalCount      int64
	tierCounts      [riskTierCount + 1]int64
	largestByRisk   [maxRiskScore + 1]int64
	// largeCounts counts the transfers with an amount of at least maxMinAmount, by risk score.
	largeCounts [maxRiskScore + 1]int64
}

func newHistory(dataset Dataset) *history {
	return &history{dataset: dataset, accounts: make([]accountState, dataset.AccountCount+1)}
}

// advanceRetention takes a newer state of the dataset. If counted transfers have expired, the counts start again.
func (h *history) advanceRetention(dataset Dataset) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.dataset.DeletedCount, h.dataset.ExpiryTime = max(h.dataset.DeletedCount, dataset.DeletedCount), max(h.dataset.ExpiryTime, dataset.ExpiryTime)
	if h.totalCount > 0 && h.oldestCreatedAt < h.dataset.ExpiryTime {
		h.transferCounts = transferCounts{}
		for i := range h.accounts {
			h.accounts[i] = accountState{balance: h.accounts[i].balance}
		}
	}
}

func (h *history) recordCommit(t transfer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.accounts[t.MerchantID].addEntry(t, t.Amount)
	h.accounts[t.DebitAccountID].addEntry(t, -t.Amount)
	if h.totalCount++; h.totalCount == 1 || t.CreatedAt < h.oldestCreatedAt {
		h.oldestCreatedAt = t.CreatedAt
	}
	h.tierCounts[h.dataset.getRiskTier(t.MerchantID)]++
	h.largestByRisk[t.RiskScore] = max(h.largestByRisk[t.RiskScore], t.Amount)
	if t.Amount >= maxMinAmount {
		h.largeCounts[t.RiskScore]++
	}
}

func (a *accountState) addEntry(t transfer, amount int64) {
	a.balance += amount
	a.transferCount++
	if t.CreatedAt > a.newestCreatedAt {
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
	// oldestCreatedAt is that of the counted transfers.
	oldestCreatedAt int64
}

// advanceRetention takes a newer state of the dataset, and drops the bounds that depend on expired transfers.
func (s *acknowledgedState) advanceRetention(dataset Dataset) {
	if s.Dataset = dataset; s.oldestCreatedAt < dataset.ExpiryTime {
		*s = acknowledgedState{Dataset: dataset, account: accountState{balance: s.account.balance}}
	}
}

func (h *history) getAcknowledgedState(p parameters) *acknowledgedState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &acknowledgedState{
		Dataset:               h.dataset,
		account:               h.accounts[p.AccountID],
		merchantTransferCount: h.accounts[p.MerchantID].transferCount,
		totalCount:            h.totalCount,
		oldestCreatedAt:       h.oldestCreatedAt,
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
