package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// The withheld rows of a Speculation or a Retry may use 1/withheldRowsDivisor of the memory limit.
	withheldRowsDivisor = 8
	// keysPerRoundTrip is the charge for one read of a lookup join, apart from its keys.
	keysPerRoundTrip = 50
	// Each attempt of a Retry has at least minRetryGrowth times as many leading rows as the one before.
	minRetryGrowth = 4
	// A fallback also follows a true error, which a scan for each outer row could delay by hours. So that error stands if the fallback
	// has no row after minFallbackTimeout, and after fallbackTimeoutRatio times the duration of the first plan.
	minFallbackTimeout   = 10 * time.Second
	fallbackTimeoutRatio = 10
	abandonedNote        = "Abandoned: the second plan has run instead"
)

var errAbandoned = errors.New("the speculative plan has exceeded its budget")

// lookupBudget is the keys and rows that the lookup joins of a speculative plan may still read.
type lookupBudget struct{ remaining atomic.Int64 }

// charge does nothing if b is nil.
func (b *lookupBudget) charge(count int) error {
	if b != nil && b.remaining.Add(-int64(count)) < 0 {
		return errAbandoned
	}
	return nil
}

// chargeRows returns out, whose rows are charged first.
func (b *lookupBudget) chargeRows(out consumer) consumer {
	if b == nil {
		return out
	}
	return consumer{isConcurrent: out.isConcurrent, newSink: func() sink {
		next := out.newSink()
		return func(batch *vector.Batch) error {
			if err := b.charge(batch.RowCount); err != nil {
				return err
			}
			return next(batch)
		}
	}}
}

func (x *execution) runSpeculation(node *plan.Node, out consumer) error {
	if node.Speculation.IsStreamed {
		return x.runFallback(node, out)
	}
	scope := *x
	scope.lookupBudget = &lookupBudget{}
	scope.lookupBudget.remaining.Store(node.Speculation.MaxLookupCount)
	buffer := x.newRowBuffer(node, "result of a speculative plan")
	defer buffer.release()
	switch err := scope.withholdRows(node.Inputs[0], buffer); {
	case err == nil:
		return x.emitBuffer(buffer.rows, out.newSink())
	case errors.Is(err, errAbandoned) || expr.IsValueError(err) || sqlerror.GetCode(err) == sqlerror.OutOfMemory:
		x.statistics.addNote(node, abandonedNote)
		buffer.clear()
		return x.run(node.Inputs[1], out)
	default:
		return err
	}
}

