package clock

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// A subscription opens with its source's latest group, or with a backlog. Until a frame has come on
// time, only the end of that burst dates it, so its groups wait. A source that has stalled made
// even the newest frame long ago, so what follows a silence straight after the burst is another.

const (
	// burstGap is the longest pause within a burst. That rises to longestHiccup for one that holds several seconds.
	burstGap, longestHiccup = 40 * time.Millisecond, 200 * time.Millisecond
	// longestBacklog bounds the wait for a burst's end.
	longestBacklog = 10 * time.Second
	// longestCatchUp is how long a source may go on gaining time before its timestamps are taken to run fast.
	longestCatchUp = time.Minute
	// leastGain is more than a live frame comes sooner than the one before it leads one to expect.
	leastGain = 10 * time.Millisecond
	// leastCatchUp is more than jitter lets a live source gain in a run of such steps.
	leastCatchUp = 100 * time.Millisecond
	// minSilence is more than lies between the frames of a source that runs, and a briefGroup is too short to show that by itself.
	minSilence, briefGroup = 500 * time.Millisecond, 500 * time.Millisecond
	// wakeWindow is how long a relay may take to read what waited while it was paused.
	wakeWindow = 500 * time.Millisecond
)

type opening struct {
	began   time.Time // the subscription's first frame; zero before that
	heard   time.Time // its latest
	resumed time.Time // the end of its latest silence
	due     time.Time // the frame that should follow, if the burst ended with a whole group

	settles       time.Time     // the end of the latest burst's first moment
	until         time.Time     // of the burst, as far as it has gone on,
	latest        time.Time     // and the latest that it is waited for
	ahead, gained time.Duration // by how much the burst has outrun real time, and the most that it had

	gainedAt time.Time     // when that last rose
	caughtUp time.Duration // by how much, in a run of gains that no group waits out
	paced    bool          // a group has ended after the burst, at the source's own pace

	stalled bool // straight after its first burst
	awaited bool // the source had no group when it was asked, so the burst is as new as it seems
	counted bool // an earlier subscription dates it

	woke   time.Time     // from a pause that the burst may have waited through,
	waited time.Duration // of this length
}

// frame takes a frame of g that lies so far beyond the one before.
func (o *opening) frame(now time.Time, g *Group, rise time.Duration) {
	waited := now.Sub(o.heard)
	if waited > minSilence {
		o.resumed = now
	}
	switch {
	case o.began.IsZero():
		o.began = now
		o.open(now)
	case o.silent() && (!o.due.IsZero() && !now.Before(o.due) || g.Frames > 1 && waited > minSilence):
		o.stalled = true
		o.open(now)
	default:
		if o.silent() && !o.due.IsZero() && waited > burstGap {
			o.await(now) // a stall may end just when a frame is due
		}
		// The frames of a live batch gain only what the wait for it lost.
		if o.ahead += rise - waited; o.ahead >= o.gained+leastGain {
			o.gain(now)
		}
	}
	if o.heard = now; g.Frames == 1 {
		g.opening = now.Before(o.settles)
	}
	g.undated = g.undated || g.opening && now.Before(o.settles) && g.Frames > 2 && g.Reach < time.Duration(g.Frames)*media.LeastFrame
}

// gain takes a frame that came sooner than all before it.
func (o *opening) gain(now time.Time) {
	switch {
	case now.Before(o.until) && now.Before(o.latest):
		o.caughtUp, o.until = 0, now.Add(min(max(o.ahead/40, burstGap), longestHiccup))
	case now.Before(o.until):
		o.caughtUp = o.ahead
	case now.Sub(o.gainedAt) < longestHiccup:
		o.caughtUp += o.ahead - o.gained
	default:
		o.caughtUp = 0
	}
	o.gained, o.gainedAt = o.ahead, now
}

// catchingUp reports whether the source is in an opening backlog that is too slow or too long to wait for. Nothing then says how old its
// groups are.
func (t *Track) catchingUp(now time.Time) bool {
	o := &t.opening
	return !o.counted && !o.paced && o.caughtUp > leastCatchUp && now.Sub(o.gainedAt) < longestHiccup &&
		(t.knowsPace() || now.Sub(o.settles) < longestCatchUp)
}

