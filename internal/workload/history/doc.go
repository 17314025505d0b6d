// Package history runs a random workload as a PostgreSQL client, records what it sends and gets
// back, and checks the record against the promises in docs/promises.md.
//
//	workload, err := history.Start(ctx, options)
//	// Inject faults, until <-workload.Violated() at the latest.
//	report, err := workload.Finish(ctx)
//
// The server names the time of every read and commit, so the checker needs no search for an order.
// It replays the commits on a model in timestamp order, and requires that
//
//   - every result equals the model at its read timestamp, so that an acknowledged write that is
//     lost, or a failed one that appears, shows in the next scan;
//   - no operation has a timestamp below that of a commit which was acknowledged before the
//     operation began, or for a stale read, more than its bound before;
//   - no row that a REPEATABLE READ transaction writes was committed since its snapshot;
//   - no increment overflows its column or violates a CHECK, and none is refused unless it would at some time during its transaction;
//   - no lock outlives its bound;
//   - the valid indexes and constraints of a table whose schema keeps changing agree with its rows;
//   - a GRANT or REVOKE applies on every gateway once it is acknowledged;
//   - the values of a sequence are unique, and ascend in real time;
//   - a restore of the continuous backup to a timestamp equals the model at that timestamp;
//   - the change feed has exactly the commits of the model at each of its positions;
//   - no replica or segment differs from the other copies of its rows.
//
// Every transaction inserts a marker row. When its outcome is unknown, a resolver tries to insert
// the same marker. If that succeeds, the transaction can never commit. Otherwise it has committed,
// and a binary search with reads at given timestamps finds when.
//
// An event is checked and dropped as soon as no running or future operation may precede it, so
// memory does not grow with the length of a run. The package takes time only from package time
// and connections only from Options.Connect, so it also runs inside a testing/synctest bubble.
package history
