package hls

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Viewers returns the number of players of each channel that has any. A relay keeps nothing about a player, but each
// fetches a segment once, so this is the most fetches that any recent one has had. A cache counts as one player.
func (h *Handler) Viewers() map[string]int {
	h.table.mu.Lock()
	channels := maps.Clone(h.table.channels)
	h.table.mu.Unlock()
	counts := map[string]int{}
	for path, e := range channels {
		if n := e.viewers(); n > 0 && path == media.ChannelOf(path) {
			counts[path] = n
		}
	}
	return counts
}

// viewers adds up the renditions, since a player takes one picture and one sound. One that changes language fetches the
// same stretch again, so beside any pictures only the busiest sound counts, for those who just listen.
func (c *channel) viewers() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	var pictures, sounds [listedTargets]int // by distance from the newest
	busiestSound := 0
	for _, t := range c.tracks {
		var own [listedTargets]int
		t.addFetches(own[:])
		for _, e := range slices.Concat(c.past, c.recut) {
			e.window(t.name).addFetches(own[:])
		}
		for i, n := range own {
			if t.video {
				pictures[i] += n
			} else {
				sounds[i], busiestSound = sounds[i]+n, max(busiestSound, n)
			}
		}
	}
	if watchers := slices.Max(pictures[:]); watchers > 0 {
		return max(watchers, busiestSound)
	}
	return slices.Max(sounds[:])
}

// addFetches may be called on nil.
func (w *window) addFetches(sums []int) {
	if w == nil {
		return
	}
	for _, s := range slices.Backward(w.segments) {
		if len(sums) > 0 && !s.gap() && time.Since(s.came) < listedTargets*w.target {
			sums[0], sums = sums[0]+s.fetches, sums[1:]
		}
	}
}
