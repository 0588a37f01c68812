package state

import (
	"slices"
	"time"
)

// A client must see the streams of a series finish in order, whatever is lost. So a FIN is sent only once the client has every byte of the streams
// before it, and its packet repeats those of their FINs that are not acknowledged. A round trip then passes many short streams, and not just one.
// It repeats their resets too, or a packet that was held up on the way could still finish such a stream.

// maxFins is how many FINs may share a packet, and finRoom the most that one takes.
const maxFins, finRoom = 48, 1 + 8 + 8 + 2

// inSeries is a stream's place in a series, which it leaves when the client has it all or can no longer finish it.
type inSeries struct {
	joined        bool
	series        uint64
	before, after *Stream
	finIn         int64 // one over the number of the last packet that had its FIN or its reset
	expiresAt     time.Duration
	lateCode      int64
}

// Join makes a stream that has not been written to the newest of a series.
func (s *Stream) Join(series uint64) {
	if s.joined || s.sendErr != nil {
		return
	}
	c := s.conn
	s.joined, s.series = true, series
	if i := slices.IndexFunc(c.series, func(last *Stream) bool { return last.series == series }); i >= 0 {
		s.before, c.series[i].after = c.series[i], s
		c.series[i] = s
	} else {
		c.series = append(c.series, s)
	}
}

// ExpireAt has a stream in a series reset, finished or not, if the client lacks any of it at that time.
func (s *Stream) ExpireAt(t time.Duration, code int64) {
	if s.joined {
		s.expiresAt, s.lateCode, s.conn.expiry = t, code, sooner(s.conn.expiry, t)
	}
}

func (c *Conn) expire(now time.Duration) {
	var late []*Stream
	c.expiry = 0
	for _, s := range c.series {
		for ; s != nil; s = s.before {
			if passed(s.expiresAt, now) {
				late = append(late, s)
			} else {
				c.expiry = sooner(c.expiry, s.expiresAt)
			}
		}
	}
	for _, s := range late {
		s.Reset(s.lateCode)
	}
}

func (s *Stream) leaveSeries() {
	if !s.joined {
		return
	}
	c := s.conn
	if s.wakeSuccessors(); s.before != nil {
		s.before.after = s.after
	}
	if s.after != nil {
		s.after.before = s.before
	} else if i := slices.Index(c.series, s); s.before != nil {
		c.series[i] = s.before
	} else if c.series = slices.Delete(c.series, i, i+1); len(c.series) == 0 {
		c.expiry = 0
	}
	s.joined, s.before, s.after = false, nil, nil
}

// lacksOnlyFin reports whether the stream would end with the next packet that has its FIN, or its reset.
func (s *Stream) lacksOnlyFin() bool { return s.sendErr != nil || s.finished && s.owed == 0 }

// wakeSuccessors queues those whose FINs may have waited for s.
func (s *Stream) wakeSuccessors() {
	for next, n := s.after, 0; next != nil && n < maxFins; next, n = next.after, n+1 {
		if next.finDue {
			s.conn.queue.push(next)
		}
		if !next.lacksOnlyFin() {
			return
		}
	}
}

// appendFins ends a stream whose bytes have all been sent, if it is its turn. It reports false if the packet has no room for that.
func (s *Stream) appendFins(d *draft) bool {
	first, n, room := s, 1, finRoom
	for ; first.before != nil; first, n = first.before, n+1 {
		switch before := first.before; {
		case n == maxFins || !before.lacksOnlyFin():
			return true
		case before.finIn == d.space.next+1:
		case before.sendErr != nil:
			room += controlRoom
		default:
			room += finRoom
		}
	}
	if room > maxFins*finRoom {
		return true
	}
	if d.room() < room {
		return false
	}
	for each := first; each != s.after; each = each.after {
		switch {
		case each.finIn == d.space.next+1:
		case each.sendErr != nil:
			each.appendReset(d)
		default:
			each.appendData(d, each.out.end, 0, true)
		}
	}
	return true
}
