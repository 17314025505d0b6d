package mutation

// partitionMutations break the rules for partitioned tables.
var partitionMutations = []mutation{
	{
		"a writer does not depend on its partitions", "sql/session/partitions.go",
		"t.writtenTables = append(t.writtenTables, table)", "t.writtenTables = append(t.writtenTables)", "integration/partitions Detached",
	},
	{
		"a new partition leaves the default one unlocked", "sql/session/ddl/partition.go",
		"return editTable(ctx, b.Editor, fallback, func(*schema.Table) {})", "return nil", "integration/partitions OpenWriterOfTheDefault",
	},
	{
		"bounds are validated on a snapshot before the lock", "sql/session/ddl/partition_bound.go",
		"transaction.TableLockTS > rows.GetStatementTS()", "false", "integration/partitions OpenWriterOfTheDefault",
	},
	{
		"a rebase adds an overlapping partition", "sql/catalog/rebase.go",
		" || onlyAdds && !current.canAddPartition(changed, base)", "", "integration/partitions NeverOverlap",
	},
	{
		"a holder writes partitions without their locks", "sql/session/table_locks.go",
		"t.snapshot.AddPartitions(targets)", "targets", "integration/partitions LockOnTheParent",
	},
	{
		"a policy drops by the database's clock alone", "sql/session/ddl/partition_maintenance.go",
		"types.TimestampFromTime(time.Now()), nil", "m.expiryTime, nil", "integration/partitions ClockThatIsAhead",
	},
	{
		"a jump of the clock counts toward the retention", "sql/session/ddl/partition_maintenance.go",
		"range clock.Gaps", "range clock.Gaps[:0]", "integration/partitions JumpOfAllClocks",
	},
	{
		"time without a partition counts toward the retention", "tablepartition/policy.go",
		"uint64(min(high, now) - low)", "uint64(max(high, now) - low)", "integration/partitions TowardTheRetention",
	},
	{
		"an early read of the parent does not cover a dropped partition", "sql/tablelock/early_reads.go",
		"all = append(all, added)", "_ = added", "integration/partitions BeforeADrop",
	},
}
