// Package vector holds column batches, the unit of data between scans,
// expressions, operators and nodes.
//
// A Vector has one of three layouts:
//
//	flat        row i is physical value i
//	constant    every row is physical value 0
//	dictionary  row i is row Codes[i] of Dictionary, which is flat
//
// A dictionary is immutable, and NULL is one of its entries. A consumer may
// therefore keep the pointer, and reuse work for as long as it sees that pointer.
//
// Physical values are in the slice that Storage names. The value under a NULL is
// arbitrary. Strings are ordinary immutable strings, so copying the header copies
// the value.
//
// A batch belongs to its producer and is valid until the producer's next call.
// A consumer never modifies it, and copies what it keeps.
package vector
