package move_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/policy/move"
)

const (
	step      move.Time = 10
	period    move.Time = 2000
	handshake move.Time = 40
	// Group n is made from n periods on, and the viewer joins as group 1 ends.
	joinsAt = 2 * period
)

// world is a model of relays and a viewer's line, which answers a Policy's actions with events.
type world struct {
	t      *testing.T
	policy *move.Policy
	now    move.Time
	trace  *strings.Builder

	relays  []*relay
	conns   []*conn
	size    int  // of a group, in bytes
	line    int  // bytes a step, shared by all connections
	browser bool // it hears nothing of a track that it asks a cut-off relay for
	ahead   bool // groups are sent while they are made
	noUDP   bool // a dial on a borrowed transport is never answered
	serial  bool // a connection carries one group at a time, and the other tracks' notices wait behind it

	tellsBrowsers bool // of a cut, while they wait for a track's info
	saysNoSource  bool // a relay that has given up says so in its signs of life

	trip move.Time // is added to each dial twice, and to each question and request once

	busy                bool     // there has been an event in this step
	dials               []string // "b" or "b:spare"
	story               []string // "3@a" or "unavailable"
	others              []string // the same of any second media track
	last                uint64
	requests, questions int
	groups              int       // that have crossed the line
	states              int       // deliveries of the state track
	worst               move.Time // the greatest lateness
}

type relay struct {
	name      string
	thaw      move.Time  // it does nothing until then
	refuses   move.Cause // connections fail with this
	verdict   move.Cause // requests end with this, after a while
	cutOff    bool
	slate     bool      // it has one while it is cut off
	hearsSite bool      // and says so when it is cut off
	findsCut  move.Time // so long after a request
	stalled   bool      // it has no new groups, but says that it lives
	sheds     bool      // it never gets a group with an even number
	knows     bool      // and says so, once a period
	whole     bool      // it says that it reaches the whole mesh
	draining  bool
	crowded   bool
	siteFull  bool // it says so in each notice
	viewers   int
	lag       move.Time // of its signs of life, after their promises
	holds     move.Time // it sits on each whole group for this long
	stutter   move.Time // it does nothing for this long whenever a group ends
	grace     move.Time // is added to the promise that comes with a group
	retry     move.Time // what its refusals say
	near      []move.Neighbour
	alsoFull  []move.Neighbour // as its refusals say
	shed      bool
	parks     bool // it tells a viewer that has no spare to park one, every 6 s

	mediaOnly  bool // its verdict spares state tracks
	noQUIC     bool // it has no room for a viewer on a borrowed transport
	onlyMovers bool // it is too full for anybody else
}

type conn struct {
	id       int
	relay    *relay
	standby  string
	spare    bool
	mover    bool
	borrowed bool
	parked   bool      // by the viewer's last question
	parkAt   move.Time // when it may next be told to
	up       bool
	answer   move.Time // when the dial or the question is answered
	requests []*request
	told     bool // of the drain, or the alarm
}

type request struct {
	sub            int
	since, promise move.Time
	next           uint64
	vouched        bool
	cutOff         bool
	bytes          int
	fed            move.Time
	reported       int
	warned         move.Time
}

// The subscription with this number is to a state track.
const catalog = 2

// newWorld has a relay for each letter of names, of which the viewer lists those in listed.
func newWorld(t *testing.T, names, listed string, cfg move.Config) *world {
	t.Helper()
	w := &world{t: t, now: joinsAt, trace: new(strings.Builder), size: 4000, line: 1e6}
	for _, name := range names {
		w.relays = append(w.relays, &relay{name: string(name)})
	}
	cfg.Relays, cfg.Seed = strings.Split(listed, ""), cmp.Or(cfg.Seed, 2463534242)
	w.policy = move.New(cfg)
	writeConfig(w.trace, cfg)
	return w
}

func (w *world) relay(name string) *relay {
	return w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return r.name == name[:1] })]
}

func (w *world) each(names string, change func(*relay)) {
	for _, name := range names {
		change(w.relay(string(name)))
	}
}

