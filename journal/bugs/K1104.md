# K1104: A merge and a split during garbage collection roll back a committed large statement

Status: fixed

- **Found by:** reading, after K1100. It was reproduced on a cluster in virtual time, not on real processes.
- **Symptom:** The staged rows of a committed transaction were lost. A changed row disappeared altogether if its older version had been collected. It took a staging that was still sealed when the safe point passed its commit, a merge and a split within one round of garbage collection, and a copy of the entry that stayed unresolved until the next round.
- **Cause:** A round raises the outcome horizon once it has found every key without a lock, at different times. That is sound for locks, which stay on their keys. The entry of a staging covers its whole region, so a merge and a split copied a sealed one to keys that the round had accepted. The next round deleted the outcome, and the copy was then taken for a rollback. That dropped the rows in its own region, and those of each region that merged with it.
- **Fix:** A store reports the epoch of each region that it accepts, and the first commit of its stagings above the horizon. The region from which a copy came has a committed entry and a later epoch than at the round's start. Meta then keeps the horizon below that commit. A round that a deposed leader has answered at an earlier epoch does not raise it. No logged command changes.
- **Wrong guess:** That only an entry without rows was affected, and only in a later merge. An entry that a merge has sealed again loses its own region's rows.
- **Rejected:**
  - Letting a committed entry win a merge against a rolled-back one. It may be forgotten by then, and a discarded staging can have a committed copy without rows.
  - Leaving an entry out of the regions of a split that have none of its rows. It needs a scan at apply, and misses an entry that is sealed again.
  - Refusing to merge a region with a pending staging. The left region takes writes between that check and the merge.
  - Not raising the horizon after any change of an epoch. A large cluster has one in most rounds.
- **Cost:** A key and two numbers for each region in a round's responses. Outcomes stay for another round if a region with a newly expired staging splits, merges or moves during a round. Neither was measured.
- **Ruled out:** That a staged prewrite which is delayed beyond the retention adds an entry to a region without one. A region that has forgotten the entry has a safe point that refuses the prewrite. Only an index build skips rows, and so can leave a region without an entry.
  It holds the safe point until each skipped key has a later version, from a writer or its own repair. The duplicate then skips them all again, also once those versions are collected, and adds no entry (`TestDelayedPartialPrewriteAddsNoStaging` in `internal/mvcc`). The argument does not cover a build whose gateway loses its hold between a chunk and that repair.
- **Test:** `TestOutcomeOutlastsAStagingThatIsCopiedDuringARound` in `internal/store`, and `TestHorizonDependsOnTheEpochsOfAcceptedRegions` in `internal/meta`
