package feeds

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/slate"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const jingle = "jingle"

// startSlate runs one at a relay until the function that it returns is called. Its file has 3 s of picture at 30 frames a second, and a jingle.
func (st *station) startSlate(at *site) (stop func()) { return st.startSlateWith(at, 0) }

// startSlateWith is for a file whose pictures are shown so many turns after they are decoded.
func (st *station) startSlateWith(at *site, offsets ...int32) (stop func()) {
	var samples []fmp4.Sample
	for i := range 90 {
		const idr, other = 0x65, 0x41
		s := fmp4.Sample{Track: st.encoder.picture.Track, DTS: int64(i) * 3000, Duration: 3000, Key: i == 0, Data: []byte{0, 0, 0, 2, other, 1}}
		if s.Offset = offsets[i%len(offsets)] * 3000; s.Key {
			s.Data[4] = idr
		}
		samples = append(samples, s)
	}
	for i := range 140 {
		samples = append(samples, fmp4.Sample{Track: st.encoder.sound.Track, DTS: int64(i) * 1024, Duration: 1024, Key: true, Data: []byte(jingle)})
	}
	file, err := slate.NewFile(samples, st.log("slate"))
	st.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	cfg, done := slate.Config{Mesh: at.mesh("slate"), File: file, Channels: []string{"tv"}, Group: 2 * s}, make(chan error)
	go func() { done <- slate.Publish(ctx, cfg) }()
	return sync.OnceFunc(func() {
		cancel()
		st.must(<-done)
	})
}

// screen is a viewer that records whose groups it got, and when. It subscribes again when it is renumbered.
type screen struct {
	st    *station
	close func()
	mu    sync.Mutex
	got   map[string][]showing
}

// showing is a group, or a signal under its name as the source.
type showing struct {
	source      string
	seq         uint64
	at          time.Duration
	first, last time.Duration // timestamps
	jingles     bool
}

func (st *station) newScreen(at *site, names ...string) *screen {
	return st.newScreenWith(at, client.SubscribeOptions{}, names...)
}

// newScreenWith may be given a budget, a source to avoid, or Early, when it records each Cut as a signal.
func (st *station) newScreenWith(at *site, options client.SubscribeOptions, names ...string) *screen {
	cfg := client.WatcherConfig{Mesh: at.mesh("screen")}
	if options.Age = client.AtOnce; options.Early {
		cfg.Delivery = client.DeliveryStream
	}
	w, err := client.NewWatcher(cfg)
	st.must(err)
	sc := &screen{st: st, close: w.Close, got: map[string][]showing{}}
	for _, track := range append(names, tracks...) {
		go func() {
			for {
				sub, err := w.Subscribe("tv", track, options)
				for again := false; !again; {
					var event client.Event
					if err == nil {
						event, err = sub.Next(st.t.Context())
					}
					if err != nil {
						return
					}
					again = sc.note(track, event)
				}
			}
		}()
	}
	return sc
}

func (sc *screen) note(track string, event client.Event) (renumbered bool) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	next := showing{at: sc.st.now()}
	switch e := event.(type) {
	default:
		return false
	case client.Cut:
		next.source, next.seq = "cut", e.Seq
	case client.Signal:
		next.source, renumbered = e.Kind.String(), e.Kind == client.Renumbered
	case *client.Group:
		next.source, next.seq, next.jingles = e.Source, e.Seq, bytes.Contains(e.Frames[0].Payload, []byte(jingle))
		next.first, next.last = media.TimeOf(e.Frames[0].Timestamp, e.Timescale), media.TimeOf(e.Frames[len(e.Frames)-1].Timestamp, e.Timescale)
	}
	sc.st.log("screen").Info("got", "track", track, "what", fmt.Sprintf("%+v", next))
	sc.got[track] = append(sc.got[track], next)
	return renumbered
}

// want fails the test unless each track came from these sources in turn.
func (sc *screen) want(story string, names ...string) {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if names == nil {
		names = tracks
	}
	for _, track := range names {
		var sources []string
		for _, g := range sc.got[track] {
			sources = append(sources, g.source)
		}
		if got := strings.Join(slices.Compact(sources), " "); got != story {
			sc.st.t.Errorf("%s came from %q, not %q", track, got, story)
		}
	}
}

