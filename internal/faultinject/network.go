package faultinject

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

type network struct {
	transport.Network
	*injector
}

// waitForLink waits until isBlocked is false for the link to address, and reports whether ctx has lasted.
func (i *injector) waitForLink(ctx context.Context, address string, isBlocked func(Link) bool) bool {
	for isBlocked(i.faults.Load().Links[address]) && timeutil.Sleep(ctx, pollInterval) {
	}
	return ctx.Err() == nil
}

func isSendBlocked(link Link) bool { return link.IsSendBlocked }

func isReceiveBlocked(link Link) bool { return link.IsReceiveBlocked }

// Dial needs both directions, as TCP's handshake does.
func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !n.waitForLink(ctx, address, func(link Link) bool { return link.IsSendBlocked || link.IsReceiveBlocked }) {
		return nil, ctx.Err()
	}
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	dialed := &connection{Conn: conn, injector: n.injector, address: address}
	dialed.ctx, dialed.cancel = context.WithCancel(n.ctx)
	return dialed, nil
}

type connection struct {
	net.Conn
	injector *injector
	address  string
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.injector.waitForLink(c.ctx, c.address, isReceiveBlocked) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	if delay := c.injector.faults.Load().Links[c.address].SendDelay; delay > 0 {
		timeutil.Sleep(c.ctx, delay)
	}
	if !c.injector.waitForLink(c.ctx, c.address, isSendBlocked) {
		return 0, net.ErrClosed
	}
	trigger := c.injector.faults.Load().Trigger
	if trigger.ID == 0 || !containsStep(buffer, trigger.Step) || c.injector.firedTriggerID.Swap(trigger.ID) == trigger.ID {
		return c.Conn.Write(buffer)
	}
	sentCount := 0
	if trigger.IsAfterSend {
		sentCount, _ = c.Conn.Write(buffer) // The write of the rest repeats an error.
	}
	if err := errors.Join(os.WriteFile(c.injector.path+triggeredSuffix, nil, 0o600), syscall.Kill(os.Getpid(), trigger.Signal)); err != nil {
		return sentCount, err
	}
	// Another thread may take the signal, so the process does not stop at once.
	timeutil.Sleep(c.ctx, pollInterval)
	count, err := c.Conn.Write(buffer[sentCount:])
	return sentCount + count, err
}

// Close lets the peer notice only once the link carries packets again.
func (c *connection) Close() error {
	c.cancel()
	if !isSendBlocked(c.injector.faults.Load().Links[c.address]) {
		return c.Conn.Close()
	}
	go func() {
		c.injector.waitForLink(c.injector.ctx, c.address, isSendBlocked)
		_ = c.Conn.Close() // The caller has returned.
	}()
	return c.SetReadDeadline(time.Now())
}

// findStoreWrites returns the write requests in written, including those for an owner to pass on.
func findStoreWrites(written []byte) []*protocol.WriteRequest {
	requests := append(protocol.StoreWrite.FindRequests(written), protocol.StoreWriteBulk.FindRequests(written)...)
	for _, relayed := range protocol.RelayCalls[protocol.StoreWrite.GetClass()].FindRequests(written) {
		if request := new(protocol.WriteRequest); relayed.MethodId == protocol.StoreWrite.GetID() && request.UnmarshalVT(relayed.Request) == nil {
			requests = append(requests, request)
		}
	}
	return requests
}

func containsStep(written []byte, step CommitStep) bool {
	if step == StepPrewrite && len(protocol.OwnerForwardBatch.FindRequests(written)) > 0 {
		return true
	}
	for _, request := range findStoreWrites(written) {
		if slices.ContainsFunc(request.Commands, func(sent *protocol.RegionCommand) bool { return getStep(sent.Command) == step }) {
			return true
		}
	}
	return slices.ContainsFunc(protocol.StoreWriteBatches.FindRequests(written), func(request *protocol.BatchWrites) bool {
		return step == StepPrewrite && len(request.Prewrites) > 0 || step == StepResolve && len(request.Outcomes) > 0
	})
}

func getStep(command *protocol.Command) CommitStep {
	switch command.GetOperation().(type) {
	case *protocol.Command_Prewrite:
		return StepPrewrite
	case *protocol.Command_Commit:
		return StepCommit
	case *protocol.Command_Resolve:
		return StepResolve
	default:
		return ""
	}
}
