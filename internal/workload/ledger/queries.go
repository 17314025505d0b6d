package ledger

import (
	"fmt"
	"slices"
	"time"
)

// queryClass groups queries by their cost.
type queryClass string

const (
	classLookup queryClass = "lookup"
	classRange  queryClass = "range"
	classScan   queryClass = "scan"
	classHeavy  queryClass = "heavy"
)

var queryClasses = []queryClass{classLookup, classRange, classScan, classHeavy}

const (
	statementLimit = 50
	rankingLimit   = 100
	// maxMinAmount bounds parameters.MinAmount.
	maxMinAmount = 10_000
)

// parameters holds a value for every bind parameter of the dashboard queries.
type parameters struct {
	AccountID        int64
	MerchantID       int64
	Since            int64 // Unix microseconds.
	MinRiskScore     int64
	MinAmount        int64
	MinRiskTier      int64
	MinTransferCount int64
}

func (g *generator) drawParameters() parameters {
	p := parameters{
		AccountID:        g.drawMerchantID(),
		MerchantID:       g.drawMerchantID(),
		Since:            g.EndTime.UnixMicro() - g.random.Int64N(historyDuration.Microseconds()),
		MinRiskScore:     g.random.Int64N(maxRiskScore),
		MinAmount:        g.random.Int64N(maxMinAmount),
		MinRiskTier:      g.random.Int64N(riskTierCount) + 1,
		MinTransferCount: g.random.Int64N(19) + 2,
	}
	if g.random.IntN(2) == 0 {
		p.AccountID = g.random.Int64N(g.AccountCount) + 1
	}
	return p
}

func (p parameters) getSince() time.Time { return time.UnixMicro(p.Since) }

// query is a dashboard query with the means to check its answers.
type query struct {
	name  string
	class queryClass
	// share is the query's percentage of all queries.
	share        float64
	sql          string
	getArguments func(parameters) []any
	// order is the result's ORDER BY. No two rows of a result are equal in it.
	order rowOrder
	// usesBalances is set if the answer depends on every transfer of an account, expired ones included.
	usesBalances bool
	// checkLive checks an answer that was read while transfers were running.
	checkLive func(rows []row, p parameters, before *acknowledgedState) error
	// evaluate returns the exact answer, in any order.
	evaluate func(m *model, p parameters) []row
}

func getAccountArgument(p parameters) []any { return []any{p.AccountID} }
func getNoArguments(parameters) []any       { return nil }

var (
	firstColumnOrder     = rowOrder{{column: 0}}
	firstTwoColumnsOrder = rowOrder{{column: 0}, {column: 1}}
	statementOrder       = rowOrder{{column: 0, isDescending: true}, {column: 1, isDescending: true}}
	largestTransferOrder = rowOrder{{column: 2, isDescending: true}, {column: 0}}
	velocityOrder        = rowOrder{{column: 1, isDescending: true}, {column: 0}}
)

