// Package kernel filters and decodes bit-packed integers without an
// intermediate array.
//
// Values are packed in groups of 64, so one group corresponds to one word of a
// Selection. A kernel skips each group whose word is zero; after a selective
// predicate, later columns cost little memory traffic.
//
// Each kernel has a portable implementation and, on amd64, AVX2 and AVX-512
// implementations that are generated with avo. The best one that the processor
// supports is chosen at run time.
package kernel

//go:generate go run -C generator . -out ../simd_amd64.s -stubs ../simd_amd64.go -pkg kernel
