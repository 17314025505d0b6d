// Package auth tests roles, privileges and their limits.
package auth
