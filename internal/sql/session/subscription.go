package session

import (
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

// runSubscriptionCommand runs a statement that changes the publisher too, and so cannot be rolled back.
func (x *execution) runSubscriptionCommand(command string) error {
	if err := x.checkWritable(command); err != nil {
		return err
	}
	t := &x.session.transaction
	if t.getState() != sqltxn.Implicit || t.snapshot != nil || len(x.pipeline) > 1 {
		return sqlerror.New(sqlerror.ActiveSQLTransaction, "%s cannot run inside a transaction block", command)
	}
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	if err := x.RequireSuperuser("run " + command); err != nil {
		return err
	}
	t.log.ForbidRerun()
	replica, err := x.session.engine.NewReplica(x.ctx, command)
	if err != nil {
		return err
	}
	defer replica.Close()
	executor := subscription.Executor{Catalog: x.Cluster().Catalog, HasRow: replica.HasRow, SendNotice: func(notice *sqlerror.Error) { x.sendNotice(Notice, notice) }}
	return executor.Execute(x.ctx, x.prepared.statement.Node)
}
