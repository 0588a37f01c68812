// Package slate fills a spliced track's silences with the groups of the channel's slate.
//
// A Filler stands between two splicers and one sink. One has the channel's real sources, and knows nothing of the slate.
// The other has its slates, and runs only while it is wanted. A group of the first in rank goes straight on. One of
// the second goes on only once the first has let its turn pass. The slate ranks second unless an operator has taken it.
//
// The package is a pure state machine. See journal/slate.md.
package slate

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// fetchAfter is how overdue a real group is when the slate is asked for, and grace when the slate's goes in its place.
	// That leaves a player with a second of margin the time for its line, and keeps playback within 3 s of a fault.
	fetchAfter, grace = 250 * time.Millisecond, 700 * time.Millisecond
	// heldGrace is the most for a group that has been held up part of the way. The 3 s then count from its last frame, and libraries keep any group as long.
	heldGrace = 900 * time.Millisecond
	// longestGrace is that while real frames are coming, as a trailing standby's are in a failover.
	longestGrace = time.Second
	// keepFor is how long the slate's feed outlasts the need for it, so that a source which stutters doesn't open it anew each time.
	keepFor = 5 * time.Second
	// countLasts is how long a channel's numbers outlast its sources, as they do at an ingress.
	countLasts = 10 * time.Minute
	lookEvery  = 50 * time.Millisecond
)

// Facts are what the relay knows of a track's channel at one step. The zero value is for one with no slate.
type Facts struct {
	Offered bool // a slate is in reach, and the channel has not finished
	// Sourceless: no real source is connected, and none can be beyond a cut or unheard of yet.
	Sourceless bool
	InFullView bool // no other relay can know of more sources
	Live       bool // a real source supplies this track,
	Frames     bool // its frames are coming,
	InTime     bool // and keep up with the live edge
	Picture    bool // so do those of another track, whose live picture viewers have
}

// Filler makes one track out of the real sources' and the slate's.
type Filler struct {
	sink        contract.Sink
	isState     bool
	now         time.Time
	facts       Facts
	taken       bool
	real, slate input

	shown      *input    // whose group the sink has open,
	shownSeq   media.Seq // and which
	supplier   *input    // of the last group, or nil
	filled     bool      // the sink has had a group of the slate's
	last       mark      // that the sink has had
	count      mark      // that one, or a later group of a real source's
	info       media.Info
	condition  contract.Condition
	detail     string
	cutOff     bool // the real splicer said so before it gave up
	wantedAt   time.Time
	renumbered time.Time
}

// mark is a group that has been seen. The zero value is none.
type mark struct {
	seq      media.Seq
	born, at time.Time
}

func (m mark) known() bool { return !m.at.IsZero() }

// New returns a filler whose sink has had nothing.
func New(now time.Time, sink contract.Sink, isState bool) *Filler {
	f := &Filler{sink: sink, isState: isState, now: now}
	f.real, f.slate = input{Filler: f, heard: now}, input{Filler: f, heard: now}
	return f
}

// Real returns the sink for the splicer of the real sources.
func (f *Filler) Real() contract.Sink { return realInput{&f.real} }

// Slate returns the sink for a new splicer of the slates, and the group that it should begin with.
func (f *Filler) Slate() (sink contract.Sink, from media.Seq, known bool) {
	f.DropSlate()
	return slateInput{&f.slate}, f.last.seq + 1, f.last.known() && !f.isState
}

// DropSlate says that the splicer of the slates has gone.
func (f *Filler) DropSlate() {
	f.hideGroup(&f.slate, f.shownSeq)
	f.slate = input{Filler: f, heard: f.now}
}

// Begin precedes a step of either splicer. taken says that an operator has taken a slate which is on offer.
func (f *Filler) Begin(now time.Time, taken bool) {
	if f.now = now; taken && !f.taken {
		f.slate.heard = now
	}
	f.taken = taken && !f.isState
}

// Step follows a step of either splicer. It reports whether that of the slates should run, and when to step again at the latest.
func (f *Filler) Step(facts Facts) (wanted bool, due time.Time) {
	f.facts, f.cutOff = facts, f.cutOff && !facts.InFullView
	if f.isState && facts.Live && f.supplier == &f.real {
		f.real.heard = f.now // state may rest
	}
	f.advance()
	f.tell()
	fetchAt := f.real.heard.Add(f.period() + fetchAfter)
	needed := facts.Sourceless || f.real.condition != contract.Flowing || f.taken || !f.now.Before(fetchAt)
	if facts.Offered && needed && f.real.condition != contract.Ended {
		f.wantedAt = f.now
	}
	switch wanted = f.now.Sub(f.wantedAt) < keepFor; {
	case len(f.slate.waiting)+len(f.real.waiting) > 0 && !f.isState:
		due = f.now.Add(lookEvery)
	case !wanted && facts.Offered && !f.isState && f.now.Before(fetchAt):
		due = fetchAt
	}
	return wanted, due
}

// Condition returns what the sink has been told.
func (f *Filler) Condition() contract.Condition { return f.condition }

