package fragment

import (
	"cmp"

	"tessel/internal/exec"
	"tessel/internal/scan"
	"tessel/internal/vector"
)

// addPartitions completes options if fragment scans a partitioned table.
func addPartitions(options *scan.Options, fragment *exec.Fragment) error {
	stored, hasDefault, rowLimit, err := fragment.ListPartitions()
	if stored == nil {
		return err
	}
	options.Partitions = &scan.PartitionOptions{Stored: stored, RowLimit: rowLimit}
	first := fragment.Scan().Partitions.FirstRows
	if first == nil {
		return nil
	}
	options.IsOrdered, options.IsReverse, options.RowCountHint = true, first.IsReverse, cmp.Or(options.RowCountHint, int(min(rowLimit, vector.BatchSize)))
	if first.IsByBound {
		if options.Partitions.ConsecutiveCount = len(stored); hasDefault {
			options.Partitions.ConsecutiveCount--
		}
	}
	return nil
}
