# Prefetching the reads and locks of pipelined writes

## The problem

4,000 pipelined `UPDATE ... WHERE public_id = $1` in one transaction took 10.6 s, against PostgreSQL's 0.33. The gateway was two thirds idle. Each statement made five
round trips in a row: a timestamp, the check of the row locks so far, the index entry, the row, and its lock. By primary key it made one, and two more for a
changed unique column. Only a pipeline that ends with its commit, and has no query, locked its rows together. A subscription applies its changes through the same code.

An upsert of 4,000 rows by a unique index took 25 s; see [K1210](bugs/K1210.md).

## Options

| Option | Why not |
| --- | --- |
| Merge the statements into one `UPDATE ... FROM` | Each has its own tag, rows and error, and sees the earlier ones' writes. |
| Lock ahead with waits, as a whole transaction does | The first statement would wait, time out or deadlock for the row of the 500th, which may never run. |
| Take the locks early as ordinary ones, and release the unused | They would be in the list of changes that savepoints and statements mark by position, so a release in the middle would move those marks. |
| Derive the keys from the shape of each plan | It covers only the shapes that were thought of, and locks rows that the rest of the `WHERE` rejects. |
| **Run the queries ahead on a cache, and keep the locks' responses** | Chosen |

Every statement still runs the unchanged code. Only the answers to its requests may be at the gateway already, as if the network had delayed them:

- **Rows** are cached by span, for one snapshot. The transaction's own writes are merged above that cache as before. A dry run of each query of the window
  stops at its first missing span; those spans are read together, and the dry runs are repeated until they have their results.
- **Locks** are requested without waiting, and their responses kept. `LockRows` accepts one under the rule for any late grant: no newer leader may have asked for the key.
  A response for a row that has changed since the snapshot is not used, because it depends on the request.

A wrong prediction therefore costs time only. What does change is that the statements of a window share a snapshot, as writes without a query already did.
That snapshot is from after all of them had arrived, and any wait or newer row ends the window, so it equals a server that ran them at once.

A window starts with 8 statements and grows fourfold up to 512 while it is used up. It shrinks if a conflict ends it early, or if its rows take 4 MB.
A scan with a filter is never run ahead: its rows would all come to the gateway, where the store would have dropped most.
