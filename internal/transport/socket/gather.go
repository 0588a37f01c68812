package socket

import (
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// Gather lets what is written in the next moment share packets.
func (c *Conn) Gather() {
	if c.gathering.Swap(true) {
		return
	}
	c.stack.Gather(true)
	time.AfterFunc(mux.GatherFor, func() {
		c.stack.Gather(false)
		c.gathering.Store(false)
	})
}

// StopKeepAlives is for a connection whose protocol has its own. Package net turns TCP's on, at four packets every 15 s.
func (c *Conn) StopKeepAlives() {
	if tcp, ok := c.Conn.(interface{ SetKeepAlive(on bool) error }); ok {
		_ = tcp.SetKeepAlive(false)
	}
}
