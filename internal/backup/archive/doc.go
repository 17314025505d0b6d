// Package archive is the format of a backup, and its storage in a directory or an S3-compatible bucket.
//
// A backup is a flat set of immutable files. Each data file has a random name and is a Zstandard frame:
// the catalog, or the rows of some key spans as an mvcc.MutationList. The manifest is written last. It
// lists each file with its spans and SHA-256, and carries its own checksum and the format's version.
// So a backup without a manifest is incomplete, and a file that the manifest omits, such as that of a
// repeated request, is ignored.
package archive
