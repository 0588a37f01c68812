package hlsplayer

import (
	"cmp"
	"slices"
	"time"
)

// playhead runs where every track is buffered, and jumps what any lacks.
type playhead struct {
	buffered [][]Turn      // by track: the segments that some other track has yet to match
	into     time.Duration // how far into its first segment it starts
	dry      time.Time     // when it reaches the end of what it has; zero until it starts
	last     uint64        // the number that ends there
	// keepsDelay has it wait for as long as what it jumps would have lasted, as Shaka does.
	keepsDelay bool
}

// longestWait is in segments. Numbers that leap further stand for no time.
const longestWait = 1000

// add takes a track's next segment, and returns the turns that this makes sure.
func (h *playhead) add(track int, number uint64, lasts time.Duration, came time.Time) (turns []Turn) {
	h.buffered[track] = append(h.buffered[track], Turn{Number: number, Lasts: lasts, Came: came})
	for !slices.ContainsFunc(h.buffered, func(b []Turn) bool { return len(b) == 0 }) {
		turn, whole := h.buffered[0][0], true
		lowest := slices.MinFunc(h.buffered, func(a, b []Turn) int { return cmp.Compare(a[0].Number, b[0].Number) })[0].Number
		for i, b := range h.buffered {
			if b[0].Number == lowest {
				h.buffered[i], turn.Came = b[1:], later(turn.Came, b[0].Came)
			} else {
				whole = false
			}
		}
		if !whole {
			continue
		}
		if turn.At = h.dry; h.keepsDelay && !h.dry.IsZero() && turn.Number-h.last <= longestWait {
			turn.At = h.dry.Add(time.Duration(turn.Number-h.last-1) * turn.Lasts)
		}
		if h.last = turn.Number; turn.At.Before(turn.Came) {
			turn.At, h.into = turn.Came.Add(-h.into), 0
		}
		h.dry, turns = turn.At.Add(turn.Lasts), append(turns, turn)
	}
	return turns
}
