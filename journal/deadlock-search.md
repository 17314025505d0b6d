# One wait-for graph for all locks

## Problem

Rows had one search for deadlocks and advisory leases another. Table locks and imports polled, and were in neither ([K1049](bugs/K1049.md), [L25](bugs/L25.md)).
Monitoring read only the stores, which do not know who holds an advisory or table lock ([K1063](bugs/K1063.md)). Waiters polled the catalog's region every 10 ms, and the holder's store every 20 to 500 ms.

## Options

Only the chosen one was built.

| Option | Result |
| --- | --- |
| Each advisory and table lock is also a row lock | Rejected. A session holds an advisory lock for days, and one stall of 2.5 s drops its row lock, so the edge is missing when it matters. A lock of the session level also has no transaction to own it. |
| A detector on meta that hears of every wait | Rejected, as [before](row-locks.md): a slow store then causes traffic to meta. |
| Every long waiter asks all gateways | Rejected. A migration stops writers on every gateway, so the answers grow with the square of the gateways. |
| **The gateways record advisory and table locks, and only a holder of one that waits asks them** | Chosen. Every cycle with such a lock has such a holder. It follows the edges of rows through the stores, with the same function as the search among rows. |

The gateways answer at different times. So a cycle counts only among the sessions whose records have the same version in two successive calls.
A store reports only holders that wait. The renewal of a row lock's lease therefore says if its session waits, which costs no message.

## What went wrong

- The victim of a cycle was rerun with its advisory lock, and closed the cycle again. A rerun now releases those locks. It cannot if the client may rely on one, so that client gets 40P01.
- The new search also found cycles of rows alone, sometimes first, and chose another victim than the search among rows. It now leaves them to that.
- The senders of an import run beside the statement, and a transaction has one awaited key. They wait one at a time, and only while the statement waits for them.

## Polling

A waiter for a table lock now leaves one request for its whole gateway at the lock's leader. A waiter for a row leaves its first question at the row's leader, which answers when an older holder waits, or after 2 s.
