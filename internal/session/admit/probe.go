package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// Smaller sends are a lone packet on any path, and so are no probes.
	leastProbe = 3000
	// lossWait is how long a connection takes to find that a last packet was lost.
	lossWait = 300 * time.Millisecond
	// Probes are looked at together, which saves waking idle cores: every answerGrain for their first answers, and every lossGrain for losses.
	answerGrain, lossGrain = time.Millisecond, 20 * time.Millisecond
	// usualLoss is the share of a send's packets that a poor line may lose by itself.
	usualLoss = 0.05
)

// queues tells a queue at the port from queues on viewers' own lines. In a burst both lengthen round trips
// and drop packets, but only the port's delays the first packet of a connection that was idle.
type queues struct {
	late float64 // the recent share of such packets
}

func (q *queues) note(late bool) {
	const memory = 16
	if q.late -= q.late / memory; late {
		q.late += 1.0 / memory
	}
}

func (q *queues) atPort() bool { return q.late > 0.1 }

// watch finds out whether a write that is about to begin meets a queue, or loses packets.
// It times only the first acknowledgement, which a slow line delays no more than a fast one.
func (m *Meter) watch(session transport.Path, probe egress.Probe, size int) {
	before, began, onTCP := session.Progress(), time.Now(), !session.Kind().OverQUIC()
	allowed := before.MinRTT + before.MinRTT/8 + egress.QueueAllowance + probe.Behind
	m.answers.AfterFunc(allowed, func() {
		after := session.Progress()
		idle, late := before.InFlight < leastProbe, after.Answered == before.Answered
		switch {
		case after.Sent == before.Sent: // the viewer isn't reading
			return
		case !onTCP: // its answers wait for the cores at both ends
		case size <= before.Segment: // the answer to a lone packet may wait until the viewer reads it
		case late:
			probe.Late = true
		default:
			probe.Timely = time.Since(began) < allowed+egress.QueueAllowance/2 // unless this timer was late
		}
		m.Locked(func(r *room.Room, now time.Time) {
			if idle {
				m.queues.note(late)
			}
			if probe.Late || probe.Timely {
				r.Answered(probe, now)
			}
		})
		m.losses.AfterFunc(2*before.MinRTT+lossWait, func() {
			after := session.Progress()
			if after.Answered == before.Answered { // the viewer has gone
				return
			}
			probe.Lost = float64(after.Lost)-float64(before.Lost) > usualLoss*float64(after.Sent-before.Sent)
			queued := probe.Lost && (!idle || session.RTT() > allowed)
			m.Locked(func(r *room.Room, now time.Time) {
				if queued && !m.queues.atPort() {
					probe.Lost = false // by its own line
				}
				if after.InFlight >= leastProbe {
					r.SlowLine()
				}
				r.Observe(probe, now)
			})
		})
	})
}
