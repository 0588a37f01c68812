package send

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

// The states of a subscription's turn.
const (
	idle    int32 = iota
	busy          // waiting for its turn, or sending
	changed       // busy, and there is news since it last looked
)

// Subscription is one viewer's cursor into a track.
type Subscription struct {
	// NotBefore, if set before Start, is when it may first ask for a seat.
	NotBefore time.Time
	// answered, if set, reports whether the viewer has been heard since it lost its seat for taking nothing.
	answered func() bool

	peer     *Peer
	track    *fanout.Track
	request  Request
	id       uint64
	path     string
	delivery fanout.Delivery
	index    int // in the audience, whose lock guards it

	turn  atomic.Int32
	first atomic.Uint64 // the lite.Bound of the first group sent
	lead  atomic.Int64  // cursor.Cursor.Lead, as of the last turn
	// toldDoubt is added to the age in a group's notice.
	toldDoubt atomic.Int64

	// unbatched says that admission has chosen one write for each group.
	unbatched atomic.Bool

	// Since its last group, the time by which it was to be spoken to has passed; and it was then told that the relay is starved.
	overdue, sentAway atomic.Bool
	signalled         atomic.Bool
	parked            atomic.Bool // see hushed

	// These belong to whoever moved turn from idle.
	footprint    footprint.List // of a turn
	queuedAt     time.Time
	owedFrom     time.Time     // that, or when its group will be whole, if that is later
	waited       time.Duration // from then for the latest turn
	earlyCopy    int           // cursor.Cursor.EarlyCopy, at queuedAt
	queuedCut    uint64        // the track's latest cut, at queuedAt
	grown        int64         // fanout.Track.Grown, at the last turn that left nothing to send
	prepaid      int           // bytes booked on the port for this turn
	cursor       cursor.Cursor
	hold         fanout.Hold
	seen         fanout.Seen   // as its terms show
	askedLatency time.Duration // the max latency that the viewer gave
	epoch        uint64
	opened       lite.Bound  // the last group that had a stream
	reopened     bool        // it had had one before
	awaited      lite.Bound  // the one after the last that was finished, or the first that was asked for
	cleared      func() bool // see cursor.Host
	head         [20]byte
	asked        time.Time // it subscribed
	finishAt     time.Time // it has been told of the end, and then gets the FIN
	rttAt        time.Time
	advice       advice
	warnedAt     time.Time // of the fanout.Behind that it was last told of

	seat       admit.Seat
	firstAsked time.Time // for a seat
	roomBy     time.Time // see refuse

	held heldEnd

	pulse, again alarm // for a sign of life, and for a turn
	awaitsSign   bool  // guarded by the scheduler's lock

	mu        sync.Mutex
	updated   *lite.Terms
	stream    transport.SendStream // of the group under way; its turn may read it without the lock
	heldGroup transport.SendStream // and the last whose end was held
	owesWord  bool                 // its pulse has rung, and nothing has been said since
	answer    func()               // see AnswerWithSign
	over      bool
	code      lite.Code // why it is over
}

// NewSubscription returns a subscription that takes held over once it is started. Its id is unique in the session,
// and path is the viewer's name for the channel.
func (v *Peer) NewSubscription(request Request, id uint64, path string, held fanout.Hold, terms lite.Terms) *Subscription {
	s := &Subscription{
		peer: v, track: held.Track, request: request, id: id, path: path,
		hold: held, epoch: held.Look().Epoch, asked: time.Now(), grown: held.Grown(),
	}
	switch {
	case v.Stream || held.IsState:
		s.delivery = fanout.Early
	case v.Ahead:
		s.delivery = fanout.Ahead
	}
	s.cursor = cursor.New(cursor.Contract{Delivery: s.delivery, Holds: v.Holds, State: held.IsState, Rejoins: v.Rejoins}, v.ResumeWait(held.Key), s.asked)
	if !held.IsState {
		s.cursor.Buffer = v.Buffer
	}
	if v := held.Look(); v.Latest() != nil && v.Steady && terms.Start == 0 {
		s.cursor.Dark = s.asked.Sub(v.WholeAt) > v.Period+media.DefaultBudget
	}
	s.cursor.Patient = v.Notices.Taken() && v.InCrowd() && v.knowsDark(held.Key.Channel)
	s.cursor.Line.Revocable = v.Session.Kind().OverQUIC()
	s.pulse.ring, s.again.ring, s.held.over.ring = s.missPulse, s.wake, s.endHold
	s.turn.Store(busy)
	s.seat = v.NewSeat(audienceOf(s.track).Prices, s.delivery)
	if s.cursor.Buffer > 0 {
		s.seat.PriceEarly(s.cursor.Gathering())
	}
	s.setTerms(terms)
	return s
}

