package elementary

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/hitless/hitless/internal/format/fmp4"
)

var (
	errTooLarge  = fmt.Errorf("a picture has over %d bytes", maxPicture)
	errReordered = errors.New("its decode times keep going back, as when a muxer gives B-frames no DTS; turn B-frames off")
)

// One step back in the decode times is a splice. Another within this many frames is the stream's way.
const stepsApart = 8

// picture is a frame, or one field of it.
type picture struct {
	Stamp
	slice // its first
	data  []byte

	slices, sets int
	sequence     bool // it has a sequence parameter set
	recovery     bool // it says that decoding may begin here
	delayed      bool // it says that decoding which begins here is right only later
	damaged      bool
	marked       bool // by hitless mend
}

// take notes one of the picture's NAL units.
func (p *picture) take(s syntax, kind unitKind, unit []byte) {
	switch kind {
	case sequenceSet, pictureSet:
		p.sequence, p.sets = p.sequence || kind == sequenceSet, p.sets+1
		if p.damaged = p.damaged || p.sets > maxSets; !p.damaged {
			s.learn(unit)
		}
	case prefix:
		if frames, ok := recoveryPoint(unit); ok {
			p.recovery, p.delayed = frames == 0, frames > 0
		}
	case firstSlice, laterSlice:
		if p.slices++; p.slices == 1 {
			var ok bool
			p.slice, ok = s.readSlice(unit)
			p.damaged = p.damaged || !ok || kind == laterSlice
		}
	}
}

// key reports whether decoding can begin at the picture. Broadcast encoders often send no IDR, and some say no more than their parameter sets.
func (p *picture) key() bool {
	return p.entry || p.intra && !p.delayed && (p.recovery || p.sequence)
}

// completes reports whether p is the second field of first.
func (p *picture) completes(first *picture) bool {
	return first.field && p.field && !p.entry && p.bottom != first.bottom && p.number == first.number
}

// timer pairs a stream's fields, and gives its frames their times and their description.
type timer struct {
	Stream
	syntax syntax

	held    *picture // until the next frame's time is known
	lost    bool     // pictures have been, since the last sample
	gapped  bool     // they may have been, after held
	doubted bool

	last      picture // the latest frame that had times, without its data
	stamped   int64   // the latest decode time that the transport gave,
	since     int     // and how many frames have followed; 0 if their times cannot be told
	measured  float64 // ticks a frame, between the last two such times
	keyOffset int64   // by how much the latest keyframe was decoded before it was shown
	duration  int64   // of the latest sample
	wary      int     // frames for which a step back would be a second one

	bare  *fmp4.Track // has only the kind of codec
	sets  fmp4.Parameters
	track *fmp4.Track
	sps   []byte // that was last described,
	shape any    // and what of it matters to the description
}

// step returns the ticks that a frame lasts, by the stream's own word or else by its past. It is 0 if neither tells.
func (t *timer) step() float64 {
	if rate := t.syntax.frameRate(); rate >= 1 && rate <= 240 {
		return Rate / rate
	}
	return t.measured
}

// following returns the decode time of a next frame that the transport does not date.
func (t *timer) following() int64 { return t.stamped + int64(math.Round(float64(t.since)*t.step())) }

// next says that a picture has begun, so that the frame before it can go.
func (t *timer) next(stamp Stamp) {
	switch {
	case t.held == nil || t.held.field: // the new one may be its second field
	case stamp.Valid:
		t.release(stamp.DTS)
	case t.gapped || t.step() == 0:
		t.lose()
	default:
		t.release(t.following())
	}
}

// add takes a whole picture.
func (t *timer) add(p picture) {
	if first := t.held; first != nil && p.completes(first) && !p.damaged && len(first.data)+len(p.data) <= maxPicture {
		first.data, first.field = append(first.data, p.data...), false
		return
	}
	dated := t.date(&p)
	if t.held != nil && dated {
		t.release(p.DTS)
	}
	if !dated || p.damaged {
		t.held, t.lost = nil, true
		return
	}
	t.held = &p
}

