package metaclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

const (
	// confirmationTimeout bounds a request whose term the client has followers confirm.
	confirmationTimeout = 100 * time.Millisecond
	// fallbackDuration is how long the leader confirms its own term after such a request has failed.
	fallbackDuration = time.Second
)

var errTooFewConfirmations = errors.New("too few followers have confirmed the term")

// timestampRequester sends one client's requests to the oracle. It is safe for concurrent use.
type timestampRequester struct {
	client    *Client
	addresses []string
	choice    atomic.Pointer[confirmerChoice]
}

type confirmerChoice struct {
	// rotation selects the followers to ask, from fallbackEnd on.
	rotation    int
	fallbackEnd time.Time
	// failedTerm is the term of the last request that has failed.
	failedTerm uint64
}

func newTimestampRequester(client *Client, addresses []string) *timestampRequester {
	requester := &timestampRequester{client: client, addresses: addresses}
	requester.choice.Store(&confirmerChoice{rotation: int(rand.Int32() / 2)})
	return requester
}

func (r *timestampRequester) newRequest(count uint32, termToConfirm uint64) *protocol.GetTimestampsRequest {
	return &protocol.GetTimestampsRequest{Count: count, TermToConfirm: termToConfirm, KnownTimestamp: r.client.timestamps.highest.Load()}
}

// request fails at the latest UnavailableTimeout after waitStart.
func (r *timestampRequester) request(count uint32, waitStart time.Time) (*protocol.GetTimestampsResponse, error) {
	leader := r.client.leader.Load()
	response, err := r.requestFrom(leader.ctx, leader, count, waitStart)
	if err != nil && !errors.Is(err, ErrUnavailable) {
		// A new leader's own confirmations share one connection with all that has waited for the election.
		return r.requestFrom(r.client.ctx, r.client.leader.Load(), count, waitStart)
	}
	return response, err
}

// requestFrom tries confirmations for leader, and then any leader without them until ctx ends.
func (r *timestampRequester) requestFrom(ctx context.Context, leader *leadership, count uint32, waitStart time.Time) (*protocol.GetTimestampsResponse, error) {
	if choice := r.choice.Load(); leader.address != "" && !leader.isRelayed && (choice.failedTerm != leader.term || time.Now().After(choice.fallbackEnd)) {
		response, err := r.requestWithConfirmations(leader, choice, count)
		if err == nil {
			return response, nil
		}
		r.client.suspectLeader()
		r.choice.Store(&confirmerChoice{rotation: choice.rotation + 1, fallbackEnd: time.Now().Add(fallbackDuration), failedTerm: leader.term})
	}
	return callWithRetries(ctx, r.client, protocol.GetTimestamps, r.newRequest(count, 0), retryOptions[protocol.GetTimestampsRequest]{waitStart: waitStart})
}

func (r *timestampRequester) requestWithConfirmations(leader *leadership, choice *confirmerChoice, count uint32) (*protocol.GetTimestampsResponse, error) {
	ctx, cancel := context.WithTimeout(leader.ctx, confirmationTimeout)
	defer cancel()
	followers := slices.DeleteFunc(slices.Clone(r.addresses), func(address string) bool { return address == leader.address })
	confirmerIDs := make([]uint64, len(r.addresses)/2)
	if choice.failedTerm != leader.term && len(followers) > len(confirmerIDs) {
		// The previous leader has probably failed, and each node would wait for it once.
		followers = slices.DeleteFunc(followers, func(address string) bool { return address == leader.previousAddress })
	}
	var calls sync.WaitGroup
	for i := range confirmerIDs {
		address := followers[(choice.rotation+i)%len(followers)]
		calls.Go(func() {
			response, _ := protocol.ConfirmTerm.Call(ctx, r.client.transport, address, &protocol.ConfirmTermRequest{Term: leader.term})
			confirmerIDs[i] = response.GetNodeId() // 0 after a failure.
		})
	}
	response, err := protocol.GetTimestamps.Call(ctx, r.client.transport, leader.address, r.newRequest(count, leader.term))
	calls.Wait()
	if err != nil {
		return nil, err
	}
	voterCount, confirmationCount := 1+len(response.FollowerNodeIds), 1
	for _, id := range response.FollowerNodeIds {
		if slices.Contains(confirmerIDs, id) {
			confirmationCount++
		}
	}
	if 2*confirmationCount <= voterCount {
		return nil, errTooFewConfirmations
	}
	return response, nil
}
