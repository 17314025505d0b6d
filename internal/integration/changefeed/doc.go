// Package changefeed tests history holds, publications, replication slots and their streams on whole clusters.
package changefeed
