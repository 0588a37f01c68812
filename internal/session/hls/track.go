package hls

import (
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
)

// maxSlip is how far timestamps may move against the groups' ages and still be the
// same timeline. A failover moves them by the skew between two sources, which is less.
const maxSlip = media.DefaultBudget

// maxJump is the furthest that timestamps may leap ahead. ffmpeg compares them as MPEG-TS's,
// which wrap, so it takes a leap of over 13 hours for a step back.
const maxJump = 12 * time.Hour

// maxNumber is the highest that the media sequence leaps to. From there it rises by one for each
// segment, so a source that leaps and restarts over and over cannot make it wrap.
const maxNumber = 1 << 62

// track turns one spliced track's groups into a playlist that keeps pace and never
// goes back. Its channel's lock guards it.
type track struct {
	channel *channel
	name    string
	video   bool
	header  *header // as the catalog last described the track
	window
	status
	meter meter

	since     time.Time // when it was first asked for
	filled    time.Time // when it got its first segment
	signalled time.Time // when its condition last changed

	last   *segment      // the latest group, whole, even if it came too late to be listed
	lag    time.Duration // how long after its end that group came
	anchor *segment      // the first group since the timeline or the period changed
	rest   *segment      // the end of a long group, which may share a number with the next
	unsure bool          // the target rests on one group, or the last group broke it
}

// status is what the edge last said of a track.
type status struct {
	condition port.Condition
	detail    string
	invalid   error // why the latest group could not be used
}

// stopped reports whether there is no point in waiting for a group.
func (s *status) stopped() bool {
	return s.invalid != nil || s.condition == port.Unavailable || s.condition == port.Ended || s.condition == port.TooLong
}

func (t *track) signal(c port.Condition, detail string) {
	if c == port.Renumbered || c == port.Ended {
		t.listRest()
	}
	t.condition, t.detail, t.signalled = c, detail, time.Now()
}

// add lists group seq.
func (t *track) add(seq media.Seq, s *segment, now time.Time) error {
	if t.empty() {
		t.filled = now
	}
	s.came = now
	continues := t.place(seq, s)
	t.channel.witness(s)
	t.pace(s, continues)
	t.meter.add(s, t.period)
	t.last, t.lag = s, max(0, now.Sub(s.finished()))

	s, err := t.conform(s)
	if err != nil {
		return err
	}
	if rest := t.rest; rest != nil && rest.number == s.number && rest.era == s.era && s.end()-rest.start <= t.longest() {
		t.rest = nil
		s.prepend(rest)
	}
	t.listRest()
	if !t.empty() && (s.number <= t.newest().number || s.number > maxNumber) {
		newest := t.newest()
		if s.era == newest.era && s.middle().Before(newest.finished()) {
			return nil // its place went to a gap or a stand-in, which cannot be taken back
		}
		// The source counts its groups, and not the time that a long one or a pause took. Or it has leapt too often.
		s.shift, s.number = s.shift+newest.number+1-s.number, newest.number+1
		t.last.shift, t.last.number, t.anchor = s.shift, s.number, t.last
	}
	if s.duration <= t.longest() {
		t.list(s)
		return nil
	}
	pieces, err := s.split(t.period)
	for i, piece := range pieces {
		if i > 0 && i == len(pieces)-1 && piece.duration < t.period*9/10 {
			t.rest = piece
		} else {
			t.list(piece)
		}
	}
	return err
}

// place gives a group its era and number, and reports whether it follows on from the last.
func (t *track) place(seq media.Seq, s *segment) (continues bool) {
	c, last := t.channel, t.last
	switch {
	case last == nil || t.empty():
		s.era = c.eraOf(s, nil)
		if s.shift = s.era.shift; seq+s.shift > maxNumber {
			s.shift = 0
		}
	case s.start <= last.start || (s.start-last.start-s.born.Sub(last.born)).Abs() > maxSlip:
		s.era = c.eraAfter(last.era, t.eraFrom(seq, s))
		s.shift = s.era.shift
	case s.header.id != last.header.id && !t.interchangeable(s.header, last.header):
		s.era, s.shift = c.eraAfter(last.era, era{from: s.born, origin: last.era.origin, offset: last.era.offset, shift: last.shift}), last.shift
	default:
		s.era, s.shift, continues = c.eraOf(s, last.era), last.shift, true
	}
	if !t.empty() && t.newest().era.number > s.era.number {
		s.era = t.newest().era
	}
	if continues && s.stride > longestStride && seq > last.number-last.shift {
		s.shift = last.number + media.Seq(max(s.stride.Groups(last.number-last.shift, seq), 1)) - seq
	}
	s.number = seq + s.shift
	return continues
}

