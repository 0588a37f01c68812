package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// publishOverLine publishes 1 Mbit/s, in frames of 40 ms, over one uplink for all its connections.
func (w *world) publishOverLine(kbit int) *client.Publisher { return w.declareOverLine(kbit, 0) }

// declareOverLine is publishOverLine for a track with a Period.
func (w *world) declareOverLine(kbit int, period time.Duration) *client.Publisher {
	p, track := w.publisherWith(w.meshOverLine(kbit), period)
	go func() {
		for seq := uint64(0); track.Begin(seq) == nil; seq++ {
			for range 50 {
				_ = track.Write(time.Since(w.start).Microseconds(), make([]byte, 5000))
				time.Sleep(groupLength / 50)
			}
			_ = track.Finish()
		}
	}()
	return p
}

// meshOverLine has all connections share one uplink.
func (w *world) meshOverLine(kbit int) client.Mesh {
	l, mesh := &line{kbit: kbit}, w.mesh()
	mesh.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		c, err := w.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		up := l.carry(far)
		pass := func(to, from net.Conn) {
			_, _ = io.Copy(to, from)
			_, _ = up.Close(), c.Close()
		}
		go pass(c, up)
		go pass(far, c)
		return near, nil
	}
	return mesh
}

// lateGroups waits for groups from to end, and returns those that none of the relays had whole within the default budget.
func (w *world) lateGroups(from, to int, relays ...*relay) (late []int) {
	for seq := from; seq <= to; seq++ {
		w.until(time.Duration(seq)*groupLength + 3800*time.Millisecond)
		if !slices.ContainsFunc(relays, func(r *relay) bool { return slices.Contains(strings.Fields(r.received()), fmt.Sprint(seq, ":50")) }) {
			late = append(late, seq)
		}
	}
	return late
}

func TestAPublisherDoesNotFillANarrowUplinkWithItsOwnCopies(t *testing.T) {
	for name, c := range map[string]struct {
		fault   func(*world)
		mayLose int
		useless int // relays, from the first, whose groups reach nobody
	}{
		"drain": {func(w *world) { go w.relays[0].server.Drain(w.ctx) }, 0, 0},
		"crash": {func(w *world) { w.relays[0].crash() }, 1, 0},
		"pause": {func(w *world) { w.relays[0].freeze(2 * time.Second) }, 1, 0},
		"cut": {func(w *world) {
			w.all(func(r *relay) { r.hub.SetSide("2-east", false) })
			w.relays[0].hub.SetSide("1-west", true)
		}, 1, 1},
		"cut in halves": {func(w *world) {
			w.all(func(r *relay) { r.hub.SetSide("3-east", true) })
			w.relays[0].hub.SetSide("3-west", true)
		}, 0, 0},
	} {
		for at := 10 * time.Second; at < 12*time.Second; at += 470 * time.Millisecond {
			t.Run(fmt.Sprint(name, " at ", at), func(t *testing.T) {
				inWorld(t, 3, func(w *world) {
					p := w.publishOverLine(1500)
					w.until(at)
					c.fault(w)
					if late := w.lateGroups(4+c.useless, 14, w.relays[c.useless:]...); len(late) > c.mayLose || p.Err() != nil || w.dialled() > 4 {
						t.Errorf("groups %v were late or lost, after %d dials; the publisher says %v", late, w.dialled(), p.Err())
					}
				})
			})
		}
	}
}

// Finding the relay silent takes a second, and what it may have missed has to cross the line again.
func TestAMoveOnANarrowUplinkResumesWithin3s(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.publishOverLine(1500)
		w.until(12100 * time.Millisecond)
		w.relays[0].freeze(time.Minute)
		fault := time.Now()
		for !strings.Contains(w.relays[1].received(), "6:50") && time.Since(fault) < 10*time.Second {
			time.Sleep(10 * time.Millisecond)
		}
		if took := time.Since(fault); took > 3*time.Second {
			t.Errorf("the group in progress came after %v", took)
		}
	})
}

// The group that is sent again is over 3.3 s old before it has all been written, and still comes within its budget.
func TestAMoveOnANarrowUplinkFinishesAGroupThatIsNearlySent(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.publishOverLine(1500)
		w.until(13100 * time.Millisecond)
		w.relays[0].crash()
		w.until(6*groupLength + 3950*time.Millisecond)
		if got := w.relays[1].received(); !strings.Contains(got, "6:50") {
			t.Errorf("the second relay received %q", got)
		}
	})
}

func TestAHiccupDoesNotCostAPublisherASideOfACut(t *testing.T) {
	for hiccups := range 2 {
		inWorld(t, 2, func(w *world) {
			w.publishOverLine(8000)
			w.until(3 * time.Second)
			w.relays[0].hub.SetSide("3-west", true)
			w.relays[1].hub.SetSide("4-east", true)
			w.until(7 * time.Second)
			w.relays[hiccups].freeze(700 * time.Millisecond)
			if late := slices.Concat(w.lateGroups(5, 6, w.relays[1]), w.lateGroups(7, 8, w.relays[0])); len(late) > 0 {
				t.Errorf("after relay %d stopped for a moment, groups %v were late or lost", hiccups, late)
			}
		})
	}
}

func TestAPublisherServesBothSidesOfACutIfItsUplinkHasRoom(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 470 * time.Millisecond {
		inWorld(t, 2, func(w *world) {
			w.publishOverLine(4000)
			w.until(at)
			w.relays[0].hub.SetSide("3-west", true)
			w.relays[1].hub.SetSide("4-east", true)
			if late := slices.Concat(w.lateGroups(5, 10, w.relays[1]), w.lateGroups(11, 14, w.relays[0])); len(late) > 0 {
				t.Errorf("after a cut at %v, groups %v were late or lost", at, late)
			}
		})
	}
}

func TestAPublisherThatHasUsedASecondRelayIsStillReplaced(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		older, track := w.publisher()
		go w.encode(track, 10)
		w.until(3 * time.Second)
		w.relays[0].hub.SetSide("1-west", true)
		w.relays[1].hub.SetSide("1-east", false)
		w.until(6 * time.Second)
		w.relays[0].hub.SetSide("2-all", false)
		w.until(20 * time.Second)
		newer, _ := w.publisher()
		w.until(25 * time.Second)
		if !errors.Is(older.Err(), client.ErrReplaced) || newer.Err() != nil {
			t.Errorf("the older says %v, and the newer %v", older.Err(), newer.Err())
		}
	})
}

// On a full line, each group goes to only one of the two relays.
func TestAPublisherOnANarrowUplinkLeavesADrainingRelayOnceThatHasItsGroups(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 470 * time.Millisecond {
		inWorld(t, 2, func(w *world) {
			w.publishOverLine(1500)
			w.until(at)
			took := make(chan time.Duration, 1)
			go func() {
				w.relays[0].server.Drain(w.ctx)
				took <- time.Since(w.start) - at
			}()
			if late, took := w.lateGroups(4, 14, w.relays...), <-took; len(late) > 0 || took > 7500*time.Millisecond {
				t.Errorf("at %v: the drain took %v, and groups %v were late or lost", at, took, late)
			}
		})
	}
}
