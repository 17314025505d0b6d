// Package metaclient is every node's client of the meta group: timestamps, the directory of stores,
// holds on the GC safe point, and administration.
//
// The client keeps one AwaitLeadership call open to each meta node, so it learns of a new leader one
// message after the election. It then cancels its calls to the former leader, which may be paused
// or cut off, and sends them again. If only this client is cut off from the leader, a follower
// relays its calls. A call fails with ErrUnavailable if no leader has answered it for UnavailableTimeout.
//
// A store of a large cluster instead calls the gateway that owns it, or else its standby or a meta node; see
// NewForStore and the package relay.
//
// A timestamp from GetTimestamp is greater than every timestamp that any client had received when
// the call began. Concurrent callers share a request, but only one that has not been sent yet: a
// request in flight may have been answered before a write that the caller has seen acknowledged.
//
// A paused former leader must issue nothing, so a majority confirms the term of each request. The
// client asks the followers itself, in parallel with the leader, which takes one round trip instead
// of two. If they have voted in no later term, no successor existed when the request began.
package metaclient
