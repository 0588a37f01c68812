// Package slate fills a spliced track's silences with the groups of the channel's slate.
//
// A Filler stands between two splicers and one sink. One has the channel's real sources, and knows nothing of the slate.
// The other has its slates, and runs only while it is wanted. A group of the first in rank goes straight on. One of
// the second goes on only once the first has let its turn pass. The slate ranks second unless an operator has taken it,
// and then the programme's turn comes only when every slate has failed. Whoever has begun a group ranks first for it, so
// that changes come between groups. turn.go has those rules.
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
	// fetchAfter is how overdue a real group is when the slate is asked for.
	fetchAfter = 250 * time.Millisecond
	// keepFor is how long the slate's feed outlasts the need for it, so that a source which stutters doesn't open it anew each time.
	keepFor = 5 * time.Second
	// countLasts is how long a channel's numbers outlast its sources, as they do at an ingress.
	countLasts = 10 * time.Minute
	// longestStep is how far back a taken slate may step, with viewers waiting for its numbers. Beyond that they are renumbered.
	longestStep = 1400 * time.Millisecond
	lookEvery   = 50 * time.Millisecond
)

// Kind is what a track holds.
type Kind uint8

// The kinds of track. A take keeps only the first off the air.
const (
	Programme Kind = iota
	State
	Cues
)

// Facts are what the relay knows of a track's channel at one step. The zero value is for one with no slate.
type Facts struct {
	Offered  bool // a slate is in reach, and the channel has not finished
	Finished bool
	Budget   time.Duration // the longest among the viewers
	Lacks    bool          // a slate is in reach, and has nothing for this track
	// SlateHeard is when a slate's latest frame came. One that is changing its numbers or times still works, though its splicer passes nothing on.
	SlateHeard time.Time
	// Sourceless: no real source is connected, and none can be beyond a cut or unheard of yet.
	Sourceless bool
	InFullView bool // no other relay can know of more sources
	Stranded   bool // one may reach a source that this one cannot
	Starting   bool // a source has just connected, and its first group is still to come
	Live       bool // a real source supplies this track,
	Frames     bool // its frames are coming,
	InTime     bool // and keep up with the live edge
	Picture    bool // so do those of another track, whose live picture viewers have
	// PictureComing: a source is sending another track's picture, though viewers may still have the slate's.
	PictureComing bool
}

// Filler makes one track out of the real sources' and the slate's.
type Filler struct {
	sink        contract.Sink
	channel     *Channel
	kind        Kind
	now         time.Time
	facts       Facts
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
	current    bool // the sink has had a group that was not from the past
	running    bool // the splicer of the slates is
	wantedAt   time.Time
	asked      time.Time // the last time at which a taken slate could not have been expected to send
	served     time.Time // the sink's latest group, or since when it has awaited one
	unheard    time.Time // the last at which no real frames were coming
	renumbered time.Time
	supplied   string // the source of the last group
	handover   Handover
}

// mark is a group that has been seen. The zero value is none.
type mark struct {
	seq      media.Seq
	born, at time.Time
}

func (m mark) known() bool { return !m.at.IsZero() }

// New returns a filler whose sink has had nothing.
func New(now time.Time, channel *Channel, sink contract.Sink, kind Kind) *Filler {
	f := &Filler{sink: sink, channel: channel, kind: kind, now: now, asked: now, served: now}
	f.real, f.slate = input{Filler: f, heard: now}, input{Filler: f}
	return f
}

// Real returns the sink for the splicer of the real sources.
func (f *Filler) Real() contract.Sink { return realInput{&f.real} }

// Next returns the group that the sink needs, if it has had any.
func (f *Filler) Next() (_ media.Seq, known bool) {
	return f.last.seq + 1, f.last.known() && f.kind != State
}

// Slate returns the sink for a new splicer of the slates.
func (f *Filler) Slate() contract.Sink {
	f.DropSlate()
	f.running, f.asked = true, f.now
	return slateInput{&f.slate}
}

// DropSlate says that the splicer of the slates has gone.
func (f *Filler) DropSlate() {
	f.hideGroup(&f.slate, f.shownSeq)
	f.slate, f.running = input{Filler: f}, false
}

// Begin precedes a step of either splicer.
func (f *Filler) Begin(now time.Time) { f.now = now }

// Idle reports whether Step would have nothing to do on a channel with no slate.
func (f *Filler) Idle() bool {
	return !f.channel.taken && !f.running && len(f.real.waiting) == 0 && f.condition == f.real.condition
}

