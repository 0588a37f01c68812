package hls

import (
	"net/http"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A channel starts a new edition of its playlists when they cannot list the next group as it is: they have said EXT-X-ENDLIST, or
// the source's numbers have fallen, or its codec or its period has changed. New players get that edition, which is what a relay
// that missed the change lists too. Earlier players keep theirs, which carries on with the new groups if it can. If not it is
// refused: only a programme that is over has EXT-X-ENDLIST.

var errCannotGoOn = refusal{http.StatusGone, "the channel is live, but its source has changed so that this relay cannot go on with this playlist: load the index again"}

// maxPast bounds a channel's past editions, which only its sources' changes begin.
const maxPast = 8

// edition is the playlists of players who joined before such a change.
type edition struct {
	identity
	sequels map[string]*sequel // by track
	cues    cues
	closed  bool // the programme was over
	ended   bool // for that reason, or since no player could go on
	forURLs bool // this relay never had its players' period or clock; see recutFor
	asked   time.Time

	origin time.Time     // when its timestamps were 0, if this relay saw them,
	dated  time.Time     // and the date that its playlists give that
	grid   time.Duration // of which shift is a multiple, so that relays agree on it
	shift  time.Duration // from the present timestamps to its own,
	fitted bool          // if that is known
}

// identity is how a URL names an edition.
type identity struct {
	after media.Seq // the number after the last group of the one before
	count           // of its latest group
	runs  []uint64  // whose groups it has, the latest last
}

const (
	// nameSlack is how far two relays' names for an edition can be apart, if one has had a group more.
	nameSlack = 2
	// unstated plus its origin in seconds stands for the run of a source that states none. Relays differ on it by runSlack.
	unstated = 1 << 32
	runSlack = uint64(maxSlip/time.Second) + 1
)

func (id identity) named(after media.Seq) bool {
	return min(after, id.after) > 0 && max(after, id.after)-min(after, id.after) <= nameSlack
}

func (id identity) has(run uint64) bool {
	return slices.ContainsFunc(id.runs, func(own uint64) bool { return own == run || own >= unstated && max(run, own)-min(run, own) <= runSlack })
}

func (id *identity) noteRun(s *segment) {
	const most = 16
	id.count = countOf(s)
	run := uint64(s.run.ID)
	if run == 0 {
		run = unstated + uint64(uint32(s.origin.Unix()))
	}
	id.runs = slices.DeleteFunc(id.runs, func(other uint64) bool { return other == run })
	id.runs = append(id.runs[max(0, len(id.runs)+1-most):], run)
}

// startEdition empties the playlists. If players have had them, they become a past edition.
func (c *channel) startEdition(now time.Time) {
	e := &edition{identity: c.identity, sequels: map[string]*sequel{}, cues: c.cues, closed: c.closed, ended: c.closed, asked: now}
	served, next := false, media.Seq(0)
	for _, t := range c.tracks {
		served = served || t.served
		if !t.empty() {
			e.sequels[t.name], next = &sequel{window: t.window}, max(next, t.reached+1)
			e.origin, e.dated, e.grid = t.newest().zero(), t.newest().origin, t.target
		}
		t.listing, t.since = listing{}, now
	}
	if served {
		for c.named(next) || slices.ContainsFunc(c.past, func(e *edition) bool { return e.named(next) }) {
			next += 2*nameSlack + 1
		}
		c.past, c.after = append(c.past[max(0, len(c.past)+1-maxPast):], e), next
	}
	for _, e := range slices.Concat(c.past, c.recut) {
		e.refit()
	}
	c.cues, c.runs, c.closed, c.origin = nil, nil, false, time.Time{}
}

// pastFor returns the past edition that a URL asks for, or nil for the present one.
func (c *channel) pastFor(v variant) *edition {
	switch e := c.remembered(v); {
	case e != nil && !e.departs(v.period) && (e.inUnixTime() || !c.hasLeftUnixTime(v)):
		return e
	case c.departs(v.period), c.hasLeftUnixTime(v):
		return c.recutFor(v)
	}
	return nil
}

// remembered is pastFor by the URL's names for an edition and a run.
func (c *channel) remembered(v variant) *edition {
	if c.forgetPast(); len(c.past) == 0 || c.named(v.after) {
		return nil
	}
	i := slices.IndexFunc(c.past, func(e *edition) bool { return e.named(v.after) })
	if i < 0 {
		i = slices.IndexFunc(c.past, func(e *edition) bool { return v.run == 0 || e.has(v.run) })
	}
	// A player from an unknown run may be old or new. If the programme has only returned, either can go on.
	if i < 0 && (c.past[0].closed || c.has(v.run)) {
		return nil
	}
	return c.past[max(i, 0)]
}

// present returns what names the present edition.
func (c *channel) present() (v variant) {
	if len(c.runs) > 0 {
		v.run, v.period = c.runs[len(c.runs)-1], c.period
	}
	if c.forgetPast(); len(c.past) > 0 {
		v.after = c.after
	}
	return v
}

func (c *channel) forgetPast() {
	idle := func(e *edition) bool { return time.Since(e.asked) > idleAfter }
	c.past, c.recut = slices.DeleteFunc(c.past, idle), slices.DeleteFunc(c.recut, idle)
}

// isRefused may be called on nil.
func (e *edition) isRefused() bool { return e != nil && e.ended && !e.closed }

// window returns a track's, or nil.
func (e *edition) window(track string) *window {
	if e.sequels[track] == nil {
		return nil
	}
	return &e.sequels[track].window
}

// windowFor returns the window that a URL asks for, which may be empty, and its edition unless that is the present one.
func (t *track) windowFor(v variant) (*window, *edition) {
	e := t.channel.pastFor(v)
	if e != nil {
		if e.window(t.name) == nil && !e.ended && !t.empty() && e.period > 0 && t.channel.period > 0 {
			e.begin(t)
		}
		if e.carryOn(t); e.window(t.name) != nil {
			return e.window(t.name), e
		}
	}
	if t.channel.departs(v.period) || t.channel.hasLeftUnixTime(v) {
		return &window{}, e
	}
	return &t.window, nil
}
