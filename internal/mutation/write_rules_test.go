package mutation

// writeMutations break the rules of batches, owners, decisions, row locks and guards.
var writeMutations = []mutation{
	{
		"an unwritten increment is added to a checked version that includes it", "mvcc/machine.go",
		"m.hasUncachedIncrement && command", "false && command", "mvcc",
	},
	{
		"a lock of an excluded member takes effect", "mvcc/decision.go",
		"if o.Excluded.Contains(member) {", "if false {", "mvcc Member",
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
		"a combined increment includes excluded members", "mvcc/decision.go",
		"lock.Parts == nil || o.Decisions == \"\" && o.Excluded == \"\"", "lock.Parts == nil || o.Decisions == \"\"", "mvcc Member",
	},
	{
		"a combined increment commits whole with its first member", "mvcc/decision.go",
		"lock.Parts == nil || o.Decisions == \"\" && o.Excluded == \"\"", "lock.Parts == nil || o.Excluded == \"\"", "mvcc Decision",
	},
	{
		"a rollback drops the committed members of a batch", "mvcc/decision.go",
		"Outcome{Status: StatusRolledBack, Decisions: o.Decisions}", "Outcome{Status: StatusRolledBack}", "mvcc Decision",
	},
	{
		"an open outcome releases the locks of undecided members", "mvcc/outcome.go",
		"m.addRemainder(group, outcome.selectUndecided(group))", "m.addRemainder(group, MutationList{})", "mvcc Decision",
	},
	{
		"a reader sees a lock group and its remainder", "mvcc/snapshot.go",
		"return run.group.isHidden", "return false", "mvcc Remainder",
	},
	{
		"an open record below the safe point counts as a rollback", "mvcc/outcome.go",
		"case recorded.HasCommit():", "case false:", "mvcc Decision",
	},
	{
		"a record is collected before its last decision", "mvcc/garbage.go",
		"decodeOutcomeRecord(value).getLastCommitTS()", "decodeTimestamp(value)", "mvcc Decision",
	},
	{
		"a cached open outcome is complete at every timestamp", "mvcc/decision.go",
		"o.CompleteThroughTS >= readTS", "o.CompleteThroughTS != 0", "txn/outcome",
	},
	{
		"a batch includes a member whose store has failed", "txn/batch/prewrite.go",
		"if result.Status != mvcc.StatusOK {", "if false {", "txn",
	},
	{
		"a gateway calls a batch pending whose decision is in flight", "txn/outcome/progress.go",
		"done != nil && p.decisionTS <= readTS", "done != nil && p.decisionTS < readTS", "txn/outcome",
	},
	{
		"a retry reuses the start_ts of a failed attempt", "txn/commit.go",
		"a.isStartTSUsed = true; outcome", "a.isStartTSUsed = false; outcome", "txn RetryOfARolledBack",
	},
	{
		"a batch commits a member that has failed its check", "txn/batch/batch.go",
		"candidate.err = candidate.BeforeCommit(ctx, oracleCommitTS)", "_ = candidate.BeforeCommit(ctx, oracleCommitTS)", "txn FailingMembers",
	},
	{
		"an outcome record omits the excluded members", "mvcc/decision.go",
		"[]byte(o.Excluded)), o.Decisions...)", "nil), o.Decisions...)", "mvcc Member",
	},
	{
		"a key whose region is slow counts as locked", "txn/batch/prewrite.go",
		"!answered.isSettled[index] && !pendingIndexes[index]", "!answered.isSettled[index]", "txn SlowRegion",
	},
	{
		"a failed owner counts as an acknowledgement", "txn/link/prewrite.go",
		"&protocol.PrewriteResult{Status: mvcc.StatusUnavailable}", "&protocol.PrewriteResult{Status: mvcc.StatusOK}", "txn/link",
	},
	{
		"a decision stays below a read that its gateway has answered", "txn/outcome/progress.go",
		"max(oracleCommitTS, p.maxReadTS+1)", "oracleCommitTS", "txn/outcome",
	},
	{
		"a gateway calls an unknown outcome pending", "txn/outcome/progress.go",
		"readTS}), !p.isFinished", "readTS}), true", "txn/outcome",
	},
	{
		"a row lock does not refuse a pipelined write", "store/rowlock/admission.go",
		"case held.refuses(mutation.Kind):", "case false:", "store/rowlock",
	},
	{
		"a guard counts the pending credits", "mvcc/increment.go",
		"[][]rowcodec.Delta{total.positive, total.negative}", "[][]rowcodec.Delta{append(total.positive, total.negative...)}", "mvcc Guard",
	},
	{
		"an insert ignores an existing row", "mvcc/version_check.go",
		"case mutation.MustNotExist && !isDeleted:", "case false:", "mvcc Member",
	},
	{
		"a lock without effect counts as a change", "mvcc/decision.go",
		" && lock.Kind != KindLock {", " {", "mvcc Member",
	},
	{
		"a deferred row stays in the store's page", "mvcc/deferred_rows.go",
		"append(patches, Patch{Key: locks[0].Key, IsDeleted: true})", "patches", "mvcc Deferred",
	},
	{
		"a page has the deferred rows of spans that it does not cover", "mvcc/deferred_rows.go",
		"if spans.ContainsKey(entry.Key) {", "if spans.ContainsKey(entry.Key) || true {", "mvcc Deferred",
	},
	{
		"a deferred insert hides an earlier row", "mvcc/deferred_rows.go",
		" || first.ReadTS > v.ReadTS", "", "mvcc Deferred",
	},
}
