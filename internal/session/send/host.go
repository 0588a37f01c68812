package send

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
)

// tcpSession is what a qmux.Session has beyond transport.Session.
type tcpSession interface {
	SendWhole(head []byte, frames []media.Frame) bool
	Expire(at time.Time)
	ExpireFirmly(at time.Time)
	SetFirm(firm bool)
	Pad(size int, by time.Time) (mux.Padding, error)
	RestartBelow(rate float64) bool
}

var _ tcpSession = (*qmux.Session)(nil)

// host is a Subscription as its cursor.Host.
type host Subscription

func (h *host) Starved() bool                 { return h.peer.sender.pauses.starved.Load() }
func (h *host) PausedSince(t time.Time) bool  { return h.peer.sender.pauses.since(t) }
func (h *host) StormedSince(t time.Time) bool { return h.peer.sender.Gate.Meter.Stormed(t) }
func (h *host) Cleared() bool                 { return h.cleared() }
func (h *host) MinRTT() time.Duration         { return h.peer.Session.Progress().MinRTT }

func (h *host) OverflowedSince(t time.Time) (overflowed bool) {
	h.peer.sender.Gate.Meter.ForSend(func(r *room.Room, _ time.Time) { overflowed = r.Overflowed(t) })
	return overflowed
}

func (h *host) ResumeTime() (needs time.Duration) {
	const telling = 500 * time.Millisecond // after a wait so long, the cores may be what is short
	h.peer.sender.Gate.Meter.ForSend(func(r *room.Room, _ time.Time) { needs = r.ResumeTime(h.waited > telling) })
	return needs
}

// readRTT returns the round trip. Acknowledgements that waited out a pause of the relay swell the connection's figure for a while.
func (s *Subscription) readRTT() time.Duration {
	rtt := s.peer.Session.RTT()
	if s.peer.sender.pauses.since(time.Now().Add(-2 * rttLifetime)) {
		return min(rtt, max(s.cursor.Line.RTT, 2*s.peer.Session.Progress().MinRTT))
	}
	return rtt
}
