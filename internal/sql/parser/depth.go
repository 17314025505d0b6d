package parser

// #cgo LDFLAGS: -Wl,--wrap=check_stack_depth -Wl,--wrap=exprLocation
// #include <stdlib.h>
// #include "depth.h"
import "C"

import (
	"unsafe"

	"tessel/internal/sqlerror"
)

// MaxDepth limits the nested nodes and lists of a syntax tree. libpg_query overflows a 1 MB
// stack at about 5,000 levels. The length of a list (IN, VALUES, AND, OR) does not count.
const MaxDepth = C.MAX_TREE_DEPTH

// NewDepthError returns the error for a statement that exceeds MaxDepth.
func NewDepthError() error {
	return sqlerror.New(sqlerror.StatementTooComplex, "statement is nested more than %d levels deep", MaxDepth)
}

// checkDepth rejects sql if its syntax tree is deeper than MaxDepth. It ignores syntax errors.
func checkDepth(sql string) error {
	if len(sql) <= MaxDepth/2 {
		return nil
	}
	text := C.CString(sql)
	defer C.free(unsafe.Pointer(text))
	if C.is_statement_too_deep(text) {
		return NewDepthError()
	}
	return nil
}
