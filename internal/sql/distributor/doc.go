// Package distributor runs query fragments on the stores, and delivers the result for every
// requested key exactly once, or fails.
//
// The unit of work is a key range. Each store gets one request for all of its ranges, and answers
// with a page and the ranges that the page covers. Whatever it has not covered is routed again, at
// the same read timestamp. Retrying by region would be wrong: if [a, m) is done and then merges with
// [m, z), a retry of that region would count [a, m) twice.
//
// In a large cluster, a request goes to the gateway that owns many stores, and combines their pages.
// A request that is much slower than its peers is hedged: other replicas get the same ranges, and the
// pages of the slower side are dropped whole.
//
// In an exchange, stores retain large pages, and tasks on the stores process partitions of them. The
// gateway knows the key ranges or tasks behind each retained output, and repeats them if it is lost.
//
// A store's next page is requested only after its last one has been consumed, so a slow client holds
// at most one page per store.
package distributor
