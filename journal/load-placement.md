# Placement by load

## The problem

Balancing by count cannot see load. On 90 machines, the three hottest regions of `accounts` shared the same stores. A small table
that takes all the writes stays in one region, on three stores, at any cluster size.

## Who decides a split

The usual design lets a leader split any region above a request rate. It was not built. With group commit, the cost of a write is per
region touched: each further region adds a log entry, three appends and their messages to every group. A cluster whose stores are all
equally busy would only lose by splitting. So stores only measure, and meta, which sees all stores, splits as a last resort:

1. A store counts as overloaded from a tenth of a core and a quarter above the mean.
2. Meta tries a leader transfer, then a move within the copyset, then a move to the coolest copyset. It accepts one only if the source and
   every store that gains load end a tenth below the source's present load.
3. If none helps, and one region causes a third of the store's load, it is split. Later passes spread the parts.

## Why it does not oscillate

| Loop | What prevents it |
| --- | --- |
| A hot region moves back and forth | Each move lowers the highest load among the stores that it touches, by more than the noise of a report |
| The count balancer undoes a move | It skips a region that was placed by load, until that has cooled, and compensates with cold ones |
| A split is merged again | A region with a load report does not merge, and neither does any part of a split for 10 minutes |
| A hot row or a growing end is split for ever | The split key is the median key of one report, and counts only if it leaves a fifth of the *next* report's load on each side |
| A burst moves data | A region must appear in two reports |

The test of the next report replaces a detector for sequential keys: increasing keys are all to the right of any earlier median.

## Cost and limits

One request in eight is sampled. An idle store sends nothing, and meta keeps the reports outside its Raft log. Only the 64 busiest regions
of a store count, in estimated units (10 for a request, 1 for a written row), not in measured CPU time. Scans are left out, because the
balance of their table already spreads them. A round of split and moves takes about 10 to 15 s.

The tests use a model of 3, 6 and 36 stores with 4% of noise, and a whole cluster on virtual time. In the model, a hot range ends with no store
above 1.6 times the mean, and merges back into one region after the load. On the ledger with 6 stores at 5,000 transfers/s it started no
operator, as intended. A gain in throughput needs stores with their own cores, and has not been measured.

## Hot ranges in a fleet

The first region of `accounts` takes 64% of the credits, and the busiest merchant fills a region every few seconds. The design above failed both: one halving took 10 to 15 s, and a region lost its reports at each split,
so a growing end never had the two that a move needs. The changes replace the figures above:

| Change | Reason |
| --- | --- |
| Samples belong to keys, and are assigned to regions at the report. Reports come each second. | They stay valid across splits, so the store decides whether a load has lasted: for three reports. With two, a burst that straddles a report would count. |
| A row counts 4 units, not 1 | A replica's row costs about 45 µs |
| Up to 23 split keys | One round takes a region from 60 times the threshold to 4 times |
| Load per machine and core | Three stores share one core, and a growing end needs more than one |
| Many operators for a machine in one pass | One a second would take a minute for 60 parts |
| Filled regions leave a machine with three times the threshold | Scans wait for it. Its older regions stay: moving them would load a machine that is saturated already. |

A model of 300 machines, in which operators take one report interval, has a range that costs its leader 6 cores. The highest load of a core falls below 0.2 after 7 or 8 reports. Two wrong guesses on the way:

- Splitting every part that was still too large before moving any kept the whole load on one machine for more than 12 reports. Only a region with a third of its machine's load is now split first.
- Trying leader transfers first took 18 reports: a transfer within an overloaded triple gains little, and pins the region.

The count balancer also moved a growing end off its large machine after each split, until it learned to leave new regions on hot machines alone. On a simulated cluster of 24 machines with slow first packets, a region with
8,000 rows/s was on half of the machines after 7.5 to 12 s.
