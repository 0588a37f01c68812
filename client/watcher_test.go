package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
)

// viewing is an application that reads one subscription, and checks every group
// against the first and third promises.
type viewing struct {
	*client.Watcher
	w   *world
	sub *client.Subscription

	mu     sync.Mutex
	story  []string      // "101@a", "unavailable", "cut 102"
	worst  time.Duration // the greatest lateness
	resume time.Time     // it does not read until then
	err    error
}

func (w *world) view(cfg client.WatcherConfig, track string, opts client.SubscribeOptions) *viewing {
	listed := cfg.Relays
	if cfg.Mesh = w.mesh(); listed != nil {
		cfg.Relays = listed
	}
	return w.viewThrough(cfg, track, opts)
}

// viewThrough is view with cfg's own Mesh.
func (w *world) viewThrough(cfg client.WatcherConfig, track string, opts client.SubscribeOptions) *viewing {
	watcher, err := client.NewWatcher(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	context.AfterFunc(w.ctx, watcher.Close)
	v := &viewing{Watcher: watcher, w: w}
	v.subscribe("tv", track, opts)
	return v
}

func (v *viewing) subscribe(channel, track string, opts client.SubscribeOptions) {
	var err error
	opts.Age = cmp.Or(opts.Age, client.AtOnce) // so that the story and the lateness are those of arrival
	if v.sub, err = v.Subscribe(channel, track, opts); err != nil {
		v.w.t.Fatal(err)
	}
	go v.read(v.sub, track == "video")
}

func (w *world) watch() *viewing {
	return w.view(client.WatcherConfig{}, "video", client.SubscribeOptions{})
}

func (v *viewing) read(sub *client.Subscription, media bool) {
	var last uint64
	for early := 0; ; {
		event, err := sub.Next(v.w.ctx)
		v.mu.Lock()
		now, word := time.Since(v.w.start), ""
		switch e := event.(type) {
		case *client.Group:
			word = fmt.Sprintf("%d@%c", e.Seq, e.Relay[len("tls://")])
			if !media {
				word += ":" + string(e.Frames[0].Payload)
				break
			}
			age := now - time.Duration(e.Seq-100)*groupLength
			if e.Seq <= last || len(e.Frames) != groupFrames || age > 4*time.Second || e.Age < age || e.Timescale != 1000 {
				v.w.t.Errorf("after group %d came %+v, really %v old", last, e, age)
			}
			last, early, v.worst = e.Seq, 0, max(v.worst, age-1500*time.Millisecond)
		case client.EarlyFrame:
			if e.Index != early || string(e.Payload) != fmt.Sprintf("%d/%d", e.Seq, early) {
				v.w.t.Errorf("early frame %d is %+v", early, e)
			}
			if early++; early == 1 {
				word = fmt.Sprint("early ", e.Seq)
			}
		case client.Cut:
			word, early = fmt.Sprint("cut ", e.Seq), 0
		case client.Signal:
			word = e.Kind.String()
		}
		if word != "" {
			v.story = append(v.story, word)
		}
		v.err = err
		resume := v.resume
		v.mu.Unlock()
		if err != nil {
			return
		}
		time.Sleep(time.Until(resume))
	}
}

// expect waits until d after the start, and checks what has been handed over.
func (v *viewing) expect(d time.Duration, want string) {
	v.w.t.Helper()
	v.w.until(d)
	v.mu.Lock()
	defer v.mu.Unlock()
	if got := strings.Join(v.story, ", "); got != want {
		v.w.t.Errorf("by %v:\n got %s\nwant %s", d, got, want)
	}
}

func (v *viewing) expectLateness(limit time.Duration) {
	v.w.t.Helper()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.worst > limit {
		v.w.t.Errorf("a group was %v late, want at most %v", v.worst, limit)
	}
}

func (v *viewing) forgetLateness() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.worst = 0
}

func (v *viewing) failure() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.err
}

