# K360: A deposed leader blocks the election of a member that it does not know

Status: fixed

- **Found by:** `TestAbandonment`, in 1 of 250 seeds
- **Symptom:** A leader was cut off while one of its voters was replaced. It returned as the third voter failed. Two of three voters ran, but the region had no leader until the failed one returned.
- **Cause:** The node of the removed voter was live, so the old leader counted a live quorum and ignored the pre-votes of the new member. It sent that member nothing, and the removed one does not answer, so no response told it of the later term.
- **Fix:** A leader takes the term of a candidate that is ahead of it.
- **Cost:** None: the candidate's next response would have deposed it too.
- **Test:** `TestDeposedLeaderVotesForMemberThatItDoesNotKnow` in `internal/replication`
