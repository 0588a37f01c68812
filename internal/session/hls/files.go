package hls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	playlistType = "application/vnd.apple.mpegurl"
	mp4Type      = "video/mp4"

	// runUp is the number of segments that a new player should find listed. With
	// fewer it starts so near the edge that it stalls on its next reload.
	runUp = 3
	// runUpWait bounds the wait for them, on a channel that nobody was watching.
	runUpWait = 7 * time.Second
	// catchUpWait bounds the wait for a window to reach the live edge.
	catchUpWait = time.Second
)

func (h *Handler) open(ctx context.Context, n name, from *bookmark, l links, a attempt) (file, error) {
	e, err := h.table.channel(ctx, n, from, a)
	if err != nil {
		return file{}, err
	}
	var c *catalog.Catalog
	e.read(ctx, func() bool { return e.catalog != nil || e.stopped() }, func() {
		if c = e.catalog; c == nil {
			err = e.why()
		} else if (n.kind == indexFile || n.kind == listSuffix) && h.table.edge.CutOff() && e.endedLongAgo(time.Now()) {
			err = errMayBeBack
		}
	})
	switch {
	case err != nil:
		return file{}, err
	case len(c.Video.Renditions)+len(c.Audio.Renditions) > media.MaxTracks:
		return file{}, refusal{http.StatusNotImplemented, fmt.Sprintf("the catalog has over %d tracks", media.MaxTracks)}
	case n.kind == indexFile:
		return h.index(ctx, e, c, l)
	}
	t, err := h.table.track(e, n.track)
	if err != nil {
		return file{}, err
	}
	switch n.kind {
	case initSuffix:
		return t.initFile(ctx, n)
	case listSuffix:
		h.watchStandIns(e, c, t)
		return t.listFile(ctx, from, l)
	default:
		return t.segmentFile(ctx, n)
	}
}

// watchStandIns watches the channel's pictures while a track is missing, since they may have to stand in for it.
func (h *Handler) watchStandIns(e *entry, c *catalog.Catalog, t *track) {
	e.mu.Lock()
	wanting := t.wanting(time.Now())
	e.mu.Unlock()
	if wanting {
		for name := range c.Video.Renditions {
			_, _ = h.table.track(e, name) // without it, the track lists gaps
		}
	}
}

// read is the channel's, for a track that keeps pace meanwhile. It does not wait for one that has stopped.
func (t *track) read(ctx context.Context, ready func() bool, use func()) {
	t.channel.read(ctx, func() bool {
		t.keepPace(time.Now())
		return ready() || t.stopped()
	}, use)
}

