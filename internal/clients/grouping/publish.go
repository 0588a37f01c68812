package grouping

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	// margin is what the catalog tells players to buffer beyond one group.
	margin = time.Second

	// Input that is this far ahead of the clock is a file, read without -re. A live
	// feed may open with a backlog, so less is only a mistake if the input ends there.
	maxLead, maxLeadAtEnd = time.Minute, 10 * time.Second
	// silentGroups is how many groups' time a stream may be absent before the log says so.
	silentGroups = 3

	videoPriority, audioPriority, catalogPriority = 60, 80, 100
)

// CatalogTrack is a source's catalog.
type CatalogTrack struct {
	track *client.Track
	frame []byte // the latest
	seq   uint64
}

// AddCatalog adds the catalog's track to p.
func AddCatalog(p *client.Publisher) (*CatalogTrack, error) {
	t, err := p.AddTrack(client.TrackConfig{Name: catalog.Track, Priority: catalogPriority, State: true})
	return &CatalogTrack{track: t}, err
}

// Set publishes a catalog, unless it is the same as the last.
func (t *CatalogTrack) Set(c *catalog.Catalog) error {
	frame, err := c.Frame()
	if err != nil || bytes.Equal(frame, t.frame) {
		return err
	}
	seq := t.seq
	t.frame, t.seq = frame, seq+1
	return errors.Join(t.track.Begin(seq), t.track.Write(0, frame), t.track.Finish())
}

// Config says where an encoder's output goes.
type Config struct {
	Publisher *client.Publisher
	// Catalog is the Publisher's, if it has one already.
	Catalog *CatalogTrack
	// Group is about how long a group lasts.
	Group time.Duration
	// FrameRate is what is known of the encoder's.
	FrameRate FrameRate
	Log       *slog.Logger
}

// source is one run of Publish.
type source struct {
	Config
	tracks  []*fmp4.Track // as the input's latest header has them
	outputs []*cmafOutput // for each of those
	silence map[uint32]*time.Timer
	cutter  *Cutter
	times   *timeline
	runs    runClock
}

// Publish sends the rest of an encoder's output. It returns nil if the encoder
// finished, or at the first group boundary after ctx is done.
func Publish(ctx context.Context, in *fmp4.Reader, cfg Config) (err error) {
	s := &source{Config: cfg, times: newTimeline(cfg.Publisher, cfg.Group, cfg.Log)}
	s.runs = runClock{run: fmp4.Run{Period: cfg.Group}, times: s.times}
	if s.Catalog == nil {
		if s.Catalog, err = AddCatalog(s.Publisher); err != nil {
			return err
		}
	}
	if err := s.describe(ctx, in.Tracks); err != nil {
		return err
	}
	for _, stream := range in.Omitted {
		s.Log.Warn("leaving out a stream that is neither video nor audio", "stream", stream)
	}
	defer s.reportSilence()()
	s.restartCutter()
	times, start := s.times, time.Now()
	var arrivals []time.Time // of the fragments that times holds
	for {
		samples, stop := in.Next()
		arrivals = append(arrivals, time.Now())
		if !slices.Equal(in.Tracks, s.tracks) {
			if err := s.describe(ctx, in.Tracks); err != nil {
				return err
			}
		}
		for _, sample := range samples {
			s.silence[sample.Track.ID].Reset(s.silenceLimit())
		}
		fragments, moved := times.add(samples)
		if moved {
			s.restartCutter()
		}
		if stop != nil {
			fragments = append(fragments, times.flush()...)
		}
		for _, fragment := range fragments {
			s.observe(fragment, arrivals[0])
			arrivals = arrivals[1:]
			if err := s.cutter.Write(fragment); err != nil {
				return err
			}
		}
		// The tenth allows for an encoder whose clock runs fast, however long it runs.
		lead := time.Duration(s.outputs[0].groups)*s.Group - time.Since(start)/10*11
		switch finished := errors.Is(stop, io.EOF); {
		case lead > maxLead, lead > maxLeadAtEnd && finished:
			return errors.New("the input comes faster than it plays, so viewers miss most of it; give ffmpeg -re before -i")
		case finished && !s.cutter.Started():
			return s.cutter.endedTooSoon()
		case finished:
			return nil
		case stop != nil:
			return stop
		case ctx.Err() != nil && !slices.ContainsFunc(s.outputs, func(o *cmafOutput) bool { return o.open }):
			return nil
		}
	}
}

// observe notes when a fragment came. The first ones are held back for a group or two, and the input may stall meanwhile.
func (s *source) observe(fragment []fmp4.Sample, came time.Time) {
	for _, sample := range fragment {
		s.runs.observe(came, sample.Track.Time(sample.DTS))
		for i, out := range s.outputs {
			if s.tracks[i].ID == sample.Track.ID {
				out.Made(sample.On(out.clock).DTS, came)
			}
		}
	}
}

// describe publishes the catalog of a header's tracks. For the first header it adds the tracks too.
func (s *source) describe(ctx context.Context, tracks []*fmp4.Track) error {
	var list catalog.Catalog
	for i, t := range tracks {
		mp4 := published(t)
		name, err := list.Add(mp4, s.Group+margin)
		if err != nil {
			return err
		}
		if i == len(s.outputs) {
			cfg := client.TrackConfig{Name: name, Timescale: uint64(mp4.Timescale), Priority: audioPriority, Period: s.Group}
			if t.Codec.IsVideo() {
				cfg.Priority = videoPriority
			}
			track, err := s.Publisher.AddTrack(cfg)
			if err != nil {
				return err
			}
			s.outputs = append(s.outputs, &cmafOutput{Track: track, ctx: ctx, name: name, clock: mp4, runs: &s.runs})
		}
		if !slices.Contains(s.tracks, t) {
			r, _ := list.Rendition(name)
			s.Log.Info("publishing a track", "track", name, "format", r.Format(), "codec", r.Codec, "language", r.Language)
		}
	}
	s.tracks = tracks
	return s.Catalog.Set(&list)
}

// restartCutter drops the groups in progress, and has the grid found anew.
func (s *source) restartCutter() {
	s.cutter = New(s.Group, s.Log)
	s.cutter.FrameRate, s.cutter.Partner = s.FrameRate, s.times.partner
	for i, out := range s.outputs {
		out.Abort()
		s.cutter.AddTrack(s.tracks[i], out.name, out)
	}
}

func (s *source) silenceLimit() time.Duration { return silentGroups*s.Group + margin }

// reportSilence logs each time that the input stops bringing a stream, until stop is called.
// That is no reason to exit: the other streams may still be on the air, and this one may return.
func (s *source) reportSilence() (stop func()) {
	s.silence = map[uint32]*time.Timer{}
	for i, out := range s.outputs {
		s.silence[s.tracks[i].ID] = time.AfterFunc(s.silenceLimit(), func() {
			s.Log.Warn("the input has stopped bringing this track", "track", out.name, "for", s.silenceLimit())
		})
	}
	return func() {
		for _, timer := range s.silence {
			timer.Stop()
		}
	}
}
