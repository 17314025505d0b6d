// Package callqueue lets the row lock requests, releases and point reads of many transactions share the calls to a store.
//
// Such a request costs far less than its call: a barrier, four packets or more, and a snapshot. So a gateway has a bounded
// number of calls in flight to each store, and what arrives meanwhile shares the next. In a large cluster the
// store's owner merges the calls of all gateways, and pauses between them while several transactions use the store:
//
//	gateway --calls--> owner --at most a few hundred calls a second--> store
//
// A shared call waits for no other transaction. The store declines a request that would, and it is sent again alone.
package callqueue
