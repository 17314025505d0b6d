// Package operations tests the operator's views, metrics and node commands.
package operations
