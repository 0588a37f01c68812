package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// Sound is cut by the grid too. It keeps the next boundary when the keyframes move, and takes an early one when its format changes.

// A group of sound outlasts its length by one part in soundStretch while it returns to the grid. An ingress allows that of any period.
const soundStretch = 20

func (c *Cutter) audio(t *track, s fmp4.Sample) error {
	if was := t.input; was != s.Track {
		if t.input = s.Track; t.open && !sameFormat(was, s.Track) {
			if err := c.changeFormat(t, s); err != nil {
				return err
			}
		}
	}
	seq := c.soundAt(t, s.PTS())
	if t.adjacent {
		seq = max(seq, t.seq+1) // even if the grid has just shifted
	}
	// A group begins only at its first sample. An encoder that starts has no sound from before its first picture.
	start := c.soundBoundary(t, seq)
	if start < c.firstKey && c.firstKey-start <= jitter {
		start = c.firstKey
	}
	if seq > t.seq && (t.open || t.adjacent || s.PTS()-start < s.Length()) {
		if err := t.begin(seq, s); err != nil {
			return err
		}
	}
	if !t.open || c.overruns(t, s) {
		t.abort()
		return nil
	}
	if err := t.out.Write(s); err != nil {
		return err
	}
	if s.Track.Time(s.DTS+int64(s.Offset)+int64(s.Duration)) >= c.due(t) {
		return t.finish()
	}
	return nil
}

// changeFormat ends the open group before a block in another format, since a group has only one. The next begins early,
// and those that follow are a little long until they are back on the grid. Relays take a source that is on the grid for
// late if another is over a group ahead of it, so a change that would need that loses its group. See journal/bugs/change-of-sound-format-loses-a-group.md.
func (c *Cutter) changeFormat(t *track, s fmp4.Sample) error {
	if c.grid.boundary(t.seq+1)-s.PTS() > c.length {
		t.abort()
		return nil
	}
	t.sooner = grid{t.seq + 1, s.PTS(), c.length + c.length/soundStretch}
	return t.finish()
}

// soundBoundary returns when a track's group of sound begins.
func (c *Cutter) soundBoundary(t *track, seq int64) time.Duration {
	g := c.grid
	if i := slices.IndexFunc(c.former, func(g grid) bool { return seq <= g.seq }); i >= 0 {
		g = c.former[i]
	}
	if t.sooner.length > 0 && seq >= t.sooner.seq {
		return min(g.boundary(seq), t.sooner.boundary(seq))
	}
	return g.boundary(seq)
}

// soundAt returns a track's group of sound that covers a time.
func (c *Cutter) soundAt(t *track, at time.Duration) int64 {
	seq := c.grid.at(at)
	for c.soundBoundary(t, seq) > at {
		seq--
	}
	for c.soundBoundary(t, seq+1) <= at {
		seq++
	}
	return seq
}