// Step follows a step of either splicer. It reports whether that of the slates should run, and when to step again at the latest.
func (f *Filler) Step(facts Facts) (wanted bool, due time.Time) {
	f.facts, f.cutOff = facts, f.cutOff && !facts.InFullView
	if f.kind == State && facts.Live && f.supplier == &f.real {
		f.real.heard = f.now // state may rest
	}
	if !facts.Frames {
		f.unheard = f.now
	}
	if !f.current && f.supplier == &f.real && !facts.InTime && f.kind == Programme {
		f.real.heard = f.last.born.Add(f.period()) // it has had only the past, from a source that has since stopped
	}
	if c := f.channel; f.kind == Programme && facts.SlateHeard.After(c.heard) {
		c.heard, c.failed = facts.SlateHeard, time.Time{}
	}
	taken := f.channel.taken && f.kind == Programme
	if !taken || facts.Finished || facts.Lacks || f.real.condition == contract.CutOff { // a cut says nothing of the slate
		f.asked = f.now
	}
	if taken && !f.withholds() && !facts.Lacks {
		f.channel.failed = f.now // or this track would have heard it
	}
	f.advance()
	f.tell()
	fetchAt := f.real.heard.Add(f.period() + fetchAfter)
	needed := facts.Sourceless || f.real.condition != contract.Flowing || taken || !f.now.Before(fetchAt)
	if facts.Offered && needed && f.real.condition != contract.Ended {
		f.wantedAt = f.now
	}
	switch wanted = f.now.Sub(f.wantedAt) < keepFor; {
	case (len(f.slate.waiting)+len(f.real.waiting) > 0 || f.slate.isOpen && f.shown == nil) && f.kind != State:
		due = f.now.Add(lookEvery)
	case !wanted && facts.Offered && f.kind != State && f.now.Before(fetchAt):
		due = fetchAt
	}
	return wanted, due
}

// Condition returns what the sink has been told.
func (f *Filler) Condition() contract.Condition { return f.condition }

// OnAir reports whether viewers are getting the slate.
func (f *Filler) OnAir() bool {
	if f.kind == State {
		return f.slate.any && f.supplier != nil && f.slate.condition <= contract.CutOff && f.real.condition == contract.Unavailable
	}
	return f.supplier == &f.slate && f.real.condition != contract.Ended && f.now.Sub(f.last.at) < f.outageAfter()
}

// Failed reports whether the slate is taken, and viewers have the programme because every slate has failed.
func (f *Filler) Failed() bool { return f.kind == Programme && f.channel.taken && !f.withholds() }

// KeepsOff reports whether a take keeps the programme from viewers, who have had the last of its groups.
func (f *Filler) KeepsOff() bool { return f.withholds() && f.shown != &f.real }

// HasBegun reports whether the open group is the slate's.
func (f *Filler) HasBegun() bool { return f.shown == &f.slate }

// Renumbered returns when a real source last took the track from the slate's numbers, or the reverse.
func (f *Filler) Renumbered() time.Time { return f.renumbered }

func (f *Filler) period() time.Duration {
	return cmp.Or(f.real.described.Period, f.slate.described.Period, dating.GuessedPeriod)
}

// ahead returns how far a group's number is beyond a mark's, for the time between their births.
func (f *Filler) ahead(seq media.Seq, born time.Time, m mark) time.Duration {
	const far = float64(dating.Forever)
	return time.Duration(min(max(float64(int64(seq-m.seq))*float64(f.period())-float64(born.Sub(m.born)), -far), far))
}

// follows reports whether the sink can be given a group next, with no change of count.
func (f *Filler) follows(in *input, seq media.Seq, born time.Time) bool {
	next := !f.last.known() || seq > f.last.seq && !f.otherCount(in, seq, born)
	if in == &f.real {
		return !f.keptOff(seq, born) && (!f.filled || f.kind == State || next)
	}
	if f.kind == State { // a real source's state stands until the channel ends
		return f.supplier != &f.real
	}
	return next && (f.withholds() || f.onCount(seq, born))
}

// onCount reports whether one of the slate's groups has the channel's numbers.
func (f *Filler) onCount(seq media.Seq, born time.Time) bool {
	return !f.count.known() || f.ahead(seq, born, f.count).Abs() < f.period()+dating.WorkingSlack
}

// otherCount reports whether a group can't go on from the last. One that is only a group or two behind the other input's is waited out.
// The real sources set the count, but for the time of a take. Then the slate does, so that viewers have it while it follows them.
func (f *Filler) otherCount(in *input, seq media.Seq, born time.Time) bool {
	if in == &f.real && f.supplier != &f.slate || in == &f.slate && (!f.withholds() || !f.last.known()) {
		return false
	}
	ahead := f.ahead(seq, born, f.last)
	steppedBack := ahead < -max(2*f.period(), dating.WorkingSlack) || in == f.supplier && ahead < -longestStep
	return ahead > dating.FarFromHistory || seq <= f.last.seq && steppedBack && (in == &f.real || born.After(f.last.born))
}

// Budget returns the least for the splicer of the slates. It is an ordinary one, or what long groups need.
func (f *Filler) Budget() time.Duration { return max(media.DefaultBudget, 2*f.period()) }

func (f *Filler) old(g *media.Group) bool { return f.kind != State && f.now.Sub(g.Born) > f.Budget() }

// spent reports whether a group has waited for too long. A track that starts is owed the slate's past, within its viewers' budget.
func (f *Filler) spent(in *input, g arrival) bool {
	return f.old(g.Group) && (in == &f.real || f.current || f.now.Sub(g.Born) > f.facts.Budget)
}

