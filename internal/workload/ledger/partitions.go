package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

const day = 24 * time.Hour

// expiryPollInterval separates the attempts to find a snapshot without errUnevenExpiry.
const expiryPollInterval = 100 * time.Millisecond

// partitionedTables may be partitioned by created_at. Their oldest partitions may be dropped at any time, by a policy or by hand.
var partitionedTables = []string{"transfers", "entries"}

var errUnevenExpiry = errors.New("the oldest partitions of transfers and of entries start at different times")

// formatPartitionedSchema returns schemaSQL with a partition for each loaded day, and with a policy that adds one for each interval.
func formatPartitionedSchema(d Dataset, interval time.Duration, now time.Time) (string, error) {
	if interval < time.Second || interval%time.Second != 0 || day%interval != 0 {
		return "", fmt.Errorf("the partition interval is %s, but must be whole seconds that divide a day", interval)
	}
	const keyEnd = "created_at, transfer_id)\n)"
	var statements strings.Builder
	statements.WriteString(strings.ReplaceAll(schemaSQL, keyEnd, keyEnd+" PARTITION BY RANGE (created_at)"))
	// The policy starts at the present, and the runs at EndTime or later.
	end := now.Truncate(interval).Add(interval)
	if d.EndTime.After(end) {
		end = d.EndTime.Truncate(interval).Add(interval)
	}
	for _, table := range partitionedTables {
		for start := d.EndTime.Add(-historyDuration).Truncate(day).UTC(); start.Before(end); start = start.Add(day) {
			fmt.Fprintf(&statements, "CREATE TABLE %s_%s PARTITION OF %[1]s FOR VALUES FROM ('%[3]s') TO ('%s');\n",
				table, start.Format("20060102"), start.Format(time.RFC3339), start.Add(min(day, end.Sub(start))).Format(time.RFC3339))
		}
		fmt.Fprintf(&statements, "ALTER TABLE %s SET (partition_interval = '%d seconds');\n", table, interval/time.Second)
	}
	return statements.String(), nil
}

// readExpiry sets the fields of d that depend on its partitions.
func (d *Dataset) readExpiry(ctx context.Context, conn querier) error {
	var earliest, latest *time.Time
	err := conn.QueryRow(ctx, `SELECT min(start), max(start) FROM (
		SELECT min(substring(pg_get_expr(relpartbound, oid), 'FROM \(''(.*)''\) TO')::timestamptz) AS start
		FROM pg_inherits JOIN pg_class ON oid = inhrelid WHERE inhparent IN ('transfers'::regclass, 'entries'::regclass) GROUP BY inhparent) starts`).Scan(&earliest, &latest)
	if err != nil || latest == nil {
		return err
	}
	d.ExpiryTime, d.isExpiryUneven = latest.UnixMicro(), !earliest.Equal(*latest)
	d.DeletedCount = d.TransferCount - d.countTransfersSince(d.ExpiryTime)
	return nil
}

// hasExpiredEntries reports whether entries may be gone that no summary entry stands for.
func (d Dataset) hasExpiredEntries() bool {
	return d.ExpiryTime > d.EndTime.Add(-historyDuration).UnixMicro()
}

// canModelBalances reports whether the stored and the loaded transfers are all that have changed a balance.
func (d Dataset) canModelBalances() bool { return d.ExpiryTime <= d.EndTime.UnixMicro() }

// checkDifference checks what an account's balance has beyond its entries. Merchants are only credited, and customers only debited.
func (d Dataset) checkDifference(accountID int64, difference cell) error {
	if difference.number == 0 || d.hasExpiredEntries() && (difference.number > 0) == (accountID <= d.MerchantCount) {
		return nil
	}
	return fmt.Errorf("the balance of account %d differs from its entries by %d", accountID, difference.number/numericUnit)
}

func checkAccountReconciliation(rows []row, p parameters, before *acknowledgedState) error {
	if len(rows) != 1 {
		return fmt.Errorf("the result has %d rows, expected 1", len(rows))
	}
	return before.checkDifference(p.AccountID, rows[0][0])
}

func checkFullReconciliation(rows []row, _ parameters, before *acknowledgedState) (err error) {
	if !before.hasExpiredEntries() {
		return compareResults(nil, rows)
	}
	for i := 0; i < len(rows) && err == nil; i++ {
		err = before.checkDifference(rows[i][0].number, rows[i][1])
	}
	return err
}

// sumExpiredEntries returns the amounts, by account ID, of the loaded entries in dropped partitions.
func (m *model) sumExpiredEntries() map[int64]int64 {
	amounts, g := map[int64]int64{}, m.fork(0)
	for id := int64(1); m.hasExpiredEntries() && id <= m.DeletedCount; id++ {
		t := g.generateLoadedTransfer(id)
		amounts[t.MerchantID] += t.Amount
		amounts[t.DebitAccountID] -= t.Amount
	}
	return amounts
}

func (m *model) evaluateAccountReconciliation(p parameters) []row {
	return []row{{newNumeric(m.sumExpiredEntries()[p.AccountID])}}
}

func (m *model) evaluateFullReconciliation(parameters) (rows []row) {
	for accountID, amount := range m.sumExpiredEntries() {
		rows = append(rows, row{newInteger(accountID), newNumeric(amount)})
	}
	return rows
}
