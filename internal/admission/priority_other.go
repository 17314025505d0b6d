//go:build !linux

package admission

import "errors"

// LowerThreadPriority fails: only Linux has a priority for each thread that Go can set without cgo.
func LowerThreadPriority(int) error { return errors.ErrUnsupported }
