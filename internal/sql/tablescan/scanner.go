// Package tablescan reads the rows of a table by key span, without SQL and without the planner.
// Index builds and statistics use it.
package tablescan

import (
	"context"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/sql/distributor"
	"tessel/internal/vector"
)

// Scanner reads one snapshot.
type Scanner struct {
	Reader *distributor.Reader
}

// Scan passes the rows of span that scan selects to consume. A positive rowLimit ends it after that many rows.
func (s Scanner) Scan(ctx context.Context, scan plan.Scan, span keys.Span, rowLimit int64, consume func(*vector.Batch) error) error {
	query := plan.NewGather(plan.NewScan(scan))
	if rowLimit > 0 {
		count := expr.NewBigint(rowLimit)
		query = plan.NewLimit(plan.NewGather(plan.NewLimit(plan.NewScan(scan), plan.Limit{Count: count, IsPartial: true})), plan.Limit{Count: count})
	}
	// The caller asks for the admission. A second one could wait for the first.
	options := exec.Options{Environment: &expr.Environment{}, Tables: spanReader{s.Reader, span}, MemoryPool: s.Reader.MemoryPool, IsAdmitted: true}
	return exec.Run(ctx, query, options, consume)
}

// spanReader narrows the scan of a whole table to span.
type spanReader struct {
	*distributor.Reader
	span keys.Span
}

func (r spanReader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	request.Spans = []keys.Span{r.span}
	return r.Reader.Gather(ctx, request, deliver)
}
