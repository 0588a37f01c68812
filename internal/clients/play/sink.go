package play

import (
	"context"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
)

// A Sink takes a channel's groups, and can gain tracks as it goes.
type Sink interface {
	// Tracks takes each catalog, and returns all the tracks that are wanted from then on.
	// usual lists the first video, the main sound and then every other.
	Tracks(list *catalog.Catalog, usual []string) ([]string, error)
	Group(track string, g *client.Group)
}

type sinkOutput struct{ Sink }

func (sinkOutput) catalog(*catalog.Catalog)           {}
func (sinkOutput) signal(string, client.Signal) error { return nil }

func (s sinkOutput) group(track string, g *client.Group) error {
	s.Group(track, g)
	return nil
}

func (p *Player) feedSink(ctx context.Context, list *catalog.Catalog) error {
	tracks, err := p.Sink.Tracks(list, defaultTracks(list))
	if err != nil || len(tracks) == 0 {
		return err
	}
	return p.start(ctx, sinkOutput{p.Sink}, append(tracks, catalog.Track))
}
