package source

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// trailing is how long what a publisher sent before an ending may arrive after
	// it: streams are not ordered with one another.
	trailing = time.Second
	// farewell is how soon after finishing its tracks a publisher must disconnect for that to
	// count as a clean exit, if it has others that nobody was asking for.
	farewell = 3 * time.Second
	// retriesPerSecond limits asking again for tracks that a channel's source has
	// refused, however many such names viewers want.
	retriesPerSecond = 32
	maxRefused       = 4096
)

var (
	errReleased = errors.New("released")
	errReplaced = errors.New("replaced")
)

// life is one life of a source: one announcement of one channel. It is the
// core's contract.Puller.
type life struct {
	session *Session
	id      uint64 // random
	path    string // on the wire
	channel string
	ctx     context.Context
	cancel  context.CancelCauseFunc

	latest  map[string]*pull // by track, while it runs; guarded by Session.mu
	retries *rate.Limiter

	listings                    listings
	toldUnclocked, toldOversize atomic.Bool

	// gate orders the calls to ingest. The core never waits for it.
	gate    sync.Mutex
	ingest  contract.Ingest     // nil once the life is over
	broken  map[string]struct{} // tracks that had groups and then were reset
	refused map[string]struct{} // tracks whose last pull failed before any group
	// running has the media tracks that have had a group since they last finished, and whether each is still being asked for.
	running  map[string]bool
	hasMedia bool      // it has been asked for a media track
	finished time.Time // when a media track last finished
	stated   bool      // a state track has finished
	unenrol  func()
}

func newLife(s *Session, path, channel string) *life {
	l := &life{session: s, id: rand.Uint64(), path: path, channel: channel, latest: make(map[string]*pull), broken: make(map[string]struct{})}
	l.refused, l.retries = make(map[string]struct{}), rate.NewLimiter(retriesPerSecond, retriesPerSecond)
	l.running = make(map[string]bool)
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	return l
}

func (l *life) attach() error {
	s := l.session
	l.gate.Lock()
	defer l.gate.Unlock()
	unenrol, err := s.Origin.Enrol(s.owner)
	if err != nil {
		return err
	}
	ingest, err := s.Origin.Attach(l.channel, s.Name, s.Cost, l)
	if err != nil {
		unenrol()
		return err
	}
	l.ingest, l.unenrol = ingest, unenrol
	s.Log.Info("source announced", "channel", l.channel, "source", s.Name, "cost", s.Cost)
	for track, d := range s.Declared {
		if track != "" && d.Period > 0 {
			ingest.Declare(track, d.Declaration)
		}
	}
	return nil
}

// tell calls f with the core's end of this life, unless the life is over.
func (l *life) tell(f func(contract.Ingest)) {
	l.gate.Lock()
	defer l.gate.Unlock()
	if l.ingest != nil {
		f(l.ingest)
	}
}

// Pull implements contract.Puller.
func (l *life) Pull(track string) {
	l.session.mu.Lock()
	defer l.session.mu.Unlock()
	l.startPull(track, time.Now())
}

// startPull needs Session.mu.
func (l *life) startPull(track string, wanted time.Time) {
	s := l.session
	previous := l.latest[track]
	if previous != nil {
		previous.cancel(errReleased)
	}
	p := newPull(l, track, s.nextID, wanted)
	s.nextID++
	if s.pulls == nil {
		s.pulls = make(map[uint64]*pull)
	}
	s.pulls[p.id], l.latest[track] = p, p
	go func() {
		if previous != nil {
			<-previous.done // its last Abort must not hit this one's group
		}
		p.run()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.pulls, p.id)
		if l.latest[track] == p {
			delete(l.latest, track)
		}
	}()
}

// pullOf returns a track's subscription, or nil.
func (l *life) pullOf(track string) *pull {
	l.session.mu.Lock()
	defer l.session.mu.Unlock()
	return l.latest[track]
}

// Release implements contract.Puller.
func (l *life) Release(track string) {
	l.session.mu.Lock()
	defer l.session.mu.Unlock()
	if p := l.latest[track]; p != nil {
		p.cancel(errReleased)
	}
}

// Yields implements contract.Yielder.
func (l *life) Yields() bool { return l.session.Yields }

// Behind implements contract.Movable.
func (l *life) Behind(link string, all bool) {
	if l.session.library.Load() {
		go l.session.Behind(link, all) // the core is waiting
	}
}

// HadPartner implements contract.Pairer.
func (l *life) HadPartner() bool { return l.session.Paired }

// Process implements contract.Identified. Only our library sends two copies at once, so any other
// announcement is a process of its own.
func (l *life) Process() (id uint64, stated bool) {
	s := l.session
	if s.Process == 0 {
		return l.id, false
	}
	return s.Process, true
}

// CountOver implements contract.Recounter.
func (l *life) CountOver() bool {
	closed, ok := errors.AsType[*transport.SessionError](context.Cause(l.session.Session.Context()))
	return ok && closed.Remote && lite.ClosedWith(uint32(closed.Code)) == lite.CodeRenumbered
}

// Replaced implements contract.Puller.
func (l *life) Replaced() {
	l.cancel(errReplaced)
	go func() {
		l.leave(false, false)
		if s := l.session; s.drop(l) && s.Channels() == 0 {
			s.Session.Close(transport.Code(lite.CodeReplaced), "a newer connection took this source's name")
		}
	}()
}

// leave ends the life. ended says that the publisher announced its end, and
// connected that its tracks' last groups may still be on their way.
func (l *life) leave(ended, connected bool) {
	l.session.mu.Lock()
	pulls := slices.Collect(maps.Values(l.latest))
	l.session.mu.Unlock()

	// Once the session is gone every pull ends by itself, after what had already arrived.
	wait := trailing
	if !connected && l.session.Session.Context().Err() == nil {
		wait = 0
	}
	timeout := time.AfterFunc(wait, func() { l.cancel(errReleased) })
	defer timeout.Stop()
	for _, p := range pulls {
		<-p.done
	}
	l.cancel(errReleased)

	l.tell(func(ingest contract.Ingest) {
		clean := (ended && l.leftNothingOpen() || l.finishedItsTracks()) && len(l.broken) == 0
		ingest.Leave(clean)
		l.unenrol()
		l.ingest = nil
		l.session.Log.Debug("source left", "channel", l.channel, "source", l.session.Name, "clean", clean)
	})
}

// leftNothingOpen reports whether a publisher that has announced its end had finished. A stock one also announces that when it
// fails, so its media must have had a FIN, unless nobody was asking for it. Our library announces it only when it has finished.
func (l *life) leftNothingOpen() bool {
	if l.session.isLibrary() {
		return true
	}
	sorter, sorts := l.ingest.(contract.Sorter)
	for track, asked := range l.running {
		if asked && (!sorts || !sorter.HoldsEvents(track)) {
			return false
		}
	}
	return !l.hasMedia || l.stated || !l.finished.IsZero() || len(l.running) > 0
}

// finishedItsTracks reports whether a publisher that has hung up had finished. Some say it in no other way.
// State tracks tell nothing beside media: one publisher finishes its catalog at the start, and another never does.
func (l *life) finishedItsTracks() bool {
	if !l.hasMedia {
		return l.stated
	}
	for _, asked := range l.running {
		if asked || time.Since(l.finished) >= farewell {
			return false
		}
	}
	return !l.finished.IsZero()
}
