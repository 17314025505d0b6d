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

// Scan passes the rows of spans that scan selects to consume. A positive rowLimit ends it after that many rows.
func (s Scanner) Scan(ctx context.Context, scan plan.Scan, spans keys.SpanSet, rowLimit int64, consume func(*vector.Batch) error) error {
	query := plan.NewGather(plan.NewScan(scan))
	if rowLimit > 0 {
		count := expr.NewBigint(rowLimit)
		query = plan.NewLimit(plan.NewGather(plan.NewLimit(plan.NewScan(scan), plan.Limit{Count: count, IsPartial: true})), plan.Limit{Count: count})
	}
	// The caller asks for the admission. A second one could wait for the first.
	options := exec.Options{
		Environment: &expr.Environment{}, Tables: narrowReader(s.Reader, scan.Table.ID, spans), MemoryPool: s.Reader.MemoryPool, IsAdmitted: true,
	}
	return exec.Run(ctx, query, options, consume)
}

// narrowReader returns a reader whose scans of the table with storageID read only spans. It does not narrow look-ups by key.
func narrowReader(reader *distributor.Reader, storageID keys.TableID, spans keys.SpanSet) exec.TableReader {
	return spanReader{reader, keys.NewSpanSet(keys.TableSpan(storageID)).Subtract(spans)}
}

type spanReader struct {
	exec.TableReader
	excluded keys.SpanSet
}

func (r spanReader) Gather(ctx context.Context, request *exec.GatherRequest, deliver func(page []byte) error) error {
	request.Spans = keys.NewSpanSet(request.Spans...).Subtract(r.excluded).Spans()
	return r.TableReader.Gather(ctx, request, deliver)
}
