package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/format/media"
)

// The judge is shown none of a slate's groups, and is told of an outage as if there were no slate. So a group
// that the slate took from a real source counts as skipped. What the slate itself owes viewers is checked here.

const (
	// slateStamp is the source in the stamps of a slate's frames.
	slateStamp = 1 << 20
	// slateReadyAfter is how long a slate and the way to it must have worked for viewers to be owed it.
	slateReadyAfter = 6 * time.Second
	// toldAfter is when the judge is told of an outage, which is about as late as a relay with no slate would say so.
	toldAfter = 8 * time.Second
	// slateWithin is how much longer than a period they may then be without a group. The slate waits up to a second, and then crosses the mesh.
	slateWithin = 1400 * time.Millisecond
)

// WithSlate gives a draft's channels a slate at one or two relays, and its sources an outage that they share.
func WithSlate(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	g := newGenerator(seed, 64)
	var relays []string
	for _, l := range draft.Mesh.Links {
		relays = append(relays, l.Between...)
	}
	for range 1 + g.IntN(2) {
		draft.Slates = append(draft.Slates, pick(g, relays...))
	}
	at := g.between(10*time.Second, 30*time.Second)
	for _, s := range draft.Channels[0].Sources {
		draft.Faults = append(draft.Faults, scenario.Fault{
			Do: pick(g, scenario.Kill, scenario.Stall), Sources: &scenario.SourceSelector{Name: s.Name},
			At: at + g.between(0, 3*time.Second), For: exactly(g.between(time.Second, 16*time.Second)),
		})
	}
	expectNothing(draft)
	return draft
}

// slate is one of a channel's. It has the numbers and times of the first source, as if that had no faults.
type slate struct {
	*channel
	name string
	host *relay
	conn *ingress.Source
	life int         // of the host, when it connected
	due  int         // the latest frame
	next map[int]int // the frame to send, by each track that is asked for
	gone bool
}

func (w *world) addSlates() error {
	for _, c := range w.channels {
		for i, at := range w.plan.Slates {
			host := slices.IndexFunc(w.relays, func(r *relay) bool { return r.Name == at })
			if host < 0 {
				return fmt.Errorf("slates: there is no relay %q", at)
			}
			s := &slate{channel: c, name: string(rune('a' + i)), host: w.relays[host], due: c.frames}
			w.slates = append(w.slates, s)
			w.After(s.timeOf(s.due+1), s.tick)
		}
	}
	return nil
}

func (s *slate) timeOf(frame int) time.Duration { return s.sources[0].begins + s.frameTime(frame) }

func (s *slate) tick() {
	s.due++
	s.After(s.timeOf(s.due+1)-s.Elapsed(), s.tick)
	if s.host.Life != s.life || s.host.Node == nil {
		s.conn, s.next = nil, nil
	}
	if s.conn == nil && s.host.Working() && !s.gone {
		s.life, s.next = s.host.Life, map[int]int{}
		s.host.Do(func() {
			var err error
			if s.conn, err = s.host.node.Sources.Attach(s.Now(), media.SlatePath(s.spec.Path), s.name, 0, s); err != nil {
				s.breach("refused", "the slate: %v", err)
			}
		})
	}
	for t := range s.catalog {
		s.pump(t)
	}
}

func (s *slate) send(call func(conn *ingress.Source, now time.Time)) {
	if conn := s.conn; conn != nil && s.host.Life == s.life {
		s.host.Do(func() { call(conn, s.Now()) })
	}
}

func (s *slate) leave() {
	s.send(func(conn *ingress.Source, now time.Time) { conn.Leave(now, false) })
	s.conn, s.gone = nil, true
}

// pump sends what a subscription lacks, as the library does.
func (s *slate) pump(t int) {
	for frame, pulled := s.next[t]; pulled && frame <= s.due; frame++ {
		s.next[t] = frame + 1
		group, i, born := frame/s.frames, frame%s.frames, s.Now().Add(s.timeOf(frame)-s.Elapsed())
		seq, delta := media.Seq(new(source).numberOf(group)), s.frameTime(frame).Microseconds()
		if i > 0 {
			delta -= s.frameTime(frame - 1).Microseconds()
		}
		s.send(func(conn *ingress.Source, now time.Time) {
			if i == 0 {
				conn.Begin(now, s.names[t], seq)
				conn.Born(s.names[t], seq, born)
			}
			conn.Frame(now, s.names[t], seq, media.AppendFrame(nil, delta, stamp{slateStamp, 0, t, frame}.payload(16)))
			if i == s.frames-1 {
				conn.End(now, s.names[t], seq)
			}
		})
	}
}

// Pull implements contract.Puller.
func (s *slate) Pull(track string) {
	conn := s.conn
	s.After(time.Millisecond, func() {
		t := slices.Index(s.names, track)
		if s.conn == nil || conn != nil && s.conn != conn {
			return
		}
		s.send(func(conn *ingress.Source, now time.Time) {
			if t < 0 {
				conn.TrackOver(now, track, false)
				return
			}
			if t != s.catalog {
				conn.Declare(track, media.Declaration{Period: s.period, Whole: true})
			}
			if conn.Info(track, media.Info{Timescale: 1e6}); t == s.catalog {
				conn.Begin(now, track, 0)
				conn.Frame(now, track, 0, media.AppendFrame(nil, 0, stamp{slateStamp, 0, t, 0}.payload(16)))
				conn.End(now, track, 0)
			}
		})
		if t >= 0 && t != s.catalog {
			s.next[t] = (s.due/s.frames - 1) * s.frames
			s.pump(t)
		}
	})
}

