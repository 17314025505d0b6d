# K139: All members of a commit group share an unknown outcome

Status: open

- **Found by:** a review of the commit code
- **Symptom:** If the region of a group's primary key loses its majority between the prewrite and the commit, members that write only to healthy regions get 40003 too, and their rows stay locked until it returns.
- **Cause:** A group is one transaction with one outcome record.
- **Fix:** None. Once the commit is sent, any other answer would be a guess. A fix needs an outcome record in a region of each member, or groups whose members all write to the primary's region.
- **Cost:** None.
- **Test:** `TestGroupMembersOnAvailableRegionsKnowTheirOutcome` in `internal/txn`
