package slate

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// grace is how overdue a real group is when the slate's goes in its place.
	// That leaves a player with a second of margin the time for its line, and keeps playback within 3 s of a fault.
	grace = 700 * time.Millisecond
	// heldGrace is the most for a group that has been held up part of the way. The 3 s then count from its last frame, and libraries keep any group as long.
	heldGrace = 900 * time.Millisecond
	// longestGrace is that while real frames are coming, as a trailing standby's are in a failover.
	longestGrace = time.Second
	// failedAfter is the silence after which a taken slate has failed. It outlasts a reconnection, or a change to
	// another slate, and with grace it leaves the programme time to be back within 3 s.
	failedAfter = 2 * time.Second
)

// withholds reports whether this track is kept off the air by a take.
func (f *Filler) withholds() bool { return f.kind == Programme && f.channel.withholds(f.now) }

// first returns the input that ranks first for a number. Whoever has begun one keeps it, on all the channel's tracks.
func (f *Filler) first(seq media.Seq) *input {
	b, begun := f.channel.beginningOf(seq)
	switch {
	case f.kind != Programme:
		return &f.real
	case f.shown != nil && f.shownSeq == seq:
		return f.shown
	case begun && !b.slate && f.supplier == &f.real:
		return &f.real
	case f.withholds():
		return &f.slate
	// A source that has been back for longer on this track does not wait for one that still lacks it.
	case begun && b.slate && f.supplier == &f.slate && (b.taken || b.at.Sub(f.unheard) < f.period()/2):
		return &f.slate
	}
	return &f.real
}

// leads reports whether an input's group goes on as it comes.
func (f *Filler) leads(in *input, seq media.Seq) bool {
	if in == &f.real {
		return f.first(seq) == in && !f.slateOwesBefore(seq)
	}
	return f.real.condition != contract.Ended && (f.first(seq) == in || f.facts.Offered && f.unopposed())
}

// unopposed reports whether the slate's groups need wait for nothing. The first after a real one always does, since
// a source whose relay has died is about to turn up at another.
func (f *Filler) unopposed() bool {
	return f.facts.Sourceless && f.real.condition != contract.CutOff && f.supplier != &f.real
}

// slateOwesBefore reports whether the slate has the air, and a group before seq that would be missing where it hands over.
func (f *Filler) slateOwesBefore(seq media.Seq) bool {
	s := &f.slate
	return f.kind == Programme && (f.supplier == s || f.shown == s) &&
		(len(s.waiting) > 0 && s.waiting[0].Seq < seq || s.isOpen && s.seq < seq && f.follows(s, s.seq, s.born))
}

// mayShow reports whether an input's open group can be begun. That commits the number to it, so the
// slate holds back while a source's frames are coming, or may be about to.
func (f *Filler) mayShow(in *input) bool {
	if f.shown != nil && (f.kind != State || in == &f.slate) || len(in.waiting) > 0 || !f.follows(in, in.seq, in.born) {
		return false
	}
	coming := f.facts.Frames || f.facts.PictureComing || f.facts.Starting || f.now.Sub(in.born) < grace
	return f.leads(in, in.seq) || in == &f.slate && f.supplier == in && !coming && f.real.condition != contract.Ended
}

// realHasTurn reports whether the slate has let the time for a group pass. A taken one has then failed.
func (f *Filler) realHasTurn(g arrival) bool {
	if !f.withholds() {
		return f.now.Sub(f.slate.stirred) >= grace || f.now.Sub(g.at) >= longestGrace
	}
	// The wait from its arrival is for a stall that held both up.
	if f.now.Sub(f.slateOwedFrom()) < failedAfter || f.now.Sub(g.at) < grace {
		return false
	}
	f.channel.keptOff, f.channel.failed = f.slateOwedFrom(), f.now
	return true
}

// slateOwedFrom returns when the silence of a taken slate began.
func (f *Filler) slateOwedFrom() time.Time {
	if f.channel.heard.After(f.asked) {
		return f.channel.heard
	}
	return f.asked
}

// keptOff reports whether a real group ended while a take kept the programme off the air.
func (f *Filler) keptOff(seq media.Seq, born time.Time) bool {
	end := born.Add(f.period())
	if f.withholds() {
		return f.first(seq) != &f.real && end.Before(f.slateOwedFrom())
	}
	return f.kind == Programme && f.supplier != &f.real && end.Before(f.channel.keptOff)
}

// slateHasTurn reports whether the real sources have let the time for a group pass.
func (f *Filler) slateHasTurn(g arrival) bool {
	live, wait := &f.real, grace
	switch {
	case f.real.condition == contract.Ended:
		return false
	case f.supplier == &f.slate && f.kind == Programme && live.isPast(g.Seq):
		return true
	case f.facts.Picture || !f.facts.Offered && !f.OnAir():
		return false
	case f.facts.InTime:
		wait = longestGrace
	case f.supplier == live && !f.facts.Sourceless:
		wait = min(grace+max(live.stirred.Sub(live.heard), 0), heldGrace)
	}
	overdue := f.now.Sub(live.heard) >= f.period()+wait
	// A source whose last group was late has as long for the next, by when the slate's may be stale. So it must be sending that.
	leftOut := live.leavesOut(g.Seq)
	if f.supplier != &f.slate && (overdue || !leftOut) {
		return overdue
	}
	// It has the air. A source whose last group came too late is given a period for the next, if it is sending that.
	// The wait counts from the group's end, since one that came late, as in a failover between slates, has had it.
	return max(f.now.Sub(g.at), f.now.Sub(g.Born)-f.period()) >= wait && (overdue || leftOut || !f.facts.Frames)
}

// Woke says that this relay was not running for a while, which counts against neither input.
func (f *Filler) Woke(now time.Time, asleep time.Duration) {
	excuse := func(t *time.Time) { *t = t.Add(min(asleep, now.Sub(*t))) }
	f.asked = f.slateOwedFrom()
	excuse(&f.asked)
	excuse(&f.real.heard)
	for _, in := range []*input{&f.real, &f.slate} {
		excuse(&in.stirred)
		for i := range in.waiting {
			excuse(&in.waiting[i].at)
		}
	}
}