func TestOwnRelayFailingCostsNoGroupAtAnyPosition(t *testing.T) {
	for _, c := range []struct {
		name  string
		fault func(*world)
		hit   time.Duration
	}{
		{"crash", func(w *world) { w.relays[0].crash() }, 100 * time.Millisecond},
		{"silence", func(w *world) { w.relays[0].freeze(time.Hour) }, 450 * time.Millisecond},
		{"cut off", func(w *world) { w.relays[0].signal(contract.CutOff) }, 100 * time.Millisecond},
		{"drain", func(w *world) { go w.relays[0].server.Drain(w.ctx) }, 50 * time.Millisecond},
		{"site cut off", func(w *world) {
			for _, r := range w.relays[:5] {
				r.signal(contract.CutOff)
			}
		}, 350 * time.Millisecond},
		{"site silent", func(w *world) {
			for _, r := range w.relays[:3] {
				r.freeze(time.Hour)
			}
		}, 700 * time.Millisecond},
	} {
		for at := 3600 * time.Millisecond; at < 5500*time.Millisecond; at += 470 * time.Millisecond {
			for _, delivery := range []client.Delivery{client.DeliveryAhead, client.DeliveryWhole, client.DeliveryStream} {
				t.Run(fmt.Sprint(c.name, at, delivery), func(t *testing.T) {
					inWorld(t, 6, func(w *world) {
						v := w.view(client.WatcherConfig{Delivery: delivery}, "video", client.SubscribeOptions{})
						w.until(at)
						c.fault(w)
						w.until(10 * time.Second)
						v.expectLateness(c.hit)
						v.mu.Lock()
						defer v.mu.Unlock()
						if len(v.story) != 5 || v.story[4] == "104@a" {
							t.Errorf("got %v, want groups 100 to 104, the last from another relay", v.story)
						}
					})
				})
			}
		}
	}
}

func TestAHealthyRelayIsNeverLeft(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.watch()
		w.view(client.WatcherConfig{}, "catalog.json", client.SubscribeOptions{}).expect(5*time.Minute, "0@a:one")
		if n := w.dialled(); n != 2 {
			t.Errorf("two watchers dialled %d times", n)
		}
	})
}

func TestARelayThatGrowsLateIsNotLeft(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		// Each group is held up from just before it is due, for longer each time.
		for i, ms := range []int{200, 350, 500, 600} {
			w.until(time.Duration(i+2)*groupLength + 1490*time.Millisecond)
			w.relays[0].freeze(time.Duration(ms) * time.Millisecond)
		}
		v.expect(13*time.Second, "100@a, 101@a, 102@a, 103@a, 104@a, 105@a")
		if n := w.dialled(); n != 1 {
			t.Errorf("dialled %d times", n)
		}
	})
}

func TestAnOutageOfTheLineMakesAViewerNoSlowerToLeaveItsRelay(t *testing.T) {
	for outage := 1500 * time.Millisecond; outage < 3500*time.Millisecond; outage += 450 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				v := w.watch()
				w.until(5400 * time.Millisecond)
				w.relays[0].freeze(outage)
				w.relays[1].crash()
				w.until(12 * time.Second)
				w.relays[1].restart()
				w.until(16 * time.Second)
				v.forgetLateness()
				w.relays[0].freeze(time.Minute)
				w.until(20 * time.Second)
				v.expectLateness(400 * time.Millisecond)
			})
		})
	}
}

func TestAStalledUpstreamStartsNoStampede(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		w.until(3900 * time.Millisecond)
		w.all(func(r *relay) { r.with(func() { r.stalled = true }) })
		w.until(7900 * time.Millisecond)
		w.all(func(r *relay) { r.with(func() { r.stalled = false }) })
		v.expect(10*time.Second, "100@a, 101@a, 104@a")
		if n := w.dialled(); n != 1 {
			t.Errorf("dialled %d times while the relay gave signs of life", n)
		}
	})
}

