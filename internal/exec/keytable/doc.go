// Package keytable assigns dense IDs to distinct keys, a batch at a time. It is
// the index behind grouping, DISTINCT, set operations and joins.
//
// A key is a tuple of values that compare as in GROUP BY, so NULL equals NULL.
// Each value first becomes a 64-bit word: an integer is its own word, and a string
// is its index among the strings seen so far. The words of a key are then packed
// into one integer, each as an offset within the range seen so far:
//
//	channel (5 strings)   country (40 strings, NULL)   packed
//	3 bits                6 bits                       9 bits
//
// The packed key selects one of three indexes:
//
//	direct   the packed range is small next to the key count: an array of IDs
//	hashed   the packed key and the ID fit in one 64-bit slot: open addressing
//	wide     otherwise: open addressing on a hash, verified against the words
//
// A join knows all of its keys at once, and may index sparse integers by a bitmap instead.
//
// A value outside its range at least doubles that range and rebuilds the index, so
// no statistics are needed. The packed bits of a dictionary are computed once per
// entry, which makes a dictionary column cost one array read per row.
package keytable
