package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/media"
	"github.com/hitless/hitless/internal/transport"
)

// Delivery is how a relay sends groups. The application gets whole groups either way.
type Delivery uint8

// The ways of delivery.
const (
	// DeliveryWhole sends a group once the relay has all of it.
	DeliveryWhole Delivery = iota
	// DeliveryStream sends frames as they come.
	DeliveryStream
)

// WatcherConfig configures a Watcher. Only Relays is required.
type WatcherConfig struct {
	Mesh
	Delivery Delivery
	// A Watcher whose relay is crowded keeps an idle connection to a second, if that has
	// room, so that a move needs no handshake. With Spare it always does, and with NoSpare never.
	Spare, NoSpare bool
	// KeepBytes, if above 0, keeps only that much of each frame's payload and
	// discards the rest as it is read. It is for monitors and load tests.
	KeepBytes int
	// Trace, if set, is called from several goroutines. It must return at once
	// and must not call the Watcher.
	Trace func(Trace)
}

// SubscribeOptions adjusts one subscription. The zero value suits a player.
type SubscribeOptions struct {
	// Budget is the greatest age of a group at hand-over; 0 means 4 s.
	Budget time.Duration
	// Start is the lowest group wanted; 0 means the newest whole one.
	Start uint64
	// Early asks for frames before their group is whole. It needs DeliveryStream.
	Early bool
}

const (
	// A timer that fires this late shows that the process was paused or starved.
	overslept = 50 * time.Millisecond
	// maxDrowsy is how long late timers can keep putting off a verdict on a relay.
	maxDrowsy = 1500 * time.Millisecond
)

// Watcher is one viewer: any number of subscriptions on one connection. While
// nothing is arriving it has one timer, and no goroutine besides the transport's.
type Watcher struct {
	cfg WatcherConfig

	mu       sync.Mutex
	roster   roster
	subs     []*Subscription
	conns    []*conn
	home     *conn // where new subscriptions start; it stays open without any
	lastConn int
	closed   bool

	handshake time.Duration // the least that a relay has taken to answer a dial
	crowding
	spares

	timer  *time.Timer
	alarm  time.Time // when it is set for, or zero
	awake  time.Time // no relay is blamed before then for a delay that may be ours
	drowsy time.Time // when the present run of late timers began
}

// NewWatcher starts connecting and returns at once. It fails only on a bad config.
func NewWatcher(cfg WatcherConfig) (*Watcher, error) {
	roster, err := cfg.prepare()
	if err != nil {
		return nil, err
	}
	if cfg.Spare && cfg.NoSpare {
		return nil, errors.New("a Watcher cannot have both Spare and NoSpare")
	}
	w := &Watcher{cfg: cfg, roster: roster}
	w.timer = time.AfterFunc(time.Hour, func() { w.update(func(time.Time) {}) })
	w.update(func(now time.Time) {
		relay, _ := w.roster.take(now, func(string) bool { return false })
		w.home = w.dial(relay, transport.Join, now)
	})
	return w, nil
}

