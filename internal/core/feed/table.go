// Package feed keeps a relay's feeds: its subscriptions to one track of one
// source over one hop list.
//
// A feed is pinned. It is shared only by requests for exactly the same remaining
// hop list, and each hop shortens that list, so feeds cannot form a loop. A feed
// never picks another path either: when its link goes down it reports Broken and
// waits, for the link to return or for its requesters to leave.
//
// The package is a pure state machine. Requests for upstream are coalesced until
// Flush; everything for downstream is sent at once.
package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/footprint"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// sourceLinger keeps a source's subscription through a change of routes.
	sourceLinger = 5 * time.Second
	sweepEvery   = 250 * time.Millisecond
)

// Track names one track of a source that publishes at this relay or another.
type Track struct{ Channel, Source, Name string }

// Config connects a Table to its relay.
type Config struct {
	Name string
	// Send queues a message for a peer. It refuses only Begin and Frame.
	Send func(peer string, m wire.Message) bool
	// Outlet, if set, returns what does the same for the frames on a link that has
	// just come up, with no look-up or allocation for each.
	Outlet func(peer string) Outlet
	// Open and Close bracket the life of a feed whose source publishes here.
	// In between, the ingress supplies it through Apply.
	Open  func(now time.Time, f *Feed)
	Close func(f *Feed)
	// The table is number Shard, from 0, of a relay's Shards. It picks feed IDs that ShardOf maps to it.
	Shard, Shards int
	// MaxAsked, if set, is the most feeds that the table may have open on one link.
	MaxAsked int
	// Memory, if set, bounds the caches.
	Memory *Memory
}

// ShardOf returns which of a relay's tables asked for the feed with this ID.
func ShardOf(id wire.FeedID, shards int) int { return int((id - 1) % wire.FeedID(shards)) }

// Outlet queues a frame for one peer, or refuses it. It may drop the frame if it still waits
// when it expires, which all of a group's do together. The zero time is never.
type Outlet = func(f wire.Frame, expires time.Time) bool

// origin is what feeds of the same source and track have in common.
type origin struct {
	Track
	ingress string
}

// link is this relay's end of a link that is up.
type link struct {
	peer   string
	outlet Outlet
	quiet  bool
	came   traffic
	asked  int                        // feeds so far
	up     map[wire.FeedID]*Feed      // what we asked of the peer
	down   map[wire.FeedID]*requester // what the peer asked of us
	tried  int                        // of asked: those that have brought something, or are closed, up to the first that may be neither

	narrowUntil time.Time           // it has no room for a second copy
	crossing    map[trackName]*Feed // while it is: the feed that last brought each track a whole group
}

// Table holds the feeds of one shard of a relay.
type Table struct {
	expected   []*Feed           // see Expect
	footprints []*footprint.List // theirs

	cfg      Config
	links    map[string]*link
	feeds    []*Feed // a slice, so that runs repeat exactly
	byOrigin map[origin][]*Feed
	dirty    []*Feed
	swept    time.Time
	now      time.Time // of the event in hand
	shed     uint64

	behindUntil time.Time
}

// NewTable returns a table with no links and no feeds.
func NewTable(cfg Config) *Table {
	cfg.Shards = max(cfg.Shards, 1)
	if cfg.Outlet == nil {
		cfg.Outlet = func(peer string) Outlet {
			return func(f wire.Frame, _ time.Time) bool { return cfg.Send(peer, f) }
		}
	}
	return &Table{cfg: cfg, links: map[string]*link{}, byOrigin: map[origin][]*Feed{}}
}

// Feeds returns every feed. The slice is valid until the table next changes.
func (t *Table) Feeds() []*Feed { return t.feeds }

// Shed counts the groups that a full link refused, or that this relay had one leave out.
func (t *Table) Shed() uint64 { return t.shed }

// Forwarding reports whether any peer gets frames from this relay.
func (t *Table) Forwarding() bool {
	return slices.ContainsFunc(t.feeds, func(f *Feed) bool {
		return slices.ContainsFunc(f.requesters, func(r *requester) bool { return r.link != nil && r.want.Carry })
	})
}

// LinkUp reopens the feeds that were waiting for peer.
func (t *Table) LinkUp(peer string) {
	if t.links[peer] != nil {
		return
	}
	t.links[peer] = &link{peer: peer, outlet: t.cfg.Outlet(peer), up: map[wire.FeedID]*Feed{}, down: map[wire.FeedID]*requester{}}
	for _, f := range t.feeds {
		if f.from(peer) {
			f.upstream.State = wire.Waiting
			f.publish()
			t.touch(f)
		}
	}
}

// LinkDown breaks the feeds that came from peer and forgets its requests.
func (t *Table) LinkDown(peer string) {
	l := t.links[peer]
	if l == nil {
		return
	}
	delete(t.links, peer)
	for _, f := range t.feeds {
		for i := len(f.requesters) - 1; i >= 0; i-- {
			if r := f.requesters[i]; r.link == l {
				f.remove(r)
			}
		}
		if f.from(peer) {
			f.breakOff()
		}
	}
}

// breakOff leaves a feed with no upstream, and says so.
func (f *Feed) breakOff() {
	f.link, f.asked, f.open = nil, wire.Want{}, nil
	f.upstream.State, f.upstream.Doubt = wire.Broken, false
	f.upstream.Backlog = wire.Backlog{}
	f.endHold()
	f.stopMeasuring()
}

// LinkQuiet passes doubt about a link down every feed that crosses it.
func (t *Table) LinkQuiet(peer string, quiet bool) {
	l := t.links[peer]
	if l == nil || l.quiet == quiet {
		return
	}
	l.quiet = quiet
	for _, f := range t.feeds {
		if f.link == l {
			f.publish()
		}
	}
}