// OnAir reports whether viewers are getting the slate.
func (f *Filler) OnAir() bool {
	if f.isState {
		return f.slate.any && f.supplier != nil && f.slate.condition <= contract.CutOff && f.real.condition == contract.Unavailable
	}
	return f.supplier == &f.slate && f.real.condition != contract.Ended && f.now.Sub(f.last.at) < max(dating.OutageAfter, f.period()+media.DefaultBudget)
}

// Renumbered returns when a real source last took the track from the slate's numbers, or the reverse.
func (f *Filler) Renumbered() time.Time { return f.renumbered }

func (f *Filler) period() time.Duration {
	return cmp.Or(f.real.described.Period, f.slate.described.Period, dating.GuessedPeriod)
}

func (f *Filler) ranks() (first, second *input) {
	if f.taken {
		return &f.slate, &f.real
	}
	return &f.real, &f.slate
}

// unopposed reports whether the slate's groups need wait for nothing. The first after a real one always does, since
// a source whose relay has died is about to turn up at another.
func (f *Filler) unopposed() bool {
	return f.facts.Sourceless && f.real.condition != contract.CutOff && f.supplier != &f.real && f.real.condition != contract.Ended
}

// leads reports whether an input's groups go on as they come.
func (f *Filler) leads(in *input) bool {
	first, _ := f.ranks()
	return in == first || in == &f.slate && f.facts.Offered && f.unopposed()
}

// ahead returns how far a group's number is beyond a mark's, for the time between their births.
func (f *Filler) ahead(seq media.Seq, born time.Time, m mark) time.Duration {
	const far = float64(dating.Forever)
	return time.Duration(min(max(float64(int64(seq-m.seq))*float64(f.period())-float64(born.Sub(m.born)), -far), far))
}

// follows reports whether the sink can be given a group next.
func (f *Filler) follows(in *input, seq media.Seq, born time.Time) bool {
	if in == &f.real {
		return !f.filled || f.isState || !f.last.known() || seq > f.last.seq && !f.otherCount(seq, born)
	}
	if f.isState { // a real source's state stands until the channel ends
		return f.supplier != &f.real
	}
	return (!f.last.known() || seq > f.last.seq) && (!f.count.known() || f.ahead(seq, born, f.count).Abs() < f.period()+dating.WorkingSlack)
}

// otherCount reports whether a real group can't go on from the slate's. One that is only a group or two behind is waited out.
func (f *Filler) otherCount(seq media.Seq, born time.Time) bool {
	ahead := f.ahead(seq, born, f.last)
	return f.supplier == &f.slate && (ahead > dating.FarFromHistory || seq <= f.last.seq && ahead < -max(2*f.period(), dating.WorkingSlack))
}

func (f *Filler) old(g *media.Group) bool {
	return !f.isState && f.now.Sub(g.Born) > max(media.DefaultBudget, 2*f.period())
}

// take judges a group that has just become whole.
func (f *Filler) take(in *input, g *media.Group) {
	switch {
	case f.isState:
	case in == &f.real:
		if f.otherCount(g.Seq, g.Born) {
			f.renumber(g.Seq)
		}
		f.count = mark{g.Seq, g.Born, f.now}
	case f.facts.Sourceless && f.count.known() && f.now.Sub(f.count.at) > countLasts:
		f.renumber(g.Seq)
	}
	if !f.filled || !f.old(g) { // a backlog, which only a long budget lets through, doesn't show that its source is back
		in.heard = f.now
	}
	if !f.leads(in) {
		in.waiting = append(in.waiting, arrival{g, f.now})
		return
	}
	for _, other := range []*input{&f.real, &f.slate} {
		for ; len(other.waiting) > 0 && other.waiting[0].Seq < g.Seq && !f.isState; other.waiting = other.waiting[1:] {
			if (other == in || f.supplier == other) && !f.old(other.waiting[0].Group) { // or a group would be missing where one hands over to the other
				f.pass(other, other.waiting[0].Group)
			}
		}
	}
	f.pass(in, g)
}

// advance passes on the groups that have waited long enough, and shows the open one of whoever is likely to supply the next.
func (f *Filler) advance() {
	for _, in := range []*input{&f.real, &f.slate} {
		for ; len(in.waiting) > 0; in.waiting = in.waiting[1:] {
			g := in.waiting[0]
			if !f.follows(in, g.Seq, g.Born) || f.old(g.Group) {
				f.hideGroup(in, g.Seq)
				continue
			}
			if !f.leads(in) && !f.hasTurn(in, g) {
				break
			}
			f.pass(in, g.Group)
		}
	}
	for _, in := range []*input{&f.real, &f.slate} {
		mayShow := f.leads(in) && (f.shown == nil || f.shown != in && f.shownSeq >= in.seq) || f.shown == nil && f.supplier == in && !f.facts.Picture && f.real.condition != contract.Ended
		if mayShow && in.isOpen && in.keeps && len(in.waiting) == 0 && f.follows(in, in.seq, in.born) {
			f.show(in, in.seq, in.born, in.frames)
			return
		}
	}
}

