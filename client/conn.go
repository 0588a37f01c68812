package client

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/lite"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// silenceGrace is how long a relay may stay quiet past its own promise.
	silenceGrace = 200 * time.Millisecond
	// maxSlack bounds what a relay that is often late adds to that. With the move
	// itself, a viewer must still stay within a second of its usual time.
	maxSlack = 450 * time.Millisecond
	// A word that is this late was held up by an outage of the relay, the line or this process.
	outage = time.Second
	// Playback must resume within resumeWithin of a death. A move is allowed
	// crowdedMove of that, besides twice the quickest handshake.
	resumeWithin, crowdedMove = 3 * time.Second, 250 * time.Millisecond
	// answerGrace is how long it may take over a question, besides the round trip.
	answerGrace = 500 * time.Millisecond
	// A connection that stays silent this long is given up: a new one finds a
	// healed path sooner than the old one's retransmissions would.
	silenceLimit = 3 * time.Second
)

var (
	errSilent = errors.New("the relay went silent")
	errUnused = errors.New("no longer needed")
	started   = time.Now()
)

// conn is a Watcher's connection to one relay. All but heard and fed belongs to the
// Watcher's lock.
type conn struct {
	w       *Watcher
	id      int
	relay   string
	dialled time.Time
	cancel  context.CancelFunc // of the dial
	heard   moment             // when a notice last came
	fed     moment             // and bytes of a group

	sess     *session // nil while dialling
	legs     []*leg
	lastID   uint64
	clock    relayClock
	silent   bool
	slack    time.Duration // see spoke
	restored time.Time     // when the last outage ended
	draining bool
	closed   bool

	crowded    bool // its last group came with the advice to keep a spare
	expendable bool // the relay knows it for a spare
}

func (w *Watcher) dial(relay string, purpose transport.Purpose, now time.Time) *conn {
	ctx, cancel := context.WithCancel(context.Background())
	w.lastConn++
	c := &conn{w: w, id: w.lastConn, relay: relay, dialled: now, cancel: cancel}
	c.heard.mark()
	c.fed.mark()
	w.conns = append(w.conns, c)
	params := url.Values{}
	if w.cfg.Delivery == DeliveryStream {
		params.Set("delivery", "stream")
	}
	// The hello gets it through the door. The URL speaks for its subscriptions, which
	// name no start group after a change of channel.
	if purpose != transport.Join {
		params.Set("purpose", purpose.String())
	}
	go func() {
		defer cancel()
		sess, err := w.cfg.connect(ctx, relay, purpose, params)
		w.update(func(now time.Time) {
			switch {
			case err != nil:
				c.fail(err, now)
			case c.closed:
				sess.close()
			default:
				c.start(sess)
			}
		})
	}()
	return c
}

func (c *conn) start(sess *session) {
	c.sess, c.clock.asked = sess, sess.asked
	c.trace(Trace{Kind: TraceConnected})
	sess.Accept(c.acceptUni, c.acceptBidi)
	context.AfterFunc(sess.Context(), func() { c.broke(context.Cause(sess.Context())) })
}

// broke is fail for a goroutine that does not hold the lock.
func (c *conn) broke(err error) {
	if cause := context.Cause(c.sess.Context()); cause != nil {
		err = cause
	}
	c.w.update(func(now time.Time) { c.fail(err, now) })
}

func (c *conn) fail(err error, now time.Time) {
	if c.closed {
		return
	}
	if c != c.w.spare || len(c.legs) > 0 { // no room for a spare says nothing of room for a move
		if c.w.roster.news(c.relay, c.dialled, now) {
			c.w.cfg.Logger.Warn("lost a relay, or cannot reach it", "relay", withoutQuery(c.relay), "error", err)
		}
		c.blame(err, c.dialled, now)
	}
	for _, l := range slices.Clone(c.legs) {
		l.sub.lost(l, err)
	}
	c.close(err)
}

// blame backs off from the relay, whose connection or request, begun at since, has failed.
func (c *conn) blame(err error, since, now time.Time) {
	c.w.roster.failed(c.relay, since, now, turnedAway(err) && !full(err)) // crowding spaces those
	if full(err) {
		c.trace(Trace{Kind: TraceRefused})
	}
	c.w.failed(c.relay, err, now)
}

// close ends a connection that has no legs left.
func (c *conn) close(why error) {
	c.closed = true
	c.cancel()
	if c.sess != nil {
		c.sess.close()
	}
	c.w.conns = without(c.w.conns, c)
	if c.w.home == c {
		c.w.home = nil
	}
	c.trace(Trace{Kind: TraceDisconnected, Err: why})
}

