//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

type viewer struct {
	Name, Kind, Delivery, Token, CA, Preview, Avoid string // Kind is lib, stock or hls
	Relays                                          []string
	Channels                                        map[string][]string // it watches one at a time
	Budget, Zap, Nap, Life                          float64
	Spare, InOrder, Parts                           bool
}

var watches atomic.Int64

func startViewers(job []byte) func([]string) {
	var machine struct{ NameServer string }
	must(json.Unmarshal(job, &machine))
	if machine.NameServer != "" {
		net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "udp", machine.NameServer)
		}}
	}
	start := func(line []byte) {
		var v viewer
		must(json.Unmarshal(line, &v))
		watch := map[string]func(context.Context, viewer){"lib": libViewer, "stock": stockViewer, "hls": hlsViewer}[v.Kind]
		if v.Parts {
			watch = partsViewer
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), ms(cmp.Or(v.Life, 1e9)))
			defer cancel()
			watch(ctx, v)
		}()
	}
	return func(w []string) { start([]byte(w[0])) }
}

// zap runs follow for each track of one channel after another.
func zap(parent context.Context, v viewer, follow func(ctx context.Context, id, ch, track string) (again bool)) {
	var names []string
	for ch := range v.Channels {
		names = append(names, ch)
	}
	for parent.Err() == nil {
		ctx, cancel := context.WithCancel(parent)
		if v.Zap > 0 {
			time.AfterFunc(ms(v.Zap*(0.3+rand.ExpFloat64())), cancel)
		}
		ch := names[rand.IntN(len(names))]
		var all sync.WaitGroup
		for _, track := range v.Channels[ch] {
			all.Go(func() {
				for again := true; again && ctx.Err() == nil; {
					id := fmt.Sprintf("%s#%d.%d", v.Name, os.Getpid()%1000, watches.Add(1))
					say(M{"t": "sub", "w": id, "ch": ch, "track": track})
					again = follow(ctx, id, ch, track)
					say(M{"t": "close", "w": id})
				}
			})
		}
		all.Wait()
		<-ctx.Done()
		cancel()
	}
}

func libViewer(ctx context.Context, v viewer) {
	cfg := client.WatcherConfig{Mesh: client.Mesh{Relays: v.Relays, InOrder: v.InOrder, TLS: trust(v.CA), Token: v.Token}, Spare: v.Spare}
	cfg.Delivery = map[string]client.Delivery{"whole": client.DeliveryWhole, "stream": client.DeliveryStream}[v.Delivery]
	if v.Delivery == "low" {
		cfg.Buffer = 300 * time.Millisecond
	}
	for i := range cfg.Relays {
		if v.Preview != "" {
			cfg.Relays[i] += "/?preview=" + v.Preview
		}
	}
	cfg.Trace = func(t client.Trace) {
		if t.Kind == client.TraceConnected || t.Kind == client.TraceDisconnected || t.Kind == client.TraceRefused || os.Getenv("TRACE") != "" && t.Track != "catalog.json" {
			go say(M{"at": now(), "t": "trace", "v": v.Name, "kind": []string{"", "connected", "disconnected", "subscribed", "unsubscribed", "opened", "finished", "reset", "signal", "refused"}[t.Kind], "relay": t.Relay, "track": t.Track, "seq": t.Seq, "err": fmt.Sprint(t.Err, t.Signal)})
		}
	}
	w, err := client.NewWatcher(cfg)
	must(err)
	defer w.Close()
	zap(ctx, v, func(ctx context.Context, id, ch, track string) bool {
		sparse := track == "captions" || track == "scte35"
		sub, err := w.Subscribe(ch, track, client.SubscribeOptions{Budget: ms(v.Budget), Early: !sparse && track != "catalog.json" && (v.Delivery == "stream" || v.Delivery == "low"), Sparse: sparse, Avoid: v.Avoid})
		must(err)
		defer sub.Close()
		var early []client.EarlyFrame
		flaw := func(format string, args ...any) { say(M{"t": "flaw", "w": id, "text": fmt.Sprintf(format, args...)}) }
		for {
			time.Sleep(ms(v.Nap * rand.Float64()))
			event, err := sub.Next(ctx)
			at := now()
			switch e := event.(type) {
			case client.EarlyFrame:
				if e.Index != len(early) || len(early) > 0 && early[0].Seq != e.Seq {
					flaw("early frame %d of group %d follows %d others with no cut", e.Index, e.Seq, len(early))
				}
				if early = append(early, e); e.Index == 0 {
					say(inspect(M{"t": "early", "at": at, "w": id, "seq": e.Seq}, track, [][]byte{e.Payload}))
				}
			case client.Cut:
				if len(early) == 0 || early[0].Seq != e.Seq {
					flaw("a cut of group %d, which had no early frames", e.Seq)
				}
				say(M{"t": "cut", "w": id, "seq": e.Seq, "n": len(early)})
				early = nil
			case *client.Group:
				var frames [][]byte
				for _, f := range e.Frames {
					frames = append(frames, f.Payload)
				}
				for i, f := range early {
					if f.Seq != e.Seq || i >= len(frames) || !bytes.Equal(f.Payload, frames[i]) {
						flaw("early frame %d of group %d is not in group %d, and was not cut", i, f.Seq, e.Seq)
						break
					}
				}
				early = nil
				g := M{"t": "group", "at": at, "w": id, "seq": e.Seq, "src": e.Source, "age": float64(e.Age) / 1e6, "relay": e.Relay}
				if len(frames) > 0 && e.Timescale > 0 {
					g["ts"] = float64(e.Frames[0].Timestamp) * 1000 / float64(e.Timescale)
				}
				say(inspect(g, track, frames))
			case client.Signal:
				say(M{"t": "signal", "at": at, "w": id, "kind": e.Kind.String(), "text": e.Detail})
			default:
				if ctx.Err() == nil && !errors.Is(err, client.ErrRenumbered) {
					say(M{"t": "refused", "w": id, "text": err.Error()})
					return false
				}
				return true
			}
		}
	})
}

