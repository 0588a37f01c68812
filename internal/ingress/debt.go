package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/media"
)

// debt dates a track that has a group for each frame, when its timestamps may
// only say when frames were sent. After a silence, such a track is either
// behind by that much or was muted. A backlog pays the debt off by arriving
// fast. A track that just goes on at its usual pace is taken to have been muted.
type debt struct {
	seq   media.Seq
	at    time.Time     // when seq arrived
	step  time.Duration // mean time between groups
	steps int           // that went into the mean
	owed  time.Duration
	firm  bool // it was no mute

	since time.Time // when owed last fell markedly,
	then  time.Duration
}

const (
	minSilence = 500 * time.Millisecond
	mutedAfter = 300 * time.Millisecond
	meanOver   = 256
	maxJump    = 1 << 20 // groups; it keeps durations from overflowing
)

// begin returns how late a group is. behind says that the source has given some
// other sign of being late, so that the silence is not put down to muting.
func (d *debt) begin(now time.Time, seq media.Seq, behind bool) time.Duration {
	if d.at.IsZero() {
		d.seq, d.at = seq, now
	}
	if seq <= d.seq { // it was overtaken, and is older than what overtook it
		return d.owed + now.Sub(d.at) + time.Duration(min(d.seq-seq, maxJump))*d.step
	}
	took, groups := now.Sub(d.at), int64(min(seq-d.seq, maxJump))
	d.seq, d.at = seq, now
	known := d.steps >= 20 && d.step < minNumberPeriod
	if d.owed == 0 && (!known || took < minSilence) {
		d.steps = min(d.steps+1, meanOver)
		d.step += (took/time.Duration(groups) - d.step) / time.Duration(d.steps)
		return 0
	}
	d.owed = max(d.owed+took-time.Duration(groups)*d.step, 0)
	d.firm = d.firm || behind
	switch steady := now.Sub(d.since); {
	case took >= minSilence || d.owed < d.then-mutedAfter/2:
		d.since, d.then = now, d.owed
	case steady >= LateForGood || steady > mutedAfter && !d.firm:
		d.owed = 0
	}
	d.firm = d.firm && d.owed > 0
	return d.owed
}
