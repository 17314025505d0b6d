package exec

import (
	"sync"

	"tessel/internal/plan"
	"tessel/internal/types"
)

// SubqueryResults keeps the results of the InitPlans with a ResultID for the later executions of one statement,
// such as its rechecks. The zero value is empty. It must be closed.
type SubqueryResults struct {
	mutex sync.Mutex
	// byID and budget are nil until the first result. budget is charged for the stored rows.
	byID   map[int]subqueryResult
	budget *Budget
}

// subqueryResult has rows for plan.InitPlanRows, and otherwise value.
type subqueryResult struct {
	value types.Datum
	rows  *PartitionSet
	err   error
}

// Close frees the memory and the disk space of r.
func (r *SubqueryResults) Close() {
	for _, result := range r.byID {
		if result.rows != nil {
			result.rows.Release()
		}
	}
	if r.budget != nil {
		r.budget.Close()
	}
}

func (r *SubqueryResults) find(resultID int) (result subqueryResult, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result, isFound = r.byID[resultID]
	return result, isFound
}

// add takes over result, whose rows are charged to queryBudget, and returns it with the error of that, if any.
func (r *SubqueryResults) add(resultID int, result subqueryResult, queryBudget *Budget) subqueryResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byID == nil {
		r.byID, r.budget = map[int]subqueryResult{}, NewBudget(queryBudget.limit, queryBudget.account.Pool)
		r.budget.SpillDirectory = queryBudget.SpillDirectory
		r.budget.SkipAdmission() // The query has waited for one, if the rows need it.
	}
	if result.rows != nil {
		result.err = getFirstError(result.rows.MoveTo(r.budget), result.err)
	}
	r.byID[resultID] = result
	return result
}

// shareResult returns the result that an earlier execution has kept for the InitPlan node, or else that of compute.
// With isShared, x.subqueryResults owns its rows.
func (x *execution) shareResult(node *plan.Node, compute func() subqueryResult) (result subqueryResult, isShared bool) {
	if node.ResultID == 0 || x.subqueryResults == nil {
		return compute(), false
	}
	if result, isShared = x.subqueryResults.find(node.ResultID); isShared {
		return result, true
	}
	if result = compute(); result.err != nil && !isDeferredError(node, result.err) {
		return result, false
	}
	return x.subqueryResults.add(node.ResultID, result, x.budget), true
}