func (c *conn) usable() bool { return !c.silent && !c.draining }

// moment is a time that needs no lock.
type moment struct{ since atomic.Int64 }

func (m *moment) mark()           { m.since.Store(int64(time.Since(started))) }
func (m *moment) time() time.Time { return started.Add(time.Duration(m.since.Load())) }

// ask sends a clock probe, unless one is under way. The answer also proves life.
func (c *conn) ask(now time.Time) {
	if !c.clock.asked.IsZero() {
		return
	}
	c.clock.probe++
	c.clock.asked = now
	go func(n uint64) {
		if err := c.sess.probe(n); err != nil {
			c.broke(err)
		}
	}(c.clock.probe)
}

// spoke learns how far past its promises the relay's word arrives. On a crowded
// relay it queues behind the burst, and viewers who took that for a death would
// all dial other relays, and so make those late too. An outage teaches nothing,
// and nor does the backlog behind it: no patience would have covered it.
func (c *conn) spoke(promise, now time.Time) {
	switch late := now.Sub(promise); {
	case promise.IsZero():
	case late > outage:
		c.restored = now
	case now.Sub(c.restored) > outage:
		c.slack = min(max(2*late, c.slack-c.slack/64), maxSlack)
	}
}

// check judges whether the relay is silent, and returns when to check again.
func (c *conn) check(now time.Time) time.Time {
	if c.sess == nil {
		return time.Time{}
	}
	// Any bytes count: on a slow line a notice waits behind a group.
	heard := later(c.heard.time(), c.fed.time())
	var due time.Time
	refresh := c.clock.refresh
	for _, l := range c.legs {
		refresh = earlier(refresh, l.checkUp(heard))
	}
	if !now.Before(refresh) {
		c.ask(now)
	}
	if !c.clock.asked.IsZero() {
		refresh = time.Time{}
		due = c.clock.asked.Add(answerGrace + c.sess.RTT())
		if !c.clock.known() {
			due = c.dialled.Add(dialTimeout) // the search's patience covers a first answer
		}
	}
	for _, l := range c.legs {
		due = earlier(due, l.promise)
	}
	if due.IsZero() {
		c.silent = false
		return refresh
	}
	due = later(due, heard)
	// It may have died just after it was last heard, and a move has to end in time.
	latest := later(heard.Add(c.w.timeToLeave()), due.Add(silenceGrace/2))
	due = later(earlier(due.Add(silenceGrace+c.slack), latest), c.w.awake)
	c.silent = !now.Before(due)
	if !c.silent {
		return earlier(due, refresh)
	}
	c.ask(now) // a relay that has restarted can say so only in answer to a packet
	if limit := due.Add(silenceLimit); now.Before(limit) {
		return limit
	}
	c.fail(errSilent, now)
	return time.Time{}
}

func (c *conn) acceptUni(stream transport.RecvStream) {
	r := lite.NewReader(stream, lite.V05)
	header, ok := groupHeader(stream, r)
	switch {
	case !ok:
	case header.Subscription == noticeID:
		readNotices(stream, r, c.notice, c.broke)
	default:
		c.receive(stream, r, header)
	}
}

func (c *conn) acceptBidi(stream transport.Stream) {
	defer abandon(stream, lite.CodeCancel)
	if kind, err := lite.NewReader(stream, lite.V05).Type(); err == nil && kind == lite.StreamGoaway {
		c.w.update(func(time.Time) { c.draining = true })
	}
}

func (c *conn) notice(n lite.Notice) {
	c.heard.mark()
	c.w.update(func(now time.Time) {
		c.clock.read(n.Now, now)
		switch {
		case n.Kind == lite.NoticeClock:
			if !c.clock.known() {
				c.expendable = n.Code == lite.CodeSpare
				c.w.handshake = min(now.Sub(c.dialled), cmp.Or(c.w.handshake, calmPatience))
			}
			c.clock.answered(uint64(n.Seq), n.Now, now)
		case n.Kind == lite.NoticeGroup:
			c.crowded = n.Code == lite.CodeSpare
		case n.Kind == lite.NoticeMove && n.Path == "":
			c.draining = true
		}
		for _, l := range c.legs {
			if l.id != 0 && l.sub.channel == n.Path && l.sub.track == n.Track {
				l.notice(n, now)
			}
		}
	})
}

func (c *conn) trace(t Trace) {
	if report := c.w.cfg.Trace; report != nil {
		t.Relay, t.Conn = c.relay, c.id
		report(t)
	}
}

func without[T comparable](s []T, v T) []T {
	return slices.DeleteFunc(s, func(e T) bool { return e == v })
}
