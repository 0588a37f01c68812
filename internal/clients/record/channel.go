package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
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
	warnEvery = 10 * time.Second
	// latest is past any true timestamp, and leaves room for sums.
	latest     = 200 * 365 * 24 * time.Hour
	longestCue = 4 << 10
)

// A channel reads each group and queues it for its writer. One that the recorder does not name is only served.
type channel struct {
	*Recorder
	name    string
	log     *slog.Logger
	counts  counts
	warned  atomic.Int64 // when, in Unix ns
	clock   clock
	borne   atomic.Pointer[correction] // see reckon
	health  health
	backlog *backlog
	damaged sync.Map // when each file was last found to be, by its key
	// The writer has its own runs, so that no viewer's reading holds it up.
	runs, listedRuns *runLog

	tracks map[string]*track // of the goroutine that feeds it
}

func (r *Recorder) newChannel(name string, counts counts) *channel {
	return &channel{
		Recorder: r, name: name, log: r.Log.With("channel", name), counts: counts, backlog: newBacklog(r.waiting, name),
		clock: clock{machine: func() time.Time { return time.Now().Round(0) }},
		runs:  newRunLog(r.Store, name), listedRuns: newRunLog(r.Store, name), tracks: map[string]*track{},
	}
}

type track struct {
	listed catalog.Rendition
	header *header // of the latest group
}

// A header is a rendition as it is stored.
type header struct {
	text        []byte
	sum, format string
	label       catalog.Label
	init        []byte
	mp4         *fmp4.Track
}

// An arrival is a group of media that has no number yet, or a cue.
type arrival struct {
	group
	track    string
	seq      media.Seq
	born     time.Time     // by the machine's clock
	came     time.Time     // by the monotonic one
	age      time.Duration // then
	stated   fmp4.Run
	head     *header  // nil for a cue
	ownClock bool     // see fmp4.Seam
	previous struct { // its track's last
		sum  string
		came time.Time
	}
	data []byte
}

// Tracks takes a catalog, and returns the tracks of it that can be recorded.
func (c *channel) Tracks(list *catalog.Catalog) (wanted []string) {
	names := slices.Concat(list.Video.Names(), list.Audio.Names())
	for _, name := range names {
		r, _ := list.Rendition(name)
		_, err := r.MP4()
		switch {
		case name == "" || name == catalog.Track || name == catalog.CueTrack || len(escape(name)) > longestName:
			err = errors.New("its name is reserved or too long")
		case len(wanted) == media.MaxTracks-2:
			err = errors.New("the channel has too many")
		}
		if err != nil {
			c.log.Warn("leaving out a track", "track", name, "why", err)
			continue
		}
		c.tracks[name], wanted = &track{listed: r}, append(wanted, name)
	}
	c.health.list(names)
	if _, ok := list.Cues.Renditions[catalog.CueTrack]; ok && len(wanted) > 0 {
		wanted = append(wanted, catalog.CueTrack)
	}
	return wanted
}

// Group takes one of a track that Tracks has returned. It never waits.
func (c *channel) Group(name string, g *client.Group) {
	defer g.Release()
	a, err := c.read(name, g)
	if err != nil {
		c.drop(unreadable, name, err)
		return
	}
	if c.health.heard(name); !c.backlog.add(&a) {
		c.drop(unsaved, name, errors.New("too much is waiting for the store"))
	}
}

func (c *channel) read(name string, g *client.Group) (a arrival, err error) {
	if len(g.Frames) == 0 {
		return a, errors.New("it is empty")
	}
	a = arrival{track: name, seq: media.Seq(g.Seq), born: c.clock.machine().Add(-g.Age), came: time.Now(), age: g.Age}
	if name == catalog.CueTrack {
		if len(g.Frames[0].Payload) > longestCue {
			return a, errors.New("it is too long for a cue")
		}
		a.start, a.data = media.TimeOf(g.Frames[0].Timestamp, cmp.Or(g.Timescale, catalog.VideoTimescale)), bytes.Clone(g.Frames[0].Payload)
		return a, nil
	}
	frames := make([][]byte, len(g.Frames))
	for i, f := range g.Frames {
		frames[i] = f.Payload
	}
	if a.stated = fmp4.RunOf(frames[0]); a.stated.Period < media.MinPeriod {
		return a, errors.New("it states no period; only channels from hitless publish and hitless ingest can be recorded")
	} else if a.stated.Period > media.MaxBudget {
		return a, fmt.Errorf("it states a period of %v, and the longest is %v", a.stated.Period, media.MaxBudget)
	}
	if a.head, err = c.tracks[name].describe(frames[0]); err != nil {
		return a, err
	}
	times, err := hls.Measure(frames, a.head.mp4)
	if err != nil {
		return a, err
	}
	if times.Start < 0 || times.Start > latest || times.Delay.Abs() > media.MaxBudget || a.seq > media.Seq(latest) {
		return a, errors.New("its timestamps or its number are out of range")
	}
	a.data, a.ownClock = bytes.Join(frames, nil), fmp4.SeamOf(frames[0]).OwnClock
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
	h.sum, h.format, h.label, t.header = sumOf(h.text), r.Format(), r.Label(), h
	return h, nil
}

func (c *channel) drop(reason, track string, why error) {
	c.counts.dropped[reason].Inc()
	c.health.dropped(why)
	c.warn("leaving out a group", "track", track, "why", why)
}

func (c *channel) warn(message string, args ...any) {
	if now, last := time.Now().UnixNano(), c.warned.Load(); now-last >= int64(warnEvery) && c.warned.CompareAndSwap(last, now) {
		c.log.Warn(message, args...)
	}
}