// wantUnbroken fails the test unless every number came, on the times of the first, and none was more than a player's margin late.
func (sc *screen) wantUnbroken() {
	sc.st.t.Helper()
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, track := range tracks {
		got := sc.got[track][1:] // the first may come from a cache
		for i, g := range got[1:] {
			before, late := got[i], g.at-got[0].at-(g.first-got[0].first)
			if hole := g.first - before.last; g.seq != before.seq+1 || hole <= -frame/2 || hole > frame*3/2 || late > s {
				sc.st.t.Errorf("%s: %+v follows %+v, and is %v late", track, g, before, late)
			}
		}
		if last := got[len(got)-1]; sc.st.now()-last.at > 3*s {
			sc.st.t.Errorf("%s stopped at %v", track, last.at)
		}
	}
}

// withSlate runs a story in which the channel has been on the air for some time, with a slate at the standby's relay.
func withSlate(t *testing.T, f format, story func(st *station, sc *screen, stopSlate func())) {
	t.Helper()
	onAir(t, f, usualStart, func(st *station) {
		stop := st.startSlate(st.sites[1])
		defer stop()
		st.play(4 * s)
		sc := st.newScreen(st.sites[2])
		defer sc.close()
		st.play(4 * s)
		st.viewer.excuse(0, time.Hour)
		story(st, sc, stop)
	})
}

func TestTheSlateCoversAnOutageWhereverInAGroupItBegins(t *testing.T) {
	t.Parallel()
	for name, f := range map[string]format{"pal": pal, "ntsc": ntsc} {
		for _, fault := range []string{"crash", "stall"} {
			for _, phase := range []time.Duration{20 * ms, 100 * ms, s, 1960 * ms} {
				t.Run(fmt.Sprint(name, " ", fault, " ", phase), func(t *testing.T) {
					t.Parallel()
					withSlate(t, f, func(st *station, sc *screen, _ func()) {
						st.backup.kill()
						st.play(2*s + phase)
						if st.main.deaf = true; fault == "crash" {
							st.main.kill()
						}
						st.play(15 * s)
						if st.main.deaf = false; fault == "crash" {
							st.main.start()
						}
						st.play(8 * s)
						sc.want("main slate main")
						sc.wantUnbroken()
					})
				})
			}
		}
	}
}

func TestViewersLeaveTheSlateAtTheFirstWholeLiveGroup(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, _ func()) {
		st.main.kill()
		st.backup.kill()
		st.play(9 * s)
		st.backup.skew = 500 * ms
		st.backup.start()
		st.play(10 * s)
		// Its next keyframe is a second away.
		i := slices.IndexFunc(sc.got["video"], func(g showing) bool { return g.source == "backup" })
		if first := sc.got["video"][i].first; first != usualStart+28*s {
			t.Errorf("the first live group has the time %v", first-usualStart)
		}
		sc.wantUnbroken()
	})
}

func TestAStandbyThatTrailsGoesBeforeTheSlate(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{100 * ms, 1900 * ms} {
		withSlate(t, pal, func(st *station, sc *screen, _ func()) {
			st.backup.skew = 500 * ms
			st.play(10*s + phase)
			st.main.deaf = true
			st.play(10 * s)
			sc.want("main backup")
		})
	}
}

func TestASourceThatIsALittleLateForGoodKeepsItsViewers(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, _ func()) {
		st.backup.kill()
		st.play(s)
		st.main.skew = 1200 * ms
		st.play(30 * s)
		sc.want("main slate main")
	})
}

func TestTheSlateIsNoStandbyAndDoesNotKeepAChannelFromEnding(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, _ func()) {
		for _, r := range []*receiver{st.backup, st.main} {
			st.must(r.source.Publisher.Close(st.t.Context()))
			r.kill()
			if st.play(4 * s); r == st.backup && !st.sites[2].relay.Tracks()[0].NoStandby {
				t.Error("the slate counts as a standby")
			}
		}
		st.play(10 * s)
		sc.want("main ended")
		late := st.newScreen(st.sites[0])
		defer late.close()
		st.play(10 * s)
		late.want("unavailable")
	})
}

