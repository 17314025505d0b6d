# The review of the structure before the first release

A model that had written none of the code reviewed its packages, names, duplication and switches.

| Check | Finding | Change |
| --- | --- | --- |
| Packages show the architecture | The Pebble database was a part of `replication`, so `segment` and `membership` imported Raft to read a key | Package `storage` |
| Imports point one way | They did, but the guide's table lacked `backup`, `verify` and the test packages, and nothing checked it | `internal/lint` reads the table itself, so the two cannot differ |
| One job a file | Five files of `replication` and one of `sql/session` had two to four | Seven new files |
| Logic once | A search for equal runs of six lines found no logic outside generated code. A search by name and by idiom found a semaphore or a signal in nine packages, and two readers of a record | Package `syncutil`; `storage.ReadRecord` |
| Dead code | `deadcode -test` found none. A count of identifiers found 15 unused SQLSTATEs | Deleted |
| Names | About 20 metaphors and bare nouns, such as `blameStore`, `storeCensus` and `isOutpaced` | Renamed |

`replication` is still one package of about 50 files. Barriers, elections, snapshots and region changes all work under one replica's
mutex, so subpackages would have to export most of its fields. `Fragment.Finish` and `transport/inspect.go` serve only tests, in other
packages, and stay because they need private state.

## Switches that are off by default

None selects between two designs, and each has a user, so none was removed.

| Switch | Gain | Why it is off | When to turn it on |
| --- | --- | --- | --- |
| `tessel.max_staleness` | Reads share a timestamp, and skip the oracle and most barriers | A read may miss acknowledged writes | For dashboards that refresh periodically |
| `--insecure` | No credentials to distribute | Anyone who reaches a port has all data | On an isolated test network |
| `--http-listen` | Metrics, health checks and profiles | Nodes that share a machine need distinct ports | In production |
| `--shutdown-delay` | No pooled client meets a closed connection | It slows each stop, by a time that depends on the clients | For upgrades without a failed query |
| `--allow-commit-faults` | Locks of slow and crashed writers, on demand | Any role could block the writers of a row | For the storm workload |
| `--fault-file` (hidden) | Network, disk and clock faults without root | It makes the node fail | Only `tessel workload chaos` sets it |
