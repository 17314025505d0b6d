# K283: Rows of 8 MB take a store above its memory limit

Status: partly fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With 100 such rows, stores of 512 MiB peaked at up to 704 MiB in the inserts, and at up to 1,261 MiB in a restore.
- **Causes:**
  1. Each row is a block of Pebble, and an iterator or compaction holds a block of every sublevel, outside the heap. Compactions fell behind by up to 24 sublevels before writers waited.
  2. The first row of a transaction passes no admission, and a store holds about ten copies of it. A restore committed 16 such rows at a time.
  3. Each flush and compaction holds about five copies of a block.
- **Partial fix:** The number of sublevels from which a prewrite waits falls with its size, to at least 5. A restore commits at most 8 MiB of its largest rows at a time. The table has the peaks of three stores in MiB, on three shared cores.

  | Work | Runs | 0.2.1 | With the fix |
  | --- | --- | --- | --- |
  | 100 inserts by one client | 2 | 564 to 704 | 446 to 488 |
  | A scan after them | 2 | 532 to 676 | 488 to 507 |
  | Their backup | 2 | 482 to 650 | 484 to 520 |
  | Its restore | 2 | 1,019 to 1,261 | 514 to 551 |
  | A scan after that | 2 | 540 to 889 | 509 to 552 |
  | 8 inserts of 6 rows | 1 | 502 to 559 | 477 to 525 |
  | 48 inserts by 8 clients | 1 | 796 to 918 | 633 to 729 |

- **Later fixes:** A follower [bounds its backlog](../catch-up.md), every prewrite needs credits, and the extension of a large lock appends its expiry as a merge operand instead of rewriting the rows.
  They were not measured apart. With a gateway of 2 GiB, 48 rows from 16 clients took 0.5.1 to 1,097 MiB and 90 s, with 20 errors. They now take 609 MiB and 19 s, with none. With 8 clients, the highest store of five runs had 524, 539, 554, 590 and 663 MiB.
- **What remains:** The third cause. In the profile of one peak, Pebble's writers of sstables held 151 MB, batches 88, locks 45 and Raft entries 52. The wait lasts at most 1 s, and follows only the leader's backlog.
  Such a row passes Pebble three times: in the journal, as a lock and as a version. Only storing it once, in a file as for [imports](../entry-files.md), would change that, and it needs a new format.
- **By the limit:** 48 such rows from 8 clients took stores of 512 MiB to 545, 591 and 572 MiB, and stores of 960 MiB to 945, 957 and 913 MiB (one run each, shortly before 0.4.0, without a control group). About 43 MiB of that are pages of the executable.
- **With 0.5.2 and later:** One run each, as the kernel's peak resident size, without a control group. The same 48 rows took stores of 512 MiB to 545, 547 and 577 MiB, and stores of 1,024 MiB to 988, 1,002 and 1,037 MiB.
  With `GOMAXPROCS=3`, and so one compaction at a time, the stores of 512 MiB had 506 to 539 MiB, and the load took 61 s instead of 41 s.
- **Failed attempts:** A wait of up to 7 s for such a row gave 558, 558 and 585 MiB, which is within the noise. Pebble's experimental value separation, from 1 MiB, lowered the peak to 480 MiB, and the restore from 37 s to 13 s (one run). It was not kept: in the source of v2.1.7, an iterator does not report a damaged block of a blob file to the event listener. The store would then fail each query instead of leaving it to the other replicas, also after a rollback to 0.2.0. Queueing first rows with the chunks of large transactions left a restore of four rows at a time at 692 to 808 MiB. A first lock cannot be extended while it queues, so that was not kept either.
- **Cost:** The 100 inserts took 75 and 89 s instead of 36 and 63 s. The restore took 53 and 74 s instead of 80 and 110 s, but for such rows it no longer gains from more stores.
- **Tests:** `TestWritersWaitBeforePebbleStalls` in `internal/storage` and `TestLargestRowsBoundConcurrentWrites` in `internal/backup`. `TestExtensionsOfALargeLockDoNotRewriteItsRows` in `internal/mvcc`. `TestCompactionOfLargeValuesStaysWithinMemory` in `internal/storage`, and the large rows of `TestStoresStayWithinTheirMemoryLimit` in `cmd/tessel`, are allowed failures.
