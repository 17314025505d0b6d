package ledger

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

const (
	historyDuration = 30 * 24 * time.Hour
	zipfExponent    = 0.99
	medianAmount    = 3000
	amountSigma     = 1.2
	meanRiskScore   = 25
	maxRiskScore    = 100
	riskTierCount   = 5
	referenceLength = 24
	// feeRate is the fee per unit of amount, in units of 1/numericUnit.
	feeRate = 175
	// maxRowCount keeps account and transfer IDs within the loader's 32-bit indexes.
	maxRowCount = math.MaxInt32
)

var (
	currencies = []string{"CHF", "EUR", "GBP", "USD"}
	channels   = []string{"atm", "mobile", "phone", "terminal", "web"}
	statuses   = []string{"settled", "pending", "refunded", "disputed"}
	// statusPercentiles holds the cumulative share of each status.
	statusPercentiles = []int{85, 94, 98, 100}
	categories        = []string{
		"clothing", "education", "electronics", "fuel", "gaming", "grocery",
		"health", "lodging", "restaurants", "software", "transport", "utilities",
	}
	countries = []string{
		"AE", "AR", "AT", "AU", "BE", "BR", "CA", "CH", "CL", "CN", "CO", "CZ", "DE", "DK", "EG", "ES", "FI", "FR", "GB", "GR",
		"HK", "ID", "IE", "IL", "IN", "IT", "JP", "KR", "MX", "NG", "NL", "NO", "NZ", "PL", "PT", "SE", "SG", "TR", "US", "ZA",
	}
)

// Dataset determines every loaded row. Merchant N owns account N; the other accounts are customers'.
// Loaded transfers have the IDs 1 to TransferCount, in the order of their times.
type Dataset struct {
	Seed          int64
	MerchantCount int64
	AccountCount  int64
	TransferCount int64
	// EndTime is the end of the 30 days that the loaded transfers span.
	EndTime time.Time
	// DeletedCount is the number of loaded transfers, the oldest, that retention has deleted.
	DeletedCount int64
	// ExpiryTime is 0 unless the ledger is partitioned. It is then the start of its oldest partitions, in Unix microseconds.
	ExpiryTime int64
	// isExpiryUneven is set if only one of the tables has lost the partition before that.
	isExpiryUneven bool
}

func readDataset(ctx context.Context, conn querier) (Dataset, error) {
	var d Dataset
	err := conn.QueryRow(ctx, "SELECT seed, merchant_count, account_count, transfer_count, end_time, deleted_count FROM ledger_dataset").
		Scan(&d.Seed, &d.MerchantCount, &d.AccountCount, &d.TransferCount, &d.EndTime, &d.DeletedCount)
	if err != nil {
		return d, fmt.Errorf("read ledger_dataset, which `tessel workload ledger init` writes when it has finished: %w", err)
	}
	if err := d.validate(); err != nil {
		return d, err
	}
	err = d.readExpiry(ctx, conn)
	return d, err
}

func (d Dataset) validate() error {
	switch minAccountCount := d.MerchantCount + int64(len(currencies)); {
	case d.MerchantCount < 1 || d.MerchantCount > maxRowCount:
		return fmt.Errorf("the merchant count is %d, but must be from 1 to %d", d.MerchantCount, maxRowCount)
	case d.AccountCount < minAccountCount || d.AccountCount > maxRowCount:
		return fmt.Errorf("the account count is %d, but must be from %d (the merchants and a customer per currency) to %d",
			d.AccountCount, minAccountCount, maxRowCount)
	case d.TransferCount < 0 || d.TransferCount > maxRowCount:
		return fmt.Errorf("the transfer count is %d, but must be from 0 to %d", d.TransferCount, maxRowCount)
	case d.DeletedCount < 0 || d.DeletedCount > d.TransferCount:
		return fmt.Errorf("the deleted count is %d, but must be from 0 to the transfer count %d", d.DeletedCount, d.TransferCount)
	}
	return nil
}

// getTransferTime returns the created_at of a loaded transfer, in Unix microseconds.
func (d Dataset) getTransferTime(transferID int64) int64 {
	step := historyDuration.Microseconds() / max(d.TransferCount, 1)
	jitter := int64(hashID(d.Seed, transferID) % uint64(step))
	return d.EndTime.Add(-historyDuration).UnixMicro() + (transferID-1)*step + jitter
}

// countTransfersSince returns the number of loaded transfers with created_at >= since that are not deleted.
func (d Dataset) countTransfersSince(since int64) int64 {
	olderCount := sort.Search(int(d.TransferCount), func(i int) bool { return d.getTransferTime(int64(i)+1) >= since })
	return d.TransferCount - max(int64(olderCount), d.DeletedCount)
}

func (d Dataset) getOpeningBalance(accountID int64) int64 {
	return int64(hashID(d.Seed+1, accountID) % 10_000_000)
}

func (d Dataset) getCountry(accountID int64) string {
	return countries[hashID(d.Seed+2, accountID)%uint64(len(countries))]
}

func (d Dataset) getCategory(merchantID int64) string {
	return categories[hashID(d.Seed+3, merchantID)%uint64(len(categories))]
}

