# K139: All members of a batch share an unknown outcome

Status: partly fixed

- **Found by:** a review of the commit code
- **Symptom:** If the region of a batch's primary key loses its majority while a decision is in flight, its members that write only to healthy regions get 40003 too, and their rows stay locked until it returns.
- **Cause:** A batch is one transaction with one outcome record. So was the commit group that it has replaced.
- **Fix:** New batches leave a region that lacks a voter, if one of their members writes to a complete region. So two stores that fail over about 3 s apart no longer cause it, unless a whole zone is down.
- **Completed in 0.5.3:** They stayed if one store led both regions, because only other stores were candidates. The test below failed in 60 of 1,786 runs for that reason, and in none of 852 with that store included. This change follows the [fault check](../fault-check-0.5.3.md).
- **Open:** Two failures at once. Once the commit is sent, any other answer would be a guess. A fix needs an outcome record in a region of each member, or batches whose members all write to the primary's region.
- **Failed attempt:** A prototype of the second cut each batch greedily into such groups, and passed the test 20 times. Random inserts into 256 regions then share almost no group: 2,484 to 2,716 a second, against 3,310 to 3,981 (three alternating runs, 256 clients, 3 cores of a busy machine). It was not kept, because it multiplies the commits under overload and was not measured on a large cluster, while 40003 is no wrong answer.
- **Extent:** Only the decisions of two requests. At 4,000 inserts a second on virtual time, those had 12 to 53 members.
- **Cost:** While a store is down, the outcomes may be on a slower store.
- **Test:** `TestOutcomesLeaveARegionThatLacksAVoter` in `internal/txn` covers the fix, and `TestBatchMembersOnAvailableRegionsKnowTheirOutcome` the rest.
