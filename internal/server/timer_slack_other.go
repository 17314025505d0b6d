//go:build !linux

package server

// RestartWithTimerSlack does nothing, because only Linux has a timer slack.
func RestartWithTimerSlack() error { return nil }