func TestANewcomerInAnOutageGetsTheSlateAndTheRealCatalog(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		st.main.kill()
		st.backup.kill()
		st.play(15 * time.Minute) // relays have forgotten the channel's times
		sc := st.newScreen(st.sites[0], catalog.Track, catalog.CueTrack)
		defer sc.close()
		st.play(10 * s)
		if lost := st.sites[0].relay.LostChannels(); !slices.Equal(lost, []string{"tv"}) {
			t.Errorf("the channels that are off the air are %q", lost)
		}
		st.main.start()
		st.play(10 * s)
		sc.want("slate main")
		sc.wantUnbroken()
		if first := sc.got["video"][0].at - (st.now() - 20*s); first > s || sc.got[catalog.Track][0].source != client.Slate {
			t.Errorf("the first picture took %v, and the catalogs were %v", first, sc.got[catalog.Track])
		}
	})
}

func TestASourceTakesTheChannelFromASlateThatBeganFirst(t *testing.T) {
	t.Parallel()
	for first, story := range map[time.Duration]string{usualStart: "slate renumbered main slate", fromStart: "slate main slate"} {
		fromTheStart(t, pal, first, func(st *station) {
			st.viewer.watcher.Close()
			st.viewer.excuse(0, time.Hour)
			st.main.kill()
			st.backup.kill()
			defer st.startSlate(st.sites[1])()
			st.play(2 * time.Minute)
			sc := st.newScreen(st.sites[2])
			defer sc.close()
			st.play(10 * s)
			st.encoder.start(first)
			st.main.start()
			st.play(10 * s)
			st.main.kill() // by now the slate has its numbers
			st.play(10 * s)
			sc.want(story)
		})
	}
}

func TestASecondSlateTakesOverFromTheFirst(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, stopFirst func()) {
		stopSecond := st.startSlate(st.sites[1])
		defer stopSecond()
		defer st.startSlate(st.sites[0])()
		st.play(4 * s)
		st.main.kill()
		st.backup.kill()
		st.play(9 * s)
		stopFirst()
		st.play(9 * s)
		st.sites[1].kill()
		st.play(9 * s)
		sc.want("main slate")
		sc.wantUnbroken()
	})
}

func TestViewersAreToldWhenTheSlateFailsToo(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, stopSlate func()) {
		st.main.kill()
		st.backup.kill()
		st.play(11 * s)
		stopSlate()
		st.play(10 * s)
		sc.want("main slate unavailable")
		defer st.startSlate(st.sites[1])()
		st.play(15 * s)
		sc.want("main slate unavailable slate")
	})
}

func TestAnOperatorCanTakeTheSlate(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, sc *screen, stopSlate func()) {
		for i, source := range []string{client.Slate, "", client.Slate} {
			_, err := st.sites[0].relay.Take(st.t.Context(), status.Take{Channel: "tv", Source: source, Holder: "mcr", Version: uint64(1 + i)})
			st.must(err)
			st.play(8700 * ms)
		}
		stopSlate()
		st.play(8 * s)
		sc.want("main slate main slate main")
		sc.wantUnbroken()
	})
}

func TestAReceiverThatWaitsForItsEncoderLeavesViewersTheSlateAndTheCatalog(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		early := st.newScreen(st.sites[2], catalog.Track)
		defer early.close()
		st.play(4 * s)
		st.backup.kill()
		st.main.kill()
		st.main.deaf = true
		st.main.start()
		st.play(20 * s)
		late := st.newScreen(st.sites[0], catalog.Track)
		defer late.close()
		st.play(10 * s)
		early.want("main", catalog.Track)
		early.want("main slate")
		late.want("slate")
		if got := late.got[catalog.Track]; len(got) != 1 || got[0].at > st.now()-7*s {
			st.t.Errorf("a newcomer's catalogs were %+v", got)
		}
	})
}

func TestANewcomerSeesNothingOfAChannelWhoseSlateIsTaken(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		_, err := st.sites[0].relay.Take(st.t.Context(), status.Take{Channel: "tv", Source: client.Slate, Holder: "mcr", Version: 1})
		st.must(err)
		st.play(s)
		st.backup.kill() // so that no report is waited for
		st.play(6 * s)
		sc := st.newScreen(st.sites[0])
		defer sc.close()
		st.play(10 * s)
		sc.want("slate")
	})
}
