package ingress

import (
	"slices"
	"time"
)

// gaps learns the longest wait between frames that is usual for a source. Some
// send each frame as it is made, some in batches, and some a group at a time.
type gaps struct {
	last    time.Time     // the latest frame
	since   time.Time     // start of the current window; zero until the opening burst is over
	longest time.Duration // in that window
	windows []time.Duration
	worst   time.Duration // since Table.Silence was last called
}

const (
	gapWindow  = time.Second
	gapWindows = 3
)

// frame takes an arrival. Waits that began before counted are only part of a gap.
func (g *gaps) frame(now, counted time.Time) {
	switch {
	case g.last.Before(counted):
		g.since, g.longest = now, 0
	default:
		g.longest, g.worst = max(g.longest, now.Sub(g.last)), max(g.worst, now.Sub(g.last))
	}
	g.last = now
}

// usual is called at the end of a group. It returns 0 until the answer is known.
func (g *gaps) usual(now time.Time) time.Duration {
	if g.longest > 0 && now.Sub(g.since) >= gapWindow {
		if len(g.windows) == gapWindows {
			g.windows = slices.Delete(g.windows, 0, 1)
		}
		g.windows, g.since, g.longest = append(g.windows, g.longest), now, 0
	}
	if len(g.windows) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(g.windows))[len(g.windows)/2].Truncate(time.Millisecond) + time.Millisecond
}

// Silence returns how much longer than is usual a local source's track has waited for a frame, at worst, since the last call.
func (t *Table) Silence(channel, source, track string) (excess time.Duration) {
	if k := t.tracks[sourceKey{channel, source}][track]; k != nil {
		if k.report.Gap > 0 {
			excess = k.gaps.worst - k.report.Gap
		}
		k.gaps.worst = 0
	}
	return excess
}
