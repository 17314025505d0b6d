// Package upgrade opens the data and the backups of each release.
package upgrade
