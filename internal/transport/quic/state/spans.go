package state

import (
	"slices"
	"sort"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// spans is a set of numbers, as ascending spans that don't touch.
type spans []packet.Span

// after returns the index of the first span that ends beyond n.
func (s spans) after(n int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].To > n })
}

func (s spans) has(n int64) bool {
	i := s.after(n)
	return i < len(s) && s[i].From <= n
}

// add returns how many of the numbers are new.
func (s *spans) add(from, to int64) (added int64) {
	all := *s
	if from >= to {
		return 0
	}
	if n := len(all); n > 0 && all[n-1].To == from {
		all[n-1].To = to
		return to - from
	}
	first := all.after(from - 1)
	last := first
	for ; last < len(all) && all[last].From <= to; last++ {
		from, to = min(from, all[last].From), max(to, all[last].To)
		added -= all[last].To - all[last].From
	}
	*s = slices.Replace(all, first, last, packet.Span{From: from, To: to})
	return added + to - from
}

func (s *spans) remove(from, to int64) {
	all := *s
	first := all.after(from)
	last := first
	for last < len(all) && all[last].From < to {
		last++
	}
	if first == last || from >= to {
		return
	}
	kept := make([]packet.Span, 0, 2)
	if all[first].From < from {
		kept = append(kept, packet.Span{From: all[first].From, To: from})
	}
	if all[last-1].To > to {
		kept = append(kept, packet.Span{From: to, To: all[last-1].To})
	}
	*s = slices.Replace(all, first, last, kept...)
}

// coverage is a set of offsets that mostly fills from 0 up, and then takes no memory.
type coverage struct {
	whole  int64 // all below this are in it
	beyond spans
}

// add returns how many of the offsets are new.
func (c *coverage) add(from, to int64) (added int64) {
	if from = max(from, c.whole); from >= to {
		return 0
	}
	if from == c.whole && len(c.beyond) == 0 {
		c.whole = to
		return to - from
	}
	if added = c.beyond.add(from, to); c.beyond[0].From == c.whole {
		if c.whole, c.beyond = c.beyond[0].To, c.beyond[1:]; len(c.beyond) == 0 {
			c.beyond = nil
		}
	}
	return added
}
