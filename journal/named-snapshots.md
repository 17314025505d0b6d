# Named snapshots

An end-of-day close has to be readable for days, and history ended after 10 minutes.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Hold the safe point at the oldest snapshot | Keeps every version since. An account that is updated 1,000 times a second would have 86 million after a day, and no outcome record would be deleted. |
| Copy the tables | Costs the whole database for each snapshot, and must finish within the retention. |
| Keep the names in a catalog table | A creation would commit in a data region while the meta group raises the safe point, with nothing to order the two. |
| Keep the names in the meta group, and have each round spare their versions | Chosen |

## Why a read is right

- The meta log orders a creation against each rise of the safe point, and refuses one below it. A round reads the safe point and the list together, so it spares every snapshot.
- A region does not rely on that. It stores the set of timestamps at which it is readable: its safe point and a list. Each `Collect` command and each merge intersects that set with the
  other's, and a read outside it fails with 72000. A stale round or a dropped snapshot can therefore cause an error, but no wrong row.
- A round starts only where no lock is at or below the safe point, so the versions that a snapshot sees are final. A late increment rewrites only versions above the safe point.
- A deletion stays for as long as an older row of its key does. A column segment's timestamp counts deletions, so a segment that lacks the row does not serve the snapshot.

## Why the space returns

A region skips rounds while it has no garbage, and a spared version is none. It therefore notes how many snapshots had ever been dropped when it spared one, and scans again once that count has grown.

A dropped table waits in the meta group while an older snapshot exists. That alone would keep every temporary table for days, so a snapshot records the end of its highest table, and tables beyond it do not wait.
A dropped table that does wait also keeps its last rows, not only those of the snapshot.

## Beside the fixes of 0.2.2

- A read near the start of the retention waits for a heartbeat ([K92](bugs/K92.md)). Every read of an old snapshot would have, for up to half a second, so a timestamp that the last heartbeat lists as a snapshot does not.
- `verify` covered versions only above the safe point ([K192](bugs/K192.md)). It now also hashes each row's commit timestamp once for each snapshot that has the row, so that a missing deletion shows too.
  A snapshot that is dropped meanwhile may be gone on some replicas, so the comparison repeats without it.

## Building a table

A transaction has one catalog and one snapshot, and `tessel.read_timestamp` makes it read-only. A second setting for the source of writes would make `SELECT` and `INSERT ... SELECT` read different times
without a sign in the statement. A storage parameter of `CREATE TABLE AS` is explicit and needs no change of the grammar.

## Measured

`TestNamedSnapshotKeepsOnlyItsVersions` takes a snapshot of a 1 MB table, copies the table, updates every row five times and drops the copy. The regions then hold 2 MB (within 0.5 MB) of the 7 MB written, and 1 MB once the snapshot is dropped.
