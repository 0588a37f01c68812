package source

import (
	"sync"
	"sync/atomic"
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
	// The catalog is believed once the payloads have kept to their arrivals for trialLasts, within one part in trialDrift.
	trialLasts, trialDrift = time.Second, 50
	// trialJitter is the most that a longer trial may yet show to have been jitter.
	trialJitter = 250 * time.Millisecond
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

func (c *containers) isLegacy(track string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.videos[track].Container.Kind == catalog.Legacy
}

// payloadClock relates the timestamps in a subscription's payloads to the times of arrival. Both are in µs.
type payloadClock struct {
	believed atomic.Bool

	// Guarded by life.gate.
	trying bool
	since  int64 // when the trial began
	zero   int64 // the payloads' timestamp at the session's start
}

// try takes a group's first frame, and reports whether the payloads have now been seen to tell the time.
func (c *payloadClock) try(micros, arrived int64) bool {
	off, lasted := max(micros-c.zero-arrived, arrived+c.zero-micros), arrived-c.since
	if !c.trying || off > trialJitter.Microseconds() {
		c.trying, c.since, c.zero = true, arrived, micros-arrived
		return false
	}
	return lasted >= trialLasts.Microseconds() && off <= lasted/trialDrift
}

// payloadStamp returns the timestamp that a payload begins with, if it is one that a step could carry.
func payloadStamp(payload []byte) (micros int64, ok bool) {
	n, _, err := quicvarint.Parse(payload)
	return int64(n), err == nil && n < 1<<59
}

// chooseStamps takes the first frame of the highest group, and tells the core if timestamps have another origin from now on. It needs life.gate.
func (p *pull) chooseStamps(ingest port.Ingest, payload []byte, arrived int64) {
	c := &p.payloads
	micros, ok := payloadStamp(payload)
	believed := p.life.containers.isLegacy(p.track) && (c.believed.Load() || ok && c.try(micros, arrived))
	if c.believed.Swap(believed) != believed {
		c.trying = false
		info := p.described
		info.Unstamped = !believed
		ingest.Info(p.track, info)
	}
}

// Captured implements port.Capturer.
func (l *life) Captured(track string) bool {
	p := l.pullOf(track)
	return p != nil && p.payloads.believed.Load()
}

// stamper gives the frames of one lite-04 group their timestamps. They come with the steps between their arrivals.
type stamper struct {
	frames  int
	arrived int64 // the latest
	stamp   int64 // and its timestamp
}

// restamp gives a frame its payload's timestamp, if those are believed. One that has none keeps the last. It needs life.gate.
func (p *pull) restamp(ingest port.Ingest, seq media.Seq, g *stamper, frame media.Frame) media.Frame {
	step, payload, _ := frame.Split()
	c, last, highest := &p.payloads, g.stamp, seq+1 == p.next
	if g.frames, g.arrived = g.frames+1, g.arrived+step; g.frames == 1 && highest {
		p.chooseStamps(ingest, payload, g.arrived)
	}
	switch micros, ok := payloadStamp(payload); {
	case !c.believed.Load(), !ok && g.frames == 1:
		g.stamp = g.arrived
	case ok && micros >= c.zero:
		g.stamp = micros - c.zero
	case ok && highest: // they have started over, and browsers can't read a negative one
		c.zero, g.stamp = micros-g.arrived, g.arrived
	}
	if g.stamp-last == step {
		return frame
	}
	return media.AppendFrame(nil, g.stamp-last, payload)
}
