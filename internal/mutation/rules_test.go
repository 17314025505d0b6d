package mutation

var mutations = []mutation{
	{
		"schema change does not raise the catalog watermark", "txn/lone_commit.go",
		"afterPrewrite != nil {", "false {", "integration/ddl",
	},
	{
		"follower does not wait for the read index", "replication/readindex/wait.go",
		"case isConfirmed && w.index <= replica.AppliedIndex:", "case isConfirmed:", "replication",
	},
	{
		"barrier ignores entries in flight", "replication/readindex/state.go",
		"return max(knownIndex, s.lastOrderedIndex)", "return knownIndex", "replication",
	},
	{
		"barrier does not raise max_read_ts", "replication/readindex/state.go",
		"s.maxReadTS = max(s.maxReadTS, readTS)", "", "replication",
	},
	{
		"leader confirms itself without a quorum", "replication/readindex/wait.go",
		"w.index != 0 && replica.Voters.IsQuorum(w.confirmations)", "w.index != 0", "replication",
	},
	{
		"comparison of logs ignores a longer log", "replication/readindex/wait.go",
		"max(w.ownLastIndex, answer.LastIndex)", "w.ownLastIndex", "replication",
	},
	{
		"comparison of logs trusts an old disk", "replication/barrier_without_leader.go",
		"!r.recovery.MayVoteFor(r.log.GetLastPosition()) {", "false {", "replication",
	},
	{
		"comparison of logs serves outcome look-ups", "replication/readindex/wait.go",
		"s.dataSafeTS = max(s.dataSafeTS, readTS)", "s.safeTS = max(s.safeTS, readTS)", "replication",
	},
	{
		"comparison of logs survives a merge", "replication/readindex/state.go",
		"s.dataSafeTS = 0", "", "replication",
	},
	{
		"comparison of logs ignores the replica's own log", "replication/readindex/wait.go",
		"case isCompared && w.comparedIndex <= replica.AppliedIndex:", "case isCompared:", "replication WithoutItsLeader",
	},
	{
		"follower commits an entry that the other has not synced", "replication/readindex/wait.go",
		"!answer.IsSynced || ", "", "replication FollowersCommit",
	},
	{
		"follower commits an entry that it has not synced", "replication/barrier_probe.go",
		"probe.ownLog.isSynced && ", "", "replication FollowersCommit",
	},
	{
		"follower commits with a peer that it has fenced", "replication/barrier_probe.go",
		" && probe.peer.mayAcknowledge()", "", "replication FollowersCommit",
	},
	{
		"follower reports a synced entry to a peer that it has fenced", "replication/barrier_probe.go",
		" || !sender.peer.mayAcknowledge()", "", "replication FollowersCommit",
	},
	{
		"frozen region serves rows without a barrier of the left one", "replication/barrier_frozen.go",
		"left.Err == nil && ", "", "replication FrozenRegionServes",
	},
	{
		"frozen region serves rows after its merge was aborted", "replication/barrier_frozen.go",
		"left.Replica.isMerging(read.Region)", "true", "replication FrozenRegionServes",
	},
	{
		"term stamp survives a new term", "replication/worker.go",
		"r.host.termStamps.invalidate(r.regionID)", "", "replication",
	},
	{
		"replica confirms an old term", "replication/barrier_probe.go",
		" || r.term > term:", ":", "replication",
	},
	{
		"no epoch check after the barrier", "replication/capture.go",
		"protocol.Epoch(read.Region.Epoch)", "protocol.Epoch(r.state.Region.Epoch)", "replication",
	},
	{
		"no epoch check at apply", "replication/apply.go",
		"protocol.Epoch(input.ReadUvarint())", "protocol.Epoch(max(input.ReadUvarint(), a.replica.state.Region.Epoch))", "replication",
	},
	{
		"no max_read_ts refresh after a term or epoch change", "replication/readindex/state.go",
		"s.isLowerBoundValid = false", "", "replication",
	},
	{
		"merge keeps the higher safe_ts", "replication/readindex/state.go",
		"min(s.safeTS, right.safeTS)", "max(s.safeTS, right.safeTS)", "replication",
	},
	{
		"no fsync of the Raft log", "replication/log_writer.go",
		"commitBatch(batch, pebble.Sync)", "commitBatch(batch, pebble.NoSync)", "simulation",
	},
	{
		"commit ignores max_read_ts", "mvcc/machine.go",
		"max(protocol.Timestamp(operation.Commit.GetCommitTs()), minCommitTS)",
		"protocol.Timestamp(operation.Commit.GetCommitTs())", "txn PendingOutcome",
	},
	{
		"commit ignores max_commit_ts", "mvcc/outcome.go",
		"commit.GetMaxCommitTs() != 0 &&", "false &&", "txn",
	},
	{
		"a split or a merge forgets the inline locks", "mvcc/inline_locks.go",
		"range r.inlineGroups {", "range r.inlineGroups[:0] {", "mvcc",
	},
	{
		"a snapshot forgets the inline locks", "replication/snapshot_install.go",
		"header.Applied.MachineState", "nil", "replication",
	},
	{
		"a prewrite overlooks the increments resolved earlier in its batch", "mvcc/prewrite.go",
		"unchecked.Len() > 0", "false", "mvcc",
	},
	{
		"commit without the primary lock", "mvcc/outcome.go",
		"if primary == nil {\n\t\t\treturn recorded.Close(0)", "if false {\n\t\t\treturn recorded.Close(0)", "mvcc",
	},
	{
		"no write conflict check", "mvcc/version_check.go",
		"case commitTS > cmp.Or(mutation.ReadTS, c.group.StartTS):", "case false && commitTS > cmp.Or(mutation.ReadTS, c.group.StartTS):", "simulation",
	},
	{
		"lock resolver rolls back without asking the primary", "store/lock_resolver.go",
		"s.outcomes.Decide(decideCtx, transactions.List, currentTS)",
		"slices.Repeat([]mvcc.Outcome{{Status: mvcc.StatusRolledBack}}, len(transactions.List)), decideCtx.Err()", "store",
	},
	{
		"reader skips committed locks", "store/read.go",
		"result.outcomes = known", "clear(known)", "simulation",
	},
	{
		"outcome look-up passes no barrier", "store/read_handlers.go",
		"len(undecided) > 0", "false", "txn PendingOutcome",
	},
	{
		"read below the GC safe point", "store/history.go",
		"v.read.Attributes.GetHistory().Contains(readTS)", "true", "store",
	},
	{
		"GC deletes a version of a named snapshot", "mvcc/garbage.go",
		"isShadowed && history.HasSnapshotIn(commitTS, newerCommitTS)", "false && history.HasSnapshotIn(commitTS, newerCommitTS)", "mvcc",
	},
	{
		"GC deletes a dropped table of a named snapshot", "meta/gc.go",
		" && !s.isInSnapshot(drop)", "", "integration/timetravel NamedSnapshot",
	},
	{
		"GC uncovers a deleted row of a named snapshot", "mvcc/garbage.go",
		"deletions = deletions[:0] // They hide", "// They hide", "mvcc",
	},
	{
		"reader skips a lock whose outcome was collected", "store/read.go",
		"if outcome.Status == mvcc.StatusBelowSafePoint {", "if false {", "store",
	},
	{
		"commit timestamp is taken before the prewrite", "txn/commit/decision_sender.go",
		"CommitTs: uint64(oracleCommitTS),", "CommitTs: uint64(min(oracleCommitTS, c.StartTS+1)),", "simulation",
	},
	{
		"a pending staged version is cached", "mvcc/version_check.go",
		"isDeletion(stored), storedVersion{}", "isDeletion(stored), checkedVersion", "mvcc RolledBackChange",
	},
	{
		"unknown outcome is reported as a failure", "txn/commit/committer.go",
		"keys.Span{}, &UnknownOutcomeError{Cause: commitErr}", "keys.Span{}, &KeyFailure{Status: mvcc.StatusRolledBack}", "txn",
	},
	{
		"retry overlaps delivered ranges", "sql/distributor/gather.go",
		"group = answers[0].getUnreadGroup()", "group.Round = nil", "sql/distributor",
	},
	{
		"ordered pages are delivered as they arrive", "sql/distributor/ordered.go",
		"if !g.pending.overlaps(preceding) {", "if !g.pending.overlaps(preceding) || true {", "sql/distributor",
	},
	{
		"oracle does not confirm its term", "meta/timestamps.go",
		"err = s.confirmTerm(ctx)", "", "meta",
	},
	{
		"new oracle ignores the previous reservation", "meta/oracle/oracle.go",
		"next: previousLimit, limit: previousLimit,", "", "meta/oracle",
	},
	{
		"requests to the oracle share a microsecond", "meta/oracle/oracle.go",
		"first = protocol.NewReadTimestamp((first - 1).Time()) + 1", "", "meta/oracle",
	},
	{
		"commit does not check the estimate of the time", "sql/session/clock.go",
		"c.estimate != nil && !meta.ConfirmsEstimate", "false && !meta.ConfirmsEstimate", "integration/timetravel",
	},
	{
		"estimate of the time survives a step of the clock", "metaclient/clock.go",
		"c.timestamps.clock.Load().steadyTS <= estimate.basisTS && ", "", "metaclient",
	},
	{
		"old disk is accepted", "meta/state_nodes.go",
		"request.DiskCounter < known.GetDiskCounter()", "false", "testcluster",
	},
	{
		"restarted replica skips an unreachable voter", "replication/recovery/rule.go",
		"b.isIncomplete || report == nil", "b.isIncomplete || report == nil && input.IsLive(node)", "replication",
	},
	{
		"a fence exempts its peer beside an unknown voter", "replication/recovery/exemption.go",
		"len(nodes) > 0 &&", "false &&", "replication FencedBothVoters",
	},
	{
		"followers do not sync the timestamps of their entries", "replication/inbox.go",
		"protocol.Timestamp(batch.HighestTimestamp)", "0", "replication SyncTimestampOfProposal",
	},
	{
		"a store's heartbeat omits its highest timestamp", "membership/member.go",
		"knownLimit = max(knownLimit, uint64((*getHighestTimestamp)()))", "_ = getHighestTimestamp", "integration/recovery RandomFaultsBesideOldMetaDisks",
	},
	{
		"halted replica votes before its region resumes", "replication/recovery/rule.go",
		"r.getNewestRegion(input).Epoch < r.state.ResumeEpoch", "false", "replication/recovery",
	},
	{
		"a resumed region serves a snapshot from before its loss", "store/history.go",
		"region.MayHaveLostWritesAt(readTS)", "false", "integration/recovery TestSnapshotFromBeforeLoss",
	},
	{
		"a table with a lost outcome is not marked", "store/agent/locked_tables.go",
		"lostSpans.Contains(keys.PointSpan(holder.PrimaryKey))", "lostSpans.IsEmpty() && holder.StartTS == 0", "integration/recovery LostOutcome",
	},
	{
		"a superseded command resumes a region", "replication/resumption.go",
		"summary.ResumeEpoch != resumeEpoch", "false", "replication",
	},
	{
		"a store that has not reported rejoins", "meta/abandonment.go",
		"if isUnreported ||", "if isUnreported && false ||", "integration/isolation HasNotReported",
	},
	{
		"snapshot ends a recovery", "replication/snapshot_install.go",
		"replica.recovery = predecessor.recovery", "replica.recovery = nil", "replication",
	},
	{
		"a stopped replica's successor uses a prefetched report", "replication/recovery/rule.go",
		"!r.hasPredecessor && ", "", "replication",
	},
	{
		"every region counts as newer than the process", "replication/recovery/disk.go",
		"return uint64(regionID) < d.GetLostRegionIDLimit()", "return false", "replication",
	},
	{
		"duplicate prewrite of an increment locks again", "mvcc/version_check.go",
		"return findIncrementVersion(iterator, c.group.StartTS)", "return Result{}, nil", "mvcc ResentIncrements",
	},
	{
		"late increment is added only to the newest version", "mvcc/increment.go",
		"versions[0].stored == nil || versions[0].commitTS > commitTS {", "versions[0].stored == nil {", "simulation",
	},
	{
		"overflow check ignores the pending increments", "mvcc/version_check.go",
		"sum = c.locks.sumPendingDeltas(increment.Key)", "", "simulation",
	},
	{
		"segments survive the loss of their range", "segment/journal.go",
		"t.dropSpan(span, changes.StagingCommit)", "_ = t", "scan",
	},
	{
		"stored segments survive the loss of their range", "segment/journal.go",
		"record = appendInvalidSpan(record, span)", "_ = span", "scan",
	},
	{
		"segment checkpoint deletes unobserved journal records", "segment/checkpoint.go",
		"endSequence, _ := s.journal.getBounds()", "_, endSequence := s.journal.getBounds()", "scan",
	},
	{
		"segments are stored during an unjournaled batch", "segment/checkpoint.go",
		"t.firstSequence > endSequence", "t.firstSequence > endSequence && false", "scan",
	},
	{
		"a new delta restores the deleted rows of its base", "segment/merge.go",
		"plan.baseRows.Subtract(s.deleted)", "_ = s.deleted", "scan",
	},
	{
		"a version does not override the row of a delta", "segment/key_finder.go",
		"err == nil && s.delta.rowCount > 0", "err == nil && s.delta.rowCount < 0", "scan",
	},
	{
		"a restart forgets the deleted rows of a base", "segment/description.go",
		"s.deleted = addRow(s.deleted, row, kernel.CountGroups(s.base.rowCount))", "_ = kernel.CountGroups(row)", "scan",
	},
	{
		"a cached result ignores the overlay", "segment/result_cache.go",
		"if word != 0 {", "if word != 0 && false {", "scan",
	},
	{
		"a cached result ignores the deleted rows", "segment/result_cache.go",
		"l.endRow, deletedCount}", "l.endRow, min(deletedCount, 0)}", "scan EachMergedDeletion",
	},
	{
		"a cached result ignores a bound that cuts its layer", "segment/bounds.go",
		"includesAll && !bounds.hasNulls", "includesAll || !bounds.hasNulls", "scan",
	},
	{
		"a rounded bound is looser than the exact one", "segment/bounds.go",
		"offset+min(step-1, width-offset)", "offset", "scan CachedResults",
	},
	{
		"a top-N defers rows that tie with its threshold for good", "exec/ranking.go",
		"key.Compare(value, threshold) <= 0", "key.Compare(value, threshold) < 0", "integration/queries TopNReads",
	},
	{
		"a cached result ignores the parameters", "expr/bindings.go",
		"reduced.Parameters = parameters", "_ = parameters", "integration/queries ResultCache",
	},
	{
		"a filter hides a damaged block", "scan/segments.go",
		"cmp.Or(s.blocks.reader.Err(), err)", "cmp.Or(err)", "scan",
	},
	{
		"a table lock does not wait for the commits in flight", "sql/tablelock/holder.go",
		"m.waitForCheckedCommits(ctx)", "m.meta.GetTimestamp(ctx)", "integration/ddl CheckedCommit",
	},
	{
		"a change ignores the locks of the tables that it has written", "sql/session/commit_change.go",
		"err != nil || len(writtenTables) == 0", "err != nil || len(writtenTables) >= 0", "integration/ddl HasWrittenALockedTable",
	},
	{
		"a commit ignores the tables that it has only read", "sql/session/commit.go",
		", Reads: t.tableReads,", ",", "integration/ddl OnlyReadsItsTable",
	},
	{
		"a copy before the lock of its source is not checked", "sql/tablelock/early_reads.go",
		"if err == nil && isWritten {", "if err == nil && isWritten && false {", "integration/ddl CopyBeforeTheLock",
	},
	{
		"index backfill commits above its snapshot", "txn/row_set.go",
		"{StagingId: id}, readTS, run)", "{StagingId: id}, max(readTS, t.ReadTS()), run)", "integration/ddl DeletedAfterItsSnapshot",
	},
	{
		"a staged file is durable before its staging", "mvcc/staging_file.go",
		"err = m.region.writeStagings(batch, m.getStagings())", "", "mvcc StagedFile",
	},
	{
		"a check from before a staged file still counts", "mvcc/staging_file.go",
		"m.region.recentWrites.forgetThrough(m.index)", "", "mvcc StagedFile",
	},
	{
		"a check from before the end of a staging still counts", "mvcc/staging_commands.go",
		"m.region.recentWrites.forgetThrough(m.index)", "", "mvcc EndOfAStaging",
	},
	{
		"lost outputs of an exchange are not produced again", "sql/distributor/exchange.go",
		"return o.reproduce(ctx, &lost)", "return nil", "integration/queries Exchange|Outputs",
	},
	{
		"lost outputs stay among the sources of a task", "sql/distributor/exchange.go",
		"delete(o.shares, id)", "s.spans, s.tasks = nil, nil", "integration/queries Exchange|Outputs",
	},
	{
		"volatile rows of an exchange are produced again", "exec/stage.go",
		"request.IsRepeatable = gather.IsRepeatable(input.partitioning.Keys...)", "request.IsRepeatable = true", "integration/queries Exchange|Outputs",
	},
	{
		"a NULL-extended column counts as the partitioning key", "plan/distribute.go",
		"if join.Kind == InnerJoin || join.Kind == RightJoin {", "if join.Kind.HasRightColumns() {", "exec",
	},
	{
		"a key filter drops the unmatched rows of an outer join", "plan/key_flow.go",
		"if join.Kind.NeedsRightRows() {", "if true {", "exec",
	},
}
