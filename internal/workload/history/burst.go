package history

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

// A gateway forms batches only from many concurrent transactions. So the writers of a burst use
// one gateway and start together. Some of them fail, and the others of their group must still commit.
const (
	burstInterval = 1500 * time.Millisecond
	// maxQuotaChange lets a few pending increments exceed the range of the quota, a smallint.
	maxQuotaChange = 16_000
	// A CHECK keeps the balance from 0 to maxBalance, which a few pending increments exceed.
	maxBalance, maxBalanceChange = 100, 40
)

// runBurstWriter sends one write-only transaction in each burst, until the load stops.
func (s *session) runBurstWriter(ctx context.Context) {
	defer s.close()
	s.gatewayIndex = 0
	for timeutil.SleepUntilTick(s.loadCtx, burstInterval) && s.waitUntilAdmitted() {
		s.runTransaction(ctx, writeKind{name: "burst", write: (*transaction).queueBurstWrites})
	}
	s.endStall(true, time.Now())
}

func (t *transaction) queueBurstWrites(context.Context) error {
	t.beginPipeline()
	firstID := t.drawPermanentID()
	t.queueMutation(t.drawMutation(firstID, mutationIncrement))
	switch t.random.IntN(6) {
	case 0:
		// These writers of a burst insert the same row, so at most one can commit.
		burstRandom := rand.New(rand.NewPCG(uint64(t.options.Seed), uint64(time.Now().UnixNano()/int64(burstInterval))))
		t.queueMutation(t.drawMutation(burstRandom.Int64N(int64(t.options.RowCount/2))*2+1, mutationInsert))
	case 1:
		t.quotaChange = t.random.Int64N(2*maxQuotaChange+1) - maxQuotaChange
		t.queueStatement(1, "UPDATE history_quota SET amount = amount + $1::smallint WHERE id = 0", t.quotaChange)
	case 2:
		// The rows are evenly spaced among the permanent ones, whose IDs are even.
		permanentCount := int64(t.options.RowCount / 2)
		rowCount := min(1+t.random.Int64N(int64(t.options.BurstRowCount)+1), permanentCount)
		for i := int64(1); i < rowCount; i++ {
			t.queueMutation(t.drawMutation((firstID/2+i*permanentCount/rowCount)%permanentCount*2, mutationIncrement))
		}
	case 3, 4:
		t.queueBalanceChange()
	}
	return nil
}

// queueGuardedIncrement lets the guards of several gateways meet.
func (t *transaction) queueGuardedIncrement(context.Context) error {
	t.beginPipeline()
	t.queueBalanceChange()
	return nil
}

func (t *transaction) queueBalanceChange() {
	t.balanceChange = t.random.Int64N(2*maxBalanceChange+1) - maxBalanceChange
	t.queueStatement(1, "UPDATE history_quota SET balance = balance + $1 WHERE id = 0", t.balanceChange)
}

// isQuotaExceeded reports whether err is an overflow of the quota, the only smallint of the tables, or a violation of the balance's CHECK.
func isQuotaExceeded(err error) bool {
	return hasCode(err, sqlerror.NumericValueOutOfRange) && strings.Contains(err.Error(), "smallint") ||
		hasCode(err, sqlerror.CheckViolation) && strings.Contains(err.Error(), "history_quota")
}

func newQuotaQuery() query {
	return query{sql: "SELECT amount::bigint, balance FROM history_quota", evaluate: func(m *model) []tuple { return []tuple{{numbers: [4]int64{m.quota, m.balance}}} }}
}