// site makes relays name one another to their viewers.
func (w *world) site(names string) {
	w.each(names, func(r *relay) {
		r.near = nil
		for name := range strings.SplitSeq(strings.ReplaceAll(names, r.name, ""), "") {
			r.near = append(r.near, move.Neighbour{Relay: name, Public: true, Room: true, Spare: true})
		}
	})
}

func (w *world) watch() {
	w.tell(move.Event{Kind: move.Watch, Sub: 1, Channel: "tv", Budget: 4000})
}

// until runs the world until so long after the viewer joined.
func (w *world) until(t move.Time) {
	for ; w.now < joinsAt+t; w.now += step {
		var senders []func(int)
		for _, c := range slices.Clone(w.conns) {
			if w.now >= c.relay.thaw && w.now%period >= c.relay.stutter {
				senders = append(senders, w.serve(c)...)
			}
		}
		for _, send := range senders {
			send(w.line / len(senders))
		}
		if w.busy || w.now >= w.policy.Wake() {
			w.reportBytes()
			w.tell(move.Event{Kind: move.Tick})
			w.busy = false
		}
	}
}

func (w *world) reportBytes() {
	for _, c := range w.conns {
		for _, q := range c.requests {
			if q.bytes != q.reported {
				q.reported = q.bytes
				w.tell(move.Event{Kind: move.Bytes, Sub: q.sub, Conn: c.id, Bytes: q.bytes, At: q.fed})
			}
		}
	}
}

func (w *world) notice(c *conn, e move.Event) {
	w.tell(move.Event{Kind: move.Heard, Conn: c.id})
	e.Conn = c.id
	w.tell(e)
}

// serve does what a relay does on one connection, and returns the requests that have bytes for the line.
func (w *world) serve(c *conn) (senders []func(int)) {
	r := c.relay
	switch {
	case r.refuses == move.Gone && c.up:
		w.tell(move.Event{Kind: move.Down, Conn: c.id, Cause: move.Lost})
	case w.now < c.answer:
	case !c.up && r.refuses != "":
		w.tell(move.Event{Kind: move.Down, Conn: c.id, Cause: r.refuses, Retry: r.retry, Near: r.alsoFull})
	case !c.up && r.onlyMovers && !c.mover:
		w.tell(move.Event{Kind: move.Down, Conn: c.id, Cause: move.Full})
	case !c.up:
		c.up, c.answer = true, w.now+2*step+w.trip
		w.tell(move.Event{Kind: move.Up, Conn: c.id})
	default:
		c.answer = move.Never
		w.notice(c, move.Event{Kind: move.Clock, Viewers: r.viewers, Whole: r.whole})
		if len(r.near) > 0 {
			w.notice(c, move.Event{Kind: move.Referral, Name: r.name, Near: r.near, Shed: r.shed})
		}
	}
	if r.parks && len(c.requests) > 0 && !c.parked && w.now >= max(c.parkAt, c.requests[0].since+200) {
		c.parkAt = w.now + 6000
		w.notice(c, move.Event{Kind: move.Referral, Name: r.name, Near: r.near, Park: true})
	}
	if c.up && !c.told && r.draining {
		c.told = true
		w.notice(c, move.Event{Kind: move.Draining})
	}
	if c.standby != "" && c.up && !c.told && w.relay(c.standby).thaw > w.now+period {
		c.told = true
		w.notice(c, move.Event{Kind: move.Alarm, Retry: r.retry})
	}
	for _, q := range slices.Clone(c.requests) {
		if w.now >= q.since+2*step+w.trip && w.speak(c, q) {
			senders = append(senders, func(share int) { w.send(c, q, share) })
			if w.serial {
				break
			}
		}
	}
	return senders
}

func (w *world) newest() uint64 { return uint64(w.now/period) - 1 }

