package guess

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// debt dates a track that has a group for each frame, when its timestamps may
// only say when frames were sent. After a silence, such a track is either
// behind by that much or was muted. A backlog pays the debt off by arriving
// fast. A track that just goes on at its usual pace is taken to have been muted,
// and one that slows down to have longer frames, unless the source's video is late too.
// Where timestamps are times of capture, only a reconnect can hide anything.
type debt struct {
	seq   media.Seq
	at    time.Time     // when seq was born, by its timestamp,
	stamp time.Duration // which was this
	away  bool          // the source has reconnected since
	step  time.Duration // mean time between groups
	steps int           // that went into the mean
	burst bool          // all groups since a silence have come at once
	turn  time.Duration // from one batch to the next, if groups come in long ones
	owed  time.Duration
	slip  time.Duration // lost just now, before anything was owed
	firm  bool          // it was no mute

	since time.Time // when owed last fell markedly,
	then  time.Duration
	lag   time.Duration // the video's, at the group before
	muted time.Duration // what the latest group has shown not to be owed
}

// witness is what a source's video says about its sound.
type witness struct {
	seen   bool          // there is video, and it keeps time
	lag    time.Duration // how much later it is than the sound, going by the sound's timestamps
	slowed bool          // its frames are late in a way that its own timestamps hide, so it isn't the line
}

const (
	minSilence = 500 * time.Millisecond
	mutedAfter = 300 * time.Millisecond
	firmLag    = 3 * time.Second // more than a still picture explains
	meanOver   = 256
	maxJump    = 1 << 20 // groups; it keeps durations from overflowing
)

// begin returns how much older a group is than its timestamp says. Neither its video's lag nor
// the time for which a source that has reconnected was away is put down to muting.
func (d *debt) begin(g *Group, video witness, reconnected bool) time.Duration {
	if d.at.IsZero() {
		d.seq, d.at, d.stamp = g.seq, g.born, g.first
	}
	if d.away = d.away || reconnected; g.seq <= d.seq {
		return d.overtaken(g)
	}
	// Going by births, a delay that timestamps show is not counted twice.
	took, ran, groups, away := g.born.Sub(d.at), g.first-d.stamp, int64(min(g.seq-d.seq, maxJump)), d.away
	if !away && ran < d.turn/2 {
		return d.owed // a batch is judged as one
	}
	d.seq, d.at, d.stamp, d.away = g.seq, g.born, g.first, false
	if !away && !g.captured && d.beginsBatches(ran) {
		return d.owed
	}
	// A backlog would make the mean too short, and the source seem late by the rest when it has been away.
	atOnce := ran/time.Duration(groups) < minFrameStep
	if d.burst = away || ran >= d.silence() || d.burst && atOnce && d.step >= minFrameStep; !d.burst && !atOnce && d.step < minFrameStep {
		d.steps = 0 // it opened with one
	}
	lost := took - time.Duration(groups)*d.step
	switch { // times of capture show all that was lost, unless they started anew
	case g.captured && !away:
		lost = min(took-ran, 0)
	case g.captured && ran > 0 && ran < took+minSilence:
		lost = took - ran
	}
	if d.owed == 0 {
		if !d.knowsPace() || g.captured && !away || took < d.silence() && !video.slowed {
			d.slip = min(max(d.slip+lost-took/10, 0), minSilence)
			if !d.burst {
				d.steps = min(d.steps+1, meanOver)
				d.step += (ran/time.Duration(groups) - d.step) / time.Duration(d.steps)
			}
			return 0
		}
		d.owed, d.slip, d.since, d.then = d.slip, 0, g.born, 0
	}
	if lost > 0 && took < d.silence() {
		lost += lost / numberDrift // the mean has taken in the first few slow steps
	}
	d.owed, d.firm = max(d.owed+lost, 0), d.firm || away || video.lag > firmLag
	d.forgive(took, video)
	return d.owed
}

// silence is the shortest step between groups that is not their usual pace.
func (d *debt) silence() time.Duration { return minSilence + d.turn }

// beginsBatches takes a step between groups, or between batches. If all groups so far came at once, a long one is the time that they fill.
func (d *debt) beginsBatches(ran time.Duration) bool {
	switch {
	case d.turn == 0 && d.steps > fewFrames && d.step < minFrameStep && ran >= minNumberPeriod && ran <= longestFrame:
		d.turn, d.steps, d.slip = ran, 0, 0
		return true
	case ran < minNumberPeriod:
		d.turn = 0
	case d.turn > 0 && ran < d.silence():
		d.turn = ran
	}
	return false
}

func (d *debt) knowsPace() bool {
	return (d.steps >= 20 || d.turn > 0 && d.steps > 0) && d.step < minNumberPeriod
}

// forgive drops what a track can't really owe, once it has stopped paying off.
func (d *debt) forgive(took time.Duration, video witness) {
	owed, caughtUp := d.owed, video.lag < d.lag-minSilence // the video's backlog may come before the sound's
	switch steady := d.at.Sub(d.since); {
	case took >= d.silence() || d.owed < d.then-mutedAfter/2 || caughtUp:
		d.since, d.then = d.at, d.owed
	case steady >= lateForGood && (video.lag == 0 || d.owed < d.then+paceSlack):
		d.owed = 0
	case steady > mutedAfter && (!d.firm || video.seen && video.lag == 0):
		d.owed = min(d.owed, video.lag)
	}
	d.firm, d.muted, d.lag = d.firm && d.owed > 0, owed-d.owed, video.lag
}

// overtaken returns what a group owes that is no higher than the latest, and so is older than that.
func (d *debt) overtaken(g *Group) time.Duration {
	before := time.Duration(min(d.seq-g.seq, maxJump)) * d.step
	if g.captured && !d.away {
		before = d.stamp - g.first
	}
	return max(d.owed+g.born.Sub(d.at)+before, 0)
}

// chargeDebt makes g older by what the track owes, if that has a group for each frame.
func (k *Track) chargeDebt(now time.Time, g *Group) {
	d, before := &k.debt, k.debt.owed
	d.muted = 0
	owed := d.begin(g, k.video(now, g), !k.live)
	if !k.cadence.frameSized() || k.cadence.turns.last.inSegment() { // segments teach no count of frames
		return
	}
	g.born = g.born.Add(-owed)
	switch {
	case !k.doubt.is(maybeMute):
		if !d.firm && d.owed-before >= lateAt && k.mayRest() {
			k.raise(now, g, maybeMute, owed, muteShows)
		}
	case d.muted > 0:
		k.doubt.settle(d.muted)
	case d.owed < max(k.doubt.charge-minSilence, 1): // more than a batch has been made up
		k.doubt.settle(0)
	}
}

// video asks the source's tracks of longer groups about g, if this one has a group for each frame.
func (k *Track) video(now time.Time, g *Group) (w witness) {
	if !k.cadence.frameSized() {
		return w
	}
	for other := range k.Siblings {
		if !other.Steady || other.Period < minNumberPeriod || now.Sub(other.Heard) >= lateForGood {
			continue
		}
		usual := other.Gap + other.Period/time.Duration(max(other.Frames, 1))
		if w.seen = true; now.Sub(other.Reached) > usual {
			w.lag = max(w.lag, g.born.Sub(other.Reached))
			w.slowed = w.slowed || other.Hidden > other.Gap
		}
	}
	return w
}