// stockViewer speaks plain moq-lite to one relay, with no notices, and hides nothing.
func stockViewer(ctx context.Context, v viewer) {
	dialer := transport.Dialer{TLS: trust(v.CA), StockWindows: true}
	query := "/?jwt=" + v.Token + map[string]string{"stream": "&delivery=stream", "low": "&buffer=300"}[v.Delivery]
	if v.Preview != "" {
		query += "&preview=" + v.Preview
	}
	var mu sync.Mutex
	var session transport.Session
	var ids sync.Map
	receive := func(s transport.RecvStream) {
		defer s.Stop(0)
		r := lite.NewReader(s, lite.V05)
		if kind, err := r.Type(); err != nil || kind != lite.StreamGroup {
			_, _ = io.Copy(io.Discard, s)
			return
		}
		h, err := r.GroupHeader()
		var frames [][]byte
		for err == nil {
			var size int
			if _, size, err = r.FrameHeader(); err == nil {
				b := make([]byte, size)
				_, err = io.ReadFull(s, b)
				frames = append(frames, b)
			}
		}
		sub, ok := ids.Load(h.Subscription)
		if !ok {
			return
		}
		if w := sub.([2]string); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			say(inspect(M{"t": "group", "at": now(), "w": w[0], "seq": uint64(h.Seq), "rank": s.FinishRank()}, w[1], frames))
		} else if reset, ok := errors.AsType[*transport.StreamError](err); ok && reset.Remote {
			say(M{"t": "reset", "w": w[0], "seq": uint64(h.Seq), "n": len(frames), "code": reset.Code})
		}
	}
	connect := func() (transport.Session, error) {
		mu.Lock()
		defer mu.Unlock()
		if session != nil && session.Context().Err() == nil {
			return session, nil
		}
		limit, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		s, err := dialer.Dial(transport.RankFinishes(limit), v.Relays[0]+query)
		if err != nil {
			return nil, errors.New(err.Error())
		}
		session = s
		s.Accept(receive, func(s transport.Stream) { s.Stop(0); s.Reset(0) })
		setup := lite.Setup{Role: lite.RoleSubscriber}
		if strings.HasPrefix(v.Relays[0], "tls") || strings.HasPrefix(v.Relays[0], "moql") {
			setup.Path = query
		}
		stream, err := s.OpenUni(limit)
		if err != nil {
			return nil, err
		}
		return s, stream.WriteFrames(setup.Append(nil), nil, true)
	}
	zap(ctx, v, func(ctx context.Context, id, ch, track string) bool {
		for ctx.Err() == nil {
			s, err := connect()
			var stream transport.Stream
			if err == nil {
				stream, err = s.OpenBidi(ctx)
			}
			if err == nil {
				hangUp := func() { stream.Stop(0); stream.Reset(0) }
				stop := context.AfterFunc(ctx, hangUp)
				request := lite.Subscribe{ID: uint64(watches.Add(1)), Path: ch, Track: track}
				request.MaxLatency = ms(v.Budget)
				ids.Store(request.ID, [2]string{id, track})
				say(M{"t": "ask", "w": id})
				_, err = stream.Write(request.Append(nil))
				for replies := lite.NewReader(stream, lite.V05); err == nil; {
					_, err = replies.Reply()
				}
				if errors.Is(err, io.EOF) {
					time.Sleep(200 * time.Millisecond) // the last group may trail the end
				}
				ids.Delete(request.ID)
				stop()
				hangUp()
			}
			reset, isReset := errors.AsType[*transport.StreamError](err)
			switch {
			case ctx.Err() != nil:
			case errors.Is(err, io.EOF):
				say(M{"t": "signal", "w": id, "kind": "ended"})
				time.Sleep(500 * time.Millisecond)
			case isReset && reset.Remote:
				say(M{"t": "signal", "w": id, "kind": lite.Code(reset.Code).String()})
				if reset.Code != 64 {
					time.Sleep(200 * time.Millisecond)
					return true
				}
			default:
				say(M{"t": "lost", "w": id, "text": err.Error()})
				time.Sleep(300 * time.Millisecond)
				return true
			}
		}
		return true
	})
	mu.Lock()
	defer mu.Unlock()
	if session != nil {
		session.Close(0, "")
	}
}