// Subscribe asks for one track of a channel, and returns at once. A Watcher can
// have one subscription to each track.
func (w *Watcher) Subscribe(channel, track string, opts SubscribeOptions) (*Subscription, error) {
	channel = media.CleanPath(channel)
	err := cmp.Or(checkName("channel", channel, media.MaxPath), checkName("track", track, media.MaxName))
	switch {
	case err != nil:
		return nil, err
	case opts.Budget < 0 || opts.Budget > media.MaxBudget || opts.Budget > 0 && opts.Budget < time.Millisecond:
		return nil, fmt.Errorf("a budget must be between 1ms and %v, not %v", media.MaxBudget, opts.Budget)
	case opts.Early && w.cfg.Delivery != DeliveryStream:
		return nil, errors.New("early frames need DeliveryStream")
	}
	s := &Subscription{
		w: w, channel: channel, track: track, next: opts.Start, early: opts.Early,
		budget: cmp.Or(opts.Budget, media.DefaultBudget), ready: make(chan struct{}, 1),
	}
	w.update(func(now time.Time) {
		switch {
		case w.closed:
			err = ErrClosed
		case slices.ContainsFunc(w.subs, func(o *Subscription) bool { return o.channel == channel && o.track == track }):
			err = fmt.Errorf("already subscribed to track %q of %q", track, channel)
		default:
			s.search = newSearch(now)
			w.subs = append(w.subs, s)
		}
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Close ends every subscription and the connection.
func (w *Watcher) Close() {
	w.update(func(time.Time) {
		w.closed, w.home, w.spare = true, nil, nil
		for len(w.subs) > 0 {
			w.subs[0].discard()
		}
	})
}

// update runs change under the lock, and then everything that follows from it.
// Every event goes through here, so the rules are applied in one place.
func (w *Watcher) update(change func(now time.Time)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.allowForSleep(now)
	change(now)
	again := w.step(now)
	for !again.IsZero() && !again.After(now) {
		again = w.step(now)
	}
	switch {
	case again.IsZero():
		w.timer.Stop()
		w.alarm = again
	case !again.Equal(w.alarm):
		w.timer.Reset(again.Sub(now))
		w.alarm = again
	}
}

// allowForSleep gives the sockets time to be read after this process was held up,
// so that its own delay is not taken for a relay's or a channel's.
func (w *Watcher) allowForSleep(now time.Time) {
	late := now.Sub(w.alarm)
	if w.alarm.IsZero() || late < overslept {
		return
	}
	if !w.alarm.Equal(w.awake) {
		w.drowsy = now
	}
	// Dialling would only deepen a starvation, but one that lasts must not hide a dead relay.
	if now.Sub(w.drowsy) < maxDrowsy || late > maxDrowsy {
		w.awake = now.Add(min(2*late, 2*silenceGrace))
	}
	for _, s := range w.subs {
		if late > time.Second && !s.deadline.IsZero() {
			s.deadline = later(s.deadline, now.Add(s.budget))
		}
	}
}

func (w *Watcher) step(now time.Time) (again time.Time) {
	for _, c := range slices.Clone(w.conns) {
		c.check(now)
	}
	for _, s := range slices.Clone(w.subs) {
		again = earlier(again, s.step(now))
	}
	again = earlier(again, w.keepSpare(now))
	for _, c := range slices.Clone(w.conns) {
		if len(w.subs) == 0 && !w.closed && c != w.spare && c.usable() && (w.home == nil || !w.home.usable()) {
			w.home = c // a change of channel in the middle of a move keeps the move's dial
		}
		if len(c.legs) == 0 && (c != w.home && c != w.spare || !c.usable()) {
			if c.draining {
				w.roster.failed(c.relay, c.dialled, now, true)
			}
			c.close(errUnused)
			again = now // it may have been the spare
			continue
		}
		again = earlier(again, c.check(now)) // the subscriptions may have asked it something
	}
	return again
}

func (w *Watcher) connected(relay string) bool {
	return slices.ContainsFunc(w.conns, func(c *conn) bool { return c.relay == relay })
}

// pick returns a connection on which s has no leg yet, preferring one that is
// open. If there is none it returns when to ask again, or the zero time.
func (w *Watcher) pick(s *Subscription, now time.Time) (*conn, time.Time) {
	var again time.Time
	for _, c := range append([]*conn{w.home}, w.conns...) {
		if c == nil || !c.usable() || slices.ContainsFunc(s.legs, func(l *leg) bool { return l.conn == c }) {
			continue
		}
		until := w.roster.backoff[c.relay].until
		if !until.After(now) {
			return c, time.Time{}
		}
		again = earlier(again, until)
	}
	if now.Before(w.nextDial) {
		again = earlier(again, w.nextDial)
	}
	relay, at := w.roster.take(now, func(relay string) bool { return w.connected(relay) || !w.mayDial(relay, now) })
	if relay == "" {
		return nil, earlier(again, at)
	}
	purpose := transport.Join
	if w.playing(now) {
		purpose = transport.Move
	}
	return w.dial(relay, purpose, now), time.Time{}
}
