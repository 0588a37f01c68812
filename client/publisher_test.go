package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
)

func (w *world) publisher() (*client.Publisher, *client.Track) {
	return w.publisherThrough(w.mesh())
}

func (w *world) publisherThrough(mesh client.Mesh) (*client.Publisher, *client.Track) {
	return w.publisherWith(mesh, 0)
}

func (w *world) publisherWith(mesh client.Mesh, period time.Duration) (*client.Publisher, *client.Track) {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: "tv", Source: "main"})
	if err != nil {
		w.t.Fatal(err)
	}
	context.AfterFunc(w.ctx, p.Abort)
	track, err := p.AddTrack(client.TrackConfig{Name: "video", Period: period})
	if err != nil {
		w.t.Fatal(err)
	}
	return p, track
}

// encode writes a frame every half second, and fails the test if a write waits.
func (w *world) encode(track *client.Track, size int) {
	for n := 0; ; n++ {
		began := time.Now()
		var err error
		if n%groupFrames == 0 {
			err = track.Begin(uint64(n / groupFrames))
		}
		err = errors.Join(err, track.Write(int64(n), make([]byte, size)))
		if n%groupFrames == groupFrames-1 {
			err = errors.Join(err, track.Finish())
		}
		if waited := time.Since(began); waited > 0 {
			w.t.Errorf("the encoder waited %v", waited)
		}
		if err != nil {
			return
		}
		time.Sleep(groupLength / groupFrames)
	}
}

func (w *world) expectReceived(relay int, want string) {
	w.t.Helper()
	if got := w.relays[relay].received(); got != want {
		w.t.Errorf("relay %d received %q, want %q", relay, got, want)
	}
}

func TestCloseIsACleanFinishAndAbortIsNot(t *testing.T) {
	for want, stop := range map[string]func(*client.Publisher) error{
		"0:4 1:aborted finished": func(p *client.Publisher) error { return p.Close(context.Background()) },
		"0:4 1:aborted lost":     func(p *client.Publisher) error { p.Abort(); return nil },
	} {
		inWorld(t, 1, func(w *world) {
			p, track := w.publisher()
			go w.encode(track, 10)
			w.until(2700 * time.Millisecond)
			if err := stop(p); err != nil || !errors.Is(p.Err(), client.ErrClosed) {
				t.Errorf("stopping gave %v, and then Err %v", err, p.Err())
			}
			w.until(10 * time.Second)
			w.expectReceived(0, want)
		})
	}
}

func TestCloseSaysIfNoRelayCouldBeTold(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.relays[0].crash()
		p, _ := w.publisher()
		if err := p.Close(w.ctx); err == nil {
			t.Error("Close succeeded")
		}
	})
}

func TestAPublisherMovesWithoutLosingAGroupOrFinishing(t *testing.T) {
	for _, c := range []struct {
		name  string
		at    time.Duration
		fault func(*world)
		first string // the first group that the next relay gets
	}{
		{"crash", 5200 * time.Millisecond, func(w *world) { w.relays[0].crash() }, "2:4"},
		{"silence just before a group ends", 5400 * time.Millisecond, func(w *world) { w.relays[0].freeze(8 * time.Second) }, "2:4"},
		{"drain", 5200 * time.Millisecond, func(w *world) { go w.relays[0].server.Drain(w.ctx) }, "2:4"},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				p, track := w.publisher()
				go w.encode(track, 300_000) // more than the frozen connection can take
				w.until(c.at)
				c.fault(w)
				w.until(19900 * time.Millisecond)
				w.expectReceived(1, c.first+" 3:4 4:4 5:4 6:4 7:4 8:4 9:4")
				if left := w.relays[0].received(); !strings.HasSuffix(left, "lost") || p.Relay() != w.relays[1].url() {
					t.Errorf("the first relay received %q, and the publisher is at %q", left, p.Relay())
				}
			})
		})
	}
}

func TestAPublisherComesBackToItsOnlyRelay(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, track := w.publisher()
		go w.encode(track, 10)
		w.until(2 * time.Second)
		w.relays[0].freeze(10 * time.Second)
		w.until(19900 * time.Millisecond)
		if got := w.relays[0].received(); !strings.HasSuffix(got, "7:4 8:4 9:4") || p.Err() != nil {
			t.Errorf("received %q; the publisher says %v", got, p.Err())
		}
	})
}

func TestALateRelayGetsTheGroupInProgressAndNothingStale(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		r.with(func() { r.stalled = true }) // it pulls nothing yet
		p, track := w.publisher()
		go w.encode(track, 10)
		for _, cfg := range []client.TrackConfig{{Name: "catalog.json"}, {Name: "stalled"}} {
			old, err := p.AddTrack(cfg)
			if err != nil || errors.Join(old.Begin(uint64(len(cfg.Name))*10), old.Write(0, nil), old.Finish()) != nil {
				t.Fatal("adding a track failed", err)
			}
		}
		w.until(61100 * time.Millisecond)
		r.with(func() {
			for _, name := range []string{"video", "catalog.json", "stalled"} {
				r.lives[0].puller.Pull(name)
			}
		})
		w.until(62 * time.Second)
		w.expectReceived(0, "catalog.json:declared 120:1 30:4")
	})
}

