// Package ddl tests schema changes, table locks and index builds beside other sessions.
package ddl