// runFallback runs a plan.NewFallback.
func (x *execution) runFallback(node *plan.Node, out consumer) error {
	var hasRows atomic.Bool
	observed := consumer{isConcurrent: out.isConcurrent, newSink: func() sink {
		next := out.newSink()
		return func(batch *vector.Batch) error {
			if batch.RowCount > 0 {
				hasRows.Store(true)
			}
			return next(batch)
		}
	}}
	startTime := time.Now()
	eagerErr := x.run(node.Inputs[0], observed)
	if hasRows.Load() || !expr.IsValueError(eagerErr) {
		return eagerErr
	}
	x.statistics.addNote(node, abandonedNote)
	ctx, cancel := context.WithCancelCause(x.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(max(minFallbackTimeout, fallbackTimeoutRatio*time.Since(startTime)), func() {
		if !hasRows.Load() {
			cancel(errAbandoned)
		}
	})
	defer timer.Stop()
	scope := *x
	scope.ctx = ctx
	err := scope.run(node.Inputs[1], observed)
	if err != nil && errors.Is(context.Cause(ctx), errAbandoned) {
		return eagerErr
	}
	return err
}

// withholdRows adds the rows of node to buffer, in their order.
func (x *execution) withholdRows(node *plan.Node, buffer *rowBuffer) error {
	return x.run(node, newSerialConsumer(func(batch *vector.Batch) error {
		if err := buffer.add(batch); err != nil || buffer.size <= x.budget.limit/withheldRowsDivisor {
			return err
		}
		return errAbandoned
	}))
}

// emitBuffer is emitAll for rows whose values may be long.
func (x *execution) emitBuffer(rows *vector.Batch, next sink) error {
	return x.emitAll(rows, func(batch *vector.Batch) error { return x.emitInParts(batch, next) })
}

func (x *execution) runCandidateKeys(node *plan.Node, out consumer) error {
	memory, buffer := x.budget.newReservation("hash table of candidate keys"), x.newRowBuffer(node, "list of candidate keys")
	defer memory.release()
	defer buffer.release()
	scope := x
	if node.Index >= 0 {
		scope = x.withParameters(node.Index, types.NewInt(max(x.lookupBudget.remaining.Load(), 0)+1))
	}
	err := scope.run(node.Inputs[0], newSerialConsumer(x.newDistinctSink(node, node.ListColumns(), &memory, func(batch *vector.Batch) error {
		if int64(buffer.rows.RowCount+batch.RowCount) > x.lookupBudget.remaining.Load() {
			return errAbandoned
		}
		return buffer.add(batch)
	})))
	if err != nil {
		return err
	}
	return x.emitBuffer(buffer.rows, out.newSink())
}

// retryAttempt is one run of the input of a Retry.
type retryAttempt struct {
	parameterIndex  int
	leadingRowCount int
	// hasAllRows is set once the LeadingRows node has had fewer than leadingRowCount rows.
	hasAllRows bool
	// enclosing is the attempt of an outer Retry, or nil.
	enclosing *retryAttempt
}

func (x *execution) runRetry(node *plan.Node, out consumer) error {
	selected, err := x.evaluateLimit(node.Limit)
	if err != nil {
		return err
	}
	buffer := x.newRowBuffer(node, "result of a top-N")
	defer buffer.release()
	remaining := &x.lookupBudget.remaining
	leadingRowCount, expectedCost := float64(selected.end)*node.Speculation.RowFactor+node.Speculation.SurplusRowCount, 0.0
	for range plan.MaxAttemptCount {
		initialBudget := remaining.Load()
		if max(leadingRowCount, expectedCost) > float64(initialBudget) {
			break
		}
		attempt := &retryAttempt{parameterIndex: node.Index, leadingRowCount: max(int(leadingRowCount), 1), enclosing: x.retryAttempt}
		x.statistics.addNote(node, fmt.Sprintf("Leading rows: %d", attempt.leadingRowCount))
		scope := x.withParameters(node.Index, types.NewInt(int64(attempt.leadingRowCount)))
		scope.retryAttempt = attempt
		if err := scope.withholdRows(node.Inputs[0], buffer); err != nil {
			return err
		}
		rowCount := int64(buffer.rows.RowCount)
		if attempt.hasAllRows || rowCount == selected.end-selected.start {
			return x.emitBuffer(buffer.rows, out.newSink())
		}
		// Without any row, the count of those that OFFSET has skipped is unknown.
		growth := max(2*float64(selected.end)/float64(max(selected.start+rowCount, 1)), minRetryGrowth)
		// About half of the cost of a small attempt is for round trips, and does not grow.
		leadingRowCount, expectedCost = leadingRowCount*growth, float64(initialBudget-remaining.Load())*growth/2
		buffer.clear()
	}
	return errAbandoned
}

func (x *execution) runLeadingRows(node *plan.Node, out consumer) error {
	attempt := x.retryAttempt
	for attempt.parameterIndex != node.Index {
		attempt = attempt.enclosing
	}
	buffer := x.newRowBuffer(node, "leading rows of a top-N")
	defer buffer.release()
	if err := x.withholdRows(node.Inputs[0], buffer); err != nil {
		return err
	}
	rows := buffer.rows
	if attempt.hasAllRows = rows.RowCount < attempt.leadingRowCount; !attempt.hasAllRows && node.SortKeys != nil {
		start, err := x.findLastPeerGroup(rows, plan.ListSortExpressions(node.SortKeys))
		if err != nil {
			return err
		}
		rows = rows.Slice(0, start)
	}
	return x.emitBuffer(rows, out.newSink())
}

// findLastPeerGroup returns the first of the sorted rows that equals the last one in keys.
func (x *execution) findLastPeerGroup(rows *vector.Batch, keys []*expr.Expr) (start int, _ error) {
	last := rows.GetRow(rows.RowCount-1, nil)
	var row []types.Datum
	for start = rows.RowCount - 1; start > 0; start-- {
		row = rows.GetRow(start-1, row)
		for _, key := range keys {
			value, err := key.Evaluate(x.environment, row)
			lastValue, lastErr := key.Evaluate(x.environment, last)
			if err = cmp.Or(err, lastErr); err != nil || types.Compare(value, lastValue) != 0 {
				return start, err
			}
		}
	}
	return 0, nil
}