// knowsPace reports whether the operator's period bears the timestamps out. Otherwise they may only run fast.
func (t *Track) knowsPace() bool { return t.word.Firm && t.claims.believed() }

// awaitsPace reports whether g ended while its source was gaining time, and it is too soon to say whether that was only a batch.
func (t *Track) awaitsPace(now time.Time, g *Group) bool {
	return g.kind == Stamps && !t.knowsPace() && t.catchingUp(now) && now.Sub(g.Ended) < longestHiccup
}

// Hurried reports whether every group so far has come sooner than the declared period allows, with no media time to say why.
// That is a backlog if it ends, and a wrong period if it doesn't. Until then nothing dates the groups.
// Call it for a group that would otherwise be passed on. Once one has been, the track is not stopped again.
func (t *Track) Hurried(now time.Time) bool {
	c := &t.claims
	if c.period >= 0 || t.stamped() || c.unhurried || c.turn <= 0 {
		c.unhurried = true
		return false
	}
	t.outlasted = t.outlasted || now.Sub(c.since) >= longestBacklog
	return !t.outlasted
}

func (o *opening) open(now time.Time) {
	if o.settles = now.Add(burstGap); !o.counted {
		o.await(now)
	}
}

// await makes groups wait for the end of the backlog that is coming.
func (o *opening) await(now time.Time) {
	if !now.Before(o.until) {
		o.until, o.latest, o.ahead, o.gained = now.Add(burstGap), now.Add(longestBacklog), 0, 0
	}
}

// holdsBacklog reports whether g came in a burst's first moment, or in the burst that follows a stall.
func (o *opening) holdsBacklog(now time.Time, g *Group) bool {
	return g.opening || o.stalled && now.Before(o.latest)
}

// silent reports whether nothing has come since the first burst's first moment.
func (o *opening) silent() bool { return o.heard.Sub(o.began) < burstGap }

// unheard reports whether nothing has shown that the source runs, or dated what it has sent.
func (o *opening) unheard() bool { return !o.began.IsZero() && !o.awaited && !o.counted && o.silent() }

// Await says that the subscription's first group, which has yet to begin, is new.
func (t *Track) Await() { t.opening.awaited = true }

// Paused takes a time for which this relay was not running. A subscription that had shown nothing before has no measure of how long its data waited.
func (t *Track) Paused(now time.Time, asleep time.Duration) {
	if g := t.checked; g != nil {
		g.slept = max(g.slept, asleep)
	}
	if o := &t.opening; o.began.IsZero() || now.Sub(o.began) <= asleep {
		o.woke, o.waited = now, asleep
	}
}

// hidden returns how much older than its date this relay's pause may have made a group that has ended so late.
// A backlog that waited through the pause ends at the live edge only if its source keeps pace.
func (o *opening) hidden(now time.Time, late time.Duration) time.Duration {
	if since := now.Sub(o.woke); since >= wakeWindow && (since >= timetable.LateForGood || late < lateAt) {
		o.woke, o.waited = time.Time{}, 0
	}
	return o.waited
}

// undated reports whether g was whole before it was asked for, and has too few frames to show how long before.
func (o *opening) undated(g *Group) bool {
	return g.opening && !o.counted && g.Frames > 1 && g.Frames <= fewFrames && (g.kind == Numbers || g.Grew.Before(o.settles))
}

// doubt takes a group that has ended. One that was whole in the opening burst is dropped unless a frame follows when it is due.
// Captions are sent and then rest, so they are left alone, and an edge has a partner's numbers to go by.
func (t *Track) doubt(g *Group, alone bool) {
	o, length, frame := &t.opening, g.played(), g.frame()
	if t.claims.believed() { // it never rests, so a new group is soon to be had
		length, frame = t.claims.Period, max(frame, t.claims.Period/time.Duration(max(g.Frames, 1)))
	}
	brief, flows := length <= briefGroup, t.word.Video || t.word.Sound || t.claims.believed()
	if !o.unheard() || brief && t.word.DatesOld || (brief || g.Frames <= fewFrames) && !flows {
		return
	}
	if brief {
		frame = minSilence
	} else if g.Frames == 1 {
		frame = 0 // by the time of the next, it would be too old anyway
	}
	o.due = o.settles.Add(frame + seamSlack)
	g.unproven = alone || g.played() <= briefGroup
}
