# Exchanges: joins and aggregates between the stores

## Problem

With millions of groups, partial aggregation reduces almost nothing. `card_velocity` on 2 million transfers sent 1.9 million rows to the
gateway, which spent 214 ms of CPU on them. A join of two fact tables sent both: 3,000 ms of gateway CPU for 12 million rows. That grows with
the table, on one machine. The stores must exchange the rows, and the result must stay exact when pages are retried and stores fail.

## Exactly once

| Option | Exactly once | Verdict |
| --- | --- | --- |
| Push rows to their receivers while scanning | Each receiver needs its own set of pending key ranges, and must hold back a page until it knows that the gateway accepted it. A failed receiver repeats the whole scan. | Not built |
| Each receiver scans everything and keeps its hash range | Trivial | Not built: the scan is repeated once per receiver |
| Stores keep their pages, and tasks pull those that the gateway names | The gateway's existing coverage check decides | Chosen |

A page that was retried, hedged or never acknowledged is never named, so nothing has to be deduplicated. All pages are read at one timestamp,
so the rows of a partition do not depend on how the key space was cut into pages. A lost page can therefore be replaced by new pages for its
ranges, and finished tasks stay finished. The same holds one level up: the output of a task is replaced by running the task again, which may
in turn need its own inputs replaced. So every input is kept until the last stage ends.

That argument needs repeatable rows. With `GROUP BY random()`, or a float sum that becomes the next key, a second run moves rows between
partitions, and a finished task would miss or repeat them. The first version, for aggregates only, overlooked this. Such a loss now fails the query.

The price is a barrier between stages, two more round trips and the release call. So a store decides per page: below 256 KiB it returns the rows.
A small query never starts an exchange, and the planner needs no estimate: it puts every eligible operator into a stage, and the gateway runs the stage
itself if no store kept anything.

## Planning

The first version pushed a chain of filters and a top-N into the final aggregate at run time, through the consumers of the operators. It could not
express a second input. A pass over the finished physical plan replaced it. It tracks which output columns equal the partitioning keys, so a
grouping or a second join on the same keys stays in the stage. Because a stage only runs ordinary operators on one partition after another, windows,
set operations, `DISTINCT ON` and percentiles needed no code of their own, and an operator that spills runs itself as a stage on the next bits of the hash.

## A shared key prefix

`entries` grouped by `account_id` and joined with `accounts` needs no hashing: both are sorted by that key.

| Option | Verdict |
| --- | --- |
| A merge join of two ordered scans | Not built. Ordered scans use one worker a store, merge the overlay block by block, and the two tables still lie on different stores. |
| Stateless tasks, each of which scans one key range of both tables | Not built. A store would need the routes and the whole retry logic of a gateway. |
| The same exchange, with partitions that are key ranges | Chosen. Recovery, spilling and the fallback for small data are shared. |

The boundaries are the key values at which the regions start. A batch then usually lies in one partition and is encoded without a scatter, each task runs
where most of its rows already are (83 to 91% of the bytes), and the dense keys of a partition get a direct index. With one partition per region, each worker
allocated tables for 25,000 keys, used them once, and spent a quarter of its time in `memmove` and `memclr`. Integer ranges are now interpolated to all 256 partitions.

## Cluster size

Each receiver fetches from each source, so the receivers are limited by the data: one per 256 KiB, and one per 16 KiB from each source. 3,000 stores with 3 MiB
in all get one receiver, and with 750 MiB 16. Lowering the threshold as the store count grows was written and removed: the fan-out tree already limits the pages that
reach the gateway, and dashboards with a few hundred groups would have paid three more round trips. The tree would funnel a large exchange through its
coordinators, so after a coordinator's first full page its stores are asked directly. Only 9 stores were run; the counts above come from a unit test.

## Wrong estimates

A broadcast that is far larger than estimated used to fail with 53200. It now stops at 128 MiB, and the subtree is planned again with both inputs partitioned.
The opposite error, a partitioned input that is tiny, sends its keys with the scan of the other input as a filter.

## Tests

`TestExchangeSurvivesTheLossOfAStore` and its counterpart for a chain of stages crash or isolate a store at 20 points of a query, and assert that key ranges and
tasks were run again. The in-memory database of the differential tests retains random pages and cuts random regions and tasks. Half of the history workload's
readers force every result through an exchange, in the simulation and in the chaos runs.

## Not done

- An exchange has at most 256 receivers. All rows of one key go to one task, which gets a store to itself but is not split.
- A slow task is not hedged.
- A key filter is not built from an input that the stores retain.
