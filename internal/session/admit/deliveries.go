package admit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/valve"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/mux"
)

const (
	// followEvery spaces the writes that are followed, but for followBurst after a rest.
	followEvery, followBurst = 5 * time.Millisecond, 8
	// longestLine is how much longer than the shortest of late a client's own round trip is taken to be at most. One that
	// came during a jam has never had a short one.
	longestLine = 300 * time.Millisecond
	// One witness is found in each tick at most, so that no crowd's burst crowds out the others.
	// The first half of them stay for as long as they are connected, so that no crowd that comes later does either.
	mostWitnesses = 128
	// Up to mostAwaited late writes are followed further, for longestAwaited, to tell a queue from clients who have gone.
	mostAwaited, longestAwaited = 64, 8 * time.Second
)

// deliveries follows a few of the writes to clients until they are acknowledged.
type deliveries struct {
	next atomic.Int64 // when the next may be, in Unix ns

	mu    sync.Mutex
	fresh []delivery

	// These are the regulator's.
	followed  []delivery
	shortest  time.Duration // of clients' round trips
	awaited   []delivery
	witnesses []transport.Session // that have answered in time, the oldest first
	pinged    int                 // counts round those
}

type delivery struct {
	path    transport.Path
	written time.Time
	before  mux.Progress
	missed  time.Duration // the longest of the valve's limits that it has been reported to have
}

// Writing comes just before a write to a client.
func (g *Gate) Writing(path transport.Path) {
	d := &g.deliveries
	now, next := time.Now(), d.next.Load()
	if now.UnixNano() < next || !d.next.CompareAndSwap(next, max(next, now.Add(-followBurst*followEvery).UnixNano())+int64(followEvery)) {
		return
	}
	one := delivery{path: path, written: now, before: path.Progress()}
	d.mu.Lock()
	d.fresh = append(d.fresh, one)
	d.mu.Unlock()
}

// review tells v what has become of the writes. If the tick took long the relay was held up, and their answers may only be waiting to be read.
func (d *deliveries) review(v *valve.Valve, took time.Duration, now time.Time) {
	d.mu.Lock()
	d.followed, d.fresh = append(d.followed, d.fresh...), nil
	d.mu.Unlock()
	if !v.Limiting() {
		d.shortest += valve.TickEvery / 4 // that client may have left
	}
	var witness transport.Session
	kept := d.followed[:0]
	for _, w := range d.followed {
		if w.before.MinRTT > 0 {
			d.shortest = min(d.shortest, w.before.MinRTT)
		}
		after, delay := w.path.Progress(), now.Sub(w.written)-min(w.before.MinRTT, d.shortest+longestLine)
		// Only a connection that was idle is sure to have no queue of its own, and was not dead already.
		telling := w.before.InFlight == 0 && after.Sent > w.before.Sent
		switch {
		case after.Arrived > w.before.Arrived+uint64(w.before.InFlight):
			v.Answered(w.written, delay)
			if s, ok := w.path.(transport.Session); ok && delay < valve.Late && !slices.Contains(d.witnesses, s) {
				witness = s
			}
		case took > valve.TickEvery+valve.Quick:
		case delay >= valve.Late:
			if telling {
				v.Unanswered(w.written, valve.Late)
			}
			if w.before = after; len(d.awaited) < mostAwaited {
				d.awaited = append(d.awaited, w)
			}
		default:
			for _, limit := range [...]time.Duration{valve.Prompt, valve.Quick} {
				if telling && w.missed < limit && delay >= limit && (limit == valve.Quick || took < valve.TickEvery+limit/2) {
					w.missed = limit
					v.Unanswered(w.written, limit)
				}
			}
			kept = append(kept, w)
		}
	}
	clear(d.followed[len(kept):])
	d.followed = kept
	d.awaited = slices.DeleteFunc(d.awaited, func(w delivery) bool {
		heard := w.path.Progress().Answered > w.before.Answered
		if heard {
			v.HeardLate(now.Sub(w.written) - min(w.before.MinRTT, d.shortest+longestLine))
		}
		return heard || now.Sub(w.written) > longestAwaited
	})
	d.witnesses = slices.DeleteFunc(d.witnesses, func(s transport.Session) bool { return s.Context().Err() != nil })
	if witness != nil {
		if len(d.witnesses) == mostWitnesses {
			d.witnesses = slices.Delete(d.witnesses, mostWitnesses/2, mostWitnesses/2+1)
		}
		d.witnesses = append(d.witnesses, witness)
	}
}

// ping follows a packet to each of the next n witnesses that owe no answer.
func (d *deliveries) ping(n int, now time.Time) {
	const looks = 4 // for each
	if n == 0 {
		d.pinged = 0
	}
	for range min(len(d.witnesses), looks*n) {
		s := d.witnesses[d.pinged%len(d.witnesses)]
		d.pinged++
		if d.pingOne(s, now) {
			if n--; n == 0 {
				return
			}
		}
	}
}

func (d *deliveries) pingOne(s transport.Session, now time.Time) bool {
	before := s.Progress()
	if before.InFlight > 0 {
		return false
	}
	d.followed = append(d.followed, delivery{path: s, written: now, before: before})
	go s.Ping()
	return true
}

// waits reports whether some write has gone unanswered for a whole tick.
func (d *deliveries) waits(now time.Time) bool {
	return len(d.followed) > 0 && now.Sub(d.followed[0].written) >= valve.TickEvery
}
