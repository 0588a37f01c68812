package load

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/drill/lastmile"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const (
	progressEvery = 10 * time.Second
	// udpSockets is enough that a burst of groups overflows no socket's buffer.
	udpSockets = 512
	// hindsight is how long a stay waits to be judged, for word that its sources ran late.
	hindsight = 5 * time.Second
)

// viewer is one viewer's state, whichever client it uses.
type viewer struct {
	*Mesh
	*plan.Viewer
	Home
	line    *line  // nil if nothing ever slows or pauses it
	address net.IP // where it must connect from, if it has a line of packets
	ledger  *ledger
	judge   func(*record.Subscription)

	mu     sync.Mutex
	tracks []*record.Subscription // of the channel now watched
	played bool                   // it has had a group
}

// player is a client with a connection that outlasts changes of channel.
type player interface {
	// play watches one track until ctx ends.
	play(ctx context.Context, s *record.Subscription) error
	close()
}

// Viewers plays a shard of the viewers, and judges what they get.
func (m *Mesh) Viewers(ctx context.Context, shard plan.Shard, progress func(string), r *record.Record) error {
	book := newLedger(m.Plan, r)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lines := m.viewerLines(ctx)
	viewers, playing := errgroup.WithContext(ctx)
	all := slices.Collect(m.Plan.EachViewer(shard))
	if m.Network == nil {
		m.sockets = client.NewSockets(udpSockets, m.TLS)
		defer m.sockets.Close()
		reserveHeap(ctx, all, m.hardPressed)
	}
	progress(fmt.Sprintf("viewers %v: %d are ready", shard, len(all)))
	for _, planned := range all {
		v := &viewer{Mesh: m, Viewer: planned, line: lines[planned.Audience], ledger: book, judge: book.judge.Subscription}
		if m.Network != nil {
			v.Home = m.Network.Viewer(planned)
		} else if m.Homes && planned.Audience.Line != nil {
			v.address = lastmile.Home(v.ID).AsSlice()
		}
		viewers.Go(func() error {
			if !m.Clock.Wait(playing, v.Stays[0].From) {
				return nil
			}
			book.count(func(recent *record.Tally) { recent.Joined++ })
			return v.run(playing)
		})
	}
	viewers.Go(func() error {
		for t := progressEvery; t < m.Plan.Duration && m.Clock.Wait(playing, t); t += progressEvery {
			recent := book.takeRecent()
			progress(fmt.Sprintf("viewers %v: %d joined, %d groups in the last %v, %d dials (%d failed), %d refusals, %d MB held of which %d in use",
				shard, recent.Joined, recent.Delivered, progressEvery, recent.Dials, recent.Failed, recent.Refusals, readMemory(heldMemory)>>20, usedMemory()>>20))
		}
		return nil
	})
	// The judge may be busy, and the pulse must not wait for it.
	lag, steps := m.takePulse(playing, 0, nil, func(late record.Period) { go book.judge.ViewersLate(late) })
	err := viewers.Wait()
	r.AddLag("viewers "+shard.String(), lag)
	r.Timeline.Merge(steps)
	book.count(func(*record.Tally) { r.Timeline.Merge(book.steps) })
	return err
}

// viewerLines returns a line for each set of viewers that needs one, and applies its faults.
func (m *Mesh) viewerLines(ctx context.Context) map[*plan.Audience]*line {
	lines := map[*plan.Audience]*line{}
	for _, a := range m.Plan.Audiences {
		if a.Rate == 0 && len(a.Faults) == 0 {
			continue
		}
		l := &line{ctx: ctx, slow: a.Rate > 0 || slices.ContainsFunc(a.Faults, func(f *plan.Fault) bool { return f.Do == scenario.Slow })}
		l.rate.Store(int64(a.Rate))
		lines[a] = l
		go m.Clock.Follow(ctx, a.Faults, func(f *plan.Fault, undo bool) {
			switch {
			case f.Do == scenario.Pause:
				l.gate.Shut(undo)
			case undo:
				l.rate.Store(int64(a.Rate))
			default:
				l.rate.Store(int64(f.Rate))
			}
		})
	}
	return lines
}

