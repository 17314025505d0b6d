package ledger

import (
	"fmt"
	"runtime"
	"strconv"
	"sync"
	"time"
)

// tableSource generates a table's rows in primary-key order, in COPY's text format.
type tableSource struct {
	name     string
	rowCount int64
	// appendRow appends the row with the index, which starts at 0.
	appendRow func(buffer []byte, g *generator, index int64) []byte
	// keyColumnCount is the number of leading columns that the loader splits the table at.
	keyColumnCount int
	// regionPercent is the table's share of LoadOptions.RegionCount.
	regionPercent int64
}

// buildTableSources indexes the dataset's transfers by account, which takes 20 bytes per transfer.
func buildTableSources(g *generator) []tableSource {
	balanceChanges := make([]int64, g.AccountCount+1)
	// entryAccounts holds the credited and the debited account of each transfer.
	entryAccounts := make([]int32, 2*g.TransferCount)
	entryOffsets := make([]uint32, g.AccountCount+2)
	amounts := make([]int64, min(generatedBlockSize, g.TransferCount))
	for start := int64(0); start < g.TransferCount; start += generatedBlockSize {
		amounts = amounts[:min(generatedBlockSize, g.TransferCount-start)]
		generateBlock(g, start, entryAccounts[2*start:], amounts)
		for i, amount := range amounts {
			credited, debited := entryAccounts[2*(start+int64(i))], entryAccounts[2*(start+int64(i))+1]
			balanceChanges[credited] += amount
			balanceChanges[debited] -= amount
			entryOffsets[credited+1]++
			entryOffsets[debited+1]++
		}
	}
	for accountID := range g.AccountCount + 1 {
		entryOffsets[accountID+1] += entryOffsets[accountID]
	}
	// Merchants have the lowest account IDs, so the first half of transferIDs holds the credit
	// entries, in an order that is also the primary-key order of transfers.
	transferIDs := make([]int32, len(entryAccounts))
	for i, accountID := range entryAccounts {
		transferIDs[entryOffsets[accountID]] = int32(i/2 + 1)
		entryOffsets[accountID]++
	}

	return []tableSource{
		{"merchants", g.MerchantCount, appendMerchant, 1, 0},
		{"accounts", g.AccountCount, func(buffer []byte, g *generator, index int64) []byte {
			return appendAccount(buffer, g, index+1, balanceChanges[index+1])
		}, 1, 4},
		{"transfers", g.TransferCount, func(buffer []byte, g *generator, index int64) []byte {
			return appendTransfer(buffer, g.generateLoadedTransfer(int64(transferIDs[index])))
		}, 2, 48},
		{"entries", 2 * g.TransferCount, func(buffer []byte, g *generator, index int64) []byte {
			t := g.generateLoadedAmounts(int64(transferIDs[index]))
			if index < g.TransferCount {
				return appendEntry(buffer, t, t.MerchantID, t.Amount)
			}
			return appendEntry(buffer, t, t.DebitAccountID, -t.Amount)
		}, 2, 48},
	}
}

// generatedBlockSize is the number of transfers that buildTableSources generates on all processors before it sums them.
const generatedBlockSize = 1 << 20

// generateBlock fills amounts, and two elements of accounts for each, with the transfers from the index start on.
func generateBlock(g *generator, start int64, accounts []int32, amounts []int64) {
	var workers sync.WaitGroup
	for worker, workerCount := 0, runtime.GOMAXPROCS(0); worker < workerCount; worker++ {
		workers.Go(func() {
			own := g.fork(0)
			for i := worker * len(amounts) / workerCount; i < (worker+1)*len(amounts)/workerCount; i++ {
				t := own.generateLoadedAmounts(start + int64(i) + 1)
				accounts[2*i], accounts[2*i+1], amounts[i] = int32(t.MerchantID), int32(t.DebitAccountID), t.Amount
			}
		})
	}
	workers.Wait()
}

func appendMerchant(buffer []byte, g *generator, index int64) []byte {
	id := index + 1
	return fmt.Appendf(buffer, "%d\tMerchant %d\t%s\t%s\t%d\n", id, id, g.getCategory(id), g.getCountry(id), g.getRiskTier(id))
}

func appendAccount(buffer []byte, g *generator, id, balanceChange int64) []byte {
	kind := "customer"
	if id <= g.MerchantCount {
		kind = "merchant"
	}
	opening := g.getOpeningBalance(id)
	return fmt.Appendf(buffer, "%d\t%s\t%s\t%s\t%d\t%d\n", id, kind, getCurrency(id), g.getCountry(id), opening, opening+balanceChange)
}

// appendKey appends the primary-key columns that transfers and entries share.
func appendKey(buffer []byte, accountID int64, t transfer) []byte {
	buffer = append(strconv.AppendInt(buffer, accountID, 10), '\t')
	buffer = append(time.UnixMicro(t.CreatedAt).UTC().AppendFormat(buffer, time.RFC3339Nano), '\t')
	return strconv.AppendInt(buffer, t.ID, 10)
}

func appendTransfer(buffer []byte, t transfer) []byte {
	cardCountry := t.CardCountry
	if cardCountry == "" {
		cardCountry = `\N`
	}
	buffer = appendKey(buffer, t.MerchantID, t)
	for _, number := range [...]int64{t.DebitAccountID, t.MerchantID, t.Amount, t.Fee / numericUnit} {
		buffer = strconv.AppendInt(append(buffer, '\t'), number, 10)
	}
	// The point replaces the leading 1, which keeps the fraction's zeros.
	pointIndex := len(buffer)
	buffer = strconv.AppendInt(buffer, numericUnit+t.Fee%numericUnit, 10)
	buffer[pointIndex] = '.'
	for _, text := range [...]string{t.Currency, t.Channel, t.Status, cardCountry} {
		buffer = append(append(buffer, '\t'), text...)
	}
	buffer = append(strconv.AppendInt(append(buffer, '\t'), t.RiskScore, 10), '\t')
	return append(append(buffer, t.Reference[:]...), '\n')
}

func appendEntry(buffer []byte, t transfer, accountID, amount int64) []byte {
	buffer = strconv.AppendInt(append(appendKey(buffer, accountID, t), '\t'), amount, 10)
	return append(append(append(buffer, '\t'), t.Currency...), '\n')
}
