package ledger

import (
	"iter"
	"maps"
	"slices"
	"time"
)

// model evaluates the dashboard queries without a database. It is safe for concurrent use.
type model struct {
	*generator
	added *addedTransfers
}

// getTransfers yields the transfers with created_at >= since. The pointer is valid during one iteration.
func (m *model) getTransfers(since int64) iter.Seq[*transfer] {
	return func(yield func(*transfer) bool) {
		g := m.fork(0)
		var t transfer
		for id := m.TransferCount - m.countTransfersSince(since) + 1; id <= m.TransferCount; id++ {
			if t = g.generateLoadedTransfer(id); !yield(&t) {
				return
			}
		}
		for t = range m.added.generateAll(g) {
			if t.CreatedAt >= since && !yield(&t) {
				return
			}
		}
	}
}

// getAmountFor returns the amount of the transfer's entry for an account, or 0 if it has none.
func (t *transfer) getAmountFor(accountID int64) int64 {
	switch accountID {
	case t.MerchantID:
		return t.Amount
	case t.DebitAccountID:
		return -t.Amount
	default:
		return 0
	}
}

// getEntries yields the account's entries as rows of created_at, transfer_id and amount.
func (m *model) getEntries(accountID int64) iter.Seq[row] {
	return func(yield func(row) bool) {
		g := m.fork(0)
		var deletedAmount int64
		for id := int64(0); id < m.DeletedCount && m.ExpiryTime == 0; id++ {
			t := g.generateLoadedTransfer(id + 1)
			deletedAmount += t.getAmountFor(accountID)
		}
		if deletedAmount != 0 && !yield(row{newInteger(m.getSummaryEntryTime().UnixMicro()), newInteger(0), newInteger(deletedAmount)}) {
			return
		}
		for t := range m.getTransfers(0) {
			if amount := t.getAmountFor(accountID); amount != 0 && !yield(row{newInteger(t.CreatedAt), newInteger(t.ID), newInteger(amount)}) {
				return
			}
		}
	}
}

// sums accumulates the columns of a GROUP BY with two keys.
type sums map[[2]cell]row

func (s sums) add(firstKey, secondKey cell, values ...cell) {
	key := [2]cell{firstKey, secondKey}
	group := s[key]
	if group == nil {
		group = append(row{firstKey, secondKey}, make(row, len(values))...)
		s[key] = group
	}
	for i, value := range values {
		group[len(key)+i].number += value.number
	}
}

func (s sums) getRows() []row { return slices.Collect(maps.Values(s)) }

// topRows keeps the first limit rows in order.
type topRows struct {
	order rowOrder
	limit int
	rows  []row
}

func (top *topRows) add(r row) {
	if index, _ := slices.BinarySearchFunc(top.rows, r, top.order.compare); index < top.limit {
		top.rows = slices.Insert(top.rows[:min(len(top.rows), top.limit-1)], index, r)
	}
}

func (m *model) evaluateAccountBalance(p parameters) []row {
	balance := m.getOpeningBalance(p.AccountID) + m.sumExpiredEntries()[p.AccountID]
	for entry := range m.getEntries(p.AccountID) {
		balance += entry[2].number
	}
	return []row{{newInteger(balance)}}
}

func (m *model) evaluateAccountStatement(p parameters) []row {
	top := topRows{order: statementOrder, limit: statementLimit}
	for entry := range m.getEntries(p.AccountID) {
		top.add(entry)
	}
	return top.rows
}

func (m *model) evaluateHourlyVolume(p parameters) []row {
	groups := sums{}
	for t := range m.getTransfers(p.Since) {
		if t.MerchantID == p.MerchantID {
			hour := t.CreatedAt - t.CreatedAt%time.Hour.Microseconds()
			groups.add(newInteger(hour), newText(t.Status), newInteger(1), newNumeric(t.Amount), newInteger(t.Fee))
		}
	}
	return groups.getRows()
}

// getTotalBalances returns the answer to total_balance, which no transfer changes.
func (d Dataset) getTotalBalances() []row {
	var rows []row
	stride := int64(len(currencies))
	for index, currency := range currencies {
		firstAccountID := (int64(index)+stride-1)%stride + 1
		rows = append(rows, row{newText(currency), newNumeric(0), newInteger((d.AccountCount-firstAccountID)/stride + 1)})
	}
	return rows
}

func (m *model) evaluateTrialBalance(p parameters) (rows []row) {
	entryCounts := map[string]int64{}
	for t := range m.getTransfers(p.Since) {
		entryCounts[t.Currency] += 2
	}
	for currency, entryCount := range entryCounts {
		rows = append(rows, row{newText(currency), newNumeric(0), newInteger(entryCount)})
	}
	return rows
}

func (m *model) evaluateRiskByChannel(p parameters) []row {
	groups := sums{}
	for t := range m.getTransfers(0) {
		if t.RiskScore >= p.MinRiskScore && t.Amount >= p.MinAmount {
			var disputedCount cell
			if t.Status == "disputed" {
				disputedCount.number = 1
			}
			groups.add(newText(t.Channel), newText(t.CardCountry),
				newInteger(1), newNumeric(t.Amount), newNumeric(t.RiskScore), disputedCount)
		}
	}
	for _, group := range groups {
		group[4].number /= group[2].number
	}
	return groups.getRows()
}

func (m *model) evaluateLargestTransfers(p parameters) []row {
	top := topRows{order: largestTransferOrder, limit: rankingLimit}
	for t := range m.getTransfers(p.Since) {
		if t.RiskScore >= p.MinRiskScore {
			top.add(row{newInteger(t.ID), newInteger(t.MerchantID), newInteger(t.Amount), newText(string(t.Reference[:]))})
		}
	}
	return top.rows
}

func (m *model) evaluateFeesByCategory(p parameters) []row {
	groups := sums{}
	for t := range m.getTransfers(p.Since) {
		if m.getRiskTier(t.MerchantID) >= p.MinRiskTier {
			groups.add(newText(m.getCategory(t.MerchantID)), newText(t.Currency), newInteger(t.Fee), newInteger(1))
		}
	}
	return groups.getRows()
}

func (m *model) evaluateCardVelocity(p parameters) []row {
	transferCounts := make([]int64, m.AccountCount+1)
	for t := range m.getTransfers(p.Since) {
		transferCounts[t.DebitAccountID]++
	}
	top := topRows{order: velocityOrder, limit: rankingLimit}
	for accountID, count := range transferCounts {
		if count >= p.MinTransferCount {
			top.add(row{newInteger(int64(accountID)), newInteger(count), newInteger(0)})
		}
	}
	rowsByAccount := map[int64]row{}
	for _, r := range top.rows {
		rowsByAccount[r[0].number] = r
	}
	seenPairs := map[[2]int64]bool{}
	for t := range m.getTransfers(p.Since) {
		if r, pair := rowsByAccount[t.DebitAccountID], [2]int64{t.DebitAccountID, t.MerchantID}; r != nil && !seenPairs[pair] {
			seenPairs[pair] = true
			r[2].number++
		}
	}
	return top.rows
}