// speak gives a request its notices, and reports whether it has bytes to send.
func (w *world) speak(c *conn, q *request) bool {
	r, due := c.relay, (w.now/period+1)*period+40
	say := func(e move.Event, promise move.Time) {
		e.Sub, e.Promise, q.promise, e.Full = q.sub, promise, promise, r.siteFull
		w.notice(c, e)
	}
	switch {
	case q.sub == catalog && !q.vouched:
		q.vouched = true
		w.tell(move.Event{Kind: move.Group, Sub: q.sub, Conn: c.id, State: true, Same: true})
		return false
	case c.borrowed && r.noQUIC && q.sub != catalog:
		w.tell(move.Event{Kind: move.Over, Sub: q.sub, Conn: c.id, Cause: move.Full, Retry: 500})
		return false
	case q.sub == catalog && r.mediaOnly:
		return false
	case r.verdict != "" && (r.verdict != move.Unavailable || q.sub == catalog || w.now >= q.since+3000):
		w.tell(move.Event{Kind: move.Over, Sub: q.sub, Conn: c.id, Cause: r.verdict, Retry: r.retry})
		return false
	case q.sub == catalog:
		return false
	case w.browser && r.cutOff && q.promise == 0:
		if w.tellsBrowsers && !q.cutOff {
			q.cutOff = true
			say(move.Event{Kind: move.CutOff}, 0)
		}
		return false
	case r.cutOff != q.cutOff && w.now >= q.since+r.findsCut:
		q.cutOff = r.cutOff
		say(move.Event{Kind: map[bool]move.EventKind{true: move.CutOff, false: move.Stay}[r.cutOff], Site: r.cutOff && r.hearsSite}, w.now+200)
	}
	if r.sheds && r.knows && w.now >= q.warned+period {
		q.warned = w.now
		w.notice(c, move.Event{Kind: move.Behind, Sub: q.sub})
	}
	if r.cutOff && !r.slate || r.stalled || r.verdict != "" {
		if w.now >= q.promise+r.lag {
			say(move.Event{Kind: move.Alive, At: w.now, Held: w.saysNoSource}, w.now+200)
		}
		return false
	}
	if q.next == 0 || w.now-move.Time(q.next)*period > 3950 {
		if q.next, q.vouched = max(q.next+1, w.newest()), false; q.bytes > 0 {
			q.bytes = 0
			w.tell(move.Event{Kind: move.Reset, Sub: q.sub, Conn: c.id})
		}
	}
	if r.sheds && !q.vouched && q.next%2 == 0 {
		if q.next == w.newest() {
			if w.now >= q.promise {
				say(move.Event{Kind: move.Alive, Seq: q.next - 1, At: w.now, Age: period + w.now%period}, w.now+200)
			}
			return false
		}
		if q.next < w.newest() {
			q.next++
		}
	} else if r.sheds && !q.vouched && q.next > w.newest() && w.now >= q.promise {
		say(move.Event{Kind: move.Alive, Seq: q.next - 2, At: w.now, Age: period + w.now%period}, due)
	}
	if q.next == w.newest() && !q.vouched && w.now%period < r.holds {
		if w.now >= q.promise+r.lag {
			say(move.Event{Kind: move.Alive, Seq: w.newest(), At: w.now, Age: w.now % period}, w.now+200)
		}
		return false
	}
	if q.next <= w.newest() && !q.vouched {
		q.vouched = true
		written := max(move.Time(q.next+1)*period, q.since+2*step+w.trip, r.thaw) // it may have waited behind other tracks since
		say(move.Event{Kind: move.Vouched, Seq: q.next, At: written, Spare: r.crowded}, due+r.grace)
	} else if w.now >= q.promise {
		say(move.Event{Kind: move.Alive, Seq: w.newest(), At: w.now, Age: w.now % period}, due)
	}
	return q.bytes < w.sendable(q)
}

// sendable returns how much of a request's next group its relay has.
func (w *world) sendable(q *request) int {
	const writes = 8
	switch {
	case q.vouched:
		return w.size
	case w.ahead && q.next == w.newest()+1:
		return w.size / writes * int(w.now%period*writes/period)
	}
	return 0
}

