// Package protocol compares the wire protocol, scripts and real clients with PostgreSQL.
package protocol
