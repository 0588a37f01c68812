package source

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	maxCatalog = 256 << 10
	// maxStamp is the highest timestamp that every browser can read.
	maxStamp = 1<<52 - 1
)

// listings is what a source's catalogs have said of its pictures and sound. A track that is
// taken out may flow for a moment more, so it keeps its listing.
type listings struct {
	mu     sync.Mutex
	tracks map[string]listing
	cues   atomic.Bool // the latest lists them
}

type listing struct {
	kind  lineup.Kind
	timed bool        // its container is one whose timestamps are the media's
	read  stampReader // finds them in a payload, on lite-04
}

// stampReader returns the timestamp in a payload, in µs.
type stampReader func(payload []byte) (micros int64, ok bool)

// take takes a frame of the catalog.
func (c *listings) take(frame media.Frame, version lite.Version) {
	_, text, _ := frame.Split()
	if len(text) > maxCatalog {
		return
	}
	parsed, err := catalog.Parse(text)
	if err != nil {
		return
	}
	c.cues.Store(len(parsed.Cues.Renditions) > 0)
	latest := map[string]listing{}
	for kind, section := range map[lineup.Kind]catalog.Section{lineup.Video: parsed.Video, lineup.Audio: parsed.Audio} {
		for name, r := range section.Renditions {
			l := listing{kind: kind, timed: slices.Contains([]string{catalog.Legacy, catalog.CMAF, catalog.LOC}, r.Container.Kind)}
			if version < lite.V05 {
				l.read = readerOf(r)
			}
			latest[name] = l
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, l := range c.tracks {
		if _, still := latest[name]; !still && len(latest) < media.MaxTracks {
			latest[name] = l
		}
	}
	c.tracks = latest
}

func (c *listings) of(track string) (l listing, catalogued bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tracks[track], len(c.tracks) > 0
}

// readerOf returns nil if a rendition's payloads have no timestamps that can be read.
func readerOf(r catalog.Rendition) stampReader {
	if r.Container.Kind == catalog.Legacy {
		return legacyStamp
	}
	track, err := r.MP4()
	if err != nil {
		return nil
	}
	return func(payload []byte) (int64, bool) {
		samples, err := fmp4.ParseFragments(payload, track)
		if err != nil || len(samples) == 0 {
			return 0, false
		}
		return samples[0].PTS().Microseconds(), true
	}
}

func legacyStamp(payload []byte) (int64, bool) {
	n, _, err := quicvarint.Parse(payload)
	return int64(n), err == nil
}

// Content implements contract.Voucher. The URL's word goes first.
func (l *life) Content(track string) contract.Content {
	listed, catalogued := l.listings.of(track)
	said := l.session.Declared.of(track)
	c := contract.Content{Kind: listed.kind, Listed: listed.kind != 0, Catalogued: catalogued, Rests: said.rests, Untimed: said.timestamps == noTime, Library: l.session.library.Load()}
	c.Cues = track == catalog.CueTrack && l.listings.cues.Load()
	if said.events {
		c.Kind = lineup.Events
	}
	c.MediaTime = said.timestamps == mediaTime || said.timestamps == "" && (listed.timed || c.Library)
	return c
}

// stampsOf returns what finds the timestamps of a track on lite-04, whose frames have none, or nil if nothing vouches for its payloads.
func (l *life) stampsOf(track string) stampReader {
	c := l.Content(track)
	if l.session.Version >= lite.V05 || !c.MediaTime || c.Kind == lineup.Events || c.Catalogued && !c.Listed || l.session.Origin.IsState(track) {
		return nil
	}
	if listed, _ := l.listings.of(track); listed.timed {
		return listed.read
	}
	return legacyStamp
}

// chooseStamps takes the start of a group on lite-04, and tells the core if timestamps have another origin from now on. It needs life.gate.
func (p *pull) chooseStamps(ingest contract.Ingest) stampReader {
	read := p.life.stampsOf(p.track)
	if unstamped := read == nil; p.life.session.Version < lite.V05 && unstamped != p.described.Unstamped {
		p.described.Unstamped = unstamped
		ingest.Info(p.track, p.described)
	}
	return read
}

// restamp gives a frame its payload's timestamp, after one with the timestamp last. One that has none keeps that.
func restamp(frame media.Frame, read stampReader, last int64) (_ media.Frame, stamp int64) {
	_, payload, _ := frame.Split()
	stamp, ok := read(payload)
	if !ok || stamp < 0 || stamp > maxStamp {
		stamp = last
	}
	return media.AppendFrame(nil, stamp-last, payload), stamp
}

// cure says how a track gets a clock.
const cure = "add period=2s (its time from one group to the next) to the URL, or timestamps=media if its timestamps are those of capture, " +
	"or events=TRACK if it is captions or the like; or give the channel a period or `timing: guess` in the mesh file"

// Unclocked implements contract.Voucher. It speaks once of each source.
func (l *life) Unclocked(track string, policy lineup.Timing) {
	if !l.toldUnclocked.CompareAndSwap(false, true) {
		return
	}
	s := l.session
	log := s.Log.With("channel", l.channel, "source", s.Name, "track", track)
	switch policy {
	case lineup.Declared:
		l.Refuse(fmt.Errorf("track %q has no clock: %s", track, cure))
	case lineup.Guess:
		go log.Info("guessing the timing of a track that has no clock")
	case lineup.Unstated:
		go log.Warn("guessing the timing of a track that has no clock, which a secured mesh would refuse", "cure", cure)
	}
}