func TestGroupsThatWaitedInTheNetworkAreDropped(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v := w.watch()
		w.until(3400 * time.Millisecond)
		w.relays[0].freeze(2800 * time.Millisecond) // 101 is finished on the wire, and arrives 4.2 s old
		v.expect(8*time.Second, "100@a, 102@a, 103@a")
	})
}

func TestGroupsThatWaitedForTheApplicationAreDropped(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v := w.watch()
		v.mu.Lock()
		v.resume = w.start.Add(20500 * time.Millisecond)
		v.mu.Unlock()
		v.expect(22*time.Second, "100@a, 109@a, 110@a")
	})
}

func TestUnavailableIsRaisedAtEightSecondsAndPlaybackReturns(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.watch()
		w.until(2 * time.Second)
		w.all((*relay).crash)
		v.expect(9400*time.Millisecond, "100@a")
		v.expect(9600*time.Millisecond, "100@a, unavailable")
		w.until(60 * time.Second)
		w.relays[1].restart()
		v.expect(61400*time.Millisecond, "100@a, unavailable, 129@b")
		if n := w.dialled(); n > 200 {
			t.Errorf("dialled %d times in a minute", n)
		}
	})
}

func TestOtherRelaysAreTriedBeforeUnavailable(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		w.until(2100 * time.Millisecond)
		w.relays[0].signal(contract.Unavailable)
		w.relays[1].signal(contract.Unavailable)
		w.until(8 * time.Second)
		v.mu.Lock()
		defer v.mu.Unlock()
		if story := strings.Join(v.story, " "); strings.Contains(story, "unavailable") || !strings.HasSuffix(story, "103@c") {
			t.Errorf("got %s", story)
		}
	})
}

func TestAJoinerLeavesARelayThatLacksTheChannel(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].signal(contract.Unavailable)
		w.watch().expect(3400*time.Millisecond, "100@b")
	})
}

func TestAChannelThatNobodyCanServeIsSoughtSparingly(t *testing.T) {
	inWorld(t, 20, func(w *world) {
		v := w.watch()
		w.until(2100 * time.Millisecond)
		w.all(func(r *relay) { r.signal(contract.Unavailable) })
		v.expect(119900*time.Millisecond, "100@a, unavailable")
		if n := w.dialled(); n > 18 {
			t.Errorf("dialled %d times in two minutes", n)
		}
		w.all(func(r *relay) { r.signal(contract.Flowing) })
		w.until(122 * time.Second)
		v.mu.Lock()
		defer v.mu.Unlock()
		if len(v.story) != 3 || !strings.HasPrefix(v.story[2], "160@") {
			t.Errorf("got %v, want group 160 next", v.story)
		}
	})
}

func TestEndedIsSaidOnceAndPlaybackReturns(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.watch()
		w.until(3505 * time.Millisecond)
		w.all(func(r *relay) { r.signal(contract.Ended) })
		v.expect(29900*time.Millisecond, "100@a, 101@a, ended")
		w.all(func(r *relay) { r.signal(contract.Flowing) })
		v.expect(33*time.Second, "100@a, 101@a, ended, 115@a")
	})
}

func TestLowerNumbersOnAnotherRelayEndTheSubscription(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].with(func() { w.relays[1].first = 50 })
		v := w.watch()
		w.until(4 * time.Second)
		w.relays[0].crash()
		w.until(14 * time.Second)
		if err := v.failure(); !errors.Is(err, client.ErrRenumbered) || v.story[len(v.story)-1] != "renumbered" {
			t.Errorf("got %v and then %v", v.story, err)
		}
	})
}

