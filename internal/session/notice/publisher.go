package notice

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// heardEvery is longer than a publisher leaves between probes.
	heardEvery = 300 * time.Millisecond
	// A source that is told of a cut dials all its other relays. So many are told of a doubtful one.
	doubtsPerSecond, doubtBurst = 200, 100
	// And so many, once one of them has found the other side.
	provenPerSecond, provenBurst = 1000, 200

	// SideEvery is how often a relay must set its side. The relays of one side agree on its name after that long.
	SideEvery = 50 * time.Millisecond
)

// side is a relay's part of the mesh.
type side struct {
	name     string
	cutOff   bool
	doubtful bool
	since    time.Time     // when the name last changed
	over     chan struct{} // closed when another takes its place
}

// whole reports whether the relay has joined the mesh, and misses none of it.
func (s *side) whole() bool { return !s.cutOff && s.joined() }

func (s *side) joined() bool { return !strings.HasPrefix(s.name, "0-") }

// Sides knows which part of the mesh the relay reaches, and paces the telling of a cut.
type Sides struct {
	side           atomic.Pointer[side]
	doubts, proofs *rate.Limiter
	provenCut      atomic.Pointer[side] // the last beyond which a source has found a relay
}

// NewSides returns the Sides of a relay that has just started.
func NewSides() *Sides {
	x := &Sides{doubts: rate.NewLimiter(doubtsPerSecond, doubtBurst), proofs: rate.NewLimiter(provenPerSecond, provenBurst)}
	x.side.Store(&side{name: "0-0", over: make(chan struct{})})
	return x
}

// CutOff reports whether the relay has lost sight of part of the mesh.
func (x *Sides) CutOff() bool { return x.ownSide().cutOff }

// Side returns the name of the relay's side.
func (x *Sides) Side() string { return x.ownSide().name }

// ownSide returns the relay's side, which counts no relay while it has only just started.
func (x *Sides) ownSide() *side { return x.side.Load() }

// SetSide names the part of the mesh that the relay reaches, and says whether it is cut off from another.
// Sources are told, so that they publish there too.
func (x *Sides) SetSide(name string, cutOff bool) { x.set(&side{name: name, cutOff: cutOff}) }

// SetDoubtfulSide is SetSide for a cut that is more likely a crash. Sources are told a few at a time, since a
// rush of handshakes would cost groups to viewers whom the crash did not touch.
func (x *Sides) SetDoubtfulSide(name string) {
	x.set(&side{name: name, cutOff: true, doubtful: true})
}

func (x *Sides) set(s *side) {
	switch last := x.ownSide(); {
	case last.name != s.name:
		s.since = time.Now()
	case last.cutOff == s.cutOff && last.doubtful == s.doubtful:
		return
	default:
		s.since = last.since
	}
	s.over = make(chan struct{})
	close(x.side.Swap(s).over)
}

// Publisher sends the notices that are for a session's publishing side.
type Publisher struct {
	// Confined, if set, reports whether the source may enter only at relays on this side of any cut.
	// It is then told of none. It is set before the first probe.
	Confined func() bool

	notices   *Stream
	sides     *Sides
	publishes bool                 // its token allows that
	toldOfCut atomic.Pointer[side] // by its last answer
	spoke     atomic.Int64         // when it was last answered or told that it is heard, since the epoch
}

// NewPublisher returns the Publisher for a session, which may be one that only watches.
func NewPublisher(notices *Stream, sides *Sides, publishes bool) *Publisher {
	return &Publisher{notices: notices, sides: sides, publishes: publishes}
}

// SideAge returns how long the relay has reached the same part of the mesh, up to a minute.
func (p *Publisher) SideAge() time.Duration {
	return min(time.Since(p.sides.ownSide().since), time.Minute)
}

// SideChanged is closed when the relay's side next changes.
func (p *Publisher) SideChanged() <-chan struct{} { return p.sides.ownSide().over }

