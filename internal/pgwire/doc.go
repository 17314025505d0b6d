// Package pgwire serves version 3.0 of the PostgreSQL protocol on a net.Listener.
//
// A connection has one goroutine. It does not run each Execute message on arrival:
// it queues the statements of a pipeline, reserves their positions in the output,
// and hands the queue to the session at the next Sync, Flush, COMMIT or other
// statement with an effect on later messages. For
//
//	BEGIN; UPDATE ...; UPDATE ...; INSERT ...; COMMIT; Sync
//
// the session therefore sees five statements at once. It can fetch their keys in
// one request, and after a write conflict it can replace their results, because
// none has been sent. The whole exchange costs one read and one write system call.
//
// A large result is sent while it is produced, so a slow client slows its query
// instead of filling the gateway's memory.
package pgwire
