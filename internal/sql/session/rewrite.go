package session

import (
	"slices"
	"sync"

	"tessel/internal/changefeed/slot"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/sqltxn"
)

// rewriteTables runs the rewrites of a statement that has locked their tables. earlier is the catalog before it.
func (x *execution) rewriteTables(earlier *catalog.Snapshot, rewrites []ddl.Rewrite) error {
	t := &x.session.transaction
	x.isRewrite = true
	defer func() { x.source, x.isRewrite = nil, false }()
	unwrittenCopies := slices.Clone(t.unwrittenCopies) // A rewrite does not write the prefix that it reads.
	for _, rewrite := range rewrites {
		if err := x.Cluster().Catalog.CheckTableIntact(rewrite.Previous.Table); err != nil {
			return err
		}
		planned, err := x.session.engine.planCopy(x.ctx, parser.Statement{Node: rewrite.Insert}, nil, earlier, x.snapshot, x.SearchPath())
		if err != nil {
			return err
		}
		transaction := t.buffer.Transaction
		rows := transaction.Freeze()
		rows.AdvanceSnapshot(transaction.TableLockTS)                     // The snapshot of REPEATABLE READ may precede the lock.
		x.source = &pinnedSnapshot{rows: rows.Freeze(), catalog: earlier} // A query reads at the first snapshot of its view.
		if _, err := x.runPlan(planned.cachedPlan, nil); err != nil {
			return err
		}
		unwrittenCopies = append(unwrittenCopies, x.snapshot.LookupID(rewrite.Previous.ID))
	}
	t.unwrittenCopies = unwrittenCopies
	return nil
}

// retireRewrittenTables ends a statement with rewrites. It runs those that a change feed needs in addition.
func (x *execution) retireRewrittenTables(command string, rewrites []ddl.Rewrite) error {
	earlier, isCommitNext := x.snapshot, x.isLast && x.isFinal && x.session.transaction.getState() == sqltxn.Implicit
	hasSlot := sync.OnceValues(func() (bool, error) {
		slots, _, err := slot.List(x.ctx, x.session.engine.config.Meta)
		return len(slots) > 0, err
	})
	var executor *ddl.Executor
	err := x.editCatalogUnchecked(command, func(editor *catalog.Editor) error {
		executor = x.newDDLExecutor(x.ctx, editor)
		return executor.RetireRewrittenTables(x.ctx, rewrites, x.session.transaction.unwrittenCopies, isCommitNext, hasSlot)
	})
	if err != nil {
		return err
	}
	return x.rewriteTables(earlier, executor.Rewrites)
}
