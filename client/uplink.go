package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/move"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

const (
	probeInterval = 200 * time.Millisecond
	// silentProbes is how many intervals a relay may leave a probe unanswered.
	// Probes queue behind media, so this is longer than a viewer waits. It is
	// counted in ticks so that a pause of our own does not count.
	silentProbes = 3
	// announceWait is how long a relay that answers probes may take to ask for the channel.
	announceWait = 3 * time.Second
	// subscribeWait is how long the mesh gets to ask a new connection for the last groups.
	subscribeWait = 600 * time.Millisecond
)

// uplink is a Publisher's connection to one relay. To the mesh each is a source of
// its own, so leaving one for another is a failover and never a clean finish.
type uplink struct {
	p       *Publisher
	relay   string
	dialled time.Time
	moved   bool // it follows an earlier one
	// served has the sides of a partition that the Publisher reached when it was dialled. If there
	// are any, the channel is announced only once the relay has named a side that no other uplink has.
	served    []string
	needed    chan struct{} // closed then
	delivered time.Time     // earlier uplinks have delivered the groups that were finished by then
	troubled  time.Time     // when the Publisher learnt of what it was dialled for
	load      load
	hop       uint64
	events    chan<- uplinkEvent
	ctx       context.Context
	close     context.CancelFunc
	sess      *session

	mu        sync.Mutex
	withdraw  func() error    // announces the end; nil until the channel is announced
	announced time.Time       // just before it was
	nearest   time.Duration   // the round trip, before any queue of its own
	supplies  int             // subscriptions being served
	answered  uint64          // above the last probe that was answered
	described map[*Track]bool // its info has been sent since it was last subscribed to
	isolated  bool            // by its last answer, the relay is cut off from part of the mesh
	reaches   string          // and this is its side
	heard     time.Time       // its last notice
	received  time.Time       // it has what was written until then
	timing    bool            // the relay takes declarations
	covers    bool            // and a cover with a birth
	departing bool            // it has the announcement of the end, and will say
	departed  bool            // when it has told the mesh
	clock     relayClock
	changed   broadcast

	announcing sync.Mutex

	partnerWord uint64 // the flags of its last NoticePartner, under the Publisher's lock

	// These belong to the keeper.
	state     uplinkState
	side      string
	found     string   // the side for which it was let announce the channel
	forgone   []string // other sides, for which the line has no room beside this one
	preceded  bool     // that side has a source of the channel that was there first
	watched   bool     // it has a viewer, by the relay's word
	unwatched bool     // it has none. An older relay says neither.
	resting   bool     // it is sent no media, and is kept only to tell of a viewer
	seeks     bool     // its side has no viewers, so other sides are dialled again
	behindAt  time.Time
	leaveBy   time.Time // set if it is sent only the groups that it has begun
	since     time.Time
	confirmed time.Time // when the relay was first known to have the announcement
}

type uplinkState uint8

const (
	uplinkDialling uplinkState = iota
	uplinkUp
	uplinkCutOff // it works, but only for its own side of a partition
	uplinkSilent
	uplinkDraining
	uplinkDown
	uplinkFinished
	uplinkNeedless // it would reach nobody that another does not
	uplinkBehind   // an event only: its media or its probe is waiting for the line
	uplinkFound    // likewise: it has reached a side that was not served when it was dialled
	uplinkTold     // likewise: the relay says whether its side needs the channel
)

type uplinkEvent struct {
	uplink *uplink
	state  uplinkState
	side   string
	lag    time.Duration
	notice lite.Notice
	err    error
}

var (
	errNotAsked = errors.New("the relay has not asked for this channel")
	errStarting = errors.New("the relay has only just started or woken")
)

func (u *uplink) report(state uplinkState, err error) {
	u.tell(uplinkEvent{uplink: u, state: state, err: err})
}

func (u *uplink) tell(e uplinkEvent) {
	select {
	case u.events <- e:
	case <-u.ctx.Done():
	}
}

// yields reports whether the uplink is only a copy for another side of a cut, which needs none if a source of the same name is sending there.
func (u *uplink) yields() bool { return len(u.served) > 0 }

func (u *uplink) run() {
	cfg := &u.p.cfg
	params := url.Values{"source": {cfg.Source}, "cost": {strconv.FormatUint(uint64(cfg.Cost), 10)}}
	if u.yields() {
		params.Set("yield", "1")
	}
	if u.p.paired.Load() {
		params.Set("paired", "1")
	}
	sess, err := cfg.connect(u.ctx, u.relay, dialling{purpose: transport.Publish, repeat: duration(move.LeastRepeat)}, params)
	if err != nil {
		u.report(uplinkDown, err)
		return
	}
	defer u.hangUp()
	u.sess, u.hop = sess, 1+rand.Uint64N(1<<53-1)
	sess.Accept(u.acceptUni, u.serve)
	if err := u.watch(); err != nil {
		if cause := context.Cause(sess.Context()); cause != nil {
			err = cause
		}
		u.report(uplinkDown, err)
	}
}

func (u *uplink) hangUp() {
	if u.p.recounts.Load() {
		u.sess.Close(transport.Code(lite.CodeRenumbered), "the source's times have gone back")
	} else {
		u.sess.close()
	}
}

