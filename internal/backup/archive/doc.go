// Package archive is the format of a backup, and its storage in a directory or an S3-compatible bucket.
//
// A full backup is a flat set of immutable files. Each data file has a random name and is a Zstandard frame:
// the catalog, some statistics, or the rows of some key spans as an mvcc.MutationList. The manifest is written last. It
// lists each file with its spans and SHA-256, and carries its own checksum and the format's version.
// So a backup without a manifest is incomplete, and a file that the manifest omits, such as that of a
// repeated request, is ignored.
//
// A continuous backup is such full backups and a log of pieces, each with the changes between two timestamps:
//
//	owner-ID                                 claims the location for one cluster
//	epochs/EPOCH-RANDOM                      empty; claims the log for one gateway, against those of copies of the cluster
//	head.json                                the end of the log, and the only file with content that is replaced
//	probe                                    empty; written after an error, to find a gateway that can write
//	full/TIMESTAMP/                          a full backup at the end of some piece
//	log/HOUR/piece-THROUGH-AFTER.json        the small changes of the catalog, and the checksums of the piece's data files
//	log/HOUR/changes-THROUGH-RANDOM.zst      a ChangeList
//
// A piece is written after its data files. A restore follows the pieces back from its time to a full backup by their names.
package archive
