// Package distributor runs query fragments on the stores, and delivers the result for every
// requested key exactly once, or fails.
//
// The unit of work is a key range. Each store gets one request for all of its ranges, and answers
// with a page and the ranges that the page covers. Whatever it has not covered is routed again, at
// the same read timestamp. Retrying by region would be wrong: if [a, m) is done and then merges with
// [m, z), a retry of that region would count [a, m) twice.
//
// A store's next page is requested only after its last one has been consumed, so a slow client holds
// at most one page per store.
package distributor
