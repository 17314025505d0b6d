package mutation

var mutations = []mutation{
	{
		"a pipeline at a spare timestamp trusts its catalog", "sql/catalog/catalog.go",
		" && freshness.watch.IsConfirmed() {", " {", "gateway WriteOnly|Revocation",
	},
	{
		"schema change does not raise the catalog watermark", "sql/catalog/change.go",
		"return c.raiseWatermark(ctx)", "return nil", "gateway",
	},
	{
		"schema change does not wait for the commits in flight", "sql/catalog/table_locks.go",
		"} else if !hasLocks {", "} else if !hasLocks || true {", "gateway",
	},
	{
		"locked rows are read under an old schema", "sql/session/snapshot.go",
		"return s.transaction.checkCatalog(current)", "_ = current; return nil", "gateway",
	},
	{
		"writer ignores table locks", "sql/catalog/observation.go",
		"taken.lockedIDs[getSystemKeyID(key)] = true", "", "gateway",
	},
	{
		"migration ignores the writes since its read", "sql/catalog/change.go",
		"} else if isWritten {", "} else if isWritten && false {", "simulation",
	},
	{
		"follower does not wait for the read index", "replication/barrier.go",
		"case hasQuorum && w.index <= r.appliedIndex:", "case hasQuorum:", "replication",
	},
	{
		"barrier ignores entries in flight", "replication/barrier.go",
		"return max(r.commitIndex, r.reads.lastOrderedIndex)", "return r.appliedIndex", "replication",
	},
	{
		"barrier does not raise max_read_ts", "replication/barrier.go",
		"r.reads.maxReadTS = max(r.reads.maxReadTS, readTS)", "", "replication",
	},
	{
		"leader confirms itself without a quorum", "replication/barrier.go",
		"r.voters.isQuorum(w.confirmations)", "(r.isLeader() || r.voters.isQuorum(w.confirmations))", "replication",
	},
	{
		"comparison of logs ignores a longer log", "replication/barrier_comparison.go",
		"lastIndex != 0 && lastIndex <= r.appliedIndex", "lastIndex != 0", "replication",
	},
	{
		"comparison of logs trusts an old disk", "replication/barrier_comparison.go",
		"r.recovery != nil && !r.recovery.HasRegained(", "r.recovery.IsWaiting() && !r.recovery.HasRegained(", "replication",
	},
	{
		"comparison of logs serves outcome look-ups", "replication/barrier.go",
		"r.reads.dataSafeTS = max(r.reads.dataSafeTS, w.round.readTS)", "r.reads.safeTS = max(r.reads.safeTS, w.round.readTS)", "replication",
	},
	{
		"comparison of logs survives a merge", "replication/replica.go",
		"r.reads.dataSafeTS = 0", "", "replication",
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
		"protocol.Epoch(input.readUvarint())", "protocol.Epoch(max(input.readUvarint(), a.replica.state.Region.Epoch))", "replication",
	},
	{
		"no max_read_ts refresh after a term or epoch change", "replication/floor.go",
		"s.isFloorValid = false", "", "replication",
	},
	{
		"merge keeps the higher safe_ts", "replication/merge.go",
		"min(r.reads.safeTS, rightSafeTS)", "max(r.reads.safeTS, rightSafeTS)", "replication",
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
		"an unwritten increment is added to a checked version that includes it", "mvcc/machine.go",
		"m.hasUncachedIncrement && command", "false && command", "mvcc",
	},
	{
		"commit without the primary lock", "mvcc/outcome.go",
		"if primary == nil {\n\t\t\treturn Result{Status: StatusRolledBack}", "if false {\n\t\t\treturn Result{Status: StatusRolledBack}", "mvcc",
	},
	{
		"no write conflict check", "mvcc/version_check.go",
		"case commitTS > cmp.Or(mutation.ReadTS, c.group.StartTS):", "case false:", "simulation",
	},
	{
		"write is checked at its commit instead of its read", "txn/transaction.go", "return lock.readTS", "return protocol.MaxTimestamp", "gateway",
	},
	{
		"FOR UPDATE leaves nothing to verify", "sql/session/dml/buffer.go", "&& options.Mode == protocol.RowLockExclusive {", "&& false {", "gateway",
	},
	{
		"lock that replaces a lost one hides a write", "txn/row_lock_request.go", "if response.IsOverwritten {", "if false {", "gateway Lost",
	},
	{
		"lost shared lock passes", "txn/row_lock_request.go", " || row.IsOverwritten {", " {", "gateway Lost",
	},
	{
		"sweeper rolls back without asking the primary", "store/sweeper.go",
		"s.outcomes.Decide(decideCtx, transactions.list, currentTS)",
		"slices.Repeat([]mvcc.Outcome{{Status: mvcc.StatusRolledBack}}, len(transactions.list)), decideCtx.Err()", "store",
	},
	{
		"reader skips committed locks", "store/read.go",
		"if outcome.Status == mvcc.StatusCommitted {", "if false {", "simulation",
	},
	{
		"outcome look-up passes no barrier", "store/read_handlers.go",
		"readTS != 0 && len(undecided) > 0", "readTS != 0 && false", "txn PendingOutcome",
	},
	{
		"read below the GC safe point", "store/read.go",
		"!view.read.Attributes.GetHistory().Contains(request.ReadTS)", "false", "store",
	},
	{
		"GC deletes a version of a named snapshot", "mvcc/garbage.go",
		"isShadowed && history.HasSnapshotIn(commitTS, newerCommitTS)", "false && history.HasSnapshotIn(commitTS, newerCommitTS)", "mvcc",
	},
	{
		"GC uncovers a deleted row of a named snapshot", "mvcc/garbage.go",
		"deletions = deletions[:0] // They hide", "// They hide", "mvcc",
	},
	{
		"import commits without sealing its rows", "txn/staged_commit.go",
		"c.endStagings(ctx, t.stagingIDs, true)", "c.endStagings(ctx, t.stagingIDs, false)", "gateway Import",
	},
	{
		"reads of an own import keep an earlier barrier", "store/read.go",
		"max(barrierTS, protocol.Timestamp(request.StagingIDs[count-1]))", "max(barrierTS, 1)", "gateway Import",
	},
	{
		"segments miss the rows of a committed import", "mvcc/staging_commands.go",
		"append(changes.InvalidSpans, m.region.Span)", "append(changes.InvalidSpans)", "gateway Import",
	},
	{
		"GC forgets a rolled-back import whose rows stay", "mvcc/garbage.go",
		"isDeletion(stored) || stagings.isRolledBack(stored)", "isDeletion(stored)", "gateway Import",
	},
	{
		"GC forgets when an import has committed despite a named snapshot", "mvcc/staging_commands.go",
		"!history.HasSnapshotIn(protocol.Timestamp(entry.VersionTs), commitTS)", "!history.HasSnapshotIn(commitTS, commitTS)", "gateway Import",
	},
	{
		"GC deletes a dropped table of a named snapshot", "meta/gc.go",
		" && !s.isInSnapshot(drop)", "", "gateway",
	},
	{
		"reader skips a lock whose outcome was collected", "store/read.go",
		"if outcome.Status == mvcc.StatusBelowSafePoint {", "if false {", "store",
	},
	{
		"a lock of an excluded member takes effect", "mvcc/member.go",
		" && !members.Contains(m.Member), nil", ", nil", "mvcc Member",
	},
	{
		"an increment passes a committing sharer", "mvcc/increment.go",
		"if s.hasSharer && !isEmptyIncrement(encodedDeltas) {", "if false {", "txn",
	},
	{
		"a guard is not checked", "mvcc/increment.go",
		"} else if !rowcodec.SatisfiesGuards(extreme, deltas) {", "} else if extreme == nil {", "mvcc Guard",
	},
	{
		"a guard ignores the debits of its own batch", "mvcc/guard.go",
		"isAnyAdded, _ = true, pending.add(deltas)", "isAnyAdded = true", "mvcc",
	},
	{
		"a duplicate prewrite reports refused members as locked", "mvcc/guard.go",
		"if !locked.Contains(member) {", "if locked == \"\" {", "mvcc",
	},
	{
		"a combined increment includes excluded members", "mvcc/member.go",
		"if !members.Contains(member) {", "if member+1 > 0 {", "txn",
	},
	{
		"a batch includes a member whose store has not answered", "txn/batch/batch.go",
		"if result.Status != mvcc.StatusOK {", "if false {", "txn LateMember",
	},
	{
		"a gateway calls a batch pending whose commit is in flight", "txn/outcome/running.go",
		"if !progress.isCommitting.Load() || ", "if true || ", "txn Hints",
	},
	{
		"pending outcome is cached", "txn/outcome/cache.go",
		"if !outcome.IsDecided() {\n\t\treturn", "if false {\n\t\treturn", "simulation",
	},
	{
		"commit timestamp is taken before the prewrite", "txn/commit/committer.go",
		"CommitTs: uint64(oracleCommitTS),", "CommitTs: uint64(min(oracleCommitTS, c.StartTS+1)),", "simulation",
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
		"oracle does not confirm its term", "meta/oracle.go",
		"err = l.confirmTerm(ctx)", "", "meta",
	},
	{
		"new oracle ignores the previous reservation", "meta/oracle.go",
		"next: previousLimit, limit: previousLimit, anchor: previousLimit,", "", "meta",
	},
	{
		"old disk is accepted", "meta/state_nodes.go",
		"request.DiskCounter < known.GetDiskCounter()", "false", "testcluster",
	},
	{
		"restarted replica skips an unreachable voter", "replication/recovery/recovery.go",
		"isMissing := report == nil && !isGone", "isMissing := report == nil && state == Live", "replication",
	},
	{
		"a deposed leader ignores the term of a pre-vote", "replication/campaign.go",
		"request.GetTerm() > r.term+1 && r.isLeader()", "false", "replication",
	},
	{
		"snapshot ends a recovery", "replication/snapshot_install.go",
		"successorRecovery = predecessor.recovery;", "successorRecovery = nil;", "replication",
	},
	{
		"a stopped replica's successor uses the inventory", "replication/reports.go",
		" || r.recovery.NeedsFreshReports", "", "replication",
	},
	{
		"every region counts as newer than the lost writes", "replication/disk_proof.go",
		"return uint64(regionID) < d.state.LostRegionIdLimit", "return false", "replication",
	},
	{
		"the mirror is not compared with the disk", "replication/recovery/proof.go",
		" && stored.SyncCount >= mirror.SyncCount", "", "replication",
	},
	{
		"a restart with a proof ends a recovery", "replication/recovery/proof.go",
		"return unfinished\n", "return nil\n", "replication",
	},
	{
		"a fenced peer is heard", "replication/inbox.go",
		"if e.peer.liveness.IsFenced.Load() {", "if false {", "replication",
	},
	{
		"a replica of an earlier timeline passes barriers", "replication/barrier.go",
		" || r.mayHaveDivergedLocked():", ":", "replication",
	},
	{
		"a diverged replica acknowledges appends", "replication/inbox.go",
		"return !r.detectDivergenceLocked(message)", "return true", "replication",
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
		"t.dropSpan(span)", "_ = t", "scan",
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
		"index backfill commits above its snapshot", "sql/session/ddl/backfill.go",
		"transaction.MarkRead()", "", "gateway",
	},
	{
		"lost outputs of an exchange are not produced again", "sql/distributor/exchange.go",
		"return o.reproduce(ctx, &lost)", "return nil", "gateway",
	},
	{
		"lost outputs stay among the sources of a task", "sql/distributor/exchange.go",
		"delete(o.shares, id)", "s.spans, s.tasks = nil, nil", "gateway",
	},
	{
		"volatile rows of an exchange are produced again", "exec/stage.go",
		"request.IsRepeatable = gather.Inputs[0].IsRepeatable()", "request.IsRepeatable = true", "gateway",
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
