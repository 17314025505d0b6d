// Package mutation shows that the tests can fail: it breaks one safety rule at a time and requires
// that a test notices.
//
//	go test ./internal/mutation -mutate -v -timeout 1h
//
// A mutation replaces a piece of source text through the go command's -overlay flag, so it changes
// no file and is never part of a build. Without -mutate, the test only checks that each mutation
// still matches the source.
package mutation
