package grouping

import (
	"bytes"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A cue that comes between the two sides of a step may have the times of either.

// recentNotices is enough for the repeats of a few cues.
const recentNotices = 16

// heardCue is a cue whose timeline is not known yet. It is that of the picture before it, which is still being read.
type heardCue struct {
	cue
	picture int64  // when that is shown, in the input's ticks
	passed  int    // pictures that have been written since
	shift   *int64 // that picture's, if the cue is within its reach
}

// follow takes the steps out of the times of the cues whose pictures have been written. Later steps then can't move them.
// latest is when the sample that was written last is shown, by the input's times.
func (q *cues) follow(p *steps, latest time.Duration) {
	if p.lead == nil || p.flowing().end == q.reached {
		return
	}
	t := p.flowing()
	q.reached = t.end
	shown, due := toTicks(latest), 0
	for i := range q.heard {
		h := &q.heard[i]
		own := ticksApart(h.picture, shown) < time.Millisecond
		next := h.shift != nil
		if own && ticksApart(h.at, shown) <= cueReach {
			h.shift = new(toTicks(t.shift))
		}
		if h.passed++; h.passed == heldPictures || own && !h.Timed || next && h.fits(h.picture) {
			due = i + 1
		}
	}
	for _, h := range q.heard[:due] {
		at := side{shown, toTicks(t.shift)}
		if h.shift != nil {
			chosen, sure := q.choose(h.cue, side{h.picture, *h.shift}, at, t)
			if !sure {
				h.otherwise = at.shift - chosen.shift
			}
			at = chosen
		}
		if h.Timed {
			q.notices = append(q.notices[max(len(q.notices)+1-recentNotices, 0):], h.at-at.picture)
		}
		h.at, h.stepped = h.at+at.shift, at.shift
		q.add(h.cue)
	}
	q.heard = q.heard[due:]
}

// correct moves the cues that have taken a step whose shift has turned out wrong, as their pictures are.
func (q *cues) correct(shift, by time.Duration) {
	was, is := toTicks(shift), toTicks(shift+by)
	for i := range q.waiting {
		if c := &q.waiting[i]; c.stepped == was {
			c.at, c.stepped = c.at+is-was, is
		}
	}
	for _, h := range q.heard {
		if h.shift != nil && *h.shift == was {
			*h.shift = is
		}
	}
	q.sort()
}

// side is a picture beside a cue: when it is shown by the input's times, and its shift. Both are in ticks.
type side struct{ picture, shift int64 }

// choose returns the side whose times a cue has. The first sign that only one of them shows decides.
// Without any it is the earlier, as MPEG-TS has it.
func (q *cues) choose(c cue, before, after side, t *stepping) (_ side, sure bool) {
	if before.shift == after.shift {
		return before, true
	}
	fits := func(s side) bool { return c.fits(s.picture) }
	repeated := func(s side) bool {
		return slices.ContainsFunc(q.waiting, func(o cue) bool { return o.at == c.at+s.shift && c.sameEvent(o) })
	}
	onAPicture := func(s side) bool {
		ahead := ticksApart(c.at, s.picture)
		return t.video && (ahead-ahead.Round(t.end-t.dts)).Abs() <= 2*time.Second/wrapRate
	}
	usualNotice := func(s side) bool {
		return slices.ContainsFunc(q.notices, func(notice int64) bool { return ticksApart(notice, c.at-s.picture) <= maxReorder })
	}
	toCome := func(s side) bool { return c.at >= s.picture }
	for _, sign := range []func(side) bool{fits, repeated, onAPicture, toCome, usualNotice} { // only the last depends on when a receiver started
		switch early, late := sign(before), sign(after); {
		case early && !late:
			return before, true
		case late && !early:
			return after, true
		}
	}
	return before, false
}

// askPartner moves a cue whose side was a guess, if the partner has published it on the other. offset turns its time into the channel's.
func (q *cues) askPartner(m mesh, offset int64) {
	for i, c := range q.waiting {
		if c.otherwise == 0 {
			continue
		}
		partner, _ := m.Timeline()
		for at, section := range fmp4.Cues(partner.Breaks).All {
			if bytes.Equal(section, c.section) && ticksApart(toTicks(at), c.at+c.otherwise+offset) <= rounding {
				q.waiting[i].at, q.waiting[i].otherwise = c.at+c.otherwise, 0
			}
		}
	}
}

// fits reports whether an encoder would announce the cue beside a picture.
func (c cue) fits(picture int64) bool { return UsualNotice(c.at - picture) }

// UsualNotice reports whether an encoder would announce a splice so far ahead, at 90 kHz.
func UsualNotice(ticks int64) bool {
	return ticks <= toTicks(longestNotice) && -ticks <= toTicks(cuePassed)
}

func (q *cues) place(c cue, p *steps) {
	if t := p.flowing(); t != nil {
		c.at, c.stepped = c.at+toTicks(t.shift), toTicks(t.shift)
	}
	q.add(c)
}