// Advise adds to the answer to a probe what a client needs to know of the relay's side. A publisher that
// comes from another side can tell from the age which of its groups this one lacks.
func (p *Publisher) Advise(answer *lite.Notice, standing lite.Standing) {
	p.spoke.Store(int64(time.Since(p.notices.epoch)))
	s := p.sides.ownSide()
	if s.whole() {
		answer.Code = lite.CodeWhole
	}
	if !p.publishes {
		return
	}
	// A new name has a source ask its other relays again, so that takes a new turn.
	last := p.toldOfCut.Swap(nil)
	told := last != nil && last.name == s.name
	if told && standing == lite.Spanning {
		p.sides.provenCut.Store(s)
	}
	if s.cutOff && !p.confined() && (!s.doubtful || told || p.sides.takeTurn(s)) {
		p.toldOfCut.Store(s)
		answer.Code = lite.CodeCutOff
	}
	answer.Text, answer.Age = s.name, p.SideAge()
}

// TellCuts tells a source of each cut that is not doubtful, and of its end, until ctx ends.
// Its next probe may be waiting behind its media.
func (p *Publisher) TellCuts(ctx context.Context) {
	for s := p.sides.ownSide(); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.over:
		}
		if s = p.sides.ownSide(); s.cutOff && !strings.HasPrefix(s.name, "1-") {
			time.Sleep(SideEvery) // or the source could take a neighbour for the other side
		}
		if s = p.sides.ownSide(); s.cutOff && !s.doubtful && s.joined() && !p.confined() {
			p.toldOfCut.Store(s)
			p.notices.Tell(&lite.Notice{Kind: lite.NoticeHeard, Code: lite.CodeCutOff, Text: s.name})
		} else if s.whole() && p.toldOfCut.Swap(nil) != nil {
			p.notices.Tell(&lite.Notice{Kind: lite.NoticeHeard, Code: lite.CodeWhole, Text: s.name})
		}
	}
}

func (p *Publisher) confined() bool { return p.Confined != nil && p.Confined() }

// takeTurn reports whether one more source may be told of a doubtful cut.
func (x *Sides) takeTurn(s *side) bool {
	if proven := x.provenCut.Load(); proven != nil && proven.name == s.name {
		return x.proofs.Allow()
	}
	return x.doubts.Allow()
}

// Heard says that a frame has come from the session. A publisher whose probes wait behind its media is told.
func (p *Publisher) Heard() {
	now, last := int64(time.Since(p.notices.epoch)), p.spoke.Load()
	if now-last >= int64(heardEvery) && p.spoke.CompareAndSwap(last, now) {
		p.notices.Tell(&lite.Notice{Kind: lite.NoticeHeard})
	}
}

// TellWhether sends a publisher a notice that says yes or no.
func (p *Publisher) TellWhether(kind lite.NoticeKind, path string, yes bool) {
	n := lite.Notice{Kind: kind, Path: path}
	if yes {
		n.Frames = 1
	}
	p.notices.Tell(&n)
}

// TellPartner tells a publisher how the other sources number their video, unless that is the same as last. It returns the notice.
func (p *Publisher) TellPartner(path string, others contract.Numbering, present bool, last lite.Notice) lite.Notice {
	n := lite.Notice{Kind: lite.NoticePartner, Path: path, Seq: others.Highest.Seq, Age: others.Highest.Timestamp}
	s := p.sides.ownSide()
	if others.Highest != (media.Mark{}) || s.whole() && !others.Unmarked {
		n.Frames = lite.PartnerCurrent
	}
	if present {
		n.Frames |= lite.PartnerPresent
	}
	if sent := n; n != last {
		p.notices.Tell(&sent)
	}
	return n
}

// TellTimeline tells a publisher where its channel's timestamps stand.
func (p *Publisher) TellTimeline(path string, t media.Timeline) {
	p.notices.Tell(new(lite.TimelineNotice(path, t)))
}

// TellCount tells a publisher which group the highest count of one of its channels has reached.
func (p *Publisher) TellCount(path string, seq media.Seq) {
	p.notices.Tell(&lite.Notice{Kind: lite.NoticeCount, Path: path, Seq: seq})
}
