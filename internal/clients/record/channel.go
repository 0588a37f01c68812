package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/hls"
)

const (
	queueLength = 4096 // groups and cues; their bytes are bounded too
	warnEvery   = 10 * time.Second
)

// A channel is a play.Sink, which reads each group and queues it for its writer.
type channel struct {
	*Recorder
	name    string
	log     *slog.Logger
	counts  counts
	warned  atomic.Int64 // when, in Unix ns
	clock   clock
	runs    runLog
	damaged sync.Map // the names of files that have had a wrong sum
	tracks  map[string]*track
	queue   chan arrival
}

type track struct {
	listed catalog.Rendition
	header *header // of the latest group
}

// A header is a rendition as it is stored.
type header struct {
	text        []byte
	sum, format string
	init        []byte
	mp4         *fmp4.Track
}

// An arrival is a group of media that has no number yet, or a cue.
type arrival struct {
	group
	track  string
	seq    media.Seq
	born   time.Time // by the machine's clock
	stated fmp4.Run
	head   *header // nil for a cue
	data   []byte
}

// Tracks implements play.Sink. A track that leaves the catalog is still wanted, since its last groups may be on their way.
func (c *channel) Tracks(list *catalog.Catalog, _ []string) ([]string, error) {
	for _, name := range slices.Concat(list.Video.Names(), list.Audio.Names()) {
		r, _ := list.Rendition(name)
		_, err := r.MP4()
		switch {
		case name == catalog.Track || name == catalog.CueTrack || len(escape(name)) > longestName:
			err = errors.New("its name is reserved or too long")
		case c.tracks[name] == nil && len(c.tracks) == media.MaxTracks-2:
			err = errors.New("the channel has too many")
		}
		if err != nil {
			c.log.Warn("leaving out a track", "track", name, "why", err)
			continue
		}
		c.tracks[name] = &track{listed: r}
	}
	wanted := slices.Sorted(maps.Keys(c.tracks))
	if _, ok := list.Cues.Renditions[catalog.CueTrack]; ok && len(wanted) > 0 {
		wanted = append(wanted, catalog.CueTrack)
	}
	return wanted, nil
}

// Group implements play.Sink. It never waits.
func (c *channel) Group(name string, g *client.Group) {
	defer g.Release()
	a, err := c.read(name, g)
	if err != nil {
		c.drop(unreadable, name, err)
		return
	}
	if len(c.queue) == cap(c.queue) || !c.waiting.TryAcquire(int64(len(a.data))) {
		c.drop(unsaved, name, errors.New("too much is waiting for the store"))
		return
	}
	c.queue <- a
}

func (c *channel) read(name string, g *client.Group) (a arrival, err error) {
	if len(g.Frames) == 0 {
		return a, errors.New("it is empty")
	}
	a = arrival{track: name, seq: media.Seq(g.Seq), born: c.clock.machine().Add(-g.Age)}
	if name == catalog.CueTrack {
		a.start, a.data = media.TimeOf(g.Frames[0].Timestamp, cmp.Or(g.Timescale, catalog.VideoTimescale)), bytes.Clone(g.Frames[0].Payload)
		return a, nil
	}
	frames := make([][]byte, len(g.Frames))
	for i, f := range g.Frames {
		frames[i] = f.Payload
	}
	if a.stated = fmp4.RunOf(frames[0]); a.stated.Period < media.MinPeriod {
		return a, errors.New("it states no period; only channels from hitless publish and hitless ingest can be recorded")
	}
	if a.head, err = c.tracks[name].describe(frames[0]); err != nil {
		return a, err
	}
	times, err := hls.Measure(frames, a.head.mp4)
	if err != nil {
		return a, err
	}
	a.data = bytes.Join(frames, nil)
	a.group = group{
		start: times.Start, duration: times.Duration, delay: times.Delay,
		size: int64(len(a.data)), header: a.head.sum, sum: sumOf(a.data), slate: g.Source == client.Slate,
	}
	return a, nil
}

// describe returns the header of a group. The group's own comes first, since the catalog's may be older or newer.
func (t *track) describe(firstFrame []byte) (_ *header, err error) {
	r, init := t.listed, fmp4.InitOf(firstFrame)
	if init == nil {
		init = r.Container.Init
	}
	if t.header != nil && bytes.Equal(init, t.header.init) {
		return t.header, nil
	}
	h := &header{init: bytes.Clone(init)}
	if r, err = catalog.Describe(h.init); err != nil {
		return nil, err
	}
	r.Language, r.Role = cmp.Or(r.Language, t.listed.Language), cmp.Or(r.Role, t.listed.Role)
	r.Framerate, r.Captions, r.Subtitles = cmp.Or(r.Framerate, t.listed.Framerate), t.listed.Captions, t.listed.Subtitles
	if h.mp4, err = r.MP4(); err != nil {
		return nil, err
	}
	if h.text, err = json.Marshal(r); err != nil {
		return nil, err
	}
	h.sum, h.format, t.header = sumOf(h.text), r.Format(), h
	return h, nil
}

func (c *channel) drop(reason, track string, why error) {
	c.counts.dropped[reason].Inc()
	c.warn("leaving out a group", "track", track, "why", why)
}

func (c *channel) warn(message string, args ...any) {
	if now, last := time.Now().UnixNano(), c.warned.Load(); now-last >= int64(warnEvery) && c.warned.CompareAndSwap(last, now) {
		c.log.Warn(message, args...)
	}
}
