// Package queries tests distributed queries and imports under faults: exchanges, owners, segments and statistics.
package queries
