package promises

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// viewer says how somebody watches.
type viewer struct {
	name          string
	stock, legacy bool
	stream, whole bool   // otherwise bytes go ahead to a library, and whole to a stock viewer
	scheme        string // drawn by the seed, if empty
	budget        Time
	far           bool // its line has a long round trip, and on QUIC loses packets
	slow          bool // its line is far too, and carries only four times a heavy channel's bitrate
	contrary      bool // prefers the last edge
	spare         bool // keeps a second connection
	zaps          bool // changes channel every few seconds
	naps          bool // its application stops reading now and then
	lineFreezes   bool // it is behind a line that freezes now and then
}

// naps are when viewers that nap, or whose line freezes, are away.
var naps = []Span{{9 * sec, 12 * sec}, {21 * sec, 28 * sec}}

// visit returns the channel to watch next, and a context that ends with the visit.
type visit func(context.Context) (*channel, context.Context)

func (w *world) open(v viewer, relays []string, ch *channel, track string) *Watch {
	watch := &Watch{Viewer: v.name, Scheme: v.scheme, Channel: ch.name, Track: track, Relays: relays, Stock: v.stock,
		Budget: v.budget, Span: Span{w.now(), Forever}}
	if v.budget == 0 {
		watch.Budget = defaultBudget
	}
	if v.naps || v.lineFreezes {
		watch.Away = naps
	}
	w.locked(func() { w.rec.Watches = append(w.rec.Watches, watch) })
	return watch
}

func (w *world) note(watch *Watch, at Time, e Event) {
	e.At = at
	w.locked(func() {
		if watch.To == Forever {
			watch.Events = append(watch.Events, e)
		}
	})
}

func (w *world) leave(watch *Watch) {
	w.locked(func() { watch.To = max(watch.From, cmp.Or(w.stopped, w.now())) })
}

// tour subscribes to every track of each channel in turn, and anew whenever a
// subscription ends.
func tour(ctx context.Context, next visit, follow func(context.Context, *channel, string)) {
	for ctx.Err() == nil {
		ch, ctx := next(ctx)
		tracks := ch.tracks()
		tracks[Catalog] = 1
		var wg sync.WaitGroup
		for track := range tracks {
			wg.Go(func() {
				for ok := true; ok; ok = sleep(ctx, 200*time.Millisecond) {
					follow(ctx, ch, track)
				}
			})
		}
		wg.Wait()
	}
}

var signalNames = map[client.SignalKind]string{
	client.Unavailable: Unavailable, client.Ended: Ended, client.Renumbered: Renumbered, client.TooLong: "too long",
}

func (w *world) watchLibrary(v viewer, relays, urls []string, next visit) {
	listed := urls
	if w.site {
		listed = urls[:1] // the mesh names the others
	}
	cfg := client.WatcherConfig{Mesh: client.Mesh{Relays: listed, InOrder: !w.site, TLS: anyCertificate}, Spare: v.spare}
	if v.stream {
		cfg.Delivery = client.DeliveryStream
	} else if v.whole {
		cfg.Delivery = client.DeliveryWhole
	}
	watcher, err := client.NewWatcher(cfg)
	if err != nil {
		w.t.Error(err)
		return
	}
	defer watcher.Close()
	tour(w.ctx, next, func(ctx context.Context, ch *channel, track string) {
		watch := w.open(v, relays, ch, track)
		defer w.leave(watch)
		sub, err := watcher.Subscribe(ch.name, track, client.SubscribeOptions{Budget: v.budget})
		if err != nil {
			w.t.Error(err)
			return
		}
		defer sub.Close()
		var kept keeper
		for {
			for _, nap := range naps {
				if v.naps && nap.has(w.now()) {
					sleep(ctx, nap.To-w.now())
				}
			}
			event, err := sub.Next(ctx)
			at := w.now()
			switch event := event.(type) {
			case *client.Group:
				var frames [][]byte
				for _, f := range event.Frames {
					frames = append(frames, f.Payload)
				}
				e := inspect(track, frames)
				e.Seq, e.Relay = event.Seq, relays[slices.Index(urls, event.Relay)]
				w.note(watch, at, e)
				for _, seq := range kept.add(event) {
					w.note(watch, at, Event{Seq: seq, Flaw: "its bytes changed while the application kept it"})
				}
			case client.Signal:
				w.note(watch, at, Event{Signal: signalNames[event.Kind], Detail: event.Detail})
			default:
				if ctx.Err() == nil && !errors.Is(err, client.ErrRenumbered) {
					w.t.Errorf("%s: %v", v.name, err)
				}
				return
			}
		}
	})
}

