// Package slate loops a file as the slate of any number of channels, with no encoder.
//
// For each channel it follows the catalog as a viewer does, and the timeline as a source does. It publishes that
// catalog again, and for each of its tracks the file's picture or sound, in groups with the channel's numbers and times.
// None of those is made until some viewers have nothing else. See journal/slate.md.
package slate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// writeEvery is how often samples go out. A low-latency player has three times that in hand.
	writeEvery = 100 * time.Millisecond
	// catalogWithin is how long a channel with nothing on the air is given to show a catalog.
	catalogWithin = time.Second
	perWatcher    = 200 // channels; a Watcher takes 256 subscriptions

	videoPriority, audioPriority = 60, 80
)

// errRecount ends a publisher whose tracks cannot go on as they were declared.
var errRecount = errors.New("the channel's numbers or formats have changed")

// Config describes a slate. Every field is required, and so is the Mesh's Logger.
type Config struct {
	client.Mesh
	File     *File
	Channels []string
	// Group is how long one lasts, in a channel that has had no source.
	Group time.Duration
}

// Publish runs until ctx is done. A channel that is refused is logged, and the rest go on. It fails once all have been.
func Publish(ctx context.Context, cfg Config) error {
	var all sync.WaitGroup
	names := make([]string, len(cfg.Channels))
	for i, name := range cfg.Channels {
		names[i] = media.CleanPath(name)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	failures := make([]error, len(names))
	var watcher *client.Watcher
	for i, name := range names {
		if i%perWatcher == 0 {
			var err error
			if watcher, err = client.NewWatcher(client.WatcherConfig{Mesh: cfg.Mesh, NoSpare: true, ListedOnly: true, Unseen: true}); err != nil {
				return err // as it would have for the first
			}
			defer watcher.Close()
		}
		c := &channel{Config: cfg, name: name, log: cfg.Logger.With("channel", name), watcher: watcher, catalogs: make(chan *catalog.Catalog), grid: unixGrid(time.Now(), cfg.Group)}
		all.Go(func() {
			if failures[i] = c.run(ctx); failures[i] != nil && len(names) > 1 {
				c.log.Error("the channel has no slate", "why", failures[i])
			}
		})
	}
	if all.Wait(); ctx.Err() != nil {
		return nil
	}
	return failures[0]
}

// channel is the slate of one channel.
type channel struct {
	Config
	name     string
	log      *slog.Logger
	watcher  *client.Watcher
	catalogs chan *catalog.Catalog // nil says that the channel has none to give

	grid    grid
	catalog *catalog.Catalog
	warned  []string
}

func (c *channel) run(parent context.Context) error {
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	go func() { stop(c.followCatalog(ctx)) }()
	err := errRecount
	for errors.Is(err, errRecount) {
		err = c.publish(ctx)
	}
	if parent.Err() != nil {
		return nil
	}
	return err
}

// followCatalog passes on each of the channel's catalogs. During an outage those may be a slate's, which has repeated the last real one.
func (c *channel) followCatalog(ctx context.Context) error {
	for {
		sub, err := c.watcher.Subscribe(c.name, catalog.Track, client.SubscribeOptions{})
		for renumbered := false; err == nil && !renumbered; {
			var event client.Event
			var next *catalog.Catalog
			switch event, err = sub.Next(ctx); e := event.(type) {
			case *client.Group:
				if len(e.Frames) > 0 {
					next, _ = catalog.Parse(e.Frames[0].Payload) // one that no player can read counts as none
				}
			case client.Signal:
				renumbered = e.Kind == client.Renumbered
			}
			if err == nil {
				select {
				case c.catalogs <- next:
				case <-ctx.Done():
				}
			}
		}
		if errors.Is(err, client.ErrRefused) {
			return fmt.Errorf("%w. A slate reads the channel's catalog, so its token needs --watch as well as --publish", err)
		} else if err != nil {
			return err
		}
	}
}

// publish runs one publisher.
func (c *channel) publish(ctx context.Context) (err error) {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: c.Mesh, Channel: c.name, Slate: true})
	if err != nil {
		return err
	}
	defer p.Abort()
	out := &output{channel: c, p: p, tracks: map[string]*track{}, id: 1 + rand.Uint32N(math.MaxUint32)}
	if out.listing, err = grouping.AddCatalog(p); err != nil {
		return err
	}
	wake := time.NewTimer(writeEvery)
	defer wake.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-p.Done():
			return p.Err()
		case next := <-c.catalogs:
			if out.answered = true; next != nil {
				c.catalog, out.listed = next, false
			}
		case <-wake.C:
			now := time.Now()
			err = out.write(now)
			wake.Reset(c.grid.untilWrite(now))
		}
	}
	closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = p.Close(closing) // a slate that is lost raises no alarm, and ends nothing
	return err
}

