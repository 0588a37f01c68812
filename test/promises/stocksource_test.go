package promises

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// shelf is the outlet of a stock source. It keeps every group, and a
// subscription that falls behind is sent them all, however old.
type shelf struct {
	mu      sync.Mutex
	changed chan struct{}
	groups  []shelved
	stamp   int64
	ended   bool
}

type shelved struct {
	seq            media.Seq
	frames         []media.Frame
	whole, aborted bool
}

func (s *shelf) change(f func(last *shelved)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := &shelved{}
	if n := len(s.groups); n > 0 {
		last = &s.groups[n-1]
	}
	f(last)
	close(s.changed)
	s.changed = make(chan struct{})
	return nil
}

func (s *shelf) Begin(seq uint64) error {
	return s.change(func(*shelved) { s.groups, s.stamp = append(s.groups, shelved{seq: media.Seq(seq)}), 0 })
}

func (s *shelf) Write(stamp int64, payload []byte) error {
	return s.change(func(g *shelved) {
		g.frames, s.stamp = append(g.frames, media.AppendFrame(nil, stamp-s.stamp, payload)), stamp
	})
}

func (s *shelf) Finish() error { return s.change(func(g *shelved) { g.whole = true }) }
func (s *shelf) Abort()        { _ = s.change(func(g *shelved) { g.aborted = !g.whole }) }

// serve sends groups from the start asked for, or else the latest, until the track ends.
func (s *shelf) serve(ctx context.Context, session transport.Session, v lite.Version, sub lite.Subscribe) error {
	s.mu.Lock()
	next := max(0, len(s.groups)-1)
	if start, ok := sub.Start.Seq(); ok {
		next, _ = slices.BinarySearchFunc(s.groups, start, func(g shelved, seq media.Seq) int { return int(g.seq - seq) })
	}
	s.mu.Unlock()
	var stream transport.SendStream
	for written := 0; ; {
		s.mu.Lock()
		g, changed, ended := shelved{}, s.changed, s.ended
		if next < len(s.groups) {
			g = s.groups[next]
		}
		s.mu.Unlock()
		var out []byte
		if stream == nil && (len(g.frames) > 0 || g.aborted) {
			var err error
			if stream, err = session.OpenUni(ctx); err != nil {
				return err
			}
			out = lite.GroupHeader{Subscription: sub.ID, Seq: g.seq}.Append(nil)
		}
		for ; written < len(g.frames); written++ {
			out = append(out, lite.FrameBytes(g.frames[written], v)...)
		}
		if len(out) > 0 {
			_, _ = stream.Write(out) // the relay may stop a group that it doesn't want
		}
		switch {
		case g.whole || g.aborted:
			if g.whole {
				_ = stream.Close()
			}
			stream.Reset(0)
			stream, written, next = nil, 0, next+1
		case ended:
			return nil
		default:
			select {
			case <-changed:
			case <-ctx.Done():
				if stream != nil {
					stream.Reset(0)
				}
				return ctx.Err()
			}
		}
	}
}

// publishStock speaks moq-lite as a publisher that knows nothing of hitless,
// and dials again when its connection breaks.
func (s *source) publishStock(cost uint32) func(string) outlet {
	ctx, cancel := context.WithCancel(s.w.ctx)
	shelves := map[string]*shelf{Catalog: {changed: make(chan struct{})}}
	for track := range s.ch.tracks() {
		shelves[track] = &shelf{changed: make(chan struct{})}
	}
	leaving := make(chan struct{})
	s.hangUp = func(clean bool) {
		if clean {
			for _, sh := range shelves {
				_ = sh.change(func(*shelved) { sh.ended = true })
			}
			sleep(ctx, 300*time.Millisecond)
			close(leaving)
			sleep(ctx, 300*time.Millisecond)
		}
		cancel()
	}
	url := fmt.Sprintf("%s?source=%s&cost=%d", s.url(s.life.Relay), s.life.Name, cost)
	if s.ch.declares {
		for track, frames := range s.ch.tracks() {
			url += fmt.Sprintf("&period.%s=%v&frames.%[1]s=%[3]d", track, Time(frames)*frameGap, frames)
		}
	}
	s.w.tasks.Go(func() {
		dialStock(ctx, url, s.ch.legacy, func(session transport.Session, v lite.Version) {
			s.w.locked(func() { s.redial = func() { session.Close(0, "") } })
			session.Accept(func(r transport.RecvStream) { _, _ = io.Copy(io.Discard, r) }, func(stream transport.Stream) {
				s.answer(session, v, stream, shelves, leaving)
			})
			<-session.Context().Done()
		})
	})
	return func(name string) outlet { return shelves[name] }
}

// answer serves a stream that the relay opened. A failed write shows as the session's end.
func (s *source) answer(session transport.Session, v lite.Version, stream transport.Stream, shelves map[string]*shelf, leaving chan struct{}) {
	defer stream.Stop(0)
	defer stream.Close()
	r := lite.NewReader(stream, v)
	switch kind, _ := r.Type(); kind {
	case lite.StreamAnnounce:
		announce, out := lite.Announce{Active: true, Suffix: s.ch.name}, []byte(nil)
		if v == lite.V05 {
			out = lite.AnnounceOK{Hop: uint64(s.id) + 1, Active: 1}.Append(nil)
		} else {
			announce.Hops = []uint64{uint64(s.id) + 1}
		}
		_, _ = stream.Write(announce.Append(out))
		select {
		case <-leaving:
			announce.Active = false
			_, _ = stream.Write(announce.Append(nil))
		case <-session.Context().Done():
		}
	case lite.StreamTrack:
		_, _ = r.TrackRequest()
		_, _ = stream.Write(lite.TrackInfo{Info: media.Info{Timescale: 1e6}, MaxLatency: 5 * time.Second}.Append(nil))
	case lite.StreamSubscribe:
		sub, err := r.Subscribe()
		if err != nil || shelves[sub.Track] == nil {
			stream.Reset(transport.Code(lite.CodeNotFound))
			return
		}
		if v == lite.V04 {
			_, _ = stream.Write(lite.Reply{Kind: lite.ReplyOK, Terms: sub.Terms}.Append(nil, v))
		}
		ctx, cancel := context.WithCancel(session.Context())
		go func() { _, _ = io.Copy(io.Discard, stream); cancel() }()
		if shelves[sub.Track].serve(ctx, session, v, sub) != nil {
			stream.Reset(0)
		}
	}
}

// dialStock runs use on one session after another, until ctx ends.
func dialStock(ctx context.Context, url string, legacy bool, use func(transport.Session, lite.Version)) {
	v := lite.V05
	if legacy {
		v = lite.V04
	}
	dialer := transport.Dialer{Protocols: []string{v.String()}, StockWindows: true, TLS: anyCertificate}
	ctx = transport.RankFinishes(ctx)
	var hello lite.Setup
	if scheme, rest, _ := strings.Cut(url, "://"); slices.Contains(bareSchemes, scheme) {
		_, query, _ := strings.Cut(rest, "/")
		hello.Path = "/" + query
	}
	for ok := true; ok; ok = sleep(ctx, 200*time.Millisecond) {
		session, err := dialer.Dial(ctx, url)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { session.Close(0, "") })
		if v == lite.V05 {
			if setup, err := session.OpenUni(ctx); err == nil {
				_ = setup.WriteFrames(hello.Append(nil), nil, true)
			}
		}
		use(session, v)
		stop()
		session.Close(0, "")
	}
}
