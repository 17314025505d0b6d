package archive

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"time"

	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
)

// probeDelay is the duration of a system call after which a probe tells a slow mount from one that hangs.
const probeDelay = time.Second

var errUnresponsive = errors.New("the mount does not respond")

// unresponsiveDirectories has each directory whose probe has timed out, until that returns. Calls to it fail without blocking another thread.
var unresponsiveDirectories sync.Map

// responsiveDirectory is a directory whose calls return when their context ends. A system call on a hard mount cannot be
// interrupted, so each runs on a goroutine that may outlast its caller.
type responsiveDirectory struct {
	directory directory
	// failsIfUnresponsive makes a call fail with errUnresponsive instead of waiting for the mount.
	failsIfUnresponsive bool
}

// getKey returns the key in unresponsiveDirectories. The file system tells the nodes of one process apart, if it can be compared.
func (d responsiveDirectory) getKey() directory {
	if !reflect.ValueOf(d.directory.fs).Comparable() {
		return directory{path: d.directory.path}
	}
	return d.directory
}

// callDirectory returns the result of call, unless ctx ends first or the mount is unresponsive.
func callDirectory[Result any](ctx context.Context, d responsiveDirectory, call func() (Result, error)) (_ Result, err error) {
	var result, zero Result
	var callErr error
	if _, isUnresponsive := unresponsiveDirectories.Load(d.getKey()); isUnresponsive && d.failsIfUnresponsive {
		return zero, errUnresponsive
	}
	finished, timedOut := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		callErr = syncutil.RunRecovering(func() (err error) {
			result, err = call()
			return err
		})
	}()
	if d.failsIfUnresponsive {
		go d.probeUntil(finished, timedOut)
	}
	select {
	case <-finished:
		return result, callErr
	case <-timedOut:
		return zero, errUnresponsive
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// probeUntil reads the attributes of the directory after each probeDelay until finished is closed. It closes timedOut if that hangs too.
func (d responsiveDirectory) probeUntil(finished <-chan struct{}, timedOut chan<- struct{}) {
	for isResponsive := true; isResponsive; {
		select {
		case <-finished:
			return
		case <-time.After(probeDelay):
		}
		recorded := make(chan struct{})
		timer := time.AfterFunc(timeouts.BackupTakeoverDelay, func() {
			unresponsiveDirectories.Store(d.getKey(), nil)
			close(timedOut)
			close(recorded)
		})
		_, _ = d.directory.fs.Stat(d.directory.path) // An error is a response too.
		if isResponsive = timer.Stop(); !isResponsive {
			<-recorded
			unresponsiveDirectories.Delete(d.getKey())
		}
	}
}

func (d responsiveDirectory) run(ctx context.Context, call func() error) error {
	_, err := callDirectory(ctx, d, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (d responsiveDirectory) prepare(ctx context.Context) error {
	return d.run(ctx, d.directory.prepare)
}

func (d responsiveDirectory) hasFile(ctx context.Context, prefix, exceptName string) (bool, error) {
	return callDirectory(ctx, d, func() (bool, error) { return d.directory.hasFile(prefix, exceptName) })
}

func (d responsiveDirectory) write(ctx context.Context, name string, content []byte) error {
	return d.run(ctx, func() error { return d.directory.write(name, content) })
}

func (d responsiveDirectory) replace(ctx context.Context, name string, content []byte) error {
	return d.run(ctx, func() error { return d.directory.replace(name, content) })
}

func (d responsiveDirectory) list(ctx context.Context, directoryName, prefix string) ([]string, error) {
	return callDirectory(ctx, d, func() ([]string, error) { return d.directory.list(directoryName, prefix) })
}

func (d responsiveDirectory) remove(ctx context.Context, name string) error {
	return d.run(ctx, func() error { return d.directory.remove(name) })
}

func (d responsiveDirectory) read(ctx context.Context, name string) ([]byte, error) {
	return callDirectory(ctx, d, func() ([]byte, error) { return d.directory.read(name) })
}

func (d responsiveDirectory) getSize(ctx context.Context, name string) (int64, error) {
	return callDirectory(ctx, d, func() (int64, error) { return d.directory.getSize(name) })
}

func (responsiveDirectory) close() {}
