// Package play turns a channel into what hitless watch writes: fragmented MP4, or
// a line for each group.
package play

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/clients/synthetic"
	"github.com/hitless/hitless/internal/format/catalog"
)

// catalogWait is how long a channel whose groups are arriving may take to show
// that it has a catalog.
const catalogWait = time.Second

// Player watches one channel.
type Player struct {
	Watcher *client.Watcher
	Channel string
	Tracks  []string // none: the catalog's first video and its sound, or else "video"
	Budget  time.Duration
	Age     time.Duration // see client.SubscribeOptions
	Lines   bool          // even for an MP4 channel
	Out     io.Writer
	Sink    Sink // if set, it takes the place of Out and Tracks
	Endless bool // it waits for a channel that has ended to start again
	Log     *slog.Logger

	arrivals chan arrival
	subs     map[string]*client.Subscription
	ended    map[string]bool
	held     []arrival       // groups that came before the output was chosen
	output   output          // nil until then
	offered  map[string]bool // the default tracks of the catalogs so far
	hasVideo bool            // one of those is a picture
}

type output interface {
	catalog(*catalog.Catalog)
	group(track string, g *client.Group) error
	signal(track string, s client.Signal) error
}

type arrival struct {
	track string
	sub   *client.Subscription
	at    time.Time
	event client.Event
	err   error
}

