package supply_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/policy/supply"
)

const (
	tick      = 10 * time.Millisecond
	period    = 2 * time.Second
	frameGap  = 40 * time.Millisecond
	frameSize = 15_000
	bitrate   = float64(frameSize) / float64(frameGap) // bytes a nanosecond
)

// world is a source of one track, relays that do as they are asked, and a line with one queue and a round trip of 20 ms.
type world struct {
	policy     *supply.Policy
	start, now time.Time
	copies     float64 // of the bitrate that the line carries
	free       time.Time
	longest    time.Duration // that a byte has waited in the queue
	relays     []*relay
	dials      []string
	complaints []error
	allBehind  bool // a link that sheds has all the viewers behind it
}

type relay struct {
	conn     *supply.Conn
	open     bool
	capped   bool      // its writes block while the line's queue is over 200 ms
	paused   bool      // it answers nothing
	misses   time.Time // until then it says that it is cut off
	doubts   time.Time // for a second from then it says so too, though it names the whole mesh
	hungUp   time.Time
	answers  []answer
	transfer *supply.Transfer
	seq      int
	sent     int
	whole    map[int]time.Duration // the age of each group when it had all come
}

type answer struct {
	probe uint64
	at    time.Time
}

func newWorld(copies float64) *world {
	start := time.Unix(1000, 0)
	return &world{policy: supply.New(start, []string{"a", "b"}, 1), start: start, now: start, free: start, copies: copies}
}

func (w *world) group(seq int) supply.Group {
	begun := w.start.Add(time.Duration(seq) * period)
	frames := int(min(w.now.Sub(begun)/frameGap+1, period/frameGap))
	return supply.Group{Born: begun, Begun: begun, Written: begun.Add(time.Duration(frames-1) * frameGap), Size: frames * frameSize, Finished: w.now.Sub(begun) >= period-frameGap}
}

func (w *world) newest() int { return int(w.now.Sub(w.start) / period) }

// send returns when so many bytes will have crossed the line.
func (w *world) send(bytes int) time.Time {
	w.longest = max(w.longest, w.free.Sub(w.now))
	w.free = w.now.Add(max(w.free.Sub(w.now), 0) + time.Duration(float64(bytes)/bitrate/w.copies))
	return w.free.Add(tick)
}

func (w *world) probe(r *relay, n uint64) {
	r.answers = append(r.answers, answer{n, w.send(0).Add(tick)})
}

func (w *world) supply(r *relay) {
	for r.open && r.seq <= w.newest() {
		if r.transfer == nil {
			r.transfer, r.sent = r.conn.Transfer(), 0
		}
		g, following := w.group(r.seq), []supply.Group(nil)
		for seq := r.seq + 1; seq <= w.newest(); seq++ {
			following = append(following, w.group(seq))
		}
		if r.sent == g.Size {
			return
		}
		grant := r.transfer.Next(w.now, g, following)
		if grant.Bytes > 0 && r.capped && w.free.Sub(w.now) > 200*time.Millisecond {
			return
		}
		arrives := w.now
		if r.sent += grant.Bytes; grant.Bytes > 0 {
			arrives, grant.Probe = w.send(grant.Bytes), r.transfer.Wrote(w.now, grant.Bytes)
		}
		if grant.Probe != 0 {
			w.probe(r, grant.Probe)
		}
		if whole := g.Finished && r.sent == g.Size; whole || grant.Abandon {
			if whole {
				r.whole[r.seq] = arrives.Sub(g.Born)
			}
			r.transfer.End()
			r.transfer, r.seq = nil, r.seq+1
		} else if grant.Bytes == 0 {
			return
		}
	}
}