func (v *viewer) run(ctx context.Context) error {
	connect := newLibraryPlayer
	if v.Stock {
		connect = newStockPlayer
	} else if v.Player != "" {
		connect = newHLSPage
	}
	p, err := connect(v)
	if err != nil {
		return err
	}
	defer p.close()
	var judging sync.WaitGroup
	for _, stay := range v.Stays {
		tracks, err := v.watch(ctx, p, stay)
		if err != nil {
			return fmt.Errorf("viewer %d of %s: %w", v.ID, stay.Channel.Path, err)
		}
		judging.Go(func() {
			// Those who stay to the end must not take the processor from each other.
			v.Clock.Wait(ctx, min(stay.To+hindsight, v.Plan.Duration+Overrun/4))
			for _, s := range tracks {
				v.judge(s)
			}
		})
	}
	judging.Wait()
	v.ledger.judge.Left(v.Viewer)
	return nil
}

// watch plays every track of a channel for one stay, and returns their records.
func (v *viewer) watch(ctx context.Context, p player, stay plan.Stay) ([]*record.Subscription, error) {
	ctx, cancel := v.until(ctx, stay.To)
	defer cancel()
	tracks := make([]*record.Subscription, len(stay.Channel.Tracks))
	for i := range tracks {
		tracks[i] = &record.Subscription{Viewer: v.Viewer, Stay: stay, Track: i}
	}
	v.setTracks(tracks)
	defer v.setTracks(nil)
	var others errgroup.Group
	for _, s := range tracks[1:] {
		others.Go(func() error { return p.play(ctx, s) })
	}
	if err := p.play(ctx, tracks[0]); err != nil {
		return nil, err
	}
	return tracks, others.Wait()
}

func (v *viewer) setTracks(tracks []*record.Subscription) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tracks = tracks
	for _, s := range tracks {
		s.Newcomer = !v.played
	}
}

// watching returns the records of the tracks now watched.
func (v *viewer) watching() []*record.Subscription {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.tracks
}

// note adds an event to a track's record, unless the viewer has left it.
func (v *viewer) note(s *record.Subscription, e record.Event, flaw string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if e.At = v.Clock.Now(); e.At > s.To || !slices.Contains(v.tracks, s) {
		return
	}
	e.LagMS = uint16(min(v.lag(e.At).Milliseconds(), math.MaxUint16))
	s.Add(e, flaw)
	switch e.Kind {
	case record.Delivered:
		v.played = true
		v.ledger.count(func(recent *record.Tally) { recent.Delivered++ })
	case record.Refused:
		v.ledger.count(func(recent *record.Tally) { recent.Refusals++ })
	}
	if onWire := e.Kind == record.Finished || e.Kind == record.Delivered && v.Stock; onWire && s.Flaws == nil {
		restoreOrder(s.Events)
	}
}

// restoreOrder moves the last event's group before those that followed it on the
// wire. Each stream is read on a goroutine of its own, and those run in any order.
// Groups that one packet finished came together, and are taken in the order of their numbers.
func restoreOrder(events []record.Event) {
	last := &events[len(events)-1]
	for i := len(events) - 2; i >= 0; i-- {
		e := &events[i]
		if e.Kind == record.Restarted {
			return // a stock viewer may be on a new connection, which counts anew
		}
		if e.Kind != last.Kind || e.Wire != last.Wire {
			continue
		}
		if after := int16(e.Place - last.Place); after < 0 || after == 0 && e.Seq <= last.Seq {
			return
		}
		*e, *last = *last, *e
		e.At, last.At, last = last.At, e.At, e
	}
}

func (v *viewer) noteGroup(s *record.Subscription, e record.Event, check *probe.Check) {
	e.Group, e.Source = int32(check.Label.Group), check.Label.Source
	v.note(s, e, check.Flaw())
	if check.Late.To > 0 && check.Flaw() == "" {
		v.ledger.sourceLate(s.Channel.Sources[e.Source], check.Late)
	}
}

// start returns the first group to ask for, or 0 for the newest.
func (v *viewer) start(s *record.Subscription) uint64 {
	if v.Audience.Behind == 0 {
		return 0
	}
	now, _ := s.Channel.GroupAt(s.From)
	return uint64(plan.FirstSeq + now - v.Audience.Behind)
}
