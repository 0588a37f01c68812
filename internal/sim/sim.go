// Package sim runs a mesh of real relay cores in virtual time, through a script of
// faults, and judges what viewers get. A script always runs the same way, and a
// seed makes one. See docs/simulator.md.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/sim/simnet"
	"github.com/hitless/hitless/internal/wire"
)

// Breach is the first thing that went wrong in a run.
type Breach struct {
	Rule   string // such as "P3 stale"
	At     time.Duration
	Detail string
}

func (b *Breach) Error() string { return fmt.Sprintf("%s at %v: %s", b.Rule, b.At, b.Detail) }

// Result is what a run showed.
type Result struct {
	Breach *Breach // nil if there was none
	// Lateness is the longest time from a group's end at the latest source to its
	// delivery, while viewers could be served.
	Lateness time.Duration
	// CutOff is when viewers were first told to try another relay, or 0.
	CutOff time.Duration
}

// world is one run: a mesh, and one channel.
type world struct {
	*simnet.Net
	relays  []*relay // by the index of their hosts
	sources []*source
	trace   io.Writer
	// tamper, if set, stands between a relay and a viewer. Tests plant breaches with it.
	tamper func(*viewer) port.Sink

	// From the script.
	period           time.Duration
	frames           int // in a group
	audio            bool
	jitter           time.Duration
	earliest, latest time.Duration // skew
	lastEvent        time.Duration
	expected         []expectation

	// For the judge.
	struck, undone []time.Duration // faults
	lasting        int
	surveyedAt     time.Duration
	delayed        map[*simnet.Link]int
	linkFailed     map[*simnet.Link]time.Duration
	shortened      map[stamp]time.Duration // last frames of short groups; how long the track had been pulled
	datable        map[stamp]bool          // last frames of groups that their ingress could tell the age of
	playedAt       map[int]time.Duration   // by the number of the group that began with time, when a count was last delivered
	result         Result
}

// expectation is the story that a relay's video viewers must be told.
type expectation struct {
	relay *relay
	story string
}

// Run plays a script. It writes what happens to trace, unless that is nil. An error
// means that the script is wrong.
func Run(script string, trace io.Writer) (Result, error) {
	w, err := newWorld(script, trace)
	if err != nil {
		return Result{}, err
	}
	w.play()
	return w.result, nil
}

func newWorld(script string, trace io.Writer) (*world, error) {
	w := &world{
		Net: simnet.New(simnet.Topology{}, rand.New(rand.NewPCG(1, 2))), trace: trace, period: 2 * time.Second, frames: 50,
		delayed: map[*simnet.Link]int{}, linkFailed: map[*simnet.Link]time.Duration{},
		shortened: map[stamp]time.Duration{}, datable: map[stamp]bool{}, playedAt: map[int]time.Duration{},
	}
	w.TickEvery = core.TickEvery
	w.Boot = func(h *simnet.Host) simnet.Node { return w.relays[h.Index].boot() }
	w.Around = func(h *simnet.Host, step func()) {
		step()
		w.relays[h.Index].node.Settle(w.Now())
	}
	w.Refused = func(h *simnet.Host, peer string, err error) {
		w.breach("link closed", "%s from %s: %v", h.Name, peer, err)
	}
	return w, w.load(script)
}

func (w *world) play() {
	defer func() {
		if p := recover(); p != nil {
			w.breach("panic", "%v\n%s", p, debug.Stack())
		}
	}()
	for _, l := range w.Links {
		l.Jitter = w.jitter
	}
	for i, s := range w.sources {
		if i == 0 || s.skew < w.earliest {
			w.earliest = s.skew
		}
		w.latest = max(w.latest, s.skew)
		s.start()
	}
	for _, r := range w.relays {
		if r.down == 0 {
			r.Start()
		}
	}
	w.pass(w.lastEvent)
	w.checkSettled()
	for _, e := range w.expected {
		if got := strings.Join(e.relay.story, " "); got != e.story {
			w.breach("expectation", "%s saw %q, not %q", e.relay.Name, got, e.story)
		}
	}
	w.checkEmptied()
}

// pass lets time pass under the judge's eye, and stops early at a breach.
func (w *world) pass(d time.Duration) {
	for ; d > 0 && w.result.Breach == nil; d -= surveyEvery {
		w.Run(surveyEvery)
		w.survey()
	}
}

func (w *world) frameTime(frame int) time.Duration {
	return w.period * time.Duration(frame) / time.Duration(w.frames)
}

func (w *world) breach(rule, format string, args ...any) {
	if w.result.Breach == nil {
		w.result.Breach = &Breach{rule, w.Elapsed(), fmt.Sprintf(format, args...)}
		w.logf("! %v", w.result.Breach)
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%7.3f %s\n", w.Elapsed().Seconds(), fmt.Sprintf(format, args...)) // a trace is best effort
	}
}

// logMessage traces a message about a feed, unless it is a frame.
func (w *world) logMessage(from *relay, to string, m wire.Message) {
	if w.trace == nil {
		return
	}
	var text string
	switch m := m.(type) {
	case wire.Frame, wire.Advert:
		return
	case wire.Progress:
		text = fmt.Sprintf("{ID:%d State:%d Doubt:%v Head:%d Whole:%v Born:%v Period:%v Steady:%v Lag:%v}",
			m.ID, m.State, m.Doubt, m.Head, m.Whole, max(m.Born.Sub(simnet.Start), never), m.Period, m.Steady, m.Lag)
	case wire.Begin:
		text = fmt.Sprintf("{ID:%d Seq:%d Born:%v Skip:%d}", m.ID, m.Seq, m.Born.Sub(simnet.Start), m.Skip)
	case wire.End:
		text = fmt.Sprintf("{ID:%d Frames:%d Born:%v Short:%v}", m.ID, m.Frames, m.Born.Sub(simnet.Start), m.Short)
	default:
		text = fmt.Sprintf("%+v", m)
	}
	w.logf("    %s>%s %T%s", from.Name, to, m, text)
}