func (w *world) obey(a supply.Action) {
	i := slices.IndexFunc(w.relays, func(r *relay) bool { return r.conn == a.Conn })
	switch a.Kind { //nolint:exhaustive // nothing here ends the source
	case supply.Dial:
		r := &relay{conn: a.Conn, seq: w.newest(), whole: map[int]time.Duration{}}
		w.relays, w.dials = append(w.relays, r), append(w.dials, a.Conn.Relay)
		a.Conn.Up(w.now, 2*tick)
		w.probe(r, 0)
	case supply.Announce:
		w.relays[i].open = true
		a.Conn.Announcing(w.now)
		a.Conn.Announced(w.now)
	case supply.Ask:
		w.probe(w.relays[i], a.Probe)
	case supply.Log:
		if a.Err != nil {
			w.complaints = append(w.complaints, a.Err)
		}
	case supply.HangUp:
		w.relays[i].hungUp = w.now
		w.relays[i].open, w.relays[i].answers = false, nil
	}
}

// until runs the world. If sheds is set, the first relay says each second that a link sheds.
func (w *world) until(t time.Duration, sheds bool) {
	for ; w.now.Sub(w.start) < t; w.now = w.now.Add(tick) {
		if sheds && w.now.Nanosecond() == 0 {
			w.relays[0].conn.Shedding(w.now, w.allBehind)
		}
		for _, r := range w.relays {
			for ; !r.paused && len(r.answers) > 0 && !r.answers[0].at.After(w.now); r.answers = r.answers[1:] {
				a := supply.Answer{Probe: r.answers[0].probe, Side: "2-all", RTT: 2 * tick}
				if w.now.Before(r.misses) {
					a.Side, a.CutOff = "1-alone", true
				}
				a.CutOff = a.CutOff || w.now.After(r.doubts) && w.now.Sub(r.doubts) < time.Second
				r.conn.Answered(w.now, a)
			}
		}
		actions, _ := w.policy.Step(w.now)
		for _, a := range actions {
			w.obey(a)
		}
		for _, r := range w.relays {
			w.supply(r)
		}
	}
}

func (w *world) expect(t *testing.T, dials string, open int) {
	t.Helper()
	stillOpen := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return !r.open })
	if got := strings.Join(w.dials, " "); got != dials || len(stillOpen) != open {
		t.Errorf("by %v it had dialled %q and kept %d; want %q and %d", w.now.Sub(w.start), got, len(stillOpen), dials, open)
	}
}

// expectTimely checks that a relay had each of some groups within so long of its end.
func (r *relay) expectTimely(t *testing.T, from, to int, limit time.Duration) {
	t.Helper()
	for seq := from; seq <= to; seq++ {
		if age, ok := r.whole[seq]; !ok || age > period+limit {
			t.Errorf("%s had group %d at the age of %v", r.conn.Relay, seq, age)
		}
	}
}

func TestASpareCopyKeepsTheLinesQueueShort(t *testing.T) {
	for _, copies := range []float64{1.2, 1.5, 1.9, 3, 10} {
		for at := 10 * time.Second; at < 12*time.Second; at += 250 * time.Millisecond {
			w := newWorld(copies)
			w.until(at, false)
			w.relays[0].conn.Draining(w.now)
			w.until(24*time.Second, false)
			w.expect(t, "a b", 1)
			w.relays[0].expectTimely(t, 4, 5, 150*time.Millisecond)
			w.relays[1].expectTimely(t, 7, 10, 150*time.Millisecond)
			if w.longest > 200*time.Millisecond {
				t.Errorf("on a line of %v copies, a drain at %v queued bytes for %v", copies, at, w.longest)
			}
		}
	}
}

func TestASourceBehindASheddingLinkOffersACopyAtItsNextRelay(t *testing.T) {
	w := newWorld(4)
	w.until(10*time.Second, false)
	w.until(14*time.Second, true)
	w.until(2*time.Minute, false)
	w.expect(t, "a b", 2)
	w.relays[0].expectTimely(t, 1, 58, 100*time.Millisecond)
	w.relays[1].expectTimely(t, 6, 58, 100*time.Millisecond)

	w.until(140*time.Second, false)
	w.expect(t, "a b", 1)
	w.until(144*time.Second, true) // the link is still slow, so the next copy lasts twice as long
	w.until(6*time.Minute, false)
	w.expect(t, "a b b", 2)
	w.until(7*time.Minute, false)
	w.expect(t, "a b b", 1)
}

