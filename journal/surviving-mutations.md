# Mutations that survived on 0.5.2

A run of all 190 mutations on 0.5.2 caught 186, and left these uncaught. Each was traced to the test, to a second mechanism or to the product, and run again after its repair. The whole set was not run again on 0.5.3.

## A check from before a staged file still counts

The test had lost its strength. It ingested the first run of a staging. Since the fix of K1001 (d885193d), each change of a region's list of stagings invalidates the leader's earlier checks, and a first run changes that list. A later run does not, so there only `ingestStagedFile` keeps an insert that was checked before the file from passing beside the file's row.

`TestCheckFromBeforeAStagedFileIsRepeated` now has both runs, and catches the mutation. K1001's rule had no mutation, and now has "a check from before the end of a staging still counts".

## A batch of a subscription overtakes a change of its row

Other mechanisms keep the result right. Without the rule in `split`, a batch writes a row early that an uncommitted one before it changes. By `writeAfter`, there are three cases:

| The earlier batch | The early write | Result |
| --- | --- | --- |
| Inserts the row | Finds no row, which is an error | The batch rolls back, and writes again after the earlier one has committed |
| Has locked the row | Waits for that commit, and follows it or fails | The source's order, at once or by the same rollback |
| Has not yet locked the row | Locks it, and so blocks the earlier batch | The same rollback, after `predecessorTimeout` |

So the rule saves rollbacks and stalls of 1 s. `TestConcurrentBatchesKeepTheOrderOfEachRow` compares only the rows, and could notice the mutation only if those stalls added up to its timeout.

The mutation now runs `TestBatchDefersTheRowsThatEarlierBatchesChange`, which calls `split` and has no timing. The two rules that keep the order without it have mutations of their own: "a subscription skips the change of a missing row" and "a batch of a subscription keeps its locks while an earlier one is blocked".

## A query does not check its row locks

The mutation no longer compiled, because it removed the only use of a variable. It now keeps that use, and `TestPointWriteNeverMergesOwnWritesWithConflictingCommit` catches it. A type check of all 193 mutations found no other that does not compile, and none whose pattern selects no test.

## A rerun that has sent rows is repeated

The test reached only a case that a second condition covers. Its rerun met a write conflict at `REPEATABLE READ`, after which `NeedsRerun` refuses another attempt once any result is sent. After a table change `NeedsRerun` always allows one, so there only `CanCompareSentResults` refuses it.

The first guess, the same test at `READ COMMITTED`, never began a rerun. Of 16 combinations of the isolation level and the causes of both failures, 4 differed under the mutation, each with a table change as the second cause: they committed version 3 of a row, after a rerun whose sent result had version 2. `TestTableChangeDoesNotRepeatARerunThatHasSentRows` has that case, and catches the mutation.