// Run plays until the channel ends, which returns nil, or until ctx is done.
func (p *Player) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.arrivals, p.subs, p.ended = make(chan arrival), map[string]*client.Subscription{}, map[string]bool{}
	// A channel without a catalog would take seconds to say so. The likely tracks
	// are asked for meanwhile.
	guess := p.Tracks
	if len(guess) == 0 {
		guess = []string{synthetic.Track}
	}
	first := append([]string{catalog.Track}, guess...)
	if p.Lines && len(p.Tracks) > 0 || slices.Contains(guess, catalog.Track) {
		first, p.output = guess, lines{p.Out}
	}
	err := p.follow(ctx, first)
	var noCatalog <-chan time.Time
	for err == nil && (p.Endless || !p.over()) {
		select {
		case a := <-p.arrivals:
			if a.sub == p.subs[a.track] {
				err = p.handle(ctx, a)
			}
			if noCatalog == nil && len(p.held) > 0 {
				noCatalog = time.After(catalogWait)
			}
		case <-noCatalog:
			switch {
			case p.output != nil:
			case !p.Lines && !slices.ContainsFunc(p.held, isNotMP4):
				p.held, noCatalog = nil, nil // text would ruin the pipe; the catalog must be on its way
			case p.Sink != nil:
				err = errors.New("the channel has no catalog, and is not MP4")
			default:
				err = p.start(ctx, lines{p.Out}, guess)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func isNotMP4(a arrival) bool {
	g, ok := a.event.(*client.Group)
	return !ok || len(g.Frames) == 0 || bytes.Index(g.Frames[0].Payload, []byte("moof")) != 4
}

// over reports whether every track has ended. A catalog that is only there to
// describe them does not count.
func (p *Player) over() bool {
	for track := range p.subs {
		if !p.ended[track] && (track != catalog.Track || len(p.subs) == 1) {
			return false
		}
	}
	return len(p.held) == 0
}

// follow makes tracks the ones that are subscribed to.
func (p *Player) follow(ctx context.Context, tracks []string) error {
	for track, sub := range p.subs {
		if !slices.Contains(tracks, track) {
			sub.Close()
			delete(p.subs, track)
		}
	}
	for _, track := range tracks {
		if p.subs[track] == nil {
			if err := p.subscribe(ctx, track); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Player) subscribe(ctx context.Context, track string) error {
	sub, err := p.Watcher.Subscribe(p.Channel, track, client.SubscribeOptions{Budget: p.Budget, Age: p.Age, Sparse: track == catalog.CueTrack})
	if err != nil {
		return err
	}
	p.subs[track] = sub
	go func() {
		for err := error(nil); err == nil; {
			var event client.Event
			event, err = sub.Next(ctx)
			select {
			case p.arrivals <- arrival{track, sub, time.Now(), event, err}:
			case <-ctx.Done():
			}
		}
	}()
	return nil
}

func (p *Player) handle(ctx context.Context, a arrival) error {
	if errors.Is(a.err, client.ErrRenumbered) {
		return p.subscribe(ctx, a.track)
	}
	switch e := a.event.(type) {
	case client.Signal:
		return p.signal(a.track, e)
	case *client.Group:
		p.ended[a.track] = false
		switch {
		case a.track == catalog.Track && !slices.Contains(p.Tracks, catalog.Track):
			return p.catalog(ctx, e)
		case p.output == nil:
			p.held = append(p.held, a)
			return nil
		}
		// The wait for a slow reader of the output counts too.
		if e.Age += time.Since(a.at); e.Age > p.Budget && a.track != catalog.Track {
			return nil
		}
		return p.output.group(a.track, e)
	}
	return a.err
}

func (p *Player) signal(track string, s client.Signal) error {
	p.ended[track] = s.Kind == client.Ended
	switch {
	case track == catalog.Track && len(p.subs) > 1:
		return nil // the other tracks say it
	case s.Kind == client.TooLong:
		// The relay's words travel on another stream, and may not have come yet.
		return fmt.Errorf("track %q: %q; raise --budget", track, cmp.Or(s.Detail, "groups last too long for the latency budget of "+p.Budget.String()))
	case p.output == nil && p.Lines:
		return lines{p.Out}.signal(track, s)
	}
	if _, printed := p.output.(lines); !printed {
		p.Log.Warn(s.Kind.String(), "track", track, "detail", s.Detail)
	}
	if p.output == nil {
		return nil
	}
	return p.output.signal(track, s)
}

func (p *Player) catalog(ctx context.Context, g *client.Group) error {
	if len(g.Frames) == 0 {
		return nil
	}
	list, err := catalog.Parse(g.Frames[0].Payload)
	if err != nil {
		return err
	}
	if p.Sink != nil {
		return p.feedSink(ctx, list)
	}
	if p.output != nil {
		p.output.catalog(list)
		return p.addLateTracks(ctx, list)
	}
	tracks := p.Tracks
	if len(tracks) == 0 {
		tracks = defaultTracks(list)
	}
	if len(tracks) == 0 {
		return nil // a later catalog may list some
	}
	p.offered, p.hasVideo = map[string]bool{}, len(list.Video.Renditions) > 0
	for _, track := range tracks {
		p.offered[track] = true
	}
	if len(p.Tracks) == 0 {
		tracks = slices.DeleteFunc(tracks, func(track string) bool { return p.leavesOut(list, track) })
	}
	cmaf, missing := !p.Lines, ""
	for _, track := range tracks {
		if r, listed := list.Rendition(track); listed {
			cmaf = cmaf && r.Container.Kind == catalog.CMAF
		} else {
			missing = track
		}
	}
	if !cmaf {
		return p.start(ctx, lines{p.Out}, append(slices.Clone(tracks), catalog.Track))
	}
	if slices.Contains(tracks, catalog.CueTrack) {
		return fmt.Errorf("an MP4 cannot carry the track %q; add --lines, or leave it out", catalog.CueTrack)
	}
	if missing != "" { // an MP4 cannot gain it later
		p.Log.Warn("the catalog lacks a track; waiting for it", "track", missing)
		return nil
	}
	out, err := newMovie(p.Out, list, tracks, p.Log)
	if err != nil {
		return err
	}
	return p.start(ctx, out, append(slices.Clone(tracks), catalog.Track))
}

// leavesOut reports whether a default track is a further sound that is not recorded, and says so. Lines show what a player starts with.
func (p *Player) leavesOut(list *catalog.Catalog, track string) bool {
	r, isSound := list.Audio.Renditions[track]
	if !isSound || track == list.Audio.MainTrack() {
		return false
	}
	_, err := r.MP4()
	if p.Lines || err != nil {
		p.Log.Warn("leaving out a further audio track, which is not going into an MP4; name it with --track to get it", "track", track)
	}
	return p.Lines || err != nil
}

// addLateTracks follows a picture or a sound that the first catalog lacked, or says why it can't.
func (p *Player) addLateTracks(ctx context.Context, list *catalog.Catalog) error {
	if len(p.Tracks) > 0 {
		return nil
	}
	for _, track := range defaultTracks(list) {
		_, isVideo := list.Video.Renditions[track]
		if p.offered[track] || isVideo && p.hasVideo {
			continue
		}
		p.offered[track], p.hasVideo = true, p.hasVideo || isVideo
		if p.leavesOut(list, track) {
			continue
		}
		if _, printed := p.output.(lines); !printed {
			p.Log.Warn("the channel has gained a track, which an MP4 that has begun cannot; start again to get it, or name it with --track to wait for it", "track", track)
		} else if err := p.follow(ctx, append(slices.Collect(maps.Keys(p.subs)), track)); err != nil {
			return err
		}
	}
	return nil
}

// defaultTracks returns the first video, the main sound and then every other. If no source has the main sound just now,
// it is added to the list, so that the picture plays meanwhile.
func defaultTracks(list *catalog.Catalog) []string {
	tracks := list.Video.Names()
	tracks = tracks[:min(len(tracks), 1)]
	main := list.Audio.MainTrack()
	if main == "" {
		return tracks
	}
	others := slices.DeleteFunc(list.Audio.Names(), func(name string) bool { return name == main })
	if _, listed := list.Rendition(main); !listed && len(others) > 0 {
		list.Audio.Renditions[main], _ = list.Audio.StandIn(catalog.Label{Language: list.Audio.Main.Language})
	}
	return slices.Concat(tracks, []string{main}, others)
}

func (p *Player) start(ctx context.Context, out output, tracks []string) error {
	held := p.held
	p.output, p.held = out, nil
	if err := p.follow(ctx, tracks); err != nil {
		return err
	}
	for _, a := range held {
		if a.sub != p.subs[a.track] {
			continue
		}
		ended := p.ended[a.track]
		if err := p.handle(ctx, a); err != nil {
			return err
		}
		p.ended[a.track] = ended
	}
	return nil
}