func TestASourceThatReturnsALittleBehindIsWaitedFor(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh()})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		sub, err := watcher.Subscribe("tv", "video", client.SubscribeOptions{})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			r := w.relays[0]
			w.until(5900 * time.Millisecond)
			r.signal(contract.Unavailable)
			w.until(15900 * time.Millisecond)
			r.crash()
			r.with(func() { r.first, r.whole = 92, nil }) // it comes back with group 100
			r.signal(contract.Flowing)
			w.until(16500 * time.Millisecond)
			r.restart()
		}()
		for _, want := range []string{"100", "101", "102", "unavailable", "103"} {
			event, err := sub.Next(w.ctx)
			got := fmt.Sprint(err)
			switch e := event.(type) {
			case *client.Group:
				got = fmt.Sprint(e.Seq)
			case client.Signal:
				got = e.Kind.String()
			}
			if got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	})
}

func TestOneRelaysRenumberingIsPutToAnother(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.watch()
		w.until(3600 * time.Millisecond)
		w.relays[0].signal(contract.Renumbered)
		v.expect(8*time.Second, "100@a, 101@a, 102@b, 103@b")
	})
}

func TestASpareConnectionSavesTheHandshake(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.view(client.WatcherConfig{Spare: true}, "video", client.SubscribeOptions{})
		for i, at := range []time.Duration{15490 * time.Millisecond, 31490 * time.Millisecond} {
			w.until(at)
			if n := w.dialled(); n != 2+i {
				t.Errorf("dialled %d times by %v", n, at)
			}
			w.relays[i].crash()
		}
		w.until(40 * time.Second)
		v.expectLateness(6 * oneWay) // the close, the request, and the relay's check of a joiner's line
	})
}

func TestAStateTrackIsRenumberedAcrossRelaysAndNeverRepeated(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.relays[2].with(func() { w.relays[2].catalog = "two" })
		v := w.view(client.WatcherConfig{}, "catalog.json", client.SubscribeOptions{})
		w.until(20 * time.Second)
		w.relays[0].crash()
		v.expect(40*time.Second, "0@a:one")
		w.relays[1].crash()
		v.expect(60*time.Second, "0@a:one, 1@c:two")
	})
}

func TestAStateTrackFollowsItsChannelFromARelayThatSentItAway(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.relays[1].with(func() { w.relays[1].catalog = "two" })
		v := w.watch()
		sub, err := v.Subscribe("tv", "catalog.json", client.SubscribeOptions{})
		if err != nil {
			t.Fatal(err)
		}
		catalog := &viewing{w: w}
		go catalog.read(sub, false)
		w.until(3600 * time.Millisecond)
		w.relays[0].signal(contract.CutOff) // of the video alone
		catalog.expect(6*time.Second, "0@a:one, 1@b:two")
		if dials, left := w.dialled(), w.relays[0].hub.Stats().Viewers; dials != 2 || left != 0 {
			t.Errorf("dialled %d times, and the first relay has %d viewers", dials, left)
		}
	})
}

func TestEarlyFramesAreCutWhenTheirRelayDies(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.view(client.WatcherConfig{Delivery: client.DeliveryStream}, "video", client.SubscribeOptions{Early: true})
		v.expect(2700*time.Millisecond, "early 100, 100@a, early 101")
		w.relays[0].crash()
		v.expect(3900*time.Millisecond, "early 100, 100@a, early 101, cut 101, early 101, 101@b")
	})
}

func TestARejectedTokenIsAnErrorOnlyIfNoRelayTakesIt(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].with(func() { w.relays[0].rejects = true })
		w.watch().expect(2*time.Second, "100@b")
		w.relays[1].with(func() { w.relays[1].rejects = true })
		v := w.watch()
		w.until(3 * time.Second)
		if err := v.failure(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "a bad signature") {
			t.Errorf("got %v", err)
		}
	})
}