// longestStride is the most for which the numbers between two groups are listed as gaps, which keeps them alike at every relay.
const longestStride = 30

// interchangeable reports whether segments of two headers may follow each other with no discontinuity.
// Each relay chooses between the sources of a pair for itself, so it must not count such changes.
func (t *track) interchangeable(a, b *header) bool {
	return t.video && a.format == b.format && a.mp4.ID == b.mp4.ID
}

// eraFrom returns the era for a source that starts again with group seq. If its numbers and
// timestamps lie ahead, they stay as they are, and every relay agrees. Otherwise they go on from
// the last group by the time that has passed. Relays can round their own measures of that
// differently, and have listed more or fewer gaps, so the publishers' measure decides if there is one.
func (t *track) eraFrom(seq media.Seq, s *segment) era {
	last, newest := t.last, t.newest()
	since := max(0, s.born.Sub(last.born))
	lost, stated := groupsLost(last, s, since)
	if ahead := s.start - newest.start; lost <= 0 && seq > newest.number && ahead > 0 && ahead < maxJump {
		return era{from: s.born, origin: originOf(s)}
	}
	due := last.number + media.Seq((since+t.period/2)/t.period)
	if stated {
		due = seq + last.shift + media.Seq(lost)
	}
	return era{
		from:   s.born,
		origin: newest.era.origin,
		offset: max(last.start+last.era.offset+since, newest.end()) - s.start,
		shift:  max(due, newest.number+1) - seq,
	}
}

// groupsLost returns by how many groups a source's numbers have fallen behind the clock from last to s, as their
// runs state it. It reports false if they state none, or are far from the time that this relay measured between them.
func groupsLost(last, s *segment, since time.Duration) (int64, bool) {
	period, moved := s.run.Period, s.run.Origin.Sub(last.run.Origin)
	if period < minPeriod || period != last.run.Period || (moved+s.start-last.start-since).Abs() >= maxSlip/2 {
		return 0, false
	}
	return int64(moved.Round(period) / period), true
}

// conform returns a copy of a group that fits the segments before it.
func (t *track) conform(s *segment) (*segment, error) {
	like := s
	if !t.empty() {
		like = t.newest()
	}
	s, err := s.retime(like.header.mp4)
	if err != nil {
		return nil, err
	}
	if held := t.find(func(other *segment) bool { return other.header.id == s.header.id }); held != nil {
		s.header = held.header // whose bytes the URL already names
	}
	return s, nil
}

// pace learns the period and the target duration. The target must not change, so it
// grows only for a second group, or for the second of two long ones in a row.
func (t *track) pace(s *segment, continues bool) {
	long := s.duration > t.longest()
	switch {
	case t.last == nil || long && t.unsure:
		// Groups of sound run a frame over or under, which must not change the target.
		t.target = max(t.target, time.Second, (s.duration + 900*time.Millisecond).Truncate(time.Second))
		t.period, t.anchor, long = s.duration, s, t.last == nil
	case !continues:
		t.anchor = s
	case s.number > t.anchor.number+1:
		// The mean, leaving out the anchor and this group, either of which may be cut short.
		t.period = (s.start - t.anchor.end()) / time.Duration(s.number-t.anchor.number-1)
	case !long:
		t.period = max(t.period, s.duration)
	}
	t.period, t.unsure = min(max(t.period, minPeriod), t.longest()), long
}

// minPeriod is shorter than any frame, and bounds the work that odd timestamps can cause.
const minPeriod = 5 * time.Millisecond

// list appends a segment, after one for each number that is missing before it.
func (t *track) list(s *segment) {
	for !t.empty() && s.number > t.newest().number+1 && s.number-t.newest().number <= t.length() {
		// Gaps share out the time, since a restart may skip numbers and take none.
		newest := t.newest()
		share := s.date().Sub(newest.date().Add(newest.duration)) / time.Duration(s.number-newest.number-1)
		t.append(t.missing(newest, min(max(share, time.Millisecond), t.longest())))
	}
	t.pad(s)
	t.append(s)
}

func (t *track) listRest() {
	if rest := t.rest; rest != nil {
		t.rest = nil
		t.list(rest)
	}
}
