package socket

import "golang.org/x/sys/unix"

// RestartBelow makes BBR search for the line's rate afresh if it is pacing at less than
// rate bytes a second, and reports whether it did.
func (c *Conn) RestartBelow(rate float64) (restarted bool) {
	if float64(c.info().Pacing_rate) >= rate {
		return false
	}
	c.kernel.control(func(fd uintptr) {
		// The kernel starts an algorithm afresh only when it changes, and always allows Reno.
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			restarted = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil && setBBR(int(fd)) == nil
		}
	})
	return restarted
}