// untilWrite returns the time to the next write. One falls on each boundary, so that groups end on time.
func (g grid) untilWrite(now time.Time) time.Duration {
	step := g.period / max(g.period/writeEvery, 1)
	return step - max(g.timestamp(now)-g.at-g.reorder, 0)%step
}

// output is one publisher of a channel's slate.
type output struct {
	*channel
	p       *client.Publisher
	id      uint32 // of its Run
	listing *grouping.CatalogTrack
	tracks  map[string]*track

	heard    time.Time // when a relay first told of the timeline
	answered bool      // the catalog's subscription has
	listed   bool      // tracks are those of the latest catalog
}

// write takes in what the relay has said, and writes what is due.
func (o *output) write(now time.Time) (err error) {
	timeline, heard := o.p.Timeline()
	if !heard {
		return nil
	}
	next := o.grid.following(timeline, now)
	goesOn := len(o.tracks) == 0 || o.grid.leadsTo(next, now)
	if goesOn {
		o.grid = next
	}
	if o.heard.IsZero() {
		o.heard = now
	}
	alone := timeline.Reached == 0 || !timeline.Live && !timeline.Slate // or else a source or an earlier slate has a catalog to give
	if o.catalog == nil && (o.answered || alone && now.Sub(o.heard) > catalogWithin) {
		o.catalog, err = o.File.ownCatalog(o.grid.period)
	}
	if o.catalog != nil && !o.listed && err == nil {
		o.listed, err = true, o.list()
	}
	run := fmp4.Run{ID: o.id, Origin: o.grid.origin, Period: o.grid.period, Shift: ownShift}
	open := false
	for _, t := range o.tracks {
		if err == nil {
			err = t.writeUntil(o.grid, o.grid.timestamp(now), run, goesOn)
		}
		open = open || t.written < len(t.samples)
	}
	if err == nil && !goesOn && !open {
		o.grid = next
		return errRecount
	}
	return err
}

// list publishes the catalog, and gives each of its tracks what the file has for it.
func (o *output) list() error {
	for _, t := range o.tracks {
		t.fill = nil
	}
	for _, kind := range []struct {
		catalog.Section
		priority uint8
		find     func(catalog.Rendition, time.Duration) (material, error)
	}{{o.catalog.Video, videoPriority, o.File.pictureFor}, {o.catalog.Audio, audioPriority, o.File.soundFor}} {
		for _, name := range kind.Names() {
			m, err := kind.find(kind.Renditions[name], o.grid.period)
			if why := fmt.Sprint(name, err); err != nil && !slices.Contains(o.warned, why) {
				o.warned = append(o.warned, why)
				o.log.Warn("the slate does not fit a track", "track", name, "why", err)
			}
			if m.fill == nil {
				continue
			}
			if o.tracks[name] == nil {
				out, err := o.p.AddTrack(client.TrackConfig{Name: name, Timescale: uint64(m.mp4.Timescale), Priority: kind.priority, Period: o.grid.period})
				if err != nil {
					return err
				}
				o.tracks[name] = &track{out: out, scale: m.mp4.Timescale}
			}
			if o.tracks[name].material = m; o.tracks[name].scale != m.mp4.Timescale {
				return errRecount
			}
		}
	}
	for _, t := range o.tracks {
		if t.fill == nil && t.written < len(t.samples) {
			t.out.Abort()
			t.written, t.seq = len(t.samples), t.seq+1
		}
	}
	return o.listing.Set(o.catalog)
}
