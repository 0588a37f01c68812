package valve_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/valve"
)

// relay writes to some clients in each tick, and may have 50 handshakes to begin.
type relay struct {
	*valve.Valve
	now       time.Time
	crowded   bool
	fed       bool
	returning int
	gone      bool // no late write is ever answered
	owed      []write
}

type write struct {
	at    time.Time
	delay time.Duration
}

const never = time.Hour

func newRelay() *relay { return &relay{Valve: valve.New(1), now: time.Unix(0, 0), crowded: true} }

// run has each tick's writes answered after delays, and returns the handshakes that began.
func (r *relay) run(d time.Duration, dialling bool, delays ...time.Duration) (handshakes int) {
	begun := 0
	for end := r.now.Add(d); r.now.Before(end); {
		for _, delay := range delays {
			r.owed = append(r.owed, write{r.now, delay})
		}
		r.now = r.now.Add(valve.TickEvery)
		var kept []write
		for _, w := range r.owed {
			switch waited := r.now.Sub(w.at); {
			case waited >= w.delay:
				r.Answered(w.at, waited)
			case waited >= valve.Late:
				if r.Unanswered(w.at, valve.Late); !r.gone {
					r.HeardLate(waited)
				}
			default:
				kept = append(kept, w)
				for _, limit := range []time.Duration{valve.Prompt, valve.Quick} {
					if waited >= limit && waited < limit+valve.TickEvery {
						r.Unanswered(w.at, limit)
					}
				}
			}
		}
		r.owed = kept
		r.Tick(valve.Reading{Crowded: r.crowded, Following: len(kept) > 0 || dialling, Fed: r.fed, Begun: begun, Returning: r.returning}, r.now)
		for begun = 0; dialling && begun < 50 && r.TakeTurn(); begun++ {
			handshakes++
		}
	}
	return handshakes
}

func all(delay time.Duration) []time.Duration {
	return []time.Duration{delay, delay, delay, delay, delay, delay, delay, delay}
}

func TestAJamShutsOutHandshakesThenTheUnseatedAndOnlyThenTheRest(t *testing.T) {
	r := newRelay()
	if r.run(time.Second, true, all(0)...); r.Limiting() {
		t.Fatal("it limits with no queue")
	}
	r.run(700*time.Millisecond, true, all(never)...)
	if n := r.run(2*time.Second, true, all(never)...); n < 10 || n > 25 || r.Served() != valve.Seated || !r.Shut() {
		t.Fatalf("%d handshakes in 2 s, and %v are served", n, r.Served())
	}
	if r.run(3*time.Second, true, all(never)...); r.Served() > 0.05 || r.Served() == 0 {
		t.Fatalf("after a long jam %v are served", r.Served())
	}
	r.run(3500*time.Millisecond, true, all(0)...)
	if n := r.run(time.Second, true, all(0)...); r.Served() != 1 || n < 900 {
		t.Fatalf("after it, %d handshakes in a second, and %v are served", n, r.Served())
	}
	if r.run(11*time.Second, true, all(0)...); r.Limiting() {
		t.Error("clients who keep coming, and are all let in, keep it from opening for good")
	}
}

func TestItClosesOnlyIfNobodyInACrowdIsAnsweredInTime(t *testing.T) {
	r := newRelay()
	r.run(10*time.Second, true, append(all(never), 0)...)
	r.run(2*time.Second, false, 0)
	r.run(10*time.Second, false, all(300*time.Millisecond)...)
	r.crowded = false
	if r.run(10*time.Second, true, all(never)...); r.Limiting() {
		t.Error("it has closed")
	}
}

func TestItOpensOnlyOnProofWhileClientsKeepDialling(t *testing.T) {
	r := newRelay()
	r.run(time.Second, true, all(never)...)
	r.run(200*time.Millisecond, true, 0)
	r.run(time.Second, true)
	if n := r.run(1500*time.Millisecond, true); n > 20 {
		t.Errorf("%d handshakes began, though none was answered", n)
	}
}

func TestItOpensOnceEverybodyHasVanished(t *testing.T) {
	r := newRelay()
	r.gone = true
	for range 5 * time.Second / valve.TickEvery {
		if r.run(valve.TickEvery, true, all(never)...); r.Served() < valve.Seated {
			t.Fatal("it left out some who have a seat")
		}
	}
	if r.Limiting() || r.Served() != 1 {
		t.Errorf("in state %d, %v are served", r.State(), r.Served())
	}
}

func TestAQueueIsSeenToFormBeforeItWouldCostALinkItsGrace(t *testing.T) {
	r := newRelay()
	if r.run(time.Second, false, append(all(120*time.Millisecond), 0)...); r.Forming() {
		t.Error("one forms though somebody is answered at once")
	}
	if r.run(150*time.Millisecond, false, all(120*time.Millisecond)...); !r.Forming() || r.Limiting() {
		t.Errorf("forming: %v; limiting: %v", r.Forming(), r.Limiting())
	}
}

func TestAShortQueueLimitsARushOfHandshakesAndNothingElse(t *testing.T) {
	r := newRelay()
	r.run(time.Second, true, all(0)...)
	r.run(400*time.Millisecond, true, all(300*time.Millisecond)...)
	if n := r.run(time.Second, true, all(300*time.Millisecond)...); n > 12 || r.Served() != 1 || r.Shut() || r.Queue() != 300*time.Millisecond {
		t.Errorf("%d handshakes began, %v are served, and the queue is %v", n, r.Served(), r.Queue())
	}
	r.run(300*time.Millisecond, true, all(0)...)
	if n := r.run(time.Second, true, all(0)...); n < 400 {
		t.Errorf("after it, %d handshakes in a second", n)
	}
	if r.run(5*time.Second, true, all(0)...); r.Queue() != 0 {
		t.Errorf("the queue is still %v", r.Queue())
	}
}

func TestAfterAPauseARelayWaitsForGroupsAndIsThenSoonOpen(t *testing.T) {
	r := newRelay()
	r.Woke(r.now)
	if r.run(time.Second, false, all(0)...); r.Served() > 0 || r.Holding(r.now) == 0 || r.Shut() {
		t.Fatalf("%v are served with nothing to give", r.Served())
	}
	r.fed = true
	if r.run(600*time.Millisecond, false, all(0)...); r.Limiting() {
		t.Errorf("%v are served", r.Served())
	}
	r.fed = false
	r.Woke(r.now)
	if r.run(3100*time.Millisecond, false, all(0)...); r.Limiting() {
		t.Errorf("in an outage %v are served", r.Served())
	}
}

func TestEachStepWaitsUntilTheLastHasLeftNoQueue(t *testing.T) {
	r := newRelay()
	r.fed = true
	r.Woke(r.now)
	r.run(250*time.Millisecond, false, all(0)...)
	before := r.Served()
	if r.run(time.Second, false, all(350*time.Millisecond)...); before == 0 || r.Served() > 2*before+0.06 {
		t.Errorf("it went from %v to %v in a queue", before, r.Served())
	}
}

func TestARelayThatRestartsLetsItsAudienceInGraduallyAndKeepsNobodyAway(t *testing.T) {
	r := newRelay()
	r.returning = 50
	first := r.run(500*time.Millisecond, true, all(0)...)
	r.returning = 0
	if later := r.run(1500*time.Millisecond, true, all(0)...); first > 80 || later < 500 || r.Backlogged(1000) {
		t.Errorf("%d handshakes began in the first half second, and %d by the second", first, later)
	}
	if r.run(time.Second, false, all(0)...); r.Limiting() {
		t.Error("it still limits")
	}
}
