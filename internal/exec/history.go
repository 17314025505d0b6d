package exec

import (
	"context"
	"sync/atomic"
)

// History tells whether a plan's last execution has needed an admission, or was long. In an overload, the next one then
// waits for its turn before it does any work that it might have to drop or hold. The zero value is ready for concurrent use.
type History struct {
	wasLarge, wasLong atomic.Bool
}

// waitForTurn leaves it to the query's first check to report the end of ctx.
func (h *History) waitForTurn(ctx context.Context, budget *Budget) {
	if h.wasLarge.Load() {
		_ = budget.Admit(ctx, 0)
	} else if h.wasLong.Load() {
		budget.processors.Begin(ctx, budget.StartTime)
	}
}

// record clears a flag only if the execution isComplete.
func (h *History) record(budget *Budget, isComplete bool) {
	update := func(flag *atomic.Bool, value bool) {
		if value != flag.Load() && (value || isComplete) {
			flag.Store(value)
		}
	}
	update(&h.wasLarge, budget.isLarge.Load())
	update(&h.wasLong, budget.processors.IsLong())
}
