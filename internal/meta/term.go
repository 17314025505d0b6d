package meta

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
)

// term is what the services of a leader share: the replicated state, and the right to change it.
type term struct {
	config  *Config
	metrics metrics
	host    *replication.Host
	router  *routing.Router

	// ctx ends with the term.
	ctx     context.Context
	number  uint64
	replica *replication.Replica
	state   *state
	commits commitClock
	// tasks holds the goroutines of the term.
	tasks sync.WaitGroup
}

// propose replicates command, and returns its result once this node has applied it.
func (t *term) propose(ctx context.Context, command *protocol.MetaCommand) (any, error) {
	data, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	for {
		epoch := t.replica.Region().Epoch
		result, err := t.host.Propose(ctx, replication.Proposal{RegionID: firstRegionID, Epoch: protocol.Epoch(epoch), Data: data})
		if _, isRejected := errors.AsType[*replication.RejectionError](err); !isRejected || t.replica.Region().Epoch == epoch {
			return result, err
		}
	}
}

func (t *term) acknowledge(ctx context.Context, command *protocol.MetaCommand) (*protocol.MetaAck, error) {
	_, err := t.propose(ctx, command)
	return &protocol.MetaAck{}, err
}

// logFailure logs the error, if any, of a periodic task that will run again. A leader without a
// quorum has all its proposals rejected, which is no news.
func (t *term) logFailure(task string, err error) {
	if _, isRejected := errors.AsType[*replication.RejectionError](err); err != nil && !isRejected && t.ctx.Err() == nil {
		t.config.Logger.Warn("meta leader could not "+task, "error", err)
	}
}

func (t *term) confirmTerm(ctx context.Context) error {
	term, err := t.host.ConfirmLeadership(ctx, firstRegionID)
	if err == nil && term != t.number {
		return fmt.Errorf("term %d has ended: the current one is %d", t.number, term)
	}
	return err
}

func (t *term) cloneTable() (table *routing.Table) {
	t.state.inspect(func() { table = t.state.table.Clone() })
	return table
}
