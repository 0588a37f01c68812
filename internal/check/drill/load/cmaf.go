package load

import (
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// publishCatalog describes the tracks that a source has, as hitless publish does.
func publishCatalog(p *client.Publisher, c *plan.Channel, tracks []string) error {
	var list catalog.Catalog
	for _, name := range tracks {
		if err := list.Put(name, probe.Header(c, name), c.Group, nil, nil); err != nil {
			return err
		}
	}
	track, err := grouping.AddCatalog(p)
	if err != nil {
		return err
	}
	return track.Set(&list)
}

// inCMAF returns a frame as a fragment. A group's first states the source's run, unless that declares nothing.
func (m *Mesh) inCMAF(s *plan.Source, label probe.Label, frame int, timestamp time.Duration, payload []byte) []byte {
	c, group := s.Channel, int(label.Group)
	end := timestamp + s.Nominal(group, frame+1) - s.Nominal(group, frame)
	fragment, _ := fmp4.Fragment(label.Seq, fmp4.Sample{ // it fails only at 2 GB
		Track: probe.Header(c, c.Tracks[label.Track]), DTS: timestamp.Microseconds(), Duration: uint32(end.Microseconds() - timestamp.Microseconds()),
		Key: frame == 0, Data: payload,
	})
	if frame > 0 || s.Guessed {
		return fragment
	}
	origin := m.Clock.Start().Add(s.Nominal(group, 0) - s.Skew - timestamp)
	return fmp4.WithRun(fragment, fmp4.Run{ID: (label.Seq-label.Group)<<1 | 1, Origin: origin, Period: c.Group})
}