// stockViewer is one session of a viewer that knows nothing of hitless.
type stockViewer struct {
	*world
	session transport.Session
	version lite.Version
	watches []*Watch // by subscription id; under the world's lock
}

func (w *world) watchStock(v viewer, relay, url string, next visit) {
	if v.stream {
		url += "?delivery=stream"
	}
	dialStock(w.ctx, url, v.legacy, func(session transport.Session, version lite.Version) {
		s, dialled := &stockViewer{world: w, session: session, version: version}, w.now()
		session.Accept(s.group, func(stream transport.Stream) { _, _ = io.Copy(io.Discard, stream) })
		tour(session.Context(), next, func(ctx context.Context, ch *channel, track string) {
			watch := w.open(v, []string{relay}, ch, track)
			watch.Dialled = dialled
			defer w.leave(watch)
			s.follow(ctx, watch, v.budget)
			w.locked(func() { watch.Dropped = session.Context().Err() != nil && w.ctx.Err() == nil })
		})
	})
}

func (s *stockViewer) follow(ctx context.Context, watch *Watch, budget Time) {
	sub := lite.Subscribe{Path: watch.Channel, Track: watch.Track, Terms: lite.Terms{MaxLatency: budget}}
	s.locked(func() { sub.ID, s.watches = uint64(len(s.watches)), append(s.watches, watch) })
	stream, err := s.session.OpenBidi(ctx)
	if err != nil {
		return
	}
	defer stream.Reset(0)
	defer context.AfterFunc(ctx, func() { stream.Stop(0) })()
	_, _ = stream.Write(sub.Append(nil)) // a failure shows in the read
	_, err = io.Copy(io.Discard, stream)
	var reset *transport.StreamError
	switch {
	case err == nil:
		s.note(watch, s.now(), Event{Signal: Ended})
	case errors.As(err, &reset) && reset.Remote && lite.Code(reset.Code) != lite.CodeDraining:
		s.note(watch, s.now(), Event{Signal: lite.Code(reset.Code).String()})
	}
}

// group reads a group stream. Streams are read side by side, so two that the
// relay finished in order may end here in either order: sortBursts undoes that.
func (s *stockViewer) group(stream transport.RecvStream) {
	defer stream.Stop(0)
	r := lite.NewReader(stream, s.version)
	if kind, err := r.Type(); err != nil || kind != lite.StreamGroup {
		return
	}
	header, err := r.GroupHeader()
	var frames [][]byte
	if err != nil {
		return
	}
	for {
		frame, err := r.Frame()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return
		}
		_, payload, _ := frame.Split()
		frames = append(frames, payload)
	}
	at := s.now()
	var watch *Watch
	s.locked(func() { watch = s.watches[header.Subscription] })
	e := inspect(watch.Track, frames)
	e.Seq, e.Relay, e.Rank = uint64(header.Seq), watch.Relays[0], stream.FinishRank()
	s.note(watch, at, e)
}

// sortBursts puts a stock viewer's groups in the order of the wire. Those that one QUIC packet finished count as in order.
// It returns the times in which that order shows that a reader was over 100 ms late.
func sortBursts(events []Event) (late []Span) {
	// Readers take the time first, and then queue to write it down.
	slices.SortStableFunc(events, func(a, b Event) int { return int(a.At - b.At) })
	for i := range events {
		for j := i; j > 0; j-- {
			a, b := events[j-1], events[j]
			swapped := a.Rank > b.Rank || a.Rank == b.Rank && a.Seq > b.Seq
			if a.Signal != "" || b.Signal != "" || !swapped {
				break
			}
			if b.At-a.At > tolerance {
				late = append(late, Span{a.At, b.At})
			}
			events[j-1], events[j] = b, a
		}
	}
	return late
}
