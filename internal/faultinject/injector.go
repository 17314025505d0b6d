package faultinject

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/server"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// pollInterval is how often the fault file is read, and how often a blocked operation looks at it.
const pollInterval = 20 * time.Millisecond

type injector struct {
	// ctx ends when the node has stopped, and releases the blocked operations.
	ctx    context.Context
	path   string
	faults atomic.Pointer[Faults]
	// firedTriggerID is the ID of the last trigger that fired.
	firedTriggerID atomic.Uint64
}

// RunNode calls run with a config whose network, file system and clock follow the fault file at path.
func RunNode(ctx context.Context, path string, config server.Config, run func(context.Context, server.Config) error) error {
	// The network and the disk must work after ctx has ended, for a graceful stop.
	injectorCtx, stopInjector := context.WithCancel(context.WithoutCancel(ctx))
	defer stopInjector()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	faulty := &injector{ctx: injectorCtx, path: path}
	if err := faulty.load(); err != nil {
		return err
	}
	config.WrapPeerNetwork = func(wrapped transport.Network) transport.Network { return network{wrapped, faulty} }
	config.FS = newFaultyFS(vfs.Default, faulty.injectDiskFault)
	config.GetClockOffset = func() time.Duration { return faulty.faults.Load().ClockOffset }
	config.SegmentMemoryLimit = faulty.faults.Load().SegmentMemoryLimit
	loadErrors := make(chan error)
	go func() {
		var err error
		for err == nil && timeutil.Sleep(injectorCtx, pollInterval) {
			err = faulty.load()
		}
		cancel()
		stopInjector()
		loadErrors <- err
	}()
	err := run(ctx, config)
	stopInjector()
	return errors.Join(err, <-loadErrors)
}

func (i *injector) load() error {
	faults, err := readFaults(i.path)
	if err == nil {
		i.faults.Store(faults)
	}
	return err
}
