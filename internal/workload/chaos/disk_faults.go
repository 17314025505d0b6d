package chaos

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tessel/internal/faultinject"
	"tessel/internal/localcluster"
)

const (
	minSyncDelay, maxSyncDelay = 20 * time.Millisecond, 400 * time.Millisecond
	// lowSegmentMemoryLimit is below the size of the workload's segments.
	lowSegmentMemoryLimit = 256 << 10
	diskCopySuffix        = ".old"
	// maxQuorumHoldTime is below the 10 s after which a restarted replica stops waiting for an unreachable voter.
	maxQuorumHoldTime = 6 * time.Second
)

func (r *runner) slowDisk(ctx context.Context, node *localcluster.Node) error {
	delay := r.drawDuration(minSyncDelay, maxSyncDelay)
	r.logger.Info("delaying syncs", "delay", delay)
	return r.holdFaults(ctx, node, faultinject.Faults{SyncDelay: delay})
}

func (r *runner) stallDisk(ctx context.Context, node *localcluster.Node) error {
	return r.holdFaults(ctx, node, faultinject.Faults{IsDiskStalled: true})
}

// fillDisk allows the node to exit, because it can acknowledge nothing.
func (r *runner) fillDisk(ctx context.Context, node *localcluster.Node) error {
	r.mayBeDown[node] = true
	return r.holdFaults(ctx, node, faultinject.Faults{IsDiskFull: true})
}

func (r *runner) emptyDisk(_ context.Context, node *localcluster.Node) error {
	if err := r.killNode(node); err != nil {
		return err
	}
	return os.RemoveAll(node.DataDir)
}

// copyDisk saves the node's disk for restoreDisk.
func (r *runner) copyDisk(ctx context.Context, node *localcluster.Node) error {
	// The sleep lets the system calls of the paused process return.
	return errors.Join(node.Signal(syscall.SIGSTOP), r.sleep(ctx, pollInterval),
		os.CopyFS(node.DataDir+diskCopySuffix, os.DirFS(node.DataDir)), node.Signal(syscall.SIGCONT))
}

func (r *runner) restoreDisk(ctx context.Context, node *localcluster.Node) error {
	if err := r.emptyDisk(ctx, node); err != nil {
		return err
	}
	return os.Rename(node.DataDir+diskCopySuffix, node.DataDir)
}

// rollBackDisk restores a copy of the node's disk that is less than a heartbeat old, or much older.
func (r *runner) rollBackDisk(ctx context.Context, node *localcluster.Node) error {
	age := r.drawDuration(0, drawElement(r, 300*time.Millisecond, r.options.MaxHoldTime))
	r.logger.Info("copying the disk", "age", age)
	if err := errors.Join(r.copyDisk(ctx, node), r.sleep(ctx, age)); err != nil {
		return err
	}
	return r.restoreDisk(ctx, node)
}

// rollBackDiskInQuorum offers a majority that lacks acknowledged writes: node with an old disk, and
// a peer that was down during those writes. The only peer that has them is down until the healing.
func (r *runner) rollBackDiskInQuorum(ctx context.Context, node *localcluster.Node) error {
	peers := slices.DeleteFunc(r.drawOthers(node), func(peer *localcluster.Node) bool { return peer.Role != node.Role })
	lagging, current := peers[0], peers[1]
	r.logger.Info("copying the disk", "lagging", lagging.Name, "current", current.Name)
	if err := errors.Join(r.killNode(lagging), r.sleep(ctx, minHoldTime), r.copyDisk(ctx, node), r.holdFault(ctx)); err != nil {
		return err
	}
	if err := errors.Join(r.killNode(current), r.restoreDisk(ctx, node), r.resumeOrStart(node), r.resumeOrStart(lagging)); err != nil {
		return err
	}
	delete(r.mayBeDown, node)
	delete(r.mayBeDown, lagging)
	return r.sleep(ctx, r.drawDuration(minHoldTime, min(r.options.MaxHoldTime, maxQuorumHoldTime)))
}

// corruptSSTables restarts a store on corrupted files. It may exit, but must not answer from them.
// Afterwards its disk is replaced, as an operator would.
func (r *runner) corruptSSTables(ctx context.Context, node *localcluster.Node) error {
	if err := r.killNode(node); err != nil {
		return err
	}
	if err := r.corruptFiles(filepath.Join(node.DataDir, "store", "*.sst")); err != nil {
		return err
	}
	if err := errors.Join(r.resumeOrStart(node), r.holdFault(ctx)); err != nil {
		return err
	}
	return r.emptyDisk(ctx, node)
}

// corruptSegments restarts a store with so little memory that it reads segments from files, and corrupts those.
func (r *runner) corruptSegments(ctx context.Context, node *localcluster.Node) error {
	err := errors.Join(r.killNode(node), r.setFaults(node, faultinject.Faults{SegmentMemoryLimit: lowSegmentMemoryLimit}), r.resumeOrStart(node))
	if err != nil {
		return err
	}
	delete(r.mayBeDown, node)
	result := errNotApplicable
	for endTime := time.Now().Add(r.options.MaxHoldTime); time.Now().Before(endTime); {
		if err := r.corruptFiles(filepath.Join(node.DataDir, "segments", "*.segment")); err == nil {
			result = nil
		} else if !errors.Is(err, errNotApplicable) {
			return err
		}
		if err := r.sleep(ctx, minHoldTime/2); err != nil {
			return err
		}
	}
	// The restart restores the memory limit.
	if err := r.killNode(node); err != nil {
		return err
	}
	return result
}

func (r *runner) corruptFiles(pattern string) error {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return fmt.Errorf("%w: no file matches %s", errNotApplicable, pattern)
	}
	for _, path := range paths {
		if err := r.flipBit(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// flipBit changes one bit near the middle of the file. At either end of an sstable, it would stop the store at its start.
func (r *runner) flipBit(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) < 2 {
		return err
	}
	content[len(content)/4+r.random.IntN(len(content)/2)] ^= 1 << r.random.IntN(8)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
