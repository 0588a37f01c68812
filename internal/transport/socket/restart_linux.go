package socket

import "golang.org/x/sys/unix"

// RestartBelow makes BBR search for the line's rate afresh if it is pacing at less than
// rate bytes a second, and reports whether it did.
func (c *Conn) RestartBelow(rate float64) (restarted bool) {
	if float64(c.stack.Info().Pacing_rate) >= rate {
		return false
	}
	WithFile(c, func(fd uintptr) { restarted = RestartBBR(fd) })
	return restarted
}

// RestartBBR makes a socket's BBR search for the rate afresh, with the window that it has.
// It reports false if the socket uses another algorithm.
func RestartBBR(fd uintptr) bool {
	// The kernel starts an algorithm afresh only when it changes, and always allows Reno.
	name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name == "bbr" && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil && setBBR(int(fd)) == nil
}
