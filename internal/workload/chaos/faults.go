package chaos

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tessel/internal/faultinject"
	"tessel/internal/localcluster"
)

// errNotApplicable reports a fault that found nothing to act on. It is not counted.
var errNotApplicable = errors.New("the fault had no effect")

// faultKind injects a fault and holds it. The runner heals it afterwards.
type faultKind struct {
	name   string
	inject func(*runner, context.Context) error
}

// nodeFault is a fault of one node.
type nodeFault func(*runner, context.Context, *localcluster.Node) error

func newNodeFaultKind(name string, selectNode selector, inject nodeFault) faultKind {
	return faultKind{name, func(r *runner, ctx context.Context) error {
		node, err := selectNode(r, ctx)
		if err != nil {
			return err
		}
		r.markTarget(name, node)
		return inject(r, ctx, node)
	}}
}

func listFaultKinds() []faultKind {
	store, gateway, metaLeader := selectRole(localcluster.RoleStore), selectRole(localcluster.RoleGateway), (*runner).findMetaLeader
	meta := selectRole(localcluster.RoleMeta)
	return []faultKind{
		newNodeFaultKind("kill-store", store, (*runner).holdKilled),
		newNodeFaultKind("kill-meta", meta, (*runner).holdKilled),
		newNodeFaultKind("kill-meta-leader", metaLeader, (*runner).holdKilled),
		newNodeFaultKind("kill-gateway", gateway, (*runner).killGateway),
		newNodeFaultKind("kill-gateway-in-commit", gateway, (*runner).killInCommit),
		newNodeFaultKind("stop-store", store, (*runner).stopGracefully),
		newNodeFaultKind("stop-meta-leader", metaLeader, (*runner).stopGracefully),
		newNodeFaultKind("stop-gateway", gateway, (*runner).stopGracefully),
		newNodeFaultKind("drain-store", store, (*runner).drainStore),
		newNodeFaultKind("pause-store", store, (*runner).holdPaused),
		newNodeFaultKind("pause-meta-leader", metaLeader, (*runner).holdPaused),
		newNodeFaultKind("pause-gateway", gateway, (*runner).holdPaused),
		newNodeFaultKind("pause-gateway-in-commit", gateway, (*runner).pauseInCommit),
		newNodeFaultKind("isolate-store", store, (*runner).isolateNode),
		newNodeFaultKind("isolate-meta-leader", metaLeader, (*runner).isolateNode),
		newNodeFaultKind("isolate-gateway", gateway, (*runner).isolateNode),
		newNodeFaultKind("one-way-store", store, (*runner).blockOneDirection),
		newNodeFaultKind("one-way-meta-leader", metaLeader, (*runner).blockOneDirection),
		newNodeFaultKind("partial-partition-store", store, (*runner).blockSomePeers),
		newNodeFaultKind("partial-partition-meta-leader", metaLeader, (*runner).blockSomePeers),
		newNodeFaultKind("depose-meta-leader", metaLeader, (*runner).deposeMetaLeader),
		{"split-cluster", (*runner).splitCluster},
		newNodeFaultKind("lag-store", store, (*runner).delayMessages),
		newNodeFaultKind("slow-disk-store", store, (*runner).slowDisk),
		newNodeFaultKind("stall-disk-store", store, (*runner).stallDisk),
		newNodeFaultKind("stall-disk-meta-leader", metaLeader, (*runner).stallDisk),
		newNodeFaultKind("full-disk-store", store, (*runner).fillDisk),
		newNodeFaultKind("full-disk-meta-leader", metaLeader, (*runner).fillDisk),
		newNodeFaultKind("empty-disk-store", store, (*runner).emptyDisk),
		newNodeFaultKind("empty-disk-meta", meta, (*runner).emptyDisk),
		newNodeFaultKind("old-disk-store", store, (*runner).rollBackDisk),
		newNodeFaultKind("old-disk-meta", meta, (*runner).rollBackDisk),
		newNodeFaultKind("old-disk-in-quorum-store", store, (*runner).rollBackDiskInQuorum),
		newNodeFaultKind("old-disk-in-quorum-meta", meta, (*runner).rollBackDiskInQuorum),
		newNodeFaultKind("corrupt-sstable", store, (*runner).corruptSSTables),
		newNodeFaultKind("corrupt-segment", store, (*runner).corruptSegments),
		newNodeFaultKind("clock-jump", metaLeader, (*runner).jumpClock),
		{"lose-majority", (*runner).loseMajority},
		{"restart-cluster", (*runner).killAll},
	}
}