func (u *uplink) acceptUni(stream transport.RecvStream) {
	r := lite.NewReader(stream, lite.V05)
	if _, ok := groupHeader(stream, r); !ok {
		return
	}
	readNotices(stream, r, func(n lite.Notice) {
		switch n.Kind {
		case lite.NoticeClock:
			u.mu.Lock()
			u.answered, u.timing = uint64(n.Seq)+1, u.timing || n.Text == lite.TakesTiming
			u.covers = u.covers || n.Track == lite.TakesCover
			if u.heard = time.Now(); n.Seq > 0 {
				u.isolated, u.reaches = n.Code == lite.CodeCutOff, n.Text
			}
			u.clock.read(n.Now, time.Now())
			u.changed.signal()
			u.mu.Unlock()
		case lite.NoticeHeard:
			u.mu.Lock()
			u.heard = time.Now()
			u.mu.Unlock()
		case lite.NoticePreceded, lite.NoticeWatched:
			u.tell(uplinkEvent{uplink: u, state: uplinkTold, notice: n})
		case lite.NoticePaired:
			u.p.paired.Store(true)
		case lite.NoticeDeparted:
			u.mu.Lock()
			u.departing, u.departed = true, n.Frames > 0
			u.changed.signal()
			u.mu.Unlock()
		case lite.NoticePartner:
			u.hearOfPartner(n)
		case lite.NoticeTimeline:
			u.p.timeline.Store(&heardTimeline{n, time.Now()})
		case lite.NoticeCount:
			u.p.furthest.Store(&Count{Seq: uint64(n.Seq), At: time.Now()})
		case lite.NoticeMove:
			u.report(uplinkDraining, nil)
		}
	}, func(error) {}) // without notices the relay counts as silent
}

func (u *uplink) announcedAt() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.announced
}

func (u *uplink) lastHeard() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.heard
}

func (u *uplink) supplying(delta int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.supplies += delta
	u.changed.signal()
}

// watch probes the relay and reports its state, until the uplink is over. When the
// Publisher closes, it announces the end once the last groups have been sent.
func (u *uplink) watch() error {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	var (
		probe     uint64 // the last one sent; subscribing to notices counts as 0
		needed    bool   // the channel may be announced
		side      string // as last reported
		announced bool   // a probe has followed the announcement
		farewell  bool   // and one the end
		lingering bool   // and that has been answered
		outlasted bool   // and another has followed it, an interval later
		waited    int    // ticks since the last probe,
		unheard   int    // and since the relay last spoke
		lastHeard time.Time
		covered   time.Time // the probe follows what was written until then
		state     = uplinkDialling
		closing   = u.p.closing
		nearest   = u.sess.RTT()
	)
	u.mu.Lock()
	u.nearest = nearest
	u.mu.Unlock()
	if needed = len(u.served) == 0; needed {
		close(u.needed)
	}
	for ticked := false; ; {
		flushing := closing == nil && !u.p.awaitsRequest(u.announcedAt()) // first, so that no request can follow the look
		u.mu.Lock()
		withdraw, supplies, answered, changed := u.withdraw, u.supplies, u.answered, u.changed.wait()
		isolated, reaches, departing, departed := u.isolated, u.reaches, u.departing, u.departed
		if answered > probe {
			u.received = covered
		}
		if u.heard.After(lastHeard) {
			lastHeard, unheard = u.heard, 0
		}
		u.mu.Unlock()

		joining := strings.HasPrefix(reaches, "0-")
		if joining && side != "" {
			reaches = side // it has woken, and is most likely where it was
		}
		next, ask := state, false
		switch {
		case departed:
			next = uplinkFinished
		case answered <= probe:
			overdue := time.Duration(waited-silentProbes)*probeInterval >= u.sess.RTT()
			if (state == uplinkUp || state == uplinkCutOff) && overdue && !u.p.excuses(unheard) {
				next = uplinkSilent
			}
		case farewell && !lingering: // for streams that the answer overtook
			lingering = true
			ticker.Reset(probeInterval)
		case farewell && !departing && !outlasted: // an older relay doesn't say when it has told the mesh, but nor does one that has paused
			outlasted, ask = ticked, ticked
		case farewell && !departing:
			next = uplinkFinished
		case !needed && probe == 0:
			ask = true // only an answer names the side
		case !needed && slices.Contains(u.served, reaches):
			next = uplinkNeedless
		case !needed && reaches == "": // an older relay names none, and is most likely on the same
			next, reaches = uplinkNeedless, u.served[0]
		case !needed && joining:
			return errStarting
		case !needed:
			needed = true
			u.tell(uplinkEvent{uplink: u, state: uplinkFound, side: reaches})
		case withdraw == nil:
			if time.Since(u.sess.asked) > announceWait {
				return errNotAsked
			}
		case !announced:
			announced, ask = true, true
		case !farewell && flushing && supplies == 0 && (!u.moved || time.Since(u.announcedAt()) > subscribeWait):
			if err := withdraw(); err != nil {
				return err
			}
			farewell, ask = true, true
		case isolated:
			next, ask = uplinkCutOff, ticked
		default:
			next, ask = uplinkUp, ticked
		}
		if next != state || state != uplinkDialling && reaches != side {
			state, side = next, reaches
			u.tell(uplinkEvent{uplink: u, state: state, side: side})
		}
		lag := u.load.lag(time.Now())
		covers := time.Now().Add(-lag)
		if answered <= probe {
			lag = max(lag, time.Duration(waited)*probeInterval-nearest)
		}
		if ticked && announced && lag >= behindAfter {
			u.tell(uplinkEvent{uplink: u, state: uplinkBehind, lag: lag})
		}
		if ask {
			// The write may wait behind media, and only one is ever outstanding.
			probe, waited, covered = probe+1, 0, covers
			go func(n uint64) { _ = u.sess.probe(n) }(probe) // a failure shows as silence
		}

		ticked = false
		select {
		case <-ticker.C:
			ticked, waited, unheard = true, waited+1, unheard+1
		case <-changed:
		case <-closing:
			closing = nil
		case <-u.ctx.Done():
			return nil
		case <-u.sess.Context().Done():
			return fmt.Errorf("connection ended: %w", context.Cause(u.sess.Context()))
		}
	}
}
