package client_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/session"
)

// drainOnALine drains the first relay at seven times in group 5, and calls check for each.
func drainOnALine(t *testing.T, kbit int, paired bool, check func(*world)) {
	for at := 10100 * time.Millisecond; at < 12*time.Second; at += 300 * time.Millisecond {
		t.Run(fmt.Sprint(kbit, " kbit at ", at), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				first := w.relays[0]
				if paired {
					first.server = session.NewServer(partnered{first}, first.hub, first, slog.New(slog.DiscardHandler))
				}
				first.attend()
				w.declareOverLine(kbit, groupLength)
				w.until(at)
				go first.server.Drain(w.ctx)
				check(w)
			})
		})
	}
}

func (r *relay) hasWhole(seq int) bool {
	return slices.Contains(strings.Fields(r.received()), fmt.Sprint(seq, ":50"))
}

func (w *world) expectGroupsWithin(d time.Duration) {
	for seq := 5; seq < 9; seq++ {
		w.until(time.Duration(seq)*groupLength + d)
		if !w.relays[0].hasWhole(seq) && !w.relays[1].hasWhole(seq) {
			w.t.Errorf("group %d was not whole %v after it began", seq, d)
		}
	}
}

func TestADrainOnANarrowUplinkDelaysNoGroupOfALoneSource(t *testing.T) {
	drainOnALine(t, 1500, false, func(w *world) { w.expectGroupsWithin(3 * time.Second) })
}

func TestADrainOnANarrowUplinkDelaysNoGroupOfAPair(t *testing.T) {
	drainOnALine(t, 1500, true, func(w *world) { w.expectGroupsWithin(3 * time.Second) })
}

// The second copy's burst keeps the draining relay's answers back. To wait for those would leave both copies on the line.
func TestAFullUplinkIsNotTakenForADrainingRelaysPause(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[0].attend()
		w.declareOverLine(1250, groupLength)
		w.until(10400 * time.Millisecond)
		go w.relays[0].server.Drain(w.ctx)
		w.expectGroupsWithin(3330 * time.Millisecond)
	})
}

func (w *world) expectTheOpenGroupAtTheNextRelay() {
	if w.until(13 * time.Second); !w.relays[1].hasWhole(5) {
		w.t.Errorf("the next relay received %q", w.relays[1].received())
	}
}

// Otherwise edges would change to the standby, and back.
func TestAPairsSourceShowsUpAtItsNextRelayAtOnce(t *testing.T) {
	drainOnALine(t, 20_000, true, (*world).expectTheOpenGroupAtTheNextRelay)
}

// A relay that takes over the draining one's HLS players fetches that group from there.
func TestALoneSourceSendsItsNextRelayTheOpenGroup(t *testing.T) {
	drainOnALine(t, 20_000, false, (*world).expectTheOpenGroupAtTheNextRelay)
}

func TestTheNextRelayGetsWhatADrainingOneFailsToTake(t *testing.T) {
	for name, fail := range map[string]func(*relay){"crash": (*relay).crash, "pause": func(r *relay) { r.freeze(time.Minute) }} {
		for _, paired := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", paired ", paired), func(t *testing.T) {
				drainOnALine(t, 20_000, paired, func(w *world) {
					w.until(11950 * time.Millisecond)
					fail(w.relays[0])
					w.expectGroupsWithin(3 * time.Second)
				})
			})
		}
	}
}
