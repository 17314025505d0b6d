// Package memory tests the memory limits of queries, sessions and messages.
package memory