func TestThatCopyCostsANarrowLineNothing(t *testing.T) {
	w := newWorld(1.5)
	w.until(10*time.Second, false)
	w.until(2*time.Minute, true)
	w.expect(t, "a b b", 1)
	w.relays[0].expectTimely(t, 1, 58, 150*time.Millisecond)
}

func TestANarrowLineGoesToThatCopyIfTheFirstServesNobodyWell(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += time.Second {
		w := newWorld(1.5)
		w.allBehind = true
		w.until(at, false)
		w.until(at+4*time.Second, true)
		w.until(5*time.Minute, false)
		w.expect(t, "a b", 1)
		w.relays[1].expectTimely(t, 7, 140, 150*time.Millisecond)
	}
}

func TestThatCopyTakesOverWhenTheFirstRelayFails(t *testing.T) {
	w := newWorld(4)
	w.until(10*time.Second, false)
	w.until(21*time.Second, true)
	w.relays[0].conn.Down(w.now, supply.Failure{})
	w.until(5*time.Minute, false)
	w.expect(t, "a b", 1)
	w.relays[1].expectTimely(t, 6, 140, 100*time.Millisecond)
}

// The path to another relay may be wider. A backlog keeps the queue short, so no probe is late.
func TestASourceThatKeepsFallingBehindTriesAnotherRelay(t *testing.T) {
	w := newWorld(4)
	w.until(10*time.Second, false)
	w.relays[0].conn.Down(w.now, supply.Failure{})
	w.until(14*time.Second, false)
	w.relays[1].capped, w.copies = true, 0.7
	for at := 14 * time.Second; at < 26*time.Second && len(w.dials) == 2; at += tick {
		w.until(at, false)
	}
	w.copies = 4
	w.until(40*time.Second, false)
	w.expect(t, "a b a", 1)
}

func TestASourceWhoseOwnLineIsTooSlowSeldomMoves(t *testing.T) {
	w := newWorld(0.7)
	for at := time.Duration(0); at < 2*time.Minute; at += tick {
		for _, r := range w.relays {
			r.capped = true
		}
		w.until(at, false)
	}
	if len(w.dials) > 12 {
		t.Errorf("it dialled %v", w.dials)
	}
}

// Edges have gone over to the second relay by then, and would lose their open group with it.
func TestAPublisherStaysAtTheRelayThatServedThroughAPause(t *testing.T) {
	for i := range 6 {
		noticed := []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second}[i/2]
		w := newWorld(10)
		w.until(10*time.Second, false)
		if w.relays[0].paused = true; i%2 == 1 {
			w.relays[0].doubts = w.start.Add(13*time.Second + 5*tick)
		}
		w.until(12*time.Second, false)
		w.relays[1].misses = w.start.Add(13*time.Second + noticed)
		w.until(13*time.Second, false)
		w.relays[0].paused = false
		w.until(30*time.Second, false)
		if w.expect(t, "a b", 1); !w.relays[1].open || len(w.complaints) > 0 {
			t.Errorf("the second relay saw the pause end after %v. It is served: %t. The publisher logged %v", noticed, w.relays[1].open, w.complaints)
		}
	}
}

func TestACopyThatHasLingeredAfterAHealEndsBetweenGroups(t *testing.T) {
	for healed := 16 * time.Second; healed < 18*time.Second; healed += 130 * time.Millisecond {
		w := newWorld(10)
		w.until(8*time.Second, false)
		w.relays[0].misses = w.start.Add(healed)
		w.until(30*time.Second, false)
		w.expect(t, "a b", 1)
		for _, r := range w.relays {
			if r.open {
				continue
			}
			if r.transfer != nil && r.sent > 0 {
				t.Errorf("healed at %v: %s was hung up with %d bytes of a group", healed, r.conn.Relay, r.sent)
			}
			if arrived := w.group(r.seq - 1).Born.Add(r.whole[r.seq-1]); r.hungUp.Before(arrived) || r.hungUp.Sub(arrived) > 100*time.Millisecond {
				t.Errorf("healed at %v: %s was hung up %v after its last group came", healed, r.conn.Relay, r.hungUp.Sub(arrived))
			}
		}
	}
}