func TestAReplacedPublisherStops(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		old, track := w.publisher()
		w.until(time.Second)
		p, _ := w.publisher()
		w.until(10 * time.Second)
		if err := track.Begin(1); !errors.Is(err, client.ErrReplaced) || !errors.Is(old.Err(), client.ErrReplaced) || p.Err() != nil {
			t.Errorf("the old publisher says %v, and the new one %v", err, p.Err())
		}
	})
}

func TestARefusedPublisherStops(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.all(func(r *relay) { r.with(func() { r.rejects = true }) })
		w.relays[1].crash()
		p, _ := w.publisher()
		w.until(3 * time.Second)
		if err := p.Err(); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "a bad signature") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAPublisherIsAcceptedOnlyWhenItsAnnouncementIs(t *testing.T) {
	for _, unlisted := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			w.relays[0].unlisted = unlisted
			p, _ := w.publisher()
			w.until(time.Second)
			accepted := false
			select {
			case <-p.Accepted():
				accepted = true
			default:
			}
			if accepted == unlisted {
				t.Errorf("unlisted is %v, accepted %v, and the error %v", unlisted, accepted, p.Err())
			}
		})
	}
}

func TestMisuseOfATrackIsAnError(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p, track := w.publisher()
		if track.Write(0, nil) == nil || track.Finish() == nil {
			t.Error("wrote without a group")
		}
		if track.Begin(5) != nil || track.Begin(5) == nil {
			t.Error("a number was used twice")
		}
		if track.Write(0, make([]byte, 9<<20)) == nil || track.Finish() == nil {
			t.Error("a group was finished without its oversized frame")
		}
		if _, err := p.AddTrack(client.TrackConfig{Name: "video"}); err == nil {
			t.Error("added a track twice")
		}
	})
}

func TestCloseWaitsOutAnOutageOfTheLine(t *testing.T) {
	for _, outage := range []time.Duration{300 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				p, track := w.publisher()
				go w.encode(track, 10)
				w.until(3400 * time.Millisecond)
				w.relays[0].freeze(outage)
				w.until(3600 * time.Millisecond)
				err := p.Close(w.ctx)
				if got := w.relays[0].received(); err != nil || !strings.Contains(got, "1:4") || !strings.Contains(got, "finished") {
					t.Errorf("Close gave %v, and the relay had received %q", err, got)
				}
			})
		})
	}
}

func TestCloseGivesTheNextRelayTimeToAskForTheLastGroup(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		b := w.relays[1]
		b.with(func() { b.stalled = true }) // its viewers are far away
		p, track := w.publisher()
		go w.encode(track, 10)
		w.until(3500*time.Millisecond + oneWay/2)
		w.relays[0].crash()
		time.AfterFunc(400*time.Millisecond, func() { b.with(func() { b.lives[0].puller.Pull("video") }) })
		if err := p.Close(w.ctx); err != nil {
			t.Error(err)
		}
		w.expectReceived(1, "1:4 finished")
	})
}

// To the mesh, the loss of the later connection would be the crash of a new process.
func TestCloseFinishesACopyThatItOpenedDuringAPause(t *testing.T) {
	closeDuringPauses(t, 1500*time.Millisecond, func(w *world, _, _ *life) {
		if got := w.relays[1].received(); !strings.HasSuffix(got, "finished") {
			w.t.Errorf("the second relay had received %q", got)
		}
	})
}

// No finish can reach that relay. The one at the first stands for the copy, as both name one process: see
// TestACopyThatIsAnnouncedAfterItsProcessHasFinishedIsNoLoss in package route.
func TestCloseFinishesACopyWhoseRelayStaysPaused(t *testing.T) {
	closeDuringPauses(t, 12*time.Second, func(w *world, finisher, other *life) {
		w.publisher()
		w.until(21 * time.Second)
		w.relays[0].mu.Lock()
		defer w.relays[0].mu.Unlock()
		process := func(l *life) uint64 { id, _ := l.puller.(contract.Identified).Process(); return id }
		if next := w.relays[0].lives[1]; process(other) != process(finisher) || process(other) == 0 || process(next) == process(other) {
			w.t.Errorf("process %x finished, %x was lost, and the next publisher is %x", process(finisher), process(other), process(next))
		}
	})
}

func closeDuringPauses(t *testing.T, second time.Duration, check func(w *world, finisher, other *life)) {
	inWorld(t, 2, func(w *world) {
		p, track := w.publisher()
		go w.encode(track, 10)
		w.until(3400 * time.Millisecond)
		w.relays[0].freeze(1500 * time.Millisecond)
		go func() { // the second relay confirms the copy only after the first has woken
			for b, announced := w.relays[1], false; !announced && w.ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if b.with(func() { announced = len(b.lives) > 0 }); announced {
					b.freeze(second)
				}
			}
		}()
		err := p.Close(w.ctx)
		w.until(20 * time.Second)
		if got := w.relays[0].received(); err != nil || !strings.HasSuffix(got, "finished") {
			t.Fatalf("Close gave %v, and the first relay had received %q", err, got)
		}
		check(w, w.relays[0].lives[0], w.relays[1].lives[0])
	})
}

