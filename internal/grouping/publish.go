package grouping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/catalog"
	"github.com/hitless/hitless/internal/fmp4"
)

const (
	// margin is what the catalog tells players to buffer beyond one group.
	margin = time.Second

	// Input that is this far ahead of the clock is a file, read without -re. A live
	// feed may open with a backlog, so less is only a mistake if the input ends there.
	maxLead, maxLeadAtEnd = time.Minute, 10 * time.Second

	videoPriority, audioPriority, catalogPriority = 60, 80, 100
)

// PublishCatalog adds the catalog's track to p, with its one group.
func PublishCatalog(p *client.Publisher, c *catalog.Catalog) error {
	frame, err := c.Frame()
	if err != nil {
		return err
	}
	t, err := p.AddTrack(client.TrackConfig{Name: catalog.Track, Priority: catalogPriority, State: true})
	if err != nil {
		return err
	}
	return errors.Join(t.Begin(0), t.Write(0, frame), t.Finish())
}

// Publish sends the rest of an encoder's output through p, in groups of about the
// given length. It returns nil if the encoder finished, or at the first group
// boundary after ctx is done.
func Publish(ctx context.Context, p *client.Publisher, in *fmp4.Reader, length time.Duration, log *slog.Logger) error {
	cutter := New(length, log)
	var list catalog.Catalog
	var outputs []*cmafOutput
	for _, t := range in.Tracks {
		out := &cmafOutput{ctx: ctx, mp4: published(t)}
		priority := uint8(audioPriority)
		if t.Codec.IsVideo() {
			priority = videoPriority
		}
		name, err := list.Add(out.mp4, length+margin)
		if err != nil {
			return err
		}
		out.Track, err = p.AddTrack(client.TrackConfig{Name: name, Timescale: uint64(out.mp4.Timescale), Priority: priority})
		if err != nil {
			return err
		}
		cutter.AddTrack(t, name, out)
		outputs = append(outputs, out)
	}
	if err := PublishCatalog(p, &list); err != nil {
		return err
	}
	start := time.Now()
	for {
		samples, err := in.Next()
		if err == nil {
			err = cutter.Write(samples)
		}
		// The tenth allows for an encoder whose clock runs fast, however long it runs.
		lead := time.Duration(outputs[0].groups)*length - time.Since(start)/10*11
		switch {
		case lead > maxLead, lead > maxLeadAtEnd && errors.Is(err, io.EOF):
			return errors.New("the input comes faster than it plays, so viewers miss most of it; give ffmpeg -re before -i")
		case errors.Is(err, io.EOF) && !cutter.Started():
			return fmt.Errorf("the input ended before two keyframes %v apart, so nothing was published; %s", length, cutter.advice())
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		stopped := ctx.Err() != nil
		for _, out := range outputs {
			stopped = stopped && !out.open
		}
		if stopped {
			return nil
		}
	}
}

// published returns an input track as viewers see it, alone in its MP4.
func published(t *fmp4.Track) *fmp4.Track {
	out := &fmp4.Track{ID: 1, Timescale: t.Timescale, Codec: t.Codec}
	if t.Codec.IsVideo() {
		out.Timescale = catalog.VideoTimescale
	}
	return out
}

// cmafOutput sends each sample as a frame that is one MP4 fragment. It begins no
// group once ctx is done.
type cmafOutput struct {
	*client.Track
	ctx      context.Context
	mp4      *fmp4.Track
	open     bool
	fragment uint32
	groups   int // finished
}

func (o *cmafOutput) Begin(seq uint64) error {
	if o.open = o.ctx.Err() == nil; !o.open {
		return nil
	}
	return o.Track.Begin(seq)
}

func (o *cmafOutput) Write(s fmp4.Sample) error {
	if !o.open {
		return nil
	}
	s = s.On(o.mp4).SelfContained()
	o.fragment++
	frame, err := fmp4.Fragment(o.fragment, s)
	if err != nil {
		return err
	}
	return o.Track.Write(s.DTS, frame)
}

func (o *cmafOutput) Finish() error {
	if !o.open {
		return nil
	}
	o.open = false
	o.groups++
	return o.Track.Finish()
}

func (o *cmafOutput) Abort() {
	o.open = false
	o.Track.Abort()
}
