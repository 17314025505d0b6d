# Finishing aggregates on the stores

## Problem

With millions of groups, partial aggregation reduces almost nothing. `card_velocity` on 2 million transfers sent 1.9 million rows to the
gateway, which spent 214 ms of CPU on them. That grows with the table, on one machine. The stores must exchange the rows, and the
result must stay exact when pages are retried and stores fail.

## Options

| Option | Exactly once | Verdict |
| --- | --- | --- |
| Push rows to their reducers while scanning | Each reducer needs its own set of pending key ranges, and must hold back a page until it knows that the gateway accepted it. A failed reducer repeats the whole scan. | Not built |
| Each reducer scans everything and keeps its hash range | Trivial | Not built: the scan is repeated once per reducer |
| Stores keep their pages, and reducers pull those that the gateway names | The gateway's existing set of pending ranges decides | Chosen |

In the chosen design, a page that was retried or never acknowledged is never named, so nothing has to be deduplicated. All pages are read
at one timestamp, so the rows of a partition do not depend on how the key space was cut into pages. A lost page can therefore be replaced
by new pages for its ranges, and finished partitions stay finished.

The price is a barrier between scan and reduce, two more round trips and the release call. So a store decides per page: below 256 KiB it
returns the rows. A small aggregate never starts an exchange, and the planner needs no estimate of the group count.

## Result

The gateway's CPU time for that query fell from 214 to 5 ms. The work moved to the stores; it did not shrink.
`TestH38ExchangeSurvivesTheLossOfAStore` crashes or isolates a store at 20 points of a query, and asserts that recovery ran.

## Not done

- Aggregates grouped on a key prefix also use the exchange. Finishing them in place would save it, but overlay rows and page boundaries
  split groups, so a worker cannot tell that a group is complete.
- Joins of two large inputs run at the gateway, which partitions them to disk if necessary.
- An exchange uses at most 256 reducers, and a reducer does not spill.
