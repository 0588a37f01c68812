package hls

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/admit"
)

// seating is a relay with real admission, and room for a few dozen players.
type seating struct {
	*relay
	*admit.Gate
	late   int // turns that were put after everybody's
	newest media.Seq
}

type noSends struct{}

func (noSends) Lag() time.Duration   { return 0 }
func (noSends) Runnable() int        { return 0 }
func (noSends) Subscriptions() int64 { return 0 }
func (noSends) CutOff() int64        { return 0 }
func (noSends) WakeDismissed()       {}

type seatingGate struct {
	*admit.Gate
	late *int
}

func (g seatingGate) PlayersTurn(_ context.Context, asked time.Time, size int) int {
	if asked.After(time.Now()) {
		*g.late++
	}
	return size
}

func withSeats(t *testing.T, f func(*testing.T, *seating)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cfg := admit.Config{Config: room.Config{Cores: 1, Egress: 5e5}, CPU: func() time.Duration { return 0 }}
		s := &seating{relay: newRelay(), Gate: admit.NewGate(t.Context(), cfg, noSends{}), newest: 102}
		s.gate = seatingGate{s.Gate, &s.late}
		for name, r := range s.catalog.Video.Renditions {
			r.Bitrate = 8e3
			s.catalog.Video.Renditions[name] = r
		}
		s.catalog.Audio.Renditions = nil
		time.Sleep(period / 2) // or readings would tie with groups
		play(100, 102, "a", s.relay)
		f(t, s)
	})
}

func (s *seating) from(address, file string) int {
	request, w := httptest.NewRequest(http.MethodGet, "/hls/news/one/"+file, nil), httptest.NewRecorder()
	request.RemoteAddr = address
	if s.ServeHTTP(w, request); w.Code == http.StatusTemporaryRedirect {
		return s.from(address, w.Header().Get("Location"))
	}
	return w.Code
}

func (s *seating) next() {
	s.newest++
	play(s.newest, s.newest, "a", s.relay)
}

func (s *seating) segment() string { return fmt.Sprint("video.", s.newest, ".m4s") }

func home(i int) string { return fmt.Sprintf("10.0.%d.%d:1000", i/256, i%256) }

// reload is that of a steered player, on a new connection each time.
func (s *seating) reload(i int, waits waiting) int {
	from := netip.AddrPortFrom(netip.MustParseAddrPort(home(i)).Addr(), uint16(s.newest))
	return s.from(from.String(), fmt.Sprintf("video%s?wait=%s&player=%d", listSuffix, waits, i+1))
}

// reloads returns how many of the first players are answered.
func (s *seating) reloads(players int) (served int) {
	for i := range players {
		if s.reload(i, never) == http.StatusOK {
			served++
		}
	}
	return served
}

// newcomers returns how many get the index, from homes that have not asked before.
func (s *seating) newcomers() (in int) {
	for in < 500 && s.from(home(1000+in), indexFile) == http.StatusOK {
		in++
	}
	return in
}

const looper = "192.0.2.1:1000"

func TestOneClientKeepsNoPlayerOut(t *testing.T) {
	var alone int
	withSeats(t, func(_ *testing.T, s *seating) { alone = s.newcomers() })
	for name, ask := range map[string]func(s *seating, i int){
		"segment":  func(s *seating, _ int) { s.from(looper, s.segment()) },
		"playlist": func(s *seating, _ int) { s.from(looper, "video"+listSuffix) },
		"index":    func(s *seating, _ int) { s.from(looper, indexFile) },
		"seats": func(s *seating, i int) {
			s.from(looper, fmt.Sprintf("video%s?wait=never&player=%d", listSuffix, 1+i%1000))
		},
		"reconnect": func(s *seating, i int) { s.from(fmt.Sprint("192.0.2.1:", 2000+i), indexFile) },
	} {
		t.Run(name, func(t *testing.T) {
			withSeats(t, func(t *testing.T, s *seating) {
				for round := range 10 {
					for i := range 1000 {
						ask(s, 1000*round+i)
					}
					s.next()
				}
				least := alone * 9 / 10
				if name == "seats" { // it gives up one of its 60 for each, down to a few
					least = 50
				}
				if in := s.newcomers(); alone < 10 || alone == 500 || in < least {
					t.Errorf("%d players got in beside it, and %d without it", in, alone)
				}
			})
		})
	}
}

func TestWhatAClientTakesBeyondItsSeatsGoesLastUnlessItIsListed(t *testing.T) {
	for _, listed := range []bool{false, true} {
		withSeats(t, func(t *testing.T, s *seating) {
			if listed {
				s.Caches = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
			}
			for range 10 {
				for range 1000 {
					s.from(looper, s.segment())
				}
				s.next()
			}
			_, alarm := s.Unlisted()
			if late := s.late > 5000; late == listed || alarm == listed || (s.Room() == 0) != listed {
				t.Errorf("listed %v: %d turns went last, %.2f of the room is free, and the alarm is %v", listed, s.late, s.Room(), alarm)
			}
			s.late = 0
			equal(t, s.from(home(0), s.segment()), http.StatusOK)
			equal(t, s.late, 0)
		})
	}
}

func TestSteeredPlayersHoldSeats(t *testing.T) {
	withSeats(t, func(t *testing.T, s *seating) {
		const movers = 200
		seated := s.reloads(movers)
		if seated < 10 || seated > movers/2 {
			t.Fatalf("%d of %d movers got in", seated, movers)
		}
		equal(t, s.reload(seated, never), http.StatusTooManyRequests)
		equal(t, s.reload(seated, quietly), http.StatusServiceUnavailable)
		s.signal(contract.Unavailable) // they keep them through an outage
		for range 15 {
			time.Sleep(period)
			equal(t, s.reloads(seated), seated)
			equal(t, s.reload(seated, quietly), http.StatusServiceUnavailable)
			equal(t, s.Room(), 0)
		}
		time.Sleep(4 * period)
		equal(t, s.Room(), 1)
	})
}

func TestAnOverfullRelayHandsOverItsNewestPlayers(t *testing.T) {
	withSeats(t, func(t *testing.T, s *seating) {
		seated := s.reloads(200)
		for range 20 { // the bitrate doubles
			s.newest++
			time.Sleep(period)
			g, _ := testGroup(s.newest, strings.Repeat("a", 500))
			g.Source = "a"
			s.deliver(g)
			s.reloads(seated)
		}
		left := s.reloads(seated)
		if left < seated/3 || left > seated*4/5 || s.reloads(left) != left {
			t.Errorf("%d of %d stay, and %d of the first so many", left, seated, s.reloads(left))
		}
	})
}

// A player of the presets gives up after 1.5 s, and one that is kept waiting dials again for its segments.
func TestAReloadAfterAPauseIsHeldOnceAtMostAndNotWhileHandshakesAreRationed(t *testing.T) {
	for rationing, most := range map[bool]time.Duration{false: longestBlock, true: 0} {
		watched(t, func(t *testing.T, r *relay) {
			list := r.steered("video")[0]
			time.Sleep(3 * period)
			r.woke, r.rationing = time.Now(), rationing
			if expect(t, r.get(list), http.StatusOK); time.Since(r.woke) > most {
				t.Errorf("it was held for %v", time.Since(r.woke))
			}
		})
	}
}
