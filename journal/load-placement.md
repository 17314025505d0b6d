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
