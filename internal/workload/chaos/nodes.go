package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"tessel/internal/faultinject"
	"tessel/internal/localcluster"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// readyMessage is part of the line that every role logs once it has joined the cluster.
const readyMessage = " is ready"

var errViolated = errors.New("the history has a violation")

// selector chooses the target of a fault.
type selector func(*runner, context.Context) (*localcluster.Node, error)

func (r *runner) listNodes(role localcluster.Role) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node *localcluster.Node) bool { return node.Role != role })
}

func drawElement[T any](r *runner, elements ...T) T { return elements[r.random.IntN(len(elements))] }

func (r *runner) drawDuration(low, high time.Duration) time.Duration {
	return (low + time.Duration(r.random.Int64N(int64(high-low)+1))).Round(time.Millisecond)
}

func selectRole(role localcluster.Role) selector {
	return func(r *runner, _ context.Context) (*localcluster.Node, error) {
		return drawElement(r, r.listNodes(role)...), nil
	}
}

func (r *runner) newTransportClient() (*transport.Client, error) {
	secrets, err := r.cluster.LoadCredentials()
	if err != nil {
		return nil, err
	}
	return transport.NewClient(server.SecureNetwork(transport.TCP{}, secrets, r.logger)), nil
}

func (r *runner) findMetaLeader(ctx context.Context) (leader *localcluster.Node, err error) {
	client, err := r.newTransportClient()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	err = r.waitUntil(ctx, "a meta node leads", func(ctx context.Context) (err error) {
		for _, leader = range r.listNodes(localcluster.RoleMeta) {
			callCtx, cancel := context.WithTimeout(ctx, pollInterval)
			_, err = protocol.AwaitLeadership.Call(callCtx, client, leader.Address, &protocol.AwaitLeadershipRequest{})
			if cancel(); err == nil {
				break
			}
		}
		return err
	})
	return leader, err
}

// markTarget logs the target, and leaves the clients of a gateway out of the stalls during the fault.
func (r *runner) markTarget(action string, node *localcluster.Node, attributes ...any) {
	r.logger.Info(action, append([]any{"node", node.Name}, attributes...)...)
	if index := slices.Index(r.listNodes(localcluster.RoleGateway), node); index >= 0 {
		r.stalls.excludeGateway(index)
	}
}

func (r *runner) setFaults(node *localcluster.Node, faults faultinject.Faults) error {
	faults.ClockOffset = r.clockOffsets[node]
	return faults.Save(node.GetFaultPath())
}

func (r *runner) killNode(node *localcluster.Node) error {
	if err := r.checkProcesses(); err != nil {
		return err
	}
	r.mayBeDown[node] = true
	return node.Kill()
}

func (r *runner) resumeOrStart(node *localcluster.Node) error {
	if isRunning, err := node.IsRunning(); err != nil || isRunning {
		return errors.Join(err, node.Signal(syscall.SIGCONT))
	}
	info, err := os.Stat(node.GetLogPath())
	if err != nil {
		return err
	}
	r.logOffsets[node] = info.Size()
	return r.cluster.Restart(r.options.Executable, node.Name)
}

// checkProcesses fails if a node has exited without a cause.
func (r *runner) checkProcesses() error {
	for _, node := range r.cluster.Nodes {
		if isRunning, err := node.IsRunning(); err != nil {
			return err
		} else if !isRunning && !r.mayBeDown[node] {
			return fmt.Errorf("%s exited by itself; see %s", node.Name, node.GetLogPath())
		}
	}
	return nil
}

// sleep waits for duration, but fails as soon as the run has failed.
func (r *runner) sleep(ctx context.Context, duration time.Duration) error {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		if !timeutil.Sleep(ctx, min(pollInterval, time.Until(endTime))) {
			return ctx.Err()
		}
		select {
		case <-r.workload.Violated():
			return errViolated
		default:
		}
		if err := r.checkProcesses(); err != nil {
			return err
		}
	}
	return nil
}

// holdFault lets the current fault act.
func (r *runner) holdFault(ctx context.Context) error {
	return r.sleep(ctx, r.drawDuration(minHoldTime, r.options.MaxHoldTime))
}

// waitUntil polls check until it returns nil, for at most recoveryTimeout.
func (r *runner) waitUntil(ctx context.Context, description string, check func(context.Context) error) error {
	checkCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var lastErr error
	for {
		err := check(checkCtx)
		if err == nil {
			return nil
		} else if checkCtx.Err() != nil {
			return fmt.Errorf("timed out after %s waiting until %s: %w", recoveryTimeout, description, errors.Join(lastErr, checkCtx.Err()))
		}
		lastErr = err
		if err := r.sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (r *runner) waitForRecovery(ctx context.Context) error {
	if err := r.waitUntil(ctx, "every client is answered", func(context.Context) error { return r.stalls.checkAllAnswered() }); err != nil {
		return err
	}
	if err := r.waitUntil(ctx, "the restarted nodes are ready", func(context.Context) error { return r.checkNodesReady() }); err != nil {
		return err
	}
	return r.waitUntil(ctx, "no replica is on a lost node", r.checkReplicasLive)
}

func (r *runner) checkNodesReady() error {
	for node, offset := range r.logOffsets {
		content, err := os.ReadFile(node.GetLogPath())
		if err != nil {
			return err
		}
		if !bytes.Contains(content[offset:], []byte(readyMessage)) {
			return fmt.Errorf("%s has not logged %q", node.Name, readyMessage)
		}
		delete(r.logOffsets, node)
	}
	return nil
}

// checkReplicasLive relies on tessel.nodes to list a node that has lost its disk for as long as it has replicas.
func (r *runner) checkReplicasLive(ctx context.Context) error {
	return r.withConnection(ctx, func(conn *pgx.Conn) error {
		var nodeCount, liveCount int
		err := conn.QueryRow(ctx, "SELECT count(*), count(*) FILTER (WHERE is_live) FROM tessel.nodes WHERE role <> 'gateway'").Scan(&nodeCount, &liveCount)
		if expected := r.cluster.Options.StoreCount + r.cluster.Options.MetaCount; err == nil && (nodeCount != expected || liveCount != expected) {
			return fmt.Errorf("tessel.nodes lists %d stores and meta nodes, %d of them live, expected %d", nodeCount, liveCount, expected)
		}
		return err
	})
}

func (r *runner) withConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(ctx, r.cluster.GetSQLURLs()[0])
	if err != nil {
		return err
	}
	return errors.Join(use(conn), conn.Close(ctx))
}
