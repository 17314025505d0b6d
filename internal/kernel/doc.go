// Package kernel holds the inner loops of scans and operators that gain from SIMD.
//
// The methods of Packed filter and decode bit-packed integers without an
// intermediate array. Values are packed in groups of 64, so one group corresponds
// to one word of a Selection, and a group whose word is zero is not read. These
// kernels have AVX-512, AVX2 and portable implementations.
//
// The functions work on plain arrays. All have AVX-512 and portable implementations,
// and those that gain without masks and two-register permutations have AVX2 ones.
//
// The assembly is generated with avo, and the implementation is chosen at run time.
package kernel

//go:generate go run -C generator . -out ../simd_amd64.s -stubs ../simd_amd64.go -pkg kernel
