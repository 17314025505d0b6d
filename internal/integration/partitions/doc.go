// Package partitions tests partitioned tables beside other sessions, and their policies.
package partitions
