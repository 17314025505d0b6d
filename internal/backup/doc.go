// Package backup coordinates backups and restores, on a gateway. Package archive defines their format.
//
// A backup is a read at one timestamp, whose transaction holds back garbage collection. The stores
// write the files in parallel, and each response names the keys that its file covers. What a split,
// a merge, a move or a failure interrupts is requested again. The manifest is written only once the
// files cover every table and index exactly once, and the gateway has seen each of them.
//
// A restore writes the rows under new table IDs, with ordinary transactions, and so does not depend
// on the size or the regions of either cluster. The catalog refers to those IDs only after the last
// file has passed its checksum. After a failure the rows are deleted like those of a dropped table.
package backup
