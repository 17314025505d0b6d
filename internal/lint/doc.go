// Package lint checks the structure of the repository. It has only tests.
//
// The table of layers in docs/architecture.md is the specification: each package must be in it, import
// nothing from a higher row, and open with a package comment.
package lint
