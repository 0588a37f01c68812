package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// Rest waits until the given time, or until a full read has come, and nothing less wakes a thread meanwhile.
// It returns at once if more may be waiting already. It is for the one reader, and clears the read deadline.
func (c *Conn) Rest(until time.Time) {
	k, ok := c.stack.(*kernel)
	if !ok || !k.drained || len(c.unread) > 0 {
		return
	}
	if !k.resting {
		k.control(func(fd uintptr) { k.setResting(fd, true) })
	}
	_ = c.SetReadDeadline(until)
	waited := false
	_ = k.raw.Read(func(uintptr) (done bool) {
		done, waited = waited, true
		return done
	})
	_ = c.SetReadDeadline(time.Time{})
}

// setResting chooses how many bytes make the socket readable. A read that finds none ends the resting.
func (k *kernel) setResting(fd uintptr, on bool) {
	least := 1
	if k.resting = on; on {
		least = largeBuffer
	}
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, least)
}