func TestChannelChangesShareOneConnectionAndAreTraced(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		var mu sync.Mutex
		traced := map[client.TraceKind]int{}
		watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: w.mesh(), KeepBytes: 2, Trace: func(e client.Trace) {
			mu.Lock()
			defer mu.Unlock()
			traced[e.Kind]++
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Close()
		w.until(1600 * time.Millisecond)
		for _, channel := range []string{"one", "two", "one"} {
			sub, err := watcher.Subscribe(channel, "video", client.SubscribeOptions{})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := watcher.Subscribe(channel, "video", client.SubscribeOptions{}); err == nil {
				t.Error("subscribed to one track twice")
			}
			event, err := sub.Next(w.ctx)
			if g, ok := event.(*client.Group); !ok || g.Seq != 100 || string(g.Frames[3].Payload) != "10" || g.Frames[3].Size != 5 || g.Frames[3].Timestamp != 2000 {
				t.Errorf("got %+v, %v", event, err)
			}
			sub.Close()
			if _, err := sub.Next(w.ctx); !errors.Is(err, client.ErrClosed) {
				t.Errorf("after Close: %v", err)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if traced[client.TraceConnected] != 1 || traced[client.TraceGroupFinished] != 3 || traced[client.TraceUnsubscribed] != 3 {
			t.Errorf("traced %v", traced)
		}
	})
}

// While one relay is sound, no run of faults of the others may cost a group.
func TestRandomFaultsCostNoGroup(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				random := rand.New(rand.NewPCG(seed, 0))
				delivery := client.Delivery(seed % 2)
				v := w.view(client.WatcherConfig{Delivery: delivery}, "video", client.SubscribeOptions{Early: seed%4 == 1})
				for time.Since(w.start) < 55*time.Second {
					time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
					r, lasts := w.relays[random.IntN(3)], time.Duration(random.Int64N(int64(5*time.Second)))
					if seed%3 == 0 {
						r = w.relays[1+random.IntN(3)]
						w.relays[0].freeze(lasts / 10) // a hiccup, which must not drive the viewer into the faults for good
					}
					if random.IntN(2) == 0 {
						r.freeze(lasts)
					} else {
						r.crash()
						time.AfterFunc(lasts, r.restart)
					}
				}
				w.until(61400 * time.Millisecond)
				v.mu.Lock()
				defer v.mu.Unlock()
				if story := strings.Join(v.story, " "); strings.Count(story, "@") != 30 || strings.Contains(story, "unavailable") {
					t.Errorf("got %s, want groups 100 to 129", story)
				}
			})
		})
	}
}

func TestBadSettingsAreRefused(t *testing.T) {
	for _, relays := range [][]string{nil, {"localhost:4443"}, {"ftp://host?jwt=secret"}} {
		if _, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: relays}}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("relays %q: got %v", relays, err)
		}
	}
	inWorld(t, 1, func(w *world) {
		if _, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: ".hitless"}); err == nil {
			t.Error("accepted a source for the channel of notices")
		}
		v := w.watch()
		for _, opts := range []client.SubscribeOptions{{Budget: -1}, {Budget: time.Hour}, {Early: true}} {
			if _, err := v.Subscribe("other", "video", opts); err == nil {
				t.Errorf("accepted %+v", opts)
			}
		}
	})
}

// viewAt watches a track at one relay only.
func (w *world) viewAt(r *relay, track string) {
	mesh := w.mesh()
	mesh.Relays = []string{r.url()}
	watcher, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh, KeepBytes: 1})
	if err != nil {
		w.t.Fatal(err)
	}
	context.AfterFunc(w.ctx, watcher.Close)
	(&viewing{Watcher: watcher, w: w}).subscribe("tv", track, client.SubscribeOptions{})
}

func TestAGroupThatTheApplicationNeverGotDoesNotRepeatTheSignal(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		v := w.watch()
		w.until(2 * time.Second)
		w.all((*relay).crash)
		v.mu.Lock()
		v.resume = w.start.Add(40 * time.Second)
		v.mu.Unlock()
		w.until(12 * time.Second)
		w.relays[0].restart()
		w.until(22 * time.Second)
		w.all((*relay).crash)
		v.expect(50*time.Second, "100@a, unavailable")
		w.until(60 * time.Second)
		w.relays[0].restart()
		v.expect(61400*time.Millisecond, "100@a, unavailable, 129@a")
	})
}