// date gives a frame its times if the transport did not, and reports whether it has them.
func (t *timer) date(p *picture) bool {
	switch {
	case p.Valid:
		if t.since > 0 && p.DTS > t.stamped {
			t.measured = float64(p.DTS-t.stamped) / float64(t.since)
		}
		t.stamped, t.since = p.DTS, 0
	case t.since == 0 || t.step() == 0:
		t.since += min(t.since, 1)
		return false
	case p.fresh:
		p.DTS = t.following()
		p.PTS = p.DTS + t.keyOffset
	default:
		p.DTS = t.following()
		if p.PTS = p.DTS + t.last.PTS - t.last.DTS; p.orders > 0 {
			ahead := (p.order-t.last.order+p.orders*3/2)%p.orders - p.orders/2
			p.PTS = t.last.PTS + int64(math.Round(float64(ahead)*t.step()/float64(t.syntax.ordersInFrame())))
		}
	}
	if p.fresh {
		t.keyOffset = p.PTS - p.DTS
	}
	t.since++
	t.last = picture{Stamp: p.Stamp, slice: p.slice}
	return true
}

// gap says that pictures may be missing after those that have been added, or that some are if not whole.
func (t *timer) gap(whole bool) {
	if t.gapped, t.since = true, 0; t.held != nil && t.held.field {
		t.held, whole = nil, false
	}
	if !whole || t.held == nil {
		t.lose()
	}
}

// lose emits the frame that is held as if it lasted as long as the one before, and marks a loss after it.
func (t *timer) lose() {
	if t.held != nil && t.duration > 0 {
		t.emit(t.duration)
	}
	t.held, t.lost, t.gapped = nil, true, false
}

// release emits the frame that is held, now that the next one's decode time is known.
func (t *timer) release(next int64) {
	duration, wary := next-t.held.DTS, t.wary > 0
	if t.wary = max(t.wary-1, 0); duration < 0 {
		t.wary = stepsApart
	}
	switch {
	case duration < 0 && wary:
		t.Warn(errReordered)
		t.held = nil
		t.lose()
	case t.gapped && (duration <= 0 || duration > t.duration*5/4):
		t.lose()
	case duration <= 0 || duration > math.MaxInt32: // the times have leapt
		t.emit(max(t.duration, 1))
	default:
		t.emit(duration)
	}
	t.gapped = false
}

func (t *timer) emit(duration int64) {
	p := t.held
	t.held, t.duration = nil, duration
	s := t.sets.Complete(fmp4.Sample{
		Track: t.bare, DTS: p.DTS, Offset: int32(p.PTS - p.DTS), Duration: uint32(duration), Data: p.data,
		Key: p.key() && !p.field, Lost: t.lost, Break: p.marked || t.doubted,
	})
	if s.Key {
		t.describe(s)
	}
	if s.Track, t.lost, t.doubted = t.track, t.track == nil, false; s.Track != nil {
		t.Emit(s)
	}
}

// describe takes a keyframe that has its parameter sets. Some encoders vary those with each group, so only a change that matters makes a new track.
func (t *timer) describe(key fmp4.Sample) {
	sets := fmp4.SplitUnits(key.Data)
	sps := t.syntax.sequence(sets)
	if sps != nil && bytes.Equal(sps, t.sps) && t.track != nil {
		return
	}
	d, shape, err := t.syntax.describe(sps)
	if err == nil && (shape != t.shape || t.track == nil) {
		d.Timescale, d.Codec = Rate, t.syntax.codec(sets)
		t.track, err = t.Stream.describe(d)
	}
	if t.sps, t.shape = bytes.Clone(sps), shape; err != nil {
		t.track = nil
		t.Warn(errors.Join(errors.New("a keyframe's parameter sets are missing or damaged"), err))
	}
}
