package load

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// libraryPlayer watches with the viewer library, and records the wire under it too.
type libraryPlayer struct {
	*viewer
	watcher *client.Watcher
	own     *client.Sockets // nil if it uses the process's
	open    []int           // the connections that are up; under the viewer's lock
}

func newLibraryPlayer(v *viewer) (player, error) {
	config := client.WatcherConfig{Mesh: v.through(v.Relays, v.Transport, v.line, v.Home)}
	var own *client.Sockets
	if v.address != nil {
		own = client.NewSocketsOn(v.address, 1, v.TLS)
		config.Dial, config.Sockets = v.line.from(v.Home, v.address), own
	}
	if spare := v.Audience.Spare; spare != nil {
		config.Spare, config.NoSpare = *spare, !*spare
	}
	switch v.Audience.Delivery {
	case "whole":
		config.Delivery = client.DeliveryWhole
	case "stream":
		config.Delivery = client.DeliveryStream
	}
	p := &libraryPlayer{viewer: v, own: own}
	config.Trace = p.trace
	var err error
	p.watcher, err = client.NewWatcher(config)
	return p, err
}

func (p *libraryPlayer) close() {
	p.watcher.Close()
	if p.own != nil {
		p.own.Close()
	}
}

func (p *libraryPlayer) relay(url string) int16 {
	_, rest, _ := strings.Cut(url, "://")
	return int16(max(slices.Index(p.Hosts, strings.TrimSuffix(rest, "/")), 0))
}

func (p *libraryPlayer) play(ctx context.Context, s *record.Subscription) error {
	for start := p.start(s); ; start = 0 {
		err := p.subscribe(ctx, s, start)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, client.ErrRenumbered) {
			return err
		}
		p.note(s, record.Event{Kind: record.Renumbered, Relay: -1}, "")
		p.note(s, record.Event{Kind: record.Restarted, Relay: -1}, "")
	}
}

func (p *libraryPlayer) subscribe(ctx context.Context, s *record.Subscription, start uint64) error {
	options := client.SubscribeOptions{Budget: p.Audience.Budget, Start: start}
	sub, err := p.watcher.Subscribe(s.Channel.Path, s.Channel.Tracks[s.Track], options)
	if err != nil {
		return err
	}
	defer sub.Close()
	for p.line == nil || p.line.gate.Pass(ctx) {
		event, err := sub.Next(ctx)
		if err != nil {
			return err
		}
		switch e := event.(type) {
		case *client.Group:
			p.group(s, record.Event{Kind: record.Delivered, Seq: e.Seq, Relay: p.relay(e.Relay), Held: time.Since(e.Arrived)}, e.Frames)
			e.Release()
		case client.Signal:
			kind := record.Unavailable
			if e.Kind == client.Ended {
				kind = record.Ended
			}
			p.note(s, record.Event{Kind: kind, Relay: -1}, "")
		}
	}
	return ctx.Err()
}

func (p *libraryPlayer) group(s *record.Subscription, e record.Event, frames []client.Frame) {
	check := probe.NewCheck(s.Channel, s.Track, e.Seq)
	for _, f := range frames {
		check.Frame(f.Payload)
	}
	p.noteGroup(s, e, &check)
}

// traced gives the events that a trace stands for.
var traced = map[client.TraceKind]record.Kind{
	client.TraceDisconnected: record.Disconnected, client.TraceRefused: record.Refused,
	client.TraceSubscribed: record.Asked, client.TraceGroupFinished: record.Finished,
}

func (p *libraryPlayer) trace(t client.Trace) {
	if t.Kind == client.TraceConnected || t.Kind == client.TraceDisconnected {
		p.countDial(t)
	}
	kind, ok := traced[t.Kind]
	if !ok {
		return
	}
	e := record.Event{Kind: kind, Seq: t.Seq, Relay: p.relay(t.Relay), Wire: uint32(t.Conn)<<16 + uint32(t.ID), Place: uint16(t.Place)}
	for _, s := range p.watching() {
		switch {
		case t.Channel != "" && (t.Channel != s.Channel.Path || t.Track != s.Channel.Tracks[s.Track]):
		case kind == record.Finished:
			p.group(s, e, t.Frames)
		default:
			p.note(s, e, "")
		}
	}
}

// countDial counts a connection that came up, or that ended without having done so.
func (p *libraryPlayer) countDial(t client.Trace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(p.open, t.Conn); i >= 0 {
		p.open = slices.Delete(p.open, i, i+1)
		return
	}
	up := t.Kind == client.TraceConnected
	if up {
		p.open = append(p.open, t.Conn)
	}
	p.ledger.dialled(p.Clock.Now(), up)
}
