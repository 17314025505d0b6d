// Package invariants turns on the assertions that cost too much for production.
//
//	if invariants.Enabled {
//		r.checkInvariantsLocked()
//	}
//
// The build tag invariants sets Enabled, and so does the race detector. Otherwise the compiler removes such code.
package invariants

import "fmt"

// Assert panics with the formatted message unless isTrue.
func Assert(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		panic("invariant violated: " + fmt.Sprintf(format, arguments...))
	}
}