// take judges a group that has just become whole.
func (f *Filler) take(in *input, g *media.Group) {
	switch {
	case f.kind == State:
	case in == &f.real && f.withholds():
	case f.otherCount(in, g.Seq, g.Born), in == &f.slate && f.facts.Sourceless && f.count.known() && f.now.Sub(f.count.at) > countLasts:
		f.renumber(g.Seq)
	}
	if in == &f.real && f.kind != State {
		f.count = mark{g.Seq, g.Born, f.now}
	}
	if !f.filled || !f.old(g) { // a backlog, which only a long budget lets through, doesn't show that its source is back
		in.heard = f.now
	}
	if len(in.waiting) == 0 && f.leads(in, g.Seq) {
		f.pass(in, g)
	} else {
		in.waiting = append(in.waiting, arrival{g, f.now})
	}
}

// advance passes on the groups that have waited long enough, and shows the open one of whoever is to supply the next.
func (f *Filler) advance() {
	f.release(&f.real, f.realHasTurn)
	f.release(&f.slate, f.slateHasTurn)
	f.release(&f.real, f.realHasTurn) // those that came after the slate's
	for _, in := range []*input{&f.real, &f.slate} {
		if in.isOpen && in.keeps && !f.shows(in, in.seq) && f.mayShow(in) {
			f.show(in, in.seq, in.born, in.frames)
		}
	}
}

func (f *Filler) release(in *input, hasTurn func(arrival) bool) {
	for ; len(in.waiting) > 0; in.waiting = in.waiting[1:] {
		switch g, rest := in.waiting[0], in.waiting; {
		case in == &f.real && f.otherCount(in, g.Seq, g.Born) && !f.keptOff(g.Seq, g.Born): // a take held it back
			if !hasTurn(g) {
				return
			}
			f.renumber(g.Seq)
			in.waiting = rest
			f.pass(in, g.Group)
		case !f.follows(in, g.Seq, g.Born) || f.spent(in, g):
			f.hideGroup(in, g.Seq)
		case f.leads(in, g.Seq) || hasTurn(g):
			f.pass(in, g.Group)
		default:
			return
		}
	}
}

// show makes a group the sink's open one.
func (f *Filler) show(in *input, seq media.Seq, born time.Time, frames []media.Frame) {
	if f.shown != nil {
		f.sink.Cut()
	}
	if f.shown, f.shownSeq = in, seq; f.condition > contract.CutOff && (in == &f.slate || f.real.condition <= contract.CutOff) {
		f.signal(f.masked(), "")
	}
	if f.kind == Programme && in.described.Basis != media.Events {
		f.channel.begin(f.now, seq, in == &f.slate)
	}
	if in.described.Timescale != f.info.Timescale && in.described.Timescale != 0 {
		f.describe(in.described)
	}
	if sink, ok := f.sink.(contract.Attributor); ok && f.kind != State {
		sink.From(in.name())
	}
	f.sink.Open(f.number(in, seq), born)
	for _, frame := range frames {
		f.sink.Append(frame)
	}
}

// number returns what the sink knows a group by. State is numbered upwards, whoever supplies it.
func (f *Filler) number(in *input, seq media.Seq) media.Seq {
	if f.kind == State && (f.filled || in == &f.slate && f.last.known()) {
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
	followsTake := f.kind == Programme && (f.withholds() || f.now.Sub(f.channel.keptOff) < media.MaxBudget)
	if seq := f.number(in, g.Seq); seq != g.Seq || in == &f.slate || followsTake {
		g = new(*g)
		if g.Seq, g.FollowsTake = seq, followsTake; in == &f.slate {
			g.Source = media.Slate
		}
	}
	f.sink.Deliver(g)
	f.noteSupplier(in, g.Seq)
	f.served, f.current = f.now, f.current || !f.old(g)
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
	if f.cutOff || f.facts.Stranded {
		return contract.CutOff
	}
	return contract.Flowing
}

// tell gives the sink the real splicer's condition, but for an outage that the slate covers.
func (f *Filler) tell() {
	switch c := f.real.condition; {
	case c == contract.Unavailable && (f.OnAir() || f.shown == &f.slate && f.condition <= contract.CutOff && f.slate.condition <= contract.CutOff):
		f.signal(f.masked(), f.detail)
	case c <= contract.CutOff && f.isLeftOut():
		f.signal(contract.Unavailable, "the slate is taken, and has nothing for this track")
	default:
		f.signal(c, f.real.detail)
	}
}

// isLeftOut reports whether a take has left the track with no groups for as long as an outage.
func (f *Filler) isLeftOut() bool {
	return f.withholds() && f.shown == nil && f.real.described.Basis != media.Events && f.now.Sub(f.served) >= f.outageAfter()
}

func (f *Filler) outageAfter() time.Duration {
	return max(dating.OutageAfter, f.period()+media.DefaultBudget)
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
	f.real.heard, f.served, f.real.waiting, f.slate.waiting = f.now, f.now, nil, nil
	f.channel.begun = [len(f.channel.begun)]beginning{}
}
