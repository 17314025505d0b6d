// Package backup tests backups and restores.
package backup
