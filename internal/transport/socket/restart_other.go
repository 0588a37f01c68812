//go:build !linux

package socket

// RestartBelow does nothing: only Linux has BBR.
func (*Conn) RestartBelow(float64) bool { return false }