// Receive handles a feed message from peer. Messages for a feed that has just
// been closed are normal, and ignored. An error means that the peer is faulty.
func (t *Table) Receive(now time.Time, peer string, m wire.Message) error {
	l := t.links[peer]
	if l == nil {
		return nil
	}
	switch m := m.(type) {
	case wire.Subscribe:
		return t.subscribe(now, l, m)
	case wire.Update:
		if r := l.down[m.ID]; r != nil {
			r.set(now, m.Want)
		}
		return nil
	case wire.Unsubscribe:
		if r := l.down[m.ID]; r != nil {
			delete(l.down, m.ID)
			r.feed.remove(r)
		}
		return nil
	}
	id, _ := wire.FeedOf(m) // feeds are numbered from 1
	f := l.up[id]
	if frame, ok := m.(wire.Frame); ok {
		if l.came.all += len(frame.Data); f == nil || !f.asked.Carry {
			l.came.unwanted += len(frame.Data)
		}
	}
	if f != nil {
		f.Apply(now, m)
	}
	return nil
}

func (t *Table) subscribe(now time.Time, l *link, m wire.Subscribe) error {
	if err := checkHops(m.Hops, t.cfg.Name, l.peer); err != nil {
		return fmt.Errorf("subscribe to %q by %q: %w", m.Channel, m.Hops, err)
	}
	if l.down[m.ID] != nil {
		return fmt.Errorf("feed %d is already open", m.ID)
	}
	f := t.find(Track{m.Channel, m.Source, m.Track}, m.Hops)
	r := &requester{feed: f, link: l, id: m.ID}
	l.down[m.ID] = r
	f.requesters = append(f.requesters, r)
	// The report goes before the cached groups. Without it the peer can't tell whether they are coming in time.
	if f.report != (wire.Report{}) {
		r.send(wire.Progress{ID: r.id, Report: f.report})
	}
	r.set(now, m.Want)
	return nil
}

func checkHops(hops []string, self, requester string) error {
	if len(hops) == 0 || hops[0] != self {
		return errors.New("the hop list does not start here")
	}
	for i, hop := range hops {
		if hop == requester || slices.Contains(hops[:i], hop) {
			return fmt.Errorf("the hop list repeats %q", hop)
		}
	}
	return nil
}

// find returns the feed for exactly this hop list, creating it if need be.
func (t *Table) find(track Track, hops []string) *Feed {
	key := origin{track, hops[len(hops)-1]}
	for _, f := range t.byOrigin[key] {
		if slices.Equal(f.hops, hops) {
			return f
		}
	}
	f := &Feed{table: t, origin: key, hops: hops, index: len(t.feeds)}
	if !f.local() && t.links[hops[1]] == nil {
		f.upstream.State, f.report.State = wire.Broken, wire.Broken
	}
	t.feeds = append(t.feeds, f)
	t.byOrigin[key] = append(t.byOrigin[key], f)
	return f
}

func (t *Table) touch(f *Feed) {
	if !f.dirty {
		f.dirty = true
		t.dirty = append(t.dirty, f)
	}
}

// Flush sends the requests that have built up. Those that most viewers wait for
// go first, and each relay on the way keeps that order.
func (t *Table) Flush(now time.Time) {
	if len(t.dirty) == 0 {
		return
	}
	batch := t.dirty
	t.dirty, t.now = nil, now
	slices.SortStableFunc(batch, func(a, b *Feed) int { return cmp.Compare(b.viewers, a.viewers) })
	for _, f := range batch {
		f.dirty = false
		if len(f.requesters) > 0 {
			f.request(now)
		}
	}
	// Closing comes second, so that a new feed can inherit a closing one's frames.
	for _, f := range batch {
		if len(f.requesters) > 0 {
			continue
		}
		if f.idle, f.asked.Lag, f.asked.Stray, f.asked.Measured = now, 0, false, false; !f.opened {
			t.close(f)
		}
	}
}

// Tick drops old groups, and source subscriptions that nobody has wanted lately.
func (t *Table) Tick(now time.Time) {
	if now.Sub(t.swept) < sweepEvery {
		return
	}
	t.swept, t.now = now, now
	for i := len(t.feeds) - 1; i >= 0; i-- {
		f := t.feeds[i]
		f.evict(now)
		f.fade(now)
		if f.report.Backlog.Wait > 0 { // it may be the relay's own, and over
			f.publish()
		}
		f.endHoldAfter(now)
		for _, r := range f.requesters {
			r.retry(now)
		}
		if len(f.requesters) > 0 && (f.crowdedOut || f.asksAmiss(now)) {
			t.touch(f)
		}
		if len(f.requesters) == 0 && !f.dirty && now.Sub(f.idle) > sourceLinger {
			t.close(f)
		}
	}
	t.trim(now)
}

func (t *Table) close(f *Feed) {
	if f.opened {
		t.cfg.Close(f)
	}
	if f.endHold(); f.link != nil {
		f.unsubscribe()
	}
	last := len(t.feeds) - 1
	t.feeds[f.index], t.feeds[last].index = t.feeds[last], f.index
	t.feeds[last], t.feeds = nil, t.feeds[:last]
	if t.byOrigin[f.origin] = without(t.byOrigin[f.origin], f); len(t.byOrigin[f.origin]) == 0 {
		delete(t.byOrigin, f.origin)
	}
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(x T) bool { return x == item })
}

// String names the feed, for logs and test failures.
func (f *Feed) String() string {
	return fmt.Sprintf("%s/%s from %s by %s", f.origin.Channel, f.origin.Name, f.origin.Source, strings.Join(f.hops, ">"))
}
