package hls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// budget reaches back over a whole playlist of 2 s groups, with room for a
	// player that comes from another relay with an old one.
	budget = fanout.TapReach
	// idleAfter is several playlist reloads, even for the longest groups.
	idleAfter = 40 * time.Second

	// maxTracks, catalogs included, is ten for each channel of a large broadcaster.
	maxTracks = 8192

	// A request for a channel that is not in the mesh waits a little, for a player that
	// was started with its source. It holds a connection meanwhile, so only a few may.
	maxEarly  = 256
	earlyWait = 6 * time.Second
	earlyPoll = 100 * time.Millisecond
)

var (
	errFull        = errors.New("this relay serves as many HLS tracks as it can")
	errUnavailable = errors.New("the channel is unavailable")
	errUnknown     = fmt.Errorf("%w: it has no source", errUnavailable)
)

// memory counts the bytes in all windows.
type memory struct {
	held  atomic.Int64
	limit int64
}

// table holds the channels and tracks that players have asked for lately.
type table struct {
	edge    Edge
	started time.Time
	memory  memory
	early   atomic.Int64 // requests that wait for their channel to appear

	mu       sync.Mutex // taken before a channel's, and never by a tap's calls
	channels map[string]*entry
	taps     int
}

// entry is a channel with its taps, by the name of their track. The catalog's outlasts the others.
type entry struct {
	*channel
	path string
	taps map[string]*tap

	// sentAway says that a cache was told to try another relay, and has not come back to insist. The table's lock guards it.
	sentAway bool
}

type tap struct {
	stop     func()
	lastUsed time.Time
	idle     *time.Timer
}

// channel returns an entry with its catalog watched. A name that leads nowhere takes no place.
func (t *table) channel(b bound, n name, l links, a attempt) (*entry, error) {
	if e, err := t.enter(n, a); !errors.Is(err, errUnknown) {
		return e, err
	}
	if _, _, known := gapsOf(t.edge.Interrupted(n.channel), n); known && n.kind == listSuffix && l.waits == "" { // they can be listed at once
		return nil, errUnknown
	}
	defer t.early.Add(-1)
	if t.early.Add(1) > maxEarly {
		return nil, errUnknown
	}
	ctx, cancel := context.WithDeadline(b.request, b.within(earlyWait).by)
	defer cancel()
	for !t.edge.Live(n.channel) {
		select {
		case <-ctx.Done():
			return nil, errUnknown
		case <-time.After(earlyPoll):
		}
	}
	return t.enter(n, a)
}

func (t *table) enter(n name, a attempt) (*entry, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.channels[n.channel]
	if e == nil {
		if !t.edge.Live(n.channel) {
			return nil, errUnknown
		}
		n.channel = strings.Clone(n.channel) // which would keep the whole of a request's line
		e = &entry{channel: &channel{memory: &t.memory, pausedSince: t.edge.PausedSince, changed: make(chan struct{})}, path: n.channel, taps: map[string]*tap{}}
		if err := t.start(e, catalog.Track, e.deliverCatalog, e.signalCatalog); err != nil {
			return nil, err
		}
		t.channels[n.channel] = e
	}
	e.taps[catalog.Track].lastUsed = time.Now()
	e.sentAway = e.sentAway && (a != insisting || n.kind != listSuffix)
	return e, nil
}

// track returns a track of a channel that has a catalog, and keeps it watched for a while.
// One that has left the catalog is served for as long as players ask.
func (t *table) track(e *entry, name string) (*track, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e.mu.Lock()
	tr, c := e.track(name), e.catalog
	e.mu.Unlock()
	if len(c.Cues.Renditions) > 0 && e.taps[catalog.CueTrack] == nil {
		_ = t.start(e, catalog.CueTrack, e.deliverCue, func(contract.Condition, string) {}) // the next request tries again
	}
	if tr == nil {
		var err error
		name = strings.Clone(name)
		listed := t.edge.Entry(e.path)
		if tr, err = newTrack(e.channel, c, listed, name); err != nil {
			return nil, err
		}
		if t.edge.Watched(e.path, name) {
			tr.reach = time.Now().Add(-media.DefaultBudget)
		}
		tr.doubt = doubt{started: t.started, aired: t.edge.Aired(e.path)}
		tr.doubt.lost, tr.doubt.lostAt = t.edge.LastLost(e.path)
		e.update(func() { e.tracks, e.lineup = append(e.tracks, tr), listed })
		deliver := func(g *media.Group) { e.deliver(tr, g) }
		signal := func(c contract.Condition, detail string) { e.update(func() { tr.signal(c, detail) }) }
		if err := t.start(e, name, deliver, signal); err != nil {
			e.forget(name)
			return nil, err
		}
	}
	now := time.Now()
	// A player that changes language needs the segments that it has reached, and a track that starts anew may lack them.
	for other, tap := range e.taps {
		if _, sound := c.Audio.Renditions[other]; other == name || sound && !tr.video || other == catalog.CueTrack {
			tap.lastUsed = now
		}
	}
	return tr, nil
}