// Release implements contract.Puller.
func (s *slate) Release(track string) {
	s.After(time.Millisecond, func() { delete(s.next, slices.Index(s.names, track)) })
}

// Replaced implements contract.Puller.
func (*slate) Replaced() {}

// slateView is what a viewer has had of the slate.
type slateView struct {
	budget   time.Duration
	gotAt    time.Duration // its latest group from anywhere
	unowedAt time.Duration // when it last was not owed the slate
	realAt   time.Duration // its latest from a real source
	onAir    bool          // the last was the slate's
	told     bool          // the judge has been told of an outage that the slate covers
}

// deliverSlate checks one of the slate's groups.
func (v *viewer) deliverSlate(g *media.Group) {
	group := stampOf(g.Frames[0]).frame / v.frames
	if v.open, v.next, v.slate.onAir = false, g.Seq+1, true; v.track == v.catalog {
		return
	}
	for i := range v.frames {
		if len(g.Frames) != v.frames || stampOf(g.Frames[i]) != (stamp{slateStamp, 0, v.track, group*v.frames + i}) {
			v.breach("slate", "%v: group %d is not the slate's, or not whole", v, g.Seq)
		}
	}
	if age := v.Elapsed() - v.sources[0].Nominal(group, 0); age > max(media.DefaultBudget, v.period+slateWithin, v.slate.budget) {
		v.breach("slate", "%v: group %d is %v old", v, g.Seq, age)
	}
	v.result.SlateGroups++
	v.tellOfOutage() // a starved relay is seldom surveyed
}

// surveySlates follows each survey.
func (w *world) surveySlates() {
	if len(w.slates) == 0 {
		return
	}
	if slices.ContainsFunc(w.relays, func(r *relay) bool { return !r.healthy() }) ||
		slices.ContainsFunc(w.Links, func(l *simnet.Link) bool { return !l.Working() || l.Slow() || l.Loss > 0 }) ||
		slices.ContainsFunc(w.slates, func(s *slate) bool { return s.conn == nil }) ||
		slices.ContainsFunc(w.Shortest(w.Hosts[0], (*simnet.Link).Working)[:len(w.plan.Relays)], func(d simnet.Distance) bool { return d.Hops < 0 }) {
		w.slatesFailedAt = w.Elapsed()
	}
	for _, c := range w.channels {
		c.eachViewer((*viewer).surveySlate)
	}
}

// leavesSlateForLateSource reports whether a renumbering is the known cost of a slate: it has used the numbers that a source which is late for good has yet to reach.
func (v *viewer) leavesSlateForLateSource() bool {
	return v.slate.onAir && slices.ContainsFunc(v.sources, func(s *source) bool {
		return s.conn != nil && s.offset == 0 && s.frameTime(s.due+1-s.next) > 2*v.period
	}) && !slices.ContainsFunc(v.sources, func(s *source) bool { return s.offset != 0 })
}

func (v *viewer) tellOfOutage() {
	if s := &v.slate; v.condition <= contract.CutOff && s.onAir && !s.told && v.Elapsed()-s.realAt > toldAfter {
		s.told = true
		v.note(record.Event{Kind: record.Unavailable}, "")
	}
}

// surveySlate tells the judge of an outage, and checks that viewers are not left without a slate that works.
func (v *viewer) surveySlate() {
	s, now := &v.slate, v.Elapsed()
	if v.tellOfOutage(); !v.owedSlate() {
		s.unowedAt = now
	}
	if waited := now - max(s.gotAt, max(s.unowedAt, v.slatesFailedAt)+slateReadyAfter); waited > v.period+slateWithin && !v.awaitsLateSource() {
		v.breach("no slate", "%v has had no group for %v", v, now-s.gotAt)
	}
}

// awaitsLateSource reports whether a source has just finished a group that was late but still fresh. It is given a period for its next.
func (v *viewer) awaitsLateSource() bool {
	for _, s := range v.sources {
		for id, at := range s.sent.Ends {
			if id.Track == v.track && v.Elapsed()-at < v.period+slateWithin && at-s.Nominal(id.Group, 0) < media.DefaultBudget {
				return true
			}
		}
	}
	return false
}

// owedSlate reports whether the channel has not finished or been renumbered, and no other track of the viewer's is live.
func (v *viewer) owedSlate() bool {
	if v.track == v.catalog || v.condition == contract.Ended || v.period > 2*time.Second || v.seen.Viewer.Audience.Budget < media.DefaultBudget {
		return false
	}
	live := func(other *viewer) bool {
		return other != v && other.track != v.catalog && other.last != nil && v.Elapsed()-other.last.At < v.period+slateWithin && other.last.Seq >= uint64(v.next)
	}
	return v.relay.node.Routes.FinishedAt(v.spec.Path).IsZero() &&
		!slices.ContainsFunc(v.plan.Faults, func(f *plan.Fault) bool { return f.Do == scenario.Renumber }) &&
		!slices.ContainsFunc(v.relay.seats[v.spec.Index].viewers, live)
}
