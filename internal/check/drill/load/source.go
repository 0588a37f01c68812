package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/localmesh"
)

const (
	// Overrun is how long sources and relays outlast the viewers.
	Overrun = time.Second
	// headStart is how early a source's own process is started.
	headStart = time.Second
	closeTime = 2 * time.Second
	timescale = 1_000_000
)

// Spawn starts a process that calls Live for one life of a source.
type Spawn func(s *plan.Source, life int) (localmesh.Child, error)

// Sources plays the sources whose first relay is in a shard of the relays.
func (m *Mesh) Sources(ctx context.Context, shard plan.Shard, spawn Spawn, r *record.Record) error {
	ctx, cancel := m.until(ctx, m.Plan.Duration+Overrun)
	defer cancel()
	lives, ctx := errgroup.WithContext(ctx)
	from, to := shard.Range(len(m.Plan.Relays))
	for _, s := range m.Plan.Sources {
		if s.Relays[0] < from || s.Relays[0] >= to {
			continue
		}
		r.Sources++
		for n, life := range s.Lives() {
			lives.Go(func() error {
				if s.Process {
					return m.supervise(ctx, s, life, func() (localmesh.Child, error) { return spawn(s, n) })
				}
				return m.live(ctx, s, n, life)
			})
		}
	}
	lag, steps := m.takePulse(ctx, 0, nil, func(record.Period) {})
	r.AddLag("sources "+shard.String(), lag)
	r.Timeline.Merge(steps)
	return lives.Wait()
}

func pauses(s *plan.Source, life plan.Life) []*plan.Fault {
	return slices.DeleteFunc(slices.Clone(s.Faults), func(f *plan.Fault) bool {
		return f.Do != scenario.Pause || f.Undo < life.From || f.At > life.To
	})
}

// supervise runs one life as a process, and kills and pauses it with signals.
func (m *Mesh) supervise(ctx context.Context, s *plan.Source, life plan.Life, spawn func() (localmesh.Child, error)) error {
	if !m.Clock.Wait(ctx, life.From-headStart) {
		return nil
	}
	process, err := spawn()
	if err != nil {
		return err
	}
	defer process.Kill()
	if life.Clean {
		life.To += closeTime
	}
	ctx, cancel := m.until(ctx, life.To)
	defer cancel()
	m.Clock.Follow(ctx, pauses(s, life), func(_ *plan.Fault, undo bool) {
		if undo {
			process.Resume()
		} else {
			process.Pause()
		}
	})
	if err := process.Wait(ctx); err != nil && ctx.Err() == nil {
		return fmt.Errorf("source %s of %s: %w\n%s", s.Name, s.Channel.Path, err, process.Log())
	}
	return nil
}

// Live plays one life of a source, in a process that another will signal.
func (m *Mesh) Live(ctx context.Context, source, n int) error {
	if source < 0 || source >= len(m.Plan.Sources) || n < 0 || n >= len(m.Plan.Sources[source].Lives()) {
		return fmt.Errorf("the scenario has no life %d of source %d", n, source)
	}
	s := m.Plan.Sources[source]
	life := s.Lives()[n]
	if !life.Clean {
		life.To += closeTime // the signal comes first
	}
	if m.Network == nil { // or else the process is only simulated
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go m.takePulse(ctx, max(life.From, 0), pauses(s, life), func(record.Period) {})
	}
	return m.live(ctx, s, n, life)
}

func (m *Mesh) live(ctx context.Context, s *plan.Source, n int, life plan.Life) error {
	if !m.Clock.Wait(ctx, life.From) {
		return nil
	}
	connected, kill := context.WithCancel(ctx)
	defer kill()
	wire := &line{ctx: connected}
	var home Home
	if m.Network != nil {
		home = m.Network.Source(s, n)
	}
	publisher, err := client.NewPublisher(client.PublisherConfig{
		Mesh: m.through(s.Relays, plan.TLS, wire, home), Channel: s.Channel.Path, Source: s.Name, Cost: uint32(s.Cost),
	})
	if err != nil {
		return err
	}
	defer publisher.Abort()
	var running sync.WaitGroup
	defer running.Wait()
	alive, stop := m.until(ctx, life.To)
	defer stop()
	running.Go(func() {
		m.Clock.Follow(alive, pauses(s, life), func(_ *plan.Fault, undo bool) { wire.gate.Shut(undo) })
	})
	tracks := slices.Clone(s.Channel.Tracks)
	if f := s.FaultAt(life.From, scenario.Omit); f != nil {
		tracks = slices.DeleteFunc(tracks, f.Covers)
	}
	if s.Channel.CMAF {
		if err := publishCatalog(publisher, s.Channel, tracks); err != nil {
			return err
		}
	}
	for _, name := range tracks {
		cfg := client.TrackConfig{Name: name, Timescale: timescale, Period: s.Channel.Group}
		if s.Guessed {
			cfg.Period = 0
		}
		track, err := publisher.AddTrack(cfg)
		if err != nil {
			return err
		}
		label := probe.Label{Channel: uint32(s.Channel.Index), Track: uint8(slices.Index(s.Channel.Tracks, name)), Source: uint8(s.Rank), Life: uint16(n)}
		running.Go(func() { m.emit(alive, s, life.From, track, label) })
	}
	select {
	case <-publisher.Done():
		// A later life may overtake the end of this one.
		if err := publisher.Err(); !errors.Is(err, client.ErrReplaced) {
			return fmt.Errorf("source %s of %s: %w", s.Name, s.Channel.Path, err)
		}
	case <-alive.Done():
		running.Wait()
		if life.Clean {
			closing, cancel := context.WithTimeout(ctx, closeTime)
			defer cancel()
			_ = publisher.Close(closing) // the viewers' records show what came of it
		}
	}
	kill()
	return nil
}

// emit follows the source's script for one track. A track's methods fail only
// once its publisher has stopped, which the caller reports.
func (m *Mesh) emit(ctx context.Context, s *plan.Source, from time.Duration, track *client.Track, label probe.Label) {
	c := s.Channel
	for group := 0; ctx.Err() == nil; group++ {
		if s.Nominal(group, 0) < from {
			continue
		}
		seq := s.Seq(group)
		label.Group, label.Seq = uint32(group), uint32(seq)
		for frame := range c.Frames {
			at, sent := s.Emit(c.Tracks[label.Track], group, frame)
			if !m.Clock.Wait(ctx, at) {
				return
			}
			if !sent {
				// A source that dies says nothing first.
				if s.FaultAt(at, scenario.Kill) == nil {
					track.Abort()
				}
				break
			}
			if frame == 0 {
				_ = track.Begin(seq)
			}
			timestamp := time.Duration(seq)*c.Group + s.Nominal(group, frame) - s.Nominal(group, 0)
			payload := label.Frame(c, frame, m.latest())
			if c.CMAF {
				payload = m.inCMAF(s, label, frame, timestamp, payload)
			}
			_ = track.Write(timestamp.Microseconds(), payload)
			if frame == c.Frames-1 {
				_ = track.Finish()
			}
		}
	}
}
