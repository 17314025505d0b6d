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

## Statements of any size

[L35](bugs/L35.md): a referenced table was never staged, and each distinct key stayed in memory.

Removed keys were easy. The removal of an entry is staged like any change, and a staged change refuses a reference more firmly than the row lock did. The keys wait in a file,
and actions and checks run for 65,536 at a time. `ON UPDATE CASCADE` cannot: after `SET id = id + 1`, a later part would move the children of an earlier one again.

New references need protection until the commit, and an increment takes memory on the gateway and on each replica. All but the last option were rejected on paper.

| Option | Why not |
| --- | --- |
| A table lock on the parent | It stops every update of a balance |
| Check the keys again at the commit | A removal that has searched before that commit, and commits after it, leaves an orphan |
| Staged increments | The right mode, but a new stored format, and several pending versions of one key |
| **Write the entry back as a staged change** | Chosen. It needs nothing new on the stores, but other references to the key wait |

Because of that wait, only the keys that do not fit in memory are staged. The first ones, which include the frequent ones, keep their shared locks. A key that another transaction
holds is not waited for, and takes an increment: otherwise any payment with two references could deadlock with the import.
