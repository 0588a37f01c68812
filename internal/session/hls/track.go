package hls

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// track turns one spliced track's groups into a playlist that keeps pace and never
// goes back. Its channel's lock guards it.
type track struct {
	label   catalog.Label // of sound
	channel *channel
	name    string
	video   bool
	header  *header // as the catalog, or else the line-up, last described the track
	listing
	status
	meter meter

	tapped    time.Time // when it was first asked for,
	since     time.Time // and in this edition
	doubt     doubt
	overdrawn bool      // memory ran out while it was filling
	reach     time.Time // the tap brings every group that was born since
	signalled time.Time // when its condition last changed
	public    time.Time // when its playlist was last given out without the token that a player had
}

// listing is a track's part in the present edition.
type listing struct {
	window
	filled  time.Time // when it got its first segment
	entries int       // that it has had since
	served  bool      // a player has had the playlist
	doubted doubted

	last    *segment  // the latest group, whole, even if it came too late to be listed
	reached media.Seq // the last number that that group, or a stand-in after it, covers,
	came    time.Time // and when it came
	late    window    // the latest of those that came too late, which another relay may have listed
	rest    *segment  // the end of a long group, which may share a number with the next

	// For a source that states no period.
	anchor *segment // the first group since the period changed
	unsure bool     // the target rests on one group, or the last group broke it
}

// status is what the edge last said of a track.
type status struct {
	condition contract.Condition
	detail    string
	invalid   error // why the latest group could not be used
}

// stopped reports whether there is no point in waiting for a group.
func (s *status) stopped() bool {
	return s.invalid != nil || s.condition == contract.Unavailable || s.condition == contract.Ended || s.condition == contract.TooLong
}

func (t *track) signal(c contract.Condition, detail string) {
	if c == contract.Renumbered || c == contract.Ended {
		t.listRest()
	}
	t.condition, t.detail, t.signalled = c, detail, time.Now()
	if c == contract.Ended && !t.channel.closed {
		t.channel.finished = t.signalled
	}
}

// sequenceOf returns a group's media sequence number. That is its own, unless the numbers rise too fast for those between to be
// listed as gaps. They are then divided by a power of two, which a small change in the stride leaves alone and no two groups share.
func sequenceOf(g *media.Group) media.Seq {
	const longestStride = 30
	if g.Stride <= longestStride {
		return g.Seq
	}
	return g.Seq >> (bits.Len64(uint64(g.Stride)/10*9) - 1)
}

// add lists a group.
func (t *track) add(s *segment, now time.Time) error {
	c := t.channel
	listed, _ := c.lineup.Track(t.name)
	s.period = cmp.Or(s.run.Period, listed.Period, c.lineup.Period)
	if s.period < minPeriod || s.period > budget {
		s.period = 0
	}
	// A track that is first asked for after the end brings the programme's past, and not its return.
	past := c.closed && s.born.Before(c.finished)
	if past && t.served {
		return nil
	}
	if c.closed && !past || !t.follows(s) {
		c.startEdition(now)
		c.began = s.born
	}
	if t.empty() {
		if s.born.Add(s.duration / 2).Before(c.began) { // another track has brought the change first
			return nil
		}
		t.filled = now
	}
	if held := t.find(func(other *segment) bool { return other.header.id == s.header.id }); held != nil {
		s.header = held.header // whose bytes the URL already names
	}
	s.came, s.origin, s.counted = now, c.originOf(s), countOf(s).period
	c.noteRun(s)
	t.pace(s)
	if s.source != media.Slate { // the index describes the programme
		t.meter.add(s, t.period)
	}
	t.last, t.reached, t.came, c.sourceless = s, s.number, now, false

	s = new(*s)
	// After a keyframe that came late for good, the two outlast the target duration. Otherwise one would have no number.
	fits := s.duration <= t.longest()
	if rest := t.rest; rest != nil && rest.number == s.number && fits {
		t.rest = nil
		s.prepend(rest)
	}
	t.listRest()
	// A source that states no period may count its groups, and leave no numbers for the pieces of a long one.
	if fits || s.period == 0 {
		t.list(s)
		return nil
	}
	pieces, err := s.split(t.period)
	for i, piece := range pieces {
		piece.duration = min(piece.duration, t.longest()) // whole frames can run a little over
		if i > 0 && i == len(pieces)-1 && piece.duration < t.period*9/10 {
			t.rest = piece
		} else {
			t.list(piece)
			t.reached = piece.number
		}
	}
	return err
}

// follows reports whether a group can go into the playlist as it stands.
func (t *track) follows(s *segment) bool {
	switch {
	case t.empty():
		return true
	case t.last != nil && (s.number <= t.last.number || s.start <= t.last.start):
		return false
	case t.newest().gap() && s.number+media.Seq(max(gapWait/t.period-1, 1)) <= t.newest().number: // a group so overdue would be stale, so its source counts anew
		return false
	case s.number+t.length() < t.newest().number: // it has fallen behind its stand-ins, and would never catch up
		return false
	case s.header.family != t.newest().header.family:
		return false
	case t.last != nil && countOf(s).departs(countOf(t.last).period):
		return false
	case s.period > 0 && t.last != nil && t.last.period > s.period && s.number > t.newest().number+t.length(): // the same time has a higher number
		return false
	case s.period > 0:
		return targetFor(s.period) == t.target || t.last == nil && targetFor(s.period) < t.target
	}
	return !t.served || !t.unsure || s.duration <= t.longest()
}

// targetFor returns the target duration for groups of some length. Those of sound run a frame over or under.
func targetFor(period time.Duration) time.Duration {
	return max(time.Second, (period + 900*time.Millisecond).Truncate(time.Second))
}

// pace sets the period and the target duration. Where the source states none, they come from
// the first groups, and the target grows only for the second of two long ones in a row.
func (t *track) pace(s *segment) {
	long := s.duration > t.longest()
	switch {
	case s.period > 0:
		t.target, t.period, t.anchor, long = max(t.target, targetFor(s.period)), s.period, s, false
	case t.empty() || long && t.unsure:
		t.target, t.period, t.anchor, long = max(t.target, targetFor(s.duration)), s.duration, s, t.empty()
	case t.anchor == nil || (s.start-t.last.start-s.born.Sub(t.last.born)).Abs() > maxSlip:
		t.anchor = s
	case s.number > t.anchor.number+1 && !s.strided:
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
	if !t.empty() && s.number <= t.newest().number {
		t.keepLate(s) // its place went to a gap or a stand-in, which cannot be taken back
		return
	}
	t.fillBefore(s, t.missing)
	if s.own() {
		t.pad(s)
	}
	t.append(s)
	t.entries++
	if !t.late.empty() && t.late.newest().number < t.segments[0].number {
		t.late = window{}
	}
}

func (t *track) keepLate(s *segment) {
	if t.late.segments, t.late.size = append(t.late.segments, s), t.late.size+s.size; len(t.late.segments) > len(t.segments) {
		t.late.evict()
	}
}

func (t *track) listRest() {
	if rest := t.rest; rest != nil {
		t.rest, t.reached = nil, rest.number
		t.list(rest)
	}
}
