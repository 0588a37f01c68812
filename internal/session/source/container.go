package source

import (
	"strings"
	"sync"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Frames have no timestamps on lite-04, but the catalog may say that each payload begins with one. Only
// those tell a still picture from a source that has fallen behind. Sound is left to its arrivals, which show a mute.

const (
	maxCatalog = 256 << 10
	// catalogWait is how long a first group of video waits for a catalog that it may have overtaken.
	catalogWait = 50 * time.Millisecond
)

// containers is what a lite-04 source's latest catalog says of its video.
type containers struct {
	mu     sync.Mutex
	videos map[string]catalog.Rendition
}

// read takes a frame of the catalog.
func (c *containers) read(frame media.Frame) {
	_, text, _ := frame.Split()
	if len(text) > maxCatalog {
		return
	}
	if parsed, err := catalog.Parse(text); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.videos = parsed.Video.Renditions
	}
}

func (c *containers) of(track string) (kind string, listed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, listed := c.videos[track]
	return r.Container.Kind, listed
}

// chooseStamps decides, before a lite-04 subscription's first group, whether its payloads have timestamps.
func (p *pull) chooseStamps() {
	l := p.life
	kind, listed := l.containers.of(p.track)
	if !listed && strings.HasPrefix(p.track, "video") && l.pullOf(catalog.Track) != nil {
		time.Sleep(catalogWait)
		kind, _ = l.containers.of(p.track)
	}
	if kind != catalog.Legacy {
		return
	}
	p.inPayload.Store(true)
	l.tell(func(ingest port.Ingest) {
		if info := p.described; !p.over {
			info.Unstamped = false
			ingest.Info(p.track, info)
		}
	})
}

// Captured implements port.Capturer.
func (l *life) Captured(track string) bool {
	p := l.pullOf(track)
	return p != nil && p.inPayload.Load()
}

// restamp gives a frame the timestamp that its payload begins with. One that has none keeps the last.
// They count from the arrival of the subscription's first, so that they are in step with the sound's.
func (p *pull) restamp(frame media.Frame, last int64) (_ media.Frame, stamp int64) {
	_, payload, _ := frame.Split()
	stamp = last
	if micros, _, err := quicvarint.Parse(payload); err == nil && micros < 1<<59 { // no step could carry more
		p.zeroed.Do(func() { p.zero = int64(micros) - time.Since(p.life.session.started).Microseconds() })
		stamp = int64(micros) - p.zero
	}
	return media.AppendFrame(nil, stamp-last, payload), stamp
}
