package ingress

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// declared follows a track by what its source declares, and checks that against the frames.
type declared struct {
	media.Declaration
	timetable timetable.Timetable
	earlier   timetable.Timetable // of the last subscription, until this one has a group
	latest    *group              // the highest begun

	period, frames credit // of Period and of Frames
	kept           int    // the frames in the latest group that kept the period

	// Frames that don't divide the period make a group one frame shorter now and then, as at 29.97 a second.
	lackedOne *group // the latest such group
	varies    bool   // it was no accident
}

// variesWithin is how many groups apart two that lack one frame may be, and show that the count varies.
const variesWithin = 64

// credit counts the groups that bear a claim out, less those that don't. The claim is believed while it is not negative.
type credit int

// fullCredit lets a claim that has held survive two odd groups in a row, such as a stall makes.
const fullCredit = 2

func (c *credit) note(holds bool) {
	if holds {
		*c = min(*c+1, fullCredit)
	} else {
		*c = max(*c-1, -1-fullCredit)
	}
}

// newDeclared gives the period no credit, since a wrong one darkens the channel while it is believed.
// The count of frames has it all: it is there to catch a first group that is cut short.
func newDeclared(d media.Declaration) declared {
	return declared{Declaration: d, timetable: timetable.Timetable{Period: d.Period}, frames: fullCredit}
}

// renew starts again with what a new subscription declares.
func (d *declared) renew(with media.Declaration) {
	earlier := d.earlier
	if d.latest != nil && d.believed() {
		earlier = d.timetable
	}
	*d = newDeclared(with)
	d.earlier = earlier
}

func (d *declared) believed() bool { return d.Period > 0 && d.period >= 0 && d.frames >= 0 }

// contradiction says what the frames contradict, if anything.
func (d *declared) contradiction() string {
	switch {
	case d.period < 0:
		return fmt.Sprintf("it declares a period of %v, but its groups' timestamps are not that far apart", d.Period)
	case d.frames < 0:
		return fmt.Sprintf("it declares %d frames a group, but sends another number", d.Frames)
	case d.varies:
		return fmt.Sprintf("it declares %d frames a group, but often sends one fewer", d.Frames)
	}
	return ""
}

// timing returns the declared period, or else the estimate.
func (d *declared) timing(guessed media.Timing) media.Timing {
	timing := guessed
	if d.believed() {
		timing = media.Timing{Period: d.Period.Truncate(time.Microsecond), Steady: true, Basis: media.Declared}
	}
	if d.Period > 0 && (!d.believed() || d.varies) {
		timing.Basis = media.Contradicted
	}
	return timing
}

// begin takes a group's first frame. unstamped says that timestamps are only times of arrival.
func (d *declared) begin(now time.Time, g *group, unstamped bool, stride media.Stride) {
	if d.Period == 0 {
		return
	}
	if last := d.latest; last != nil && g.seq == last.seq+1 && g.frames > 0 {
		turn := g.first - last.first
		// A backlog that is stamped as it is sent has short turns, which say nothing.
		catchingUp := g.stated.IsZero() && turn >= 0 && turn < d.Period && now.Sub(d.timetable.Born(last.seq)) > d.Period && d.period > 0
		// Nor does the arrival of the usual frames in more than the usual time: that is a source falling behind.
		slow := unstamped && turn > d.Period && d.kept > 0 && last.frames <= d.kept+d.kept/10
		if timetable.Keeps(turn, d.Period, last.step) {
			d.period.note(true)
			d.kept = last.frames
		} else if !catchingUp && !slow {
			d.period.note(false)
		}
	} else if last != nil && stride > 0 && g.seq > last.seq && last.runsInto(g) {
		// Groups that last for several periods skip numbers, and rightly.
		d.period.note(g.first-last.first > media.Stride(0).Span(last.seq, g.seq, d.Period)*3/4)
	}
	if d.latest == nil && d.earlier.Period == d.Period && d.earlier.Resume(now, g.seq) {
		d.timetable = d.earlier
	}
	if d.latest == nil || g.seq > d.latest.seq {
		d.latest = g
	}
	if !d.believed() { // what it made of a wrong period must not outlast that
		d.timetable = timetable.Timetable{Period: d.Period}
	}
	if d.timetable.Begin(now, g.seq, g.first); !g.stated.IsZero() {
		d.timetable.Set(g.seq, g.stated)
	}
	d.timetable.Frame(now, g.seq, 0)
}

// frame takes a later frame.
func (d *declared) frame(now time.Time, g *group) {
	if d.Period == 0 {
		return
	}
	if g.reach > d.Period && !timetable.Keeps(g.reach, d.Period, g.step) && d.period == 0 {
		d.period.note(false) // the next group may be a long time coming
	}
	d.timetable.Frame(now, g.seq, d.into(g))
}

// into returns how far into its group g's latest frame lies. The count of frames is right even for a backlog that is stamped as it is sent.
func (d *declared) into(g *group) time.Duration {
	if d.Frames > 0 {
		return d.Period * time.Duration(min(max(g.frames, 1), d.Frames)-1) / time.Duration(d.Frames)
	}
	return min(g.reach, d.Period)
}

func (d *declared) end(g *group) {
	d.timetable.End()
	if d.Frames == 0 {
		return
	}
	d.frames.note(g.frames == d.Frames)
	lately := d.lackedOne != nil && g.seq <= d.lackedOne.seq+variesWithin
	if d.varies = d.varies && lately; g.frames > 0 && g.frames == d.Frames-1 {
		d.lackedOne, d.varies = g, lately || d.seamless(g)
	}
}

// seamless reports whether the next group's first frame follows on from g's last. A backlog that is stamped at once doesn't show that.
func (d *declared) seamless(g *group) bool {
	return g.guess.Seamless() && g.reach >= d.into(g)-d.Period/10
}

// lacksFrames reports whether a group that has ended is known not to be whole.
func (d *declared) lacksFrames(g *group) bool {
	return d.frames >= 0 && g.frames < d.Frames && (!d.varies || g.frames < d.Frames-1)
}

// short reports whether g may have been finished early, given the estimate and whether that has a history to go by.
func (d *declared) short(g *group, guessed, steady bool) bool {
	switch {
	case !d.believed():
		return guessed
	case d.Frames > 0:
		return g.frames < d.Frames && !d.seamless(g)
	default:
		return !d.Whole && (guessed || !steady && g.step > 0 && g.reach+g.step < d.Period-d.Period/10)
	}
}

// Timing says whether a local source's track goes by guesses, and what its frames contradict, if anything.
func (t *Table) Timing(channel, source, track string) (guessed bool, contradiction string) {
	k := t.tracks[sourceKey{channel, source}][track]
	if k == nil {
		return true, ""
	}
	return !k.declared.believed(), k.declared.contradiction()
}

// Declared names the tracks that a local source has declared: those with a period, and its catalog.
func (t *Table) Declared(channel, source string) []string {
	if s := t.sources[sourceKey{channel, source}]; s != nil {
		return slices.Sorted(maps.Keys(s.declared))
	}
	return nil
}
