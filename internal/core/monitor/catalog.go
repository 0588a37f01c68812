package monitor

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Catalogs are parsed under the shard's lock, at up to 0.2 µs a byte. So all the sources of a table share an allowance.
const (
	maxCatalog   = 256 << 10 // a rendition takes about 2 KiB
	parsedPerSec = 1 << 20
	// A catalog that has to wait is passed by smaller ones that come up to this much later, for each byte that it has.
	patience = time.Second / (4 << 10)
)

// readInTurn parses a source's new catalog, or else leaves it to wait.
func (t *Table) readInTurn(now time.Time, s *source) {
	if s.latest == nil || !s.turn.IsZero() || len(t.unread) == 0 && t.read(now, s) {
		return
	}
	s.turn = now.Add(time.Duration(len(s.latest)) * patience)
	i, _ := slices.BinarySearchFunc(t.unread, s.turn, func(other *source, turn time.Time) int { return other.turn.Compare(turn) })
	t.unread = slices.Insert(t.unread, i, s)
}

// readWaiting parses the catalogs whose turn has come.
func (t *Table) readWaiting(now time.Time) {
	for len(t.unread) > 0 && t.read(now, t.unread[0]) {
		s := t.unread[0]
		t.unread[0], t.unread, s.turn = nil, t.unread[1:], time.Time{}
		t.urgent = append(t.urgent, s)
	}
}

// Parse returns the catalog in a frame, or nil if there is none. It reports false if the allowance is spent.
func (t *Table) Parse(now time.Time, frame media.Frame) (c *catalog.Catalog, read bool) {
	_, payload, ok := frame.Split()
	if !ok || len(payload) > maxCatalog {
		return nil, true
	}
	if !t.allowance.AllowN(now, len(payload)) {
		return nil, false
	}
	c, err := catalog.Parse(payload)
	if err != nil {
		return nil, true
	}
	return c, true
}

// read parses a source's latest catalog, unless the allowance is spent.
func (t *Table) read(now time.Time, s *source) bool {
	c, read := t.Parse(now, s.latest)
	if read {
		s.latest = nil
	}
	if c != nil {
		s.formats, s.spoken, s.videos = c.Formats(), relabel(now, c, s.spoken), c.Video.Names()
		s.cmaf, s.hasCues = inCMAF(c), len(c.Cues.Renditions) > 0
		if err := s.check(c); err != nil && now.Before(s.admitted) {
			t.cfg.Refuse(s.channel, s.name, err)
		}
	}
	return read
}

// inCMAF returns the tracks that can be served as HLS.
func inCMAF(c *catalog.Catalog) []string {
	return slices.DeleteFunc(append(c.Video.Names(), c.Audio.Names()...), func(name string) bool {
		r, _ := c.Rendition(name)
		return r.Container.Kind != catalog.CMAF
	})
}

// spoken is a sound track's language and role as the catalog spells them, and since when.
type spoken struct {
	language, role string
	since          time.Time
}

// relabel returns those of the sound tracks that have either.
func relabel(now time.Time, c *catalog.Catalog, old map[string]spoken) map[string]spoken {
	tracks := map[string]spoken{}
	for name, r := range c.Audio.Renditions {
		if was := old[name]; was.language != r.Language || was.role != r.Role {
			tracks[name] = spoken{r.Language, r.Role, now}
		} else if !was.since.IsZero() {
			tracks[name] = was
		}
	}
	return tracks
}