// Track returns the name of the subscription's track.
func (s *Subscription) Track() fanout.Key { return s.track.Key }

// IsState reports whether that is a state track.
func (s *Subscription) IsState() bool { return s.track.IsState }

// Flows reports whether that track has groups for viewers who can take them.
func (s *Subscription) Flows() bool { return s.track.Look().Condition == contract.Flowing }

// Path returns the viewer's name for the track's channel.
func (s *Subscription) Path() string { return s.path }

// Start gets the subscription its first turn.
func (s *Subscription) Start() {
	s.count(1)
	s.reviewContract()
	audienceOf(s.track).add(s)
	s.signOfLife()
	s.enqueueForRequest()
}

// enqueueForRequest is enqueue for the viewer's own goroutines.
func (s *Subscription) enqueueForRequest() {
	others := &s.peer.sender.scheduler.others
	others.Lock()
	defer others.Unlock()
	s.enqueue()
}

func (s *Subscription) wakeForRequest() {
	if s.rouse() {
		s.enqueueForRequest()
	}
}

// enqueue gets the subscription a turn. It is for whoever moved turn from idle.
func (s *Subscription) enqueue() {
	v := s.track.Look()
	s.peer.sender.scheduler.enqueue(&v, s)
}

func (s *Subscription) count(n int64) {
	s.peer.sender.subscriptions.Add(n)
	if s.delivery == fanout.Early && !s.track.IsState {
		s.peer.sender.streaming.Add(n)
	}
}

// rouse notes that there is news, and reports whether the caller must get s a turn.
func (s *Subscription) rouse() bool {
	for {
		switch turn := s.turn.Load(); {
		case turn == changed:
			return false
		case s.turn.CompareAndSwap(turn, turn+1):
			return turn == idle
		}
	}
}

func (s *Subscription) wake() {
	if s.rouse() {
		s.enqueue()
	}
}

// recheck gets the subscription a turn after wait.
func (s *Subscription) recheck(wait time.Duration) { s.peer.sender.scheduler.setAlarm(&s.again, wait) }

// Update changes the terms, from the next turn.
func (s *Subscription) Update(terms lite.Terms) {
	s.mu.Lock()
	s.updated = &terms
	s.mu.Unlock()
	s.wakeForRequest()
}

// Stop ends the subscription from outside its turn, which then cleans up.
func (s *Subscription) Stop(code lite.Code) {
	s.mu.Lock()
	if s.over {
		s.mu.Unlock()
		return
	}
	s.over, s.code = true, code
	group, held := s.stream, s.heldGroup
	s.mu.Unlock()
	for _, stream := range [...]transport.SendStream{held, group} {
		if stream != nil {
			stream.Reset(transport.Code(code))
		}
	}
	s.request.Reset(code)
	s.wakeForRequest()
}

// stopped reports whether the subscription is over, and why.
func (s *Subscription) stopped() (lite.Code, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.code, s.over
}

func (s *Subscription) cleanUp() {
	s.releaseEnd()
	s.abandon(s.code)
	s.peer.sender.scheduler.stopAlarm(&s.pulse)
	s.peer.sender.scheduler.stopAlarm(&s.again)
	s.spoken()
	audienceOf(s.track).remove(s)
	s.seat.Leave(!s.cursor.Joining(), s.code == lite.CodeCancel)
	s.seat.CountUnread(0)
	s.forgetAdvice()
	s.count(-1)
	s.hold.Release()
	s.request.Done(s.code)
}

func (s *Subscription) setTerms(terms lite.Terms) {
	ago, awaits := terms.End.AwaitsEnd()
	if s.seen = (fanout.Seen{Any: awaits || terms.Start > lite.At(0)}); awaits {
		terms.End = 0
	}
	if s.seen.Next, _ = terms.Start.Seq(); ago > 0 {
		s.seen.OnAir = s.asked.Add(-ago)
	}
	if s.track.IsState {
		terms.Start, terms.End = 0, 0 // each relay numbers a state track in its own way
	}
	if start, ok := terms.Start.Seq(); ok {
		s.cursor.StartAt(start)
		s.awaited = max(s.awaited, terms.Start)
		s.hold.ResumeAt(start)
	}
	s.cursor.Terms, s.askedLatency = terms, terms.MaxLatency
	s.setBudget(cmp.Or(terms.MaxLatency, media.DefaultBudget))
}

func (s *Subscription) setBudget(budget time.Duration) {
	if s.cursor.Terms.MaxLatency = min(budget, media.MaxBudget); s.cursor.Terms.MaxLatency == s.hold.Budget {
		return
	}
	held := s.hold.WithBudget(s.cursor.Terms.MaxLatency)
	s.hold.Release()
	s.hold = held
}
