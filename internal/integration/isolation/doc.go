// Package isolation tests transactions through SQL: snapshots, row locks, guards, reruns and sequences.
package isolation