// hasTurn reports whether the first in rank has let the time for a group pass.
func (f *Filler) hasTurn(in *input, g arrival) bool {
	first, _ := f.ranks()
	wait := grace
	if in == &f.slate {
		if f.facts.Picture || !f.facts.Offered && !f.OnAir() || f.real.condition == contract.Ended {
			return false
		}
		if f.facts.InTime {
			wait = longestGrace
		} else if f.supplier == first && !f.facts.Sourceless {
			wait = min(grace+max(first.stirred.Sub(first.heard), 0), heldGrace)
		}
	}
	overdue := f.now.Sub(first.heard) >= f.period()+wait
	// A source whose last group was late has as long for the next, by when the slate's may be stale. So it must be sending that.
	leftOut := in == &f.slate && first.leavesOut(g.Seq)
	if f.supplier != in && (overdue || !leftOut) {
		return overdue
	}
	// It has the air. Its groups still wait, so that the first whole one of a source that returns is not
	// passed over. A source whose last came too late is given a period for the next, if it is sending that.
	// The wait counts from the group's end, since one that came late, as in a failover between slates, has had it.
	return max(f.now.Sub(g.at), f.now.Sub(g.Born)-f.period()) >= wait && (overdue || leftOut || in == &f.slate && !f.facts.Frames)
}

// show makes a group the sink's open one.
func (f *Filler) show(in *input, seq media.Seq, born time.Time, frames []media.Frame) {
	if f.shown != nil {
		f.sink.Cut()
	}
	if f.shown, f.shownSeq = in, seq; in == &f.slate && f.condition > contract.CutOff {
		f.signal(f.masked(), "")
	}
	if in.described.Timescale != f.info.Timescale && in.described.Timescale != 0 {
		f.describe(in.described)
	}
	if sink, ok := f.sink.(contract.Attributor); ok && !f.isState {
		sink.From(in.name())
	}
	f.sink.Open(f.number(in, seq), born)
	for _, frame := range frames {
		f.sink.Append(frame)
	}
}

// number returns what the sink knows a group by. State is numbered upwards, whoever supplies it.
func (f *Filler) number(in *input, seq media.Seq) media.Seq {
	if f.isState && (f.filled || in == &f.slate && f.last.known()) {
		return max(seq, f.last.seq+1)
	}
	return seq
}

// pass delivers a group, unless it is too late for that.
func (f *Filler) pass(in *input, g *media.Group) {
	if !f.follows(in, g.Seq, g.Born) {
		f.hideGroup(in, g.Seq)
		return
	}
	if !f.shows(in, g.Seq) {
		f.show(in, g.Seq, g.Born, g.Frames)
	}
	if seq := f.number(in, g.Seq); seq != g.Seq || in == &f.slate {
		g = new(*g)
		if g.Seq = seq; in == &f.slate {
			g.Source = media.Slate
		}
	}
	f.sink.Deliver(g)
	f.shown, f.supplier, f.filled = nil, in, f.filled || in == &f.slate
	if f.last = (mark{g.Seq, g.Born, f.now}); !f.count.at.Equal(f.now) {
		f.count = f.last
	}
}

func (f *Filler) shows(in *input, seq media.Seq) bool { return f.shown == in && f.shownSeq == seq }

func (f *Filler) hideGroup(in *input, seq media.Seq) {
	if f.shows(in, seq) {
		f.hide()
	}
}

func (f *Filler) hide() {
	if f.shown != nil {
		f.shown = nil
		f.sink.Cut()
	}
}

func (f *Filler) describe(info media.Info) {
	f.info = info
	f.sink.Info(info)
}

// masked returns the condition of a track that has only the slate. Another relay may still do better.
func (f *Filler) masked() contract.Condition {
	if f.cutOff {
		return contract.CutOff
	}
	return contract.Flowing
}

// tell gives the sink the real splicer's condition, but for an outage that the slate covers.
func (f *Filler) tell() {
	switch c := f.real.condition; {
	case c == contract.Unavailable && (f.OnAir() || f.shown == &f.slate && f.condition <= contract.CutOff && f.slate.condition <= contract.CutOff):
		f.signal(f.masked(), f.detail)
	default:
		f.signal(c, f.real.detail)
	}
}

func (f *Filler) signal(c contract.Condition, detail string) {
	if c == f.condition {
		return
	}
	if c > contract.CutOff {
		f.hide()
	}
	f.condition, f.detail = c, detail
	f.sink.Signal(c, detail)
}

// renumber starts the track again with a new count.
func (f *Filler) renumber(to media.Seq) {
	f.signal(contract.Renumbered, fmt.Sprintf("group numbers went from %d to %d", f.last.seq, to))
	f.forget()
	f.renumbered = f.now
	f.signal(contract.Flowing, "")
}

// forget drops the count, and gives the real sources their time to begin another.
func (f *Filler) forget() {
	f.hide()
	f.last, f.count, f.supplier, f.filled = mark{}, mark{}, nil, false
	f.real.heard, f.real.waiting, f.slate.waiting = f.now, nil, nil
}