// heldLine is a connection whose writes can be held up. They arrive even if it is closed meanwhile.
type heldLine struct {
	net.Conn
	writes chan []byte
}

func holdLine(c net.Conn, from, until time.Time) net.Conn {
	line := heldLine{c, make(chan []byte, 1024)}
	go func() {
		defer c.Close()
		for b := <-line.writes; b != nil; b = <-line.writes {
			if time.Now().After(from) {
				time.Sleep(time.Until(until))
			}
			_, _ = c.Write(b)
		}
		time.Sleep(time.Second)
	}()
	return line
}

func (l heldLine) Write(b []byte) (int, error) {
	l.writes <- append([]byte{}, b...)
	return len(b), nil
}

func (l heldLine) Close() error {
	l.writes <- nil
	return nil
}

func TestAPublisherWithTwoURLsForOneRelayDoesNotReplaceItself(t *testing.T) {
	holds := []time.Duration{2 * time.Second}
	for at := time.Duration(0); at < 10*oneWay; at += oneWay / 2 { // through the handshake and the announcement
		holds = append(holds, at)
	}
	for _, from := range holds {
		for _, hold := range []time.Duration{330 * time.Millisecond, 350 * time.Millisecond, 1500 * time.Millisecond} {
			inWorld(t, 1, func(w *world) {
				var dialled atomic.Bool
				mesh := w.mesh()
				mesh.Relays = append(mesh.Relays, "tls://also-a:1")
				mesh.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					c, err := w.dial(ctx, network, addr)
					if err == nil && !dialled.Swap(true) {
						c = holdLine(c, w.start.Add(from), w.start.Add(from+hold))
					}
					return c, err
				}
				p, track := w.publisherThrough(mesh)
				go w.encode(track, 10)
				w.until(9900 * time.Millisecond)
				if got := w.relays[0].received(); p.Err() != nil || !strings.Contains(got, "3:4 4:4") {
					t.Errorf("held for %v from %v: the publisher says %v, and the relay received %q", hold, from, p.Err(), got)
				}
				w.until(35 * time.Second)
				w.publisher()
				if w.until(36 * time.Second); !errors.Is(p.Err(), client.ErrReplaced) {
					t.Errorf("held for %v from %v: after a real rival the publisher says %v", hold, from, p.Err())
				}
			})
		}
	}
}

func TestOneRelayWithOldKeysDoesNotStopAPublisherWhoseRelayRestarts(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.relays[0], w.relays[1]
		b.with(func() { b.rejects = true })
		p, _ := w.publisher()
		w.until(3 * time.Second)
		a.crash()
		w.until(23 * time.Second)
		a.restart()
		w.until(25 * time.Second)
		if p.Err() != nil || p.Relay() != a.url() {
			t.Fatalf("the publisher is at %q, and says %v", p.Relay(), p.Err())
		}
		a.with(func() { a.rejects = true })
		a.crash()
		a.restart()
		if w.until(40 * time.Second); !errors.Is(p.Err(), client.ErrRefused) {
			t.Errorf("with both against it, the publisher says %v", p.Err())
		}
	})
}

// A relay counts as cut off for good once others have been switched off, and its publisher keeps trying the rest.
func TestRejectionsDoNotAddUpWhileARelayThatIsCutOffTakesTheToken(t *testing.T) {
	t.Run("far apart", func(t *testing.T) {
		inWorld(t, 2, func(w *world) {
			w.all(func(r *relay) { r.hub.SetSide("2-rest", true) })
			p, _ := w.publisher()
			for i, r := range w.relays { // each restarts with old keys, and is put right
				w.until(time.Duration(i+1) * time.Minute)
				r.with(func() { r.rejects = true })
				r.crash()
				r.restart()
				time.Sleep(20 * time.Second)
				r.with(func() { r.rejects = false })
			}
			if w.until(3 * time.Minute); p.Err() != nil || p.Relay() == "" {
				t.Errorf("the publisher is at %q, and says %v", p.Relay(), p.Err())
			}
		})
	})
	t.Run("by all the others", func(t *testing.T) {
		inWorld(t, 4, func(w *world) {
			a := w.relays[0]
			w.all(func(r *relay) { r.with(func() { r.rejects = r != a }) })
			a.hub.SetSide("2-rest", true)
			p, _ := w.publisher()
			if w.until(time.Minute); p.Err() != nil || p.Relay() != a.url() {
				t.Fatalf("the publisher is at %q, and says %v", p.Relay(), p.Err())
			}
			a.with(func() { a.rejects = true })
			a.crash()
			a.restart()
			if w.until(2 * time.Minute); !errors.Is(p.Err(), client.ErrRefused) {
				t.Errorf("with all against it, the publisher says %v", p.Err())
			}
		})
	})
}