// index lists the renditions that have segments. One that doesn't harms no other.
func (h *Handler) index(ctx context.Context, e *entry, c *catalog.Catalog, l links) (f file, err error) {
	var failure error = refusal{http.StatusNotImplemented, "the channel's catalog has no video or audio"}
	// All tracks start before the wait for any.
	var tracks []*track
	for _, name := range slices.Concat(c.Video.Names(), c.Audio.Names()) {
		if t, err := h.table.track(e, name); err != nil {
			failure = err
		} else {
			tracks = append(tracks, t)
		}
	}
	for _, t := range tracks {
		ctx, cancel := context.WithDeadline(ctx, t.since.Add(runUpWait))
		defer cancel()
		t.read(ctx, func() bool { return len(t.segments) >= runUp }, func() {})
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	// Sound that the present source lacks stays on offer, so that a new player has it when it returns.
	for _, t := range e.tracks {
		if !t.video && !slices.Contains(tracks, t) {
			tracks = append(tracks, t)
		}
	}
	anyPicture := slices.ContainsFunc(tracks, func(t *track) bool { return t.video && t.playable() > 0 })
	// Long groups take longer to come than one request may wait. The player's next one waits for the rest.
	starting := !slices.ContainsFunc(tracks, func(t *track) bool { return !t.empty() })
	var video, audio []rendition
	for _, t := range tracks {
		switch {
		case t.empty() && (!starting || t.stopped()):
			failure = t.why()
		case anyPicture && t.playable() == 0: // it would stop a player that chose it
		case t.video:
			video = append(video, t.rendition())
		default:
			audio = append(audio, t.rendition())
		}
	}
	if len(video)+len(audio) == 0 {
		return file{}, failure
	}
	l.bookmark = e.bookmark(time.Now())
	return file{contentType: playlistType, parts: [][]byte{indexPlaylist(video, audio, l)}, lifetime: time.Second}, nil
}

func (t *track) rendition() rendition {
	h := t.header // only the catalog has the declared bitrate
	if t.last != nil && t.last.header.id != h.id {
		h = t.last.header
	}
	r := rendition{Rendition: h.Rendition, track: t.name}
	r.Framerate = cmp.Or(r.Framerate, t.meter.framerate)
	r.peak, r.average = t.meter.rates(h)
	return r
}

func (t *track) listFile(ctx context.Context, from *bookmark, l links) (f file, err error) {
	// A relay that was cold gets the recent past in a burst. Listing half of it
	// would show a player from another relay a playlist that has gone backwards.
	cold := false
	t.read(ctx, func() bool { return !t.empty() }, func() { cold = time.Since(t.filled) < catchUpWait })
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	t.read(ctx, func() bool { return !cold || t.live(time.Now()) }, func() {
		if t.empty() {
			err = t.why()
			return
		}
		by := t.channel.leapFor(from, t.target)
		playlist := mediaPlaylist(&t.window, t.name, t.channel.ended(), by, l)
		f = file{contentType: playlistType, parts: [][]byte{playlist}, lifetime: t.target / 2, private: by.numbers > 0}
	})
	return f, err
}

// initFile returns the initialization segment with an id or, without one, the latest.
func (t *track) initFile(ctx context.Context, n name) (f file, err error) {
	// Another relay may have listed one that is still on its way to this one, in any group that had ended by now.
	asked := time.Now()
	caughtUp := func() bool { return !t.empty() && !t.newest().gap() && t.newest().finished().After(asked) }
	t.read(ctx, func() bool { return n.header == "" || t.find(n.matches) != nil || caughtUp() }, func() {
		h, lifetime, substitute := t.header, time.Second, false
		switch s := t.find(n.matches); {
		case n.header == "":
		case s != nil:
			h, lifetime = s.header, t.lifetime()
		case t.empty() || !t.video || !t.newest().header.sharesTimescale(n.header):
			err = refusal{http.StatusNotFound, "this relay has no such initialization segment"}
			return
		case t.condition == port.Ended || caughtUp() || !t.stopped() && !t.newest().gap() && t.live(time.Now()): // a long group outlasts the wait
			// That relay plays the other source of a pair. Keyframes carry their parameters, so either's will do.
			h, substitute = t.newest().header, true
		default:
			err = errors.New("this relay is behind, and may not have had that initialization segment yet")
			return
		}
		f = file{contentType: mp4Type, parts: [][]byte{h.Container.Init}, etag: etag(h.Container.Init), lifetime: lifetime, substitute: substitute}
	})
	return f, err
}

// lifetime is how long caches may keep media. It ends before the relay forgets an idle
// channel, after which a source that has started again may use the number again.
func (t *track) lifetime() time.Duration {
	return min(time.Duration(t.kept())*t.period, idleAfter-patience)
}

func (t *track) segmentFile(ctx context.Context, n name) (f file, err error) {
	// Another relay may have listed a segment that is still on its way to this one.
	decided := func() bool {
		if t.empty() {
			return false
		}
		edge := t.newest().number
		return n.number <= edge || n.number > edge+t.length() && t.live(time.Now())
	}
	var found *segment
	t.read(ctx, decided, func() {
		found = t.find(n.matches)
		switch {
		case found != nil:
			f = file{contentType: mp4Type, parts: found.parts, lifetime: t.lifetime()}
		case t.empty():
			err = t.why()
		default:
			err = refusal{http.StatusNotFound, "this relay has no such segment"}
		}
	})
	if found != nil {
		f.etag = found.etag() // hashed outside the lock
		f.later = uint64(n.hours) * 3600 * uint64(found.header.mp4.Timescale)
	}
	return f, err
}

// why explains that a track has nothing to serve.
func (s *status) why() error {
	switch {
	case s.invalid != nil:
		return refusal{http.StatusNotImplemented, "the channel cannot be served as HLS: " + s.invalid.Error()}
	case s.condition == port.Ended:
		return refusal{http.StatusNotFound, "the channel has ended"}
	case s.condition == port.TooLong:
		return refusal{http.StatusNotImplemented, s.detail}
	default:
		return errors.New("the channel is unavailable: " + cmp.Or(s.detail, "no group has come"))
	}
}
