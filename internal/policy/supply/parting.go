package supply

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Edges may still play a copy whose time to linger is up. It ends between groups, so that they withdraw no frames.

// withholds reports whether g began after the connection's time was up, and might be cut by its end.
func (c *Conn) withholds(g Group, now time.Time) bool {
	limit := c.p.limit(c, now)
	return c.state == up && !limit.IsZero() && g.Begun.After(limit) && !g.Finished
}

// parts reports whether a connection whose time was up at limit has yet to get its open groups to the relay.
// Tracks whose groups end together are waited for, but none is kept silent for long.
func (c *Conn) parts(now, limit time.Time) bool {
	open := slices.ContainsFunc(c.transfers, func(t *Transfer) bool { return !t.group.Begun.After(limit) })
	stalls := slices.ContainsFunc(c.transfers, func(t *Transfer) bool { return c.withholds(t.group, now) && now.Sub(t.group.Begun) > media.MaxSkew })
	switch {
	case stalls || now.Sub(limit) > longestGroup:
		return false
	case open:
		c.farewell = 0
	case c.farewell == 0:
		c.farewell = c.mark(now)
		c.p.act(Action{Kind: Ask, Conn: c, Probe: c.farewell})
	}
	return open || c.answered <= c.farewell
}
