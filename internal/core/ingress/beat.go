package ingress

import (
	"hash/crc32"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/wire"
)

// The numbers of events and state don't show whether their source is in step with its partner. So their reports
// say where its media has got to, for edges at which nobody watches that.

const (
	// beatSlack is how far the media may stray from a beat before a new one is reported.
	beatSlack = 100 * time.Millisecond
	// beatLasts is how long one stands. Each relay ages it by its own clock, and clocks part.
	beatLasts = 10 * time.Minute
	// beatEvery spaces the beats of a source that keeps bad time.
	beatEvery = 2 * time.Second
)

// keepBeat brings the source's beat up to date, and reports whether it has changed. It goes by video, if there is any.
func (s *Source) keepBeat(now time.Time) bool {
	if now.Sub(s.beatAt) < beatEvery && !s.beat.Rough {
		return false
	}
	var by *track
	for _, k := range s.table.tracks[s.key] {
		if k.continuous() && k.report.Steady && k.report.Period > 0 && (by == nil || k.video && !by.video || k.video == by.video && k.name < by.name) {
			by = k
		}
	}
	if by == nil {
		return false
	}
	r := &by.report
	beat := wire.Beat{
		Track: crc32.ChecksumIEEE([]byte(by.name)), Seq: r.Head, Born: r.Born, Rough: r.Ended == wire.Length{},
		Step: max(r.Period/time.Duration(r.Stride.Step()), 1), Shift: r.Feed.Shift, Stated: r.Feed.Stated,
	}
	if r.Unstamped {
		beat.Born = beat.Born.Add(-r.Gap) // nothing shows how long the first frames of a batch have waited
	}
	if lead, known := beat.Leads(s.beat); known && lead.Abs() <= beatSlack && beat.Shift == s.beat.Shift && beat.Rough == s.beat.Rough && now.Sub(s.beatAt) < beatLasts {
		return false
	}
	s.beat, s.beatAt = beat, now
	return true
}

// beat is wire.Report.Beat. A catalog needs none: it lists every source's tracks, and its viewers watch the media.
func (k *track) beat() wire.Beat {
	if k.source == nil && k.feed.HoldsState() {
		return k.report.Beat // its last state may yet be compared with another source's
	}
	if k.source == nil || k.dater != (events{k}) || k.name == catalog.Track {
		return wire.Beat{}
	}
	return k.source.beat
}