func (d Dataset) getRiskTier(merchantID int64) int64 {
	return int64(hashID(d.Seed+4, merchantID)%riskTierCount) + 1
}

func getCurrency(accountID int64) string { return currencies[accountID%int64(len(currencies))] }

// hashID returns pseudo-random bits that depend only on seed and id.
func hashID(seed, id int64) uint64 {
	var source rand.PCG
	source.Seed(uint64(id), uint64(seed))
	source.Uint64() // The first outputs of similar states are similar.
	return source.Uint64()
}

// transfer is a row of the transfers table. The credited account is the merchant's.
type transfer struct {
	ID             int64
	MerchantID     int64
	CreatedAt      int64 // Unix microseconds.
	DebitAccountID int64
	Amount         int64
	Fee            int64 // In units of 1/numericUnit.
	Currency       string
	Channel        string
	Status         string
	CardCountry    string // Empty for NULL.
	RiskScore      int64
	Reference      [referenceLength]byte
}

// generator draws transfers and query parameters. It is not safe for concurrent use.
type generator struct {
	Dataset
	// merchantWeights holds the cumulative Zipf weights of merchants 1 to MerchantCount.
	merchantWeights []float64
	source          *rand.PCG
	random          *rand.Rand
}

func newGenerator(dataset Dataset) *generator {
	weights := make([]float64, dataset.MerchantCount)
	total := 0.0
	for i := range weights {
		total += math.Pow(float64(i+1), -zipfExponent)
		weights[i] = total
	}
	return (&generator{Dataset: dataset, merchantWeights: weights}).fork(0)
}

// fork returns a generator of the same dataset for another goroutine.
func (g *generator) fork(seed int64) *generator {
	source := rand.NewPCG(hashID(seed, 0), 0)
	return &generator{Dataset: g.Dataset, merchantWeights: g.merchantWeights, source: source, random: rand.New(source)}
}

// randomStream names a use of random numbers in a run.
type randomStream int64

const (
	streamTransferArrivals randomStream = iota
	streamQueries
	streamVerification
	// streamStorm is the first of one stream for each of stormKinds.
	streamStorm
)

// forkStream returns a generator that is independent of those of other seeds and other streams.
func (g *generator) forkStream(seed int64, stream randomStream) *generator {
	return g.fork(int64(hashID(seed, int64(stream))))
}

func (g *generator) drawMerchantID() int64 {
	total := g.merchantWeights[len(g.merchantWeights)-1]
	return int64(sort.SearchFloat64s(g.merchantWeights, g.random.Float64()*total)) + 1
}

// drawCustomerID returns a uniformly drawn customer account in the merchant's currency.
func (g *generator) drawCustomerID(merchantID int64) int64 {
	stride := int64(len(currencies))
	first := merchantID + ((g.MerchantCount-merchantID)/stride+1)*stride
	return first + g.random.Int64N((g.AccountCount-first)/stride+1)*stride
}

// generateTransfer returns the transfer that seed and index determine, without ID and CreatedAt.
func (g *generator) generateTransfer(seed, index int64) transfer {
	t := g.generateAmounts(seed, index)
	t.Channel = channels[g.random.IntN(len(channels))]
	t.Status = statuses[sort.SearchInts(statusPercentiles, g.random.IntN(100)+1)]
	if g.random.IntN(100) >= 5 {
		t.CardCountry = countries[g.random.IntN(len(countries))]
	}
	t.RiskScore = min(int64(math.Round(g.random.ExpFloat64()*meanRiskScore)), maxRiskScore)
	const alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	var bits uint64
	for i := range t.Reference {
		if i%12 == 0 {
			bits = g.source.Uint64()
		}
		t.Reference[i], bits = alphabet[bits%uint64(len(alphabet))], bits/uint64(len(alphabet))
	}
	return t
}

func (g *generator) generateLoadedTransfer(transferID int64) transfer {
	t := g.generateTransfer(g.Seed+loadedSeedOffset, transferID)
	t.ID, t.CreatedAt = transferID, g.getTransferTime(transferID)
	return t
}

// generateAmounts is the part of generateTransfer that the entries need: the accounts, the amount, the fee and the currency.
func (g *generator) generateAmounts(seed, index int64) transfer {
	g.source.Seed(hashID(seed, index), uint64(index))
	t := transfer{MerchantID: g.drawMerchantID()}
	t.DebitAccountID = g.drawCustomerID(t.MerchantID)
	t.Amount = int64(math.Ceil(medianAmount * math.Exp(amountSigma*g.random.NormFloat64())))
	t.Fee = t.Amount * feeRate
	t.Currency = getCurrency(t.MerchantID)
	return t
}

// generateLoadedAmounts is generateLoadedTransfer with only the key and the fields of generateAmounts.
func (g *generator) generateLoadedAmounts(transferID int64) transfer {
	t := g.generateAmounts(g.Seed+loadedSeedOffset, transferID)
	t.ID, t.CreatedAt = transferID, g.getTransferTime(transferID)
	return t
}

// loadedSeedOffset separates the loaded transfers from the dataset's other random values.
const loadedSeedOffset = 5
