package fanout

import (
	"math"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// converter is a contract.Sink in front of a track. A viewer learns a track's timescale once, so the
// frames of a standby that counts in another must be converted. That copies them, which the core
// must not wait for, so from the first such source on, the calls go by way of a goroutine.
type converter struct {
	next contract.Sink

	// Owned by the core's calls.
	source   media.Info
	told     uint64 // the track's timescale
	settled  bool   // viewers may know it
	deferred bool

	mu      sync.Mutex
	queue   []func()
	running bool

	// Owned by the queue's calls.
	scale  rescaler
	frames []media.Frame // of the open group, converted
}

// do makes a call now, or else after those that wait.
func (c *converter) do(call func()) {
	if !c.deferred {
		call()
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queue = append(c.queue, call); !c.running {
		c.running = true
		go c.drain()
	}
}

func (c *converter) drain() {
	for {
		c.mu.Lock()
		calls := c.queue
		c.queue, c.running = nil, len(calls) > 0
		c.mu.Unlock()
		if len(calls) == 0 {
			return
		}
		for _, call := range calls {
			call()
		}
	}
}

func (c *converter) Info(info media.Info) {
	if c.source = info; !c.settled {
		c.settled, c.told = c.told == 0 && info.Timescale != 0, info.Timescale
	}
	c.deferred = c.deferred || info.Timescale != c.told
	info.Timescale = c.told
	c.do(func() { c.next.Info(info) })
}

func (c *converter) Open(seq media.Seq, born time.Time) {
	scale := newRescaler(c.told, c.source.Timescale)
	c.do(func() {
		c.scale, c.frames = scale, nil
		c.next.Open(seq, born)
	})
}

func (c *converter) Append(f media.Frame) {
	if !c.deferred { // the usual case, with no closure to allocate
		c.next.Append(f)
		return
	}
	c.do(func() {
		if c.scale.ratio == 0 {
			c.next.Append(f)
			return
		}
		c.frames = append(c.frames, c.scale.frame(f))
		c.next.Append(c.frames[len(c.frames)-1])
	})
}

func (c *converter) Cut() { c.do(c.next.Cut) }

func (c *converter) Failover() { c.do(c.next.Failover) }

func (c *converter) Over(at time.Time) {
	if next, ok := c.next.(contract.Concluder); ok {
		c.do(func() { next.Over(at) })
	}
}

func (c *converter) Reached(last media.Seq, known bool) {
	if next, ok := c.next.(contract.Delimiter); ok {
		c.do(func() { next.Reached(last, known) })
	}
}

func (c *converter) From(source string) {
	if next, ok := c.next.(contract.Attributor); ok {
		c.do(func() { next.From(source) })
	}
}

func (c *converter) Rests(rests bool) {
	if next, ok := c.next.(contract.Rester); ok {
		next.Rests(rests)
	}
}

func (c *converter) Revise(r media.Revision) {
	if next, ok := c.next.(contract.Reviser); ok {
		c.do(func() { next.Revise(r) })
	}
}

func (c *converter) Outdated() {
	if next, ok := c.next.(contract.Outdater); ok {
		next.Outdated()
	}
}

func (c *converter) Behind(link string) {
	if next, ok := c.next.(contract.Warnable); ok {
		c.do(func() { next.Behind(link) })
	}
}

func (c *converter) Lapsed(lapsed bool) { c.do(func() { c.next.Lapsed(lapsed) }) }

func (c *converter) Deliver(g *media.Group) {
	c.settled = c.told != 0
	c.do(func() {
		whole := g
		if c.scale.ratio != 0 {
			whole = new(*g)
			whole.Frames, whole.Size, c.frames = c.frames, 0, nil
			for _, f := range whole.Frames {
				whole.Size += len(f)
			}
		}
		c.next.Deliver(whole)
	})
}

func (c *converter) Signal(condition contract.Condition, detail string) {
	if condition == contract.Renumbered { // viewers subscribe anew, and learn the timescale of the next group's source
		c.settled = false
		c.Info(c.source)
	}
	c.do(func() { c.next.Signal(condition, detail) })
}

// rescaler converts one group's timestamps, frame by frame.
type rescaler struct {
	ratio   float64 // the track's timescale over the source's; 0 if they are the same
	in, out int64   // the last timestamp
}

func newRescaler(track, source uint64) rescaler {
	if track == source || source == 0 {
		return rescaler{}
	}
	return rescaler{ratio: float64(track) / float64(source)}
}

func (r *rescaler) frame(f media.Frame) media.Frame {
	const largest = 1 << 59 // so that any difference fits in a varint
	delta, payload, _ := f.Split()
	r.in += delta
	out := int64(min(max(math.Round(float64(r.in)*r.ratio), -largest), largest))
	delta, r.out = out-r.out, out
	return media.AppendFrame(nil, delta, payload)
}

// Rescale returns frames that follow each other in another timescale.
func Rescale(frames []media.Frame, from, to uint64) []media.Frame {
	r := newRescaler(to, from)
	if r.ratio == 0 {
		return frames
	}
	out := make([]media.Frame, len(frames))
	for i, f := range frames {
		out[i] = r.frame(f)
	}
	return out
}
