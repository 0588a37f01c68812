package grouping

import (
	"bytes"
	"errors"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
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
