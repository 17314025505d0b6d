package history

import (
	"slices"
	"time"

	"tessel/internal/protocol"
)

// refusalEvent is a transaction that has failed because its change of history_quota was out of range.
type refusalEvent struct {
	description string
	// lowerBound is the lowest timestamp that the promises allow the transaction.
	lowerBound                 protocol.Timestamp
	endTime                    time.Duration
	quotaChange, balanceChange int64
}

func isQuotaInRange(quota int64) bool { return quota == int64(int16(quota)) }

func isBalanceInRange(balance int64) bool { return balance >= 0 && balance <= maxBalance }

// checkRefusals is called before the commits of one timestamp are applied. It drops the refusals that the model
// justifies, and reports those that no state from their start to their end has justified.
func (c *checker) checkRefusals(commits []commitEvent, isInGap bool) {
	c.refusals = slices.DeleteFunc(c.refusals, func(refusal refusalEvent) bool {
		switch {
		case refusal.lowerBound >= commits[0].commitTS:
			return false
		case isInGap || !isQuotaInRange(c.model.quota+refusal.quotaChange) || !isBalanceInRange(c.model.balance+refusal.balanceChange):
			return true
		case slices.ContainsFunc(commits, func(commit commitEvent) bool { return commit.startTime > refusal.endTime }):
			c.report(newViolation(WrongResult, "%s was refused, although its quota_change %d and balance_change %d were in range from %d to %d",
				refusal.description, refusal.quotaChange, refusal.balanceChange, refusal.lowerBound, commits[0].commitTS))
			return true
		default:
			return false
		}
	})
}
