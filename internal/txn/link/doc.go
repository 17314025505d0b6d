// Package link carries the prewrites and the outcomes of batches from gateways to stores.
//
// A small machine handles a few thousand packets a second, so it cannot take a request from each gateway
// for each batch. A gateway therefore sends one message for each batch to each owner of its stores, and an
// owner sends each of its stores at most one request a tick, and a slow one fewer, with the rows of all gateways:
//
//	gateway --batch--> owner --tick--> store
//
// An owner decides nothing. It reports what each store has answered, without waiting for the others; a key that
// is not reported as locked may still be. Only a batch's outcome record tells which members have committed.
// If an owner is silent, the gateway sends its part again through the standbys of those stores.
//
// Outcomes wait for the store's next request, and may be lost. Their locks are then left to the lock resolver,
// or to the next writer that meets them.
package link
