package session

import (
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
)

// rewriteTables runs the rewrites of a statement that has locked their tables. earlier is the catalog before it.
func (x *execution) rewriteTables(earlier *catalog.Snapshot, rewrites []ddl.Rewrite) error {
	x.isRewrite = true
	defer func() { x.source, x.isRewrite = nil, false }()
	for _, rewrite := range rewrites {
		if err := x.Cluster().Catalog.CheckTableIntact(rewrite.Previous.Table); err != nil {
			return err
		}
		planned, err := x.session.engine.planCopy(x.ctx, parser.Statement{Node: rewrite.Insert}, nil, earlier, x.snapshot, x.SearchPath())
		if err != nil {
			return err
		}
		transaction := x.session.transaction.buffer.Transaction
		rows := transaction.Freeze()
		rows.AdvanceSnapshot(transaction.TableLockTS)                     // The snapshot of REPEATABLE READ may precede the lock.
		x.source = &pinnedSnapshot{rows: rows.Freeze(), catalog: earlier} // A query reads at the first snapshot of its view.
		if _, err := x.runPlan(planned.cachedPlan, nil); err != nil {
			return err
		}
	}
	return nil
}