// newTrack returns a track of the catalog, or one that the line-up lists and another can stand in for.
func newTrack(c *channel, list *catalog.Catalog, entry lineup.Entry, name string) (*track, error) {
	if name == catalog.CueTrack || name == "" || len(name) > media.MaxName {
		return nil, refusal{http.StatusNotImplemented, "the catalog has a track whose name is reserved or too long"}
	}
	t := &track{channel: c, name: name, tapped: time.Now(), since: time.Now(), reach: time.Now().Add(-budget)}
	r, ok := describeIn(list, name)
	_, t.video = list.Video.Renditions[name]
	var err error
	switch listed, _ := entry.Track(name); {
	case ok && name == catalog.Track:
		return nil, refusal{http.StatusNotImplemented, "the catalog lists itself"}
	case ok:
	case listed.Kind == lineup.Audio:
		t.label = catalog.NewLabel(listed.Language, listed.Role)
		if t.header, err = silentHeader(listed, uint32(listed.SampleRate)); err == nil || name != list.Audio.Main.Track {
			return t, err
		}
		fallthrough
	case name == list.Audio.Main.Track: // a player must not start with another language
		r, _ = list.Audio.StandIn(catalog.Label{Language: list.Audio.Main.Language})
	case listed.Kind == lineup.Video && len(list.Video.Renditions) > 0:
		r, t.video = list.Video.Renditions[list.Video.Names()[0]], true
	default:
		return nil, errNoTrack
	}
	t.label = r.Label()
	if t.header, err = newHeader(r); err != nil {
		return nil, refusal{http.StatusNotImplemented, fmt.Sprintf("track %q cannot be served as HLS: %v", name, err)}
	}
	return t, nil
}

// HoldsSound reports whether a track is kept for players as sound, which it may be after it has left the catalog.
func (h *Handler) HoldsSound(channel, track string) bool {
	e := h.table.find(channel)
	if e == nil {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.track(track)
	return t != nil && !t.video
}

// find returns nil for a channel that is not being served.
func (t *table) find(channel string) *entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.channels[channel]
}

func (e *entry) forget(name string) {
	e.update(func() { e.tracks = slices.DeleteFunc(e.tracks, func(t *track) bool { return t.name == name }) })
}

func (t *table) start(e *entry, name string, deliver func(*media.Group), signal func(contract.Condition, string)) error {
	if t.taps >= maxTracks || t.memory.held.Load() >= t.memory.limit {
		return errFull
	}
	stop, err := t.edge.Tap(e.path, name, budget, deliver, signal)
	if err != nil {
		return err
	}
	t.taps++
	e.taps[name] = &tap{stop: stop, idle: time.AfterFunc(idleAfter, func() { t.expire(e, name) })}
	return nil
}

// expire stops a tap that has not been used for idleAfter, which outlasts any request.
func (t *table) expire(e *entry, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tap := e.taps[name]
	left := idleAfter - time.Since(tap.lastUsed)
	if name == catalog.Track && len(e.taps) > 1 {
		left = max(left, time.Second)
	}
	if left > 0 {
		tap.idle.Reset(left)
		return
	}
	tap.stop()
	e.forget(name)
	t.taps--
	if delete(e.taps, name); len(e.taps) > 0 {
		return
	}
	e.update(func() { e.past, e.recut = nil, nil })
	delete(t.channels, e.path)
}
