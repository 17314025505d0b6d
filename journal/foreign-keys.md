# Foreign keys that do not serialize on a parent row

Every entry of a ledger refers to an account, and the accounts with the most entries are also those whose balances change most.
A check must exclude the removal of the key, and nothing else.

| Option | Result |
| --- | --- |
| `FOR SHARE` on the parent row | It excludes every update of the balance, and two transfers that insert before they update deadlock |
| An increment lock on the parent row | It admits increments, but not `SELECT ... FOR UPDATE` or other updates. Its version fails them at `REPEATABLE READ` |
| A key-share mode in the stores | Locks, versions, conflicts and garbage collection would each have to know whether a write keeps the key |
| **An increment lock on the key's entry in a unique index** | Only a change of the key touches the entry, and it locks it exclusively already. The stores did not change |

The price is a hidden index on each referenced primary key: one more entry for each insert into the parent.

Row locks can be lost, so they only order the transactions. Safety comes from the commit, which writes an empty increment to the entry.
If the removal commits first, the increment finds no row. If the reference commits first, its version is newer than the removal's read of the entry,
or else the removal's search for referring rows, which follows that read, sees it.

Actions and searches are SQL statements that the session plans for all keys of a statement at once. So they use indexes, row locks and rechecks like any other,
and a cascade is a queue, whose depth needs no stack.

A check always takes its lock, also in a pipeline that leaves other checks to the commit. Leaving it out would save a round trip,
but a later statement of the pipeline could insert the missing key and hide the violation.
