# The cost of a proposal

## The problem

With 846 regions and 2,000 transfers a second, the stores appended 18,500 entries a second for 18,700 commands, sent 8 messages for each, and spent
18% of their CPU inserting into Pebble's memtable. Three of the insertions per entry and replica were replication's: the entry, its deletion, and the applied index.

`BenchmarkPropose` isolates this: three nodes in one process, TCP, fsync, 512 clients, 200-byte commands that write one key. The figures are CPU for all three
replicas, on a machine that others were saturating, so identical runs differ by 10 to 20%. Compare within a group of rows; the counts are exact.

| Change | 30 regions: µs, entries, messages per command | 3,000 regions: µs, messages |
| --- | --- | --- |
| First version: one entry for whatever a worker finds queued | 108, 0.60, 4.8 | 234, 7.8 |
| Commands wait while an entry is uncommitted; its commit index rides on the next append | 60, 0.10, 0.41 | 243, 7.3 |
| No response to an append that only carries a commit index | 56, 0.10, 0.41 | 216, 5.6 |
| (the same build, measured again) | 52 | 194 |
| Journal instead of a key per entry | 44 | 181 |

Wrong guess: that batching would happen by itself under load. Workers are faster than the network, so they found one or two commands each time.

## Where the log lives

1. A Pebble key per entry. Simple, and shares the write-ahead log with the applied data, so a crash keeps a consistent prefix of both.
2. Log files of our own. Two write-ahead logs need ordering rules for splits, snapshots, votes and truncation. Not built.
3. One Pebble key per group commit, with the appends of all regions. Entries stay in memory, and the few that outlive a checkpoint are spilled to option 1.

Option 3 keeps the single write-ahead log, and makes truncation a change in memory only. It gained 7 to 15%; I expected 20%. The insertions that it removed
were the cheap ones, next to each other in the skip list. What remains is the data and the applied index, which miss the cache.

Two mistakes, both caught before it landed. Without the term of the entry before the first, each restart dropped one entry, exactly the one that a follower that was down
needs next. And the property test (`TestLoadedLogMatchesModel`) failed on its sixth case: an append that lay wholly within spilled entries must still cut off what follows it.

## Latency

One entry in flight makes a command wait half a round on average, in both phases of a commit. Once gateways grouped their commits, there was little left to batch
(4,169 commands in 4,127 entries a second at 4,000 transfers a second), so the limit is now two.

A worker takes 16 replicas and sends their messages together. With grouped commits an apply takes milliseconds, and appends waited behind it while other
workers slept. A worker now sends, and returns the rest of its batch, before it applies more than 2 KiB.

I measured these two changes only together, and on the shared machine, where the fsync time varied by a factor of two between runs. At 4,000 transfers a second, an entry took
3.2, 3.1 and 3.0 times the mean fsync before, and 3.0, 2.7 and 2.9 times after. That is within the noise; the floor is about 1.5.

## What is left

For a lone entry, Raft's library makes about 200 allocations across the three replicas, and takes a fifth of the CPU, with the garbage collector another sixth. Getting
far below that needs a Raft of our own; grouping commands at the gateway avoids it instead.