func (w *world) send(c *conn, q *request, share int) {
	w.busy = w.busy || q.bytes == 0
	if q.bytes, q.fed = min(q.bytes+share, w.sendable(q)), w.now; q.bytes < w.size {
		return
	}
	w.reportBytes()
	seq := q.next
	w.groups++
	q.next, q.bytes, q.vouched = seq+1, 0, false
	w.tell(move.Event{Kind: move.Group, Sub: q.sub, Conn: c.id, Seq: seq, At: move.Time(seq) * period, Slate: c.relay.slate && c.relay.cutOff})
}

func (w *world) tell(e move.Event) {
	w.busy = true
	actions := w.policy.Handle(w.now, e)
	writeStep(w.trace, w.policy, w.now, e, actions)
	for _, a := range actions {
		w.obey(a, e)
	}
}

func (w *world) obey(a move.Action, cause move.Event) {
	id := cmp.Or(a.Conn, cause.Conn)
	var c *conn
	if i := slices.IndexFunc(w.conns, func(c *conn) bool { return c.id == id }); i >= 0 {
		c = w.conns[i]
	}
	switch a.Kind {
	case move.Dial:
		c = &conn{id: id, relay: w.relay(a.Relay), standby: a.Name, spare: a.Purpose == move.ToSpare, mover: a.Purpose == move.ToMove, answer: w.now + handshake + 2*w.trip}
		w.conns, w.dials = append(w.conns, c), append(w.dials, a.Relay+map[bool]string{true: ":spare"}[c.spare])
		if c.borrowed = a.Borrow; c.borrowed {
			w.dials[len(w.dials)-1] += ":quic"
			if w.noUDP {
				c.answer = move.Never
			}
		}
	case move.Close:
		if len(c.requests) > 0 {
			w.t.Errorf("connection %d was closed with a request open", id)
		}
		w.conns = slices.DeleteFunc(w.conns, func(other *conn) bool { return other == c })
	case move.Ask:
		w.questions++
		c.answer, c.parked, c.standby = w.now+2*step+w.trip, a.Parked, cmp.Or(a.Name, c.standby)
	case move.Subscribe:
		w.requests++
		c.requests = append(c.requests, &request{sub: a.Sub, since: w.now, next: a.Seq})
	case move.Unsubscribe:
		c.requests = slices.DeleteFunc(c.requests, func(q *request) bool { return q.sub == a.Sub })
	case move.Deliver:
		w.delivered(a, c)
	case move.Signal:
		w.story = append(w.story, string(a.Cause))
	case move.Doubt, move.Settle:
	}
}

func (w *world) delivered(a move.Action, c *conn) {
	if a.Sub == catalog {
		w.states++
		return
	}
	if a.Sub != 1 {
		w.others = append(w.others, fmt.Sprintf("%d@%s", a.Seq, c.relay.name))
		return
	}
	age := w.now - move.Time(a.Seq)*period
	if a.Seq <= w.last || age > 4000 {
		w.t.Errorf("after group %d came group %d, %d ms old", w.last, a.Seq, age)
	}
	w.last, w.worst = a.Seq, max(w.worst, age-period)
	w.story = append(w.story, fmt.Sprintf("%d@%s", a.Seq, c.relay.name))
}

func (w *world) expect(what string, got []string, want string) {
	w.t.Helper()
	if got := strings.Join(got, " "); got != want {
		w.t.Errorf("%s by %d ms:\n got %s\nwant %s", what, w.now-joinsAt, got, want)
	}
}

// expectPlaying checks that every group has come, the last from relay, and none later than limit.
func (w *world) expectPlaying(relay string, limit move.Time) {
	w.t.Helper()
	if len(w.story) != int(w.last) || w.last+1 < w.newest() || !strings.HasSuffix(w.story[len(w.story)-1], "@"+relay) || w.worst > limit {
		w.t.Errorf("by %d ms got %v, up to %d ms late; want every group, the last from %s, at most %d ms late", w.now-joinsAt, w.story, w.worst, relay, limit)
	}
}
