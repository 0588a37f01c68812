package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/media"
)

// debt dates a track that has a group for each frame, when its timestamps may
// only say when frames were sent. After a silence, such a track is either
// behind by that much or was muted. A backlog pays the debt off by arriving
// fast. A track that just goes on at its usual pace is taken to have been muted,
// and one that slows down to have longer frames, unless the source's video is late too.
type debt struct {
	seq   media.Seq
	at    time.Time     // when seq arrived
	step  time.Duration // mean time between groups
	steps int           // that went into the mean
	owed  time.Duration
	slip  time.Duration // lost just now, before anything was owed
	firm  bool          // it was no mute

	since time.Time // when owed last fell markedly,
	then  time.Duration
}

const (
	minSilence = 500 * time.Millisecond
	mutedAfter = 300 * time.Millisecond
	firmLag    = 3 * time.Second // more than a still picture explains
	meanOver   = 256
	maxJump    = 1 << 20 // groups; it keeps durations from overflowing
)

// begin returns how late a group is. lag is how late the source's other tracks are, and
// reconnected says that it has been away. Neither is put down to muting.
func (d *debt) begin(now time.Time, seq media.Seq, lag time.Duration, reconnected bool) time.Duration {
	if d.at.IsZero() {
		d.seq, d.at = seq, now
	}
	if seq <= d.seq { // it was overtaken, and is older than what overtook it
		return d.owed + now.Sub(d.at) + time.Duration(min(d.seq-seq, maxJump))*d.step
	}
	took, groups := now.Sub(d.at), int64(min(seq-d.seq, maxJump))
	d.seq, d.at = seq, now
	known, lost := d.steps >= 20 && d.step < minNumberPeriod, took-time.Duration(groups)*d.step
	if d.owed == 0 {
		if !known || took < minSilence && lag == 0 {
			d.slip = min(max(d.slip+lost-took/10, 0), minSilence)
			d.steps = min(d.steps+1, meanOver)
			d.step += (took/time.Duration(groups) - d.step) / time.Duration(d.steps)
			return 0
		}
		d.owed, d.slip, d.since, d.then = d.slip, 0, now, 0
	}
	if lost > 0 && took < minSilence {
		lost += lost / numberDrift // the mean has taken in the first few slow steps
	}
	d.owed = max(d.owed+lost, 0)
	d.firm = d.firm || reconnected || lag > firmLag
	switch steady := now.Sub(d.since); {
	case took >= minSilence || d.owed < d.then-mutedAfter/2:
		d.since, d.then = now, d.owed
	case steady >= LateForGood && (lag == 0 || d.owed < d.then+paceSlack):
		d.owed = 0
	case steady > mutedAfter && !d.firm:
		d.owed = min(d.owed, lag)
	}
	d.firm = d.firm && d.owed > 0
	return d.owed
}
