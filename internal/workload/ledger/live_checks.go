package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrWrongAnswer marks an answer that contradicts an invariant, an acknowledged transfer or the model.
var ErrWrongAnswer = errors.New("wrong answer")

func (q *query) describeWrongAnswer(p parameters, cause error) error {
	return fmt.Errorf("%w to %s with arguments %v: %w", ErrWrongAnswer, q.name, q.getArguments(p), cause)
}

// checkAnswer checks an answer that was read while transfers were running.
func (q *query) checkAnswer(rows []row, p parameters, before *acknowledgedState) error {
	for i := 1; i < len(rows) && q.order != nil; i++ {
		if q.order.compare(rows[i-1], rows[i]) >= 0 {
			return q.describeWrongAnswer(p, fmt.Errorf("row %v is a duplicate or out of order after %v", rows[i], rows[i-1]))
		}
	}
	if err := q.checkLive(rows, p, before); err != nil {
		return q.describeWrongAnswer(p, err)
	}
	return nil
}

func checkLowerBound(name string, actual, bound int64) error {
	if actual < bound {
		return fmt.Errorf("%s is %d, but the acknowledged transfers require at least %d", name, actual, bound)
	}
	return nil
}

// checkRows returns an error for the first row that violates the named invariant.
func checkRows(rows []row, invariant string, isValid func(row) bool) error {
	if index := slices.IndexFunc(rows, func(r row) bool { return !isValid(r) }); index >= 0 {
		return fmt.Errorf("row %v violates the invariant: %s", rows[index], invariant)
	}
	return nil
}

// checkAccountBalance relies on merchants being only credited and customers only debited.
func checkAccountBalance(rows []row, p parameters, before *acknowledgedState) error {
	if len(rows) != 1 {
		return fmt.Errorf("the result has %d rows, expected 1", len(rows))
	}
	if p.AccountID <= before.MerchantCount {
		return checkLowerBound("the balance", rows[0][0].number, before.account.balance)
	}
	return checkLowerBound("the negated balance", -rows[0][0].number, -before.account.balance)
}

func checkAccountStatement(rows []row, _ parameters, before *acknowledgedState) error {
	account := before.account
	newest := row{newInteger(account.newestCreatedAt), newInteger(account.newestTransferID)}
	index, isFound := slices.BinarySearchFunc(rows, newest, statementOrder.compare)
	if account.transferCount > 0 && !isFound && index < statementLimit {
		return fmt.Errorf("the acknowledged transfer %d is missing", account.newestTransferID)
	}
	return checkLowerBound("the row count", int64(len(rows)), min(account.transferCount, statementLimit))
}

func checkHourlyVolume(rows []row, p parameters, before *acknowledgedState) error {
	return errors.Join(
		checkRows(rows, "the hour ends after since, and the fees match the amounts", func(r row) bool {
			return r[0].number+time.Hour.Microseconds() > p.Since && r[3].number/numericUnit*feeRate == r[4].number
		}),
		checkLowerBound("the transfer count", sumColumn(rows, 2), before.merchantTransferCount))
}

func checkTotalBalance(rows []row, _ parameters, before *acknowledgedState) error {
	return compareResults(before.getTotalBalances(), rows)
}

func checkTrialBalance(rows []row, p parameters, before *acknowledgedState) error {
	return errors.Join(
		checkRows(rows, "net = 0 and entry_count is even", func(r row) bool { return r[1] == newNumeric(0) && r[2].number%2 == 0 }),
		checkLowerBound("the entry count", sumColumn(rows, 2), 2*(before.countTransfersSince(p.Since)+before.totalCount)))
}

func checkRiskByChannel(rows []row, p parameters, before *acknowledgedState) error {
	return errors.Join(
		checkRows(rows, "the sums and averages reach the minimums", func(r row) bool {
			count := r[2].number
			return r[3].number/numericUnit >= count*p.MinAmount && r[4].number/numericUnit >= p.MinRiskScore && r[5].number <= count
		}),
		checkLowerBound("the transfer count", sumColumn(rows, 2), before.riskyCount))
}

func checkLargestTransfers(rows []row, _ parameters, before *acknowledgedState) error {
	return checkLowerBound("the largest amount", sumColumn(rows[:min(len(rows), 1)], 2), before.largestRiskyAmount)
}

func checkFeesByCategory(rows []row, p parameters, before *acknowledgedState) error {
	minCount := before.tierCount
	if p.MinRiskTier == 1 {
		minCount += before.countTransfersSince(p.Since)
	}
	return checkLowerBound("the transfer count", sumColumn(rows, 3), minCount)
}

func checkCardVelocity(rows []row, p parameters, _ *acknowledgedState) error {
	return checkRows(rows, "transfer_count reaches both its minimum and merchant_count", func(r row) bool {
		return r[1].number >= p.MinTransferCount && r[1].number >= r[2].number && r[2].number >= 1
	})
}
