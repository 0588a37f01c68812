package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A channel's playlists end for good when they cannot go on by the rules: they have said EXT-X-ENDLIST, or the source's
// numbers have fallen, or its codec or its period has changed. What comes after is a new edition, which the index names.
// Other relays need not have seen that, so the name matters only for as long as a player may be reloading the old one.

// edition is playlists that have ended.
type edition struct {
	windows map[string]*window // by track
	cues    cues
	runs    []uint32
	closed  bool // the programme was over
	until   time.Time
}

// startEdition empties the playlists. If players have had them, they are kept for a while, ended.
func (c *channel) startEdition(now time.Time) {
	ended := &edition{windows: map[string]*window{}, cues: c.cues, runs: c.runs, closed: c.closed, until: now.Add(idleAfter)}
	served, next := false, media.Seq(0)
	for _, t := range c.tracks {
		served = served || t.served
		if !t.empty() {
			ended.windows[t.name], next = new(t.window), max(next, t.reached+1)
		}
		t.listing, t.since = listing{}, now
	}
	if served {
		if c.names(next) {
			next = c.after + 2*nameSlack + 1
		}
		c.ended, c.after = ended, next
	}
	c.cues, c.runs, c.closed, c.origin = nil, nil, false, time.Time{}
}

// nameSlack is how far two relays' names for an edition can be apart, if one has had a group more.
const nameSlack = 2

// names reports whether a number names the present edition.
func (c *channel) names(after media.Seq) bool {
	return min(after, c.after) > 0 && max(after, c.after)-min(after, c.after) <= nameSlack
}

// endedFor returns the ended edition, if that is what a URL asks for.
func (c *channel) endedFor(v variant) *edition {
	if c.forgetEnded(); c.ended == nil || c.names(v.after) {
		return nil
	}
	// A player from an unknown run may be old or new. If the programme has only returned, either can go on.
	if v.run != 0 && !slices.Contains(c.ended.runs, v.run) && (c.ended.closed || slices.Contains(c.runs, v.run)) {
		return nil
	}
	return c.ended
}

// noteRun takes the run of a group, or 0.
func (c *channel) noteRun(id uint32) {
	const most = 16
	if len(c.runs) == 0 || c.runs[len(c.runs)-1] != id {
		c.runs = slices.DeleteFunc(c.runs, func(other uint32) bool { return other == id })
		c.runs = append(c.runs[max(0, len(c.runs)+1-most):], id)
	}
}

// present returns what names the present edition.
func (c *channel) present() (v variant) {
	if len(c.runs) > 0 {
		v.run = c.runs[len(c.runs)-1]
	}
	if c.forgetEnded(); c.ended != nil {
		v.after = c.after
	}
	return v
}

func (c *channel) forgetEnded() {
	if c.ended != nil && time.Now().After(c.ended.until) {
		c.ended = nil
	}
}

// window returns a track's, or nil.
func (e *edition) window(track string) *window {
	if e == nil {
		return nil
	}
	return e.windows[track]
}

func (e *edition) size() (size int) {
	if e != nil {
		for _, w := range e.windows {
			size += w.size
		}
	}
	return size
}
