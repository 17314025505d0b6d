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
//
// One gateway at a time runs the continuous backup. Every few seconds it takes a timestamp, has the stores write the
// versions since the previous one, and then writes the piece that lists their files. The log is physical: it has all keys of
// user tables, whether the catalog refers to them yet or not, and the rows of the catalog. So a restore needs no
// knowledge of any schema change. It applies the catalog's changes to the image of a full backup, and takes the
// last version of each key in the spans of the resulting image.
package backup
