//go:build !linux

package membership

func measureIdleSeconds() float64 { return 0 }
