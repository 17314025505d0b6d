# Showing that the tests can fail

## Problem

Thousands of passing fault runs prove nothing if the checks cannot see a broken rule.

## Options

- Switches in the product, behind a build tag: every safety rule would carry a test-only branch. Not built.
- Patch files applied to a copy of the tree: they break when any neighboring line changes. Not built.
- A one-line text replacement, compiled through `go test -overlay`. Chosen. The ordinary test run checks that each replacement
  still matches exactly once, so the list cannot rot unnoticed.

## Result of the first run

23 of 27 mutations were caught at once. Two more ended in a panic, which the runner did not yet count. Two survived:

- **A commit without the primary lock.** Every test that lost the lock had also written a rollback record, which hides this rule.
  That was a gap, and now has its own test.
- **An unknown outcome reported as a failure** survived 32 simulation seeds, because the commit must apply and then both its response
  and the rollback must be lost. A deterministic test catches it.

| Broken rule | Caught by |
| --- | --- |
| new oracle ignores the previous reservation | `meta`: TestOracleStartsAboveLimitWithClockSetBack |
| oracle does not confirm its term | `meta`: TestLeaderWithoutQuorumIssuesNothing |
| commit without the primary lock | `mvcc`: TestCommitWithoutPrimaryLockRollsBack |
| follower does not wait for the read index | `replication`: TestNewLeaderWaitsForItsOwnTerm |
| merge keeps the higher safe_ts | `replication`: TestSafeTimestampIsInheritedMergedAndReset |
| no epoch check after the barrier | `replication`: TestSplitAfterBarrierRejectsCapture |
| no max_read_ts refresh after a term or epoch change | `replication`: TestCommitTimestampExceedsEarlierReads |
| replica confirms an old term | `replication`: TestDeposedLeaderAndItsMinorityServeNothing |
| leader confirms itself without a quorum | `replication`: TestDeposedLeaderAndItsMinorityServeNothing |
| barrier does not raise max_read_ts | `replication`: TestCommitTimestampExceedsEarlierReads |
| barrier ignores entries in flight | `replication`: TestNewLeaderWaitsForItsOwnTerm |
| no epoch check at apply | `replication`: an assertion at apply, in the package's tests |
| segments survive the loss of their range | `scan`: TestSegmentsAgreeWithRowStore |
| commit ignores max_read_ts | `simulation`: TestSimulation |
| no write conflict check | `simulation`: TestSimulation |
| commit timestamp is taken before the prewrite | `simulation`: TestSimulation |
| pending outcome is cached | `simulation`: TestSimulation |
| outcome look-up passes no barrier | `simulation`: TestSimulation |
| reader skips committed locks | `simulation`: TestSimulation |
| no fsync of the Raft log | `simulation`: a panic in meta, after a region ID was issued twice |
| retry overlaps delivered ranges | `sql/distributor`: TestPagedScanDeliversEachRowOnceAcrossChanges |
| ordered pages are delivered as they arrive | `sql/distributor`: TestPagedScanDeliversEachRowOnceAcrossChanges |
| sweeper rolls back without asking the primary | `store`: TestLiveWriterOutlastsItsTTLAndIsolatedWriterDoesNot |
| read below the GC safe point | `store`: TestGarbageCollectionResolvesLocksBeforeItDeletesOutcomes |
| reader skips a lock whose outcome was collected | `store`: TestLockWithCollectedOutcomeIsReadAgainAfterItsRemoval |
| old disk is accepted | `testcluster`: TestEmptyOrOldDiskRejoinsAsNewNode |
| unknown outcome is reported as a failure | `txn`: TestLostCommitResponseIsNeverReportedAsFailure |

## Batches, owners, row locks and guards

Each hazard of these parts now has a deterministic test, which its mutation names. Four of 33 mutations survived the first version of those tests, because another rule hid them:

| Broken rule | What hid it | Repair |
| --- | --- | --- |
| A silent owner counts as an acknowledgement | A commit of one row needs its primary lock anyway, and the held prewrite arrived before the check | Rows on six stores, read during the fault |
| A retry reuses its `start_ts` | An increment renews one that is 200 ms old | Inserts |
| An outcome look-up passes no barrier | A new leader's floor pushes its first commit too | A commit before the test |
| A schema change does not compare the catalog's version | The write conflict on the version key | None found: no test needs both, and the mutation is not in the list |

## The full run of 0.5.0

Nobody had run all 176 since 0.2.1. The ordinary test only checks that each original text occurs once, so three replacements had stopped compiling.
Twenty named all integration packages, and the control of a simulation's test built a replay binary; both made the run take hours, and are gone.
Six mutations were added for deferred rows, the files of log entries and concurrent batches of a subscription. Five survived in all:

| Broken rule | What hid it | Repair |
| --- | --- | --- |
| A deposed meta leader hands out sequence values | The test's gateways turned to the new leader at once | `TestLeaderWithoutQuorumReturnsNoSequenceValues` |
| A cached result ignores the deleted rows | The key has gained a field that tells no deletion from some | `TestCachedResultOfABaseEndsWithEachMergedDeletion` |
| A rerun repeats a sequence value from before a `setval` | The test's `DROP COLUMN` failed the rerun anyway | A case with `ADD COLUMN` |
| A finished owner is granted a lock | The integration test that it named passes without the rule | It names the unit test |
| The file of a log entry is removed before the entry | The test of power loss passes without the rule | `TestEntryFileOutlastsTheJournalRecordThatRefersToIt` |

The first three causes are inferred from the code. No test needs `branchTS` in the key of a cached result, and no history that does was found, so that mutation is not in the list.
