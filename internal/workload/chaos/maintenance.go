package chaos

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/jackc/pgx/v5"

	"tessel/internal/localcluster"
	"tessel/internal/sqlerror"
	"tessel/internal/workload/client"
)

func (r *runner) stopGracefully(ctx context.Context, node *localcluster.Node) error {
	r.mayBeDown[node] = true
	if err := node.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	err := r.waitUntil(ctx, node.Name+" exits", func(context.Context) error {
		if isRunning, err := node.IsRunning(); err != nil || !isRunning {
			return err
		}
		return errors.New("it still runs")
	})
	if err != nil {
		return err
	}
	return r.holdFault(ctx)
}

// drainStore drains or decommissions a store, kills it on the way or afterwards, and resumes it.
func (r *runner) drainStore(ctx context.Context, node *localcluster.Node) error {
	procedure := drawElement(r, "start_drain", "start_decommission")
	r.logger.Info("calling", "procedure", procedure)
	callProcedure := func(ctx context.Context) error {
		return r.withConnection(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "CALL tessel."+procedure+"($1)", node.Name)
			return err
		})
	}
	if err := callProcedure(ctx); client.GetSQLState(err) == string(sqlerror.ObjectNotInPrerequisiteState) {
		return fmt.Errorf("%w: %w", errNotApplicable, err)
	} else if err != nil {
		return err
	}
	if err := errors.Join(r.holdFault(ctx), r.holdKilled(ctx, node), r.healAll()); err != nil {
		return err
	}
	procedure = "resume_store"
	return r.waitUntil(ctx, node.Name+" is resumed", callProcedure)
}