// ControlFaultName is a kind that injects nothing, and runs only if it is named. Its waits are those of the load alone.
const ControlFaultName = "none"

// ListFaultNames returns the kinds of fault.
func ListFaultNames() (names []string) {
	for _, kind := range listFaultKinds() {
		names = append(names, kind.name)
	}
	return names
}

func (r *runner) holdKilled(ctx context.Context, node *localcluster.Node) error {
	if err := r.killNode(node); err != nil {
		return err
	}
	return r.holdFault(ctx)
}

func (r *runner) holdPaused(ctx context.Context, node *localcluster.Node) error {
	if err := node.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	return r.holdFault(ctx)
}

func (r *runner) holdFaults(ctx context.Context, node *localcluster.Node, faults faultinject.Faults) error {
	if err := r.setFaults(node, faults); err != nil {
		return err
	}
	return r.holdFault(ctx)
}

// killGateway waits for the gateway's locks to disappear while no client runs.
func (r *runner) killGateway(ctx context.Context, node *localcluster.Node) error {
	if err := r.killNode(node); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	duration, err := r.workload.WaitForNoLocks(ctx)
	r.logger.Info("no lock is left", "after", roundDuration(duration))
	r.report.LongestLockCleanup = max(r.report.LongestLockCleanup, duration)
	return err
}

// signalInCommit makes a gateway send signal to itself before or after one of the messages of a commit.
func (r *runner) signalInCommit(ctx context.Context, node *localcluster.Node, signal syscall.Signal) error {
	trigger := faultinject.Trigger{
		ID: r.random.Uint64() | 1, Signal: signal, IsAfterSend: drawElement(r, false, true),
		Step: drawElement(r, faultinject.StepPrewrite, faultinject.StepCommit, faultinject.StepResolve),
	}
	r.logger.Info("arming a trigger", "step", trigger.Step, "is_after_send", trigger.IsAfterSend)
	if err := r.setFaults(node, faultinject.Faults{Trigger: trigger}); err != nil {
		return err
	}
	return r.waitUntil(ctx, "the trigger fires", func(context.Context) error {
		if !faultinject.HasTriggered(node.GetFaultPath()) {
			return errors.New("the gateway has sent no such message")
		}
		return nil
	})
}

func (r *runner) killInCommit(ctx context.Context, node *localcluster.Node) error {
	r.mayBeDown[node] = true
	if err := r.signalInCommit(ctx, node, syscall.SIGKILL); err != nil {
		return err
	}
	return r.killGateway(ctx, node)
}

func (r *runner) pauseInCommit(ctx context.Context, node *localcluster.Node) error {
	if err := r.signalInCommit(ctx, node, syscall.SIGSTOP); err != nil {
		return err
	}
	return r.holdFault(ctx)
}

// jumpClock moves a meta node's clock by less than a lock's TTL, by more, or by more than the retention.
func (r *runner) jumpClock(ctx context.Context, node *localcluster.Node) error {
	jump := drawElement(r, time.Second, 10*time.Second, time.Hour)
	jump = drawElement(r, jump, -jump)
	r.logger.Info("moving the clock", "jump", jump)
	r.clockOffsets[node] += jump
	return r.holdFaults(ctx, node, faultinject.Faults{})
}

func (r *runner) killAll(context.Context) error {
	if err := r.checkProcesses(); err != nil {
		return err
	}
	for _, node := range r.cluster.Nodes {
		r.mayBeDown[node] = true
	}
	return r.cluster.Stop()
}

// drawOthers returns the nodes other than node, in random order.
func (r *runner) drawOthers(node *localcluster.Node) []*localcluster.Node {
	others := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(other *localcluster.Node) bool { return other == node })
	r.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}