var queries = []*query{
	{
		name: "account_balance", class: classLookup, share: 30,
		sql:          `SELECT balance FROM accounts WHERE account_id = $1`,
		getArguments: getAccountArgument, usesBalances: true, checkLive: checkAccountBalance, evaluate: (*model).evaluateAccountBalance,
	},
	{
		name: "account_statement", class: classLookup, share: 20,
		sql: `SELECT created_at, transfer_id, amount FROM entries
			WHERE account_id = $1 ORDER BY created_at DESC, transfer_id DESC LIMIT 50`,
		getArguments: getAccountArgument, order: statementOrder,
		checkLive: checkAccountStatement, evaluate: (*model).evaluateAccountStatement,
	},
	{
		name: "account_reconciliation", class: classRange, share: 15,
		sql: `SELECT a.balance - a.opening_balance
				- (SELECT coalesce(sum(amount), 0) FROM entries WHERE account_id = $1) AS difference
			FROM accounts a WHERE a.account_id = $1`,
		getArguments: getAccountArgument, usesBalances: true,
		checkLive: checkAccountReconciliation, evaluate: (*model).evaluateAccountReconciliation,
	},
	{
		name: "merchant_hourly_volume", class: classRange, share: 20,
		sql: `SELECT date_trunc('hour', created_at) AS hour, status, count(*), sum(amount), sum(fee)
			FROM transfers WHERE merchant_id = $1 AND created_at >= $2
			GROUP BY 1, 2 ORDER BY 1, 2`,
		getArguments: func(p parameters) []any { return []any{p.MerchantID, p.getSince()} },
		order:        firstTwoColumnsOrder, checkLive: checkHourlyVolume, evaluate: (*model).evaluateHourlyVolume,
	},
	{
		name: "total_balance", class: classScan, share: 3,
		sql: `SELECT currency, sum(balance - opening_balance) AS drift, count(*) AS account_count
			FROM accounts GROUP BY currency ORDER BY currency`,
		getArguments: getNoArguments, order: firstColumnOrder,
		checkLive: checkTotalBalance, evaluate: func(m *model, _ parameters) []row { return m.getTotalBalances() },
	},
	{
		name: "trial_balance", class: classScan, share: 3,
		sql: `SELECT currency, sum(amount) AS net, count(*) AS entry_count
			FROM entries WHERE created_at >= $1 GROUP BY currency ORDER BY currency`,
		getArguments: func(p parameters) []any { return []any{p.getSince()} },
		order:        firstColumnOrder, checkLive: checkTrialBalance, evaluate: (*model).evaluateTrialBalance,
	},
	{
		name: "risk_by_channel", class: classScan, share: 3,
		sql: `SELECT channel, card_country, count(*), sum(amount), avg(risk_score),
				count(*) FILTER (WHERE status = 'disputed') AS disputed_count
			FROM transfers WHERE risk_score >= $1 AND amount >= $2
			GROUP BY channel, card_country ORDER BY channel, card_country`,
		getArguments: func(p parameters) []any { return []any{p.MinRiskScore, p.MinAmount} },
		order:        firstTwoColumnsOrder, checkLive: checkRiskByChannel, evaluate: (*model).evaluateRiskByChannel,
	},
	{
		name: "largest_risky_transfers", class: classScan, share: 3,
		sql: `SELECT transfer_id, merchant_id, amount, reference FROM transfers
			WHERE risk_score >= $1 AND created_at >= $2
			ORDER BY amount DESC, transfer_id LIMIT 100`,
		getArguments: func(p parameters) []any { return []any{p.MinRiskScore, p.getSince()} },
		order:        largestTransferOrder, checkLive: checkLargestTransfers, evaluate: (*model).evaluateLargestTransfers,
	},
	{
		name: "fees_by_category", class: classScan, share: 2,
		sql: `SELECT m.category, t.currency, sum(t.fee), count(*)
			FROM transfers t JOIN merchants m USING (merchant_id)
			WHERE t.created_at >= $1 AND m.risk_tier >= $2
			GROUP BY 1, 2 ORDER BY 1, 2`,
		getArguments: func(p parameters) []any { return []any{p.getSince(), p.MinRiskTier} },
		order:        firstTwoColumnsOrder, checkLive: checkFeesByCategory, evaluate: (*model).evaluateFeesByCategory,
	},
	{
		name: "card_velocity", class: classHeavy, share: 0.7,
		sql: `SELECT debit_account_id, count(*) AS transfer_count, count(DISTINCT merchant_id) AS merchant_count
			FROM transfers WHERE created_at >= $1
			GROUP BY debit_account_id HAVING count(*) >= $2
			ORDER BY transfer_count DESC, debit_account_id LIMIT 100`,
		getArguments: func(p parameters) []any { return []any{p.getSince(), p.MinTransferCount} },
		order:        velocityOrder, checkLive: checkCardVelocity, evaluate: (*model).evaluateCardVelocity,
	},
	{
		name: "full_reconciliation", class: classHeavy, share: 0.3,
		sql: `SELECT a.account_id, a.balance - a.opening_balance - coalesce(e.total, 0) AS difference
			FROM accounts a
			LEFT JOIN (SELECT account_id, sum(amount) AS total FROM entries GROUP BY account_id) e USING (account_id)
			WHERE a.balance - a.opening_balance <> coalesce(e.total, 0)`,
		getArguments: getNoArguments, usesBalances: true, checkLive: checkFullReconciliation, evaluate: (*model).evaluateFullReconciliation,
	},
}

// selectQueries returns the queries that have one of the names or classes, or all queries if there are no names.
func selectQueries(names []string) ([]*query, error) {
	if len(names) == 0 {
		return queries, nil
	}
	var selected []*query
	for _, name := range names {
		previousCount := len(selected)
		for _, q := range queries {
			if q.name == name || string(q.class) == name {
				selected = append(selected, q)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("%q is not the name of a ledger query or of a class of queries", name)
		}
	}
	return selected, nil
}

// drawQuery draws one of the candidates in proportion to their shares.
func (g *generator) drawQuery(candidates []*query) *query {
	totalShare := 0.0
	for _, q := range candidates {
		totalShare += q.share
	}
	remainingShare := g.random.Float64() * totalShare
	index := slices.IndexFunc(candidates, func(q *query) bool {
		remainingShare -= q.share
		return remainingShare < 0
	})
	return candidates[max(index, 0)]
}
