package txn

import (
	"context"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

const (
	// probeTimeout is how long a slow store delays the other probes of its batch.
	probeTimeout       = 100 * time.Millisecond
	maxProbeKeyCount   = 16
	fullProbeBatchSize = 1024
)

// probe asks for the state of rows without a read barrier, so the probes of all transactions can share requests.
type probe struct {
	keys []keys.Key
	// done is closed when states is set. A key that no leader has answered for is ROW_STATE_UNKNOWN.
	done   chan struct{}
	states []protocol.RowState
}

// ExpectRows reports whether every key has a row, for a transaction that is about to increment them.
// If isPresent is false, it reports whether none has, for one that is about to insert them.
//
// The expected answer may come from the leaders' newest state, without a read barrier, because Commit
// checks it again. Only the other answer comes from the snapshot and counts as a read.
func (t *Transaction) ExpectRows(ctx context.Context, rowKeys []keys.Key, isPresent bool) (isAsExpected bool, err error) {
	isBuffered := func(key keys.Key) bool {
		_, isFound := t.buffer.get(key)
		return isFound
	}
	if !t.hasRead.Load() && len(rowKeys) <= maxProbeKeyCount && !slices.ContainsFunc(rowKeys, isBuffered) {
		expected := protocol.RowState_ROW_STATE_ABSENT
		if isPresent {
			expected = protocol.RowState_ROW_STATE_PRESENT
		}
		states, err := t.client.probeRows(ctx, rowKeys)
		if err != nil || !slices.ContainsFunc(states, func(state protocol.RowState) bool { return state != expected }) {
			return err == nil, err
		}
	}
	// An increment of an incremented row relies on the check of the first.
	rowKeys = slices.DeleteFunc(slices.Clone(rowKeys), func(key keys.Key) bool {
		mutation, _ := t.buffer.get(key)
		return isPresent && mutation.Kind == mvcc.KindIncrement
	})
	values, err := t.Peek(ctx, rowKeys)
	if slices.ContainsFunc(values, func(value []byte) bool { return (value != nil) != isPresent }) {
		t.MarkRead()
		return false, nil
	}
	return err == nil, err
}

func (c *Client) probeRows(ctx context.Context, rowKeys []keys.Key) ([]protocol.RowState, error) {
	// The keys are copied because the batch may outlast this call.
	request := &probe{done: make(chan struct{}), states: make([]protocol.RowState, len(rowKeys))}
	for _, key := range rowKeys {
		request.keys = append(request.keys, slices.Clone(key))
	}
	if err := submit(ctx, c, c.probeQueue, request, request.done); err != nil {
		return nil, err
	}
	return request.states, nil
}

// submit queues item for a batcher and waits until done is closed, ctx ends or the client closes.
func submit[Item any](ctx context.Context, c *Client, queue chan<- Item, item Item, done <-chan struct{}) error {
	for {
		select {
		case queue <- item:
			queue = nil
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}

// probedKey is one key of a probe.
type probedKey struct {
	key   keys.Key
	state *protocol.RowState
}

func (c *Client) sendProbes(probes []*probe) {
	var probedKeys []probedKey
	for _, request := range probes {
		defer close(request.done)
		for i, key := range request.keys {
			probedKeys = append(probedKeys, probedKey{key: key, state: &request.states[i]})
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	// A failure leaves states unknown, and the reads that follow retry and report errors.
	_ = routing.DispatchKeys(ctx, c.router, toLeader, probedKeys, func(probed probedKey) keys.Key { return probed.key },
		func(ctx context.Context, batch routing.KeyBatch[probedKey]) ([]probedKey, error) {
			sent, request := batch.ListItems(), &protocol.ProbeRequest{}
			for _, probed := range sent {
				request.Keys = append(request.Keys, probed.key)
			}
			response, err := routing.Call(ctx, batch.Store, protocol.StoreProbeRows, request)
			if err == nil && len(response.GetStates()) == len(sent) {
				for i, probed := range sent {
					*probed.state = response.GetStates()[i]
				}
			}
			return nil, nil
		})
}
