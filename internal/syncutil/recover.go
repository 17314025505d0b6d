package syncutil

import (
	"fmt"
	"runtime/debug"
)

// RecoverError, when it is deferred, turns a panic into *err, so that a defect fails one query or job and not the node.
func RecoverError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
	}
}

// RunRecovering returns the error or the panic of run.
func RunRecovering(run func() error) (err error) {
	defer RecoverError(&err)
	return run()
}
