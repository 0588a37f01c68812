//go:build !linux

package machine

// Transmitted is not measured on this system.
func Transmitted() (sent, dropped, packets uint64) { return 0, 0, 0 }
