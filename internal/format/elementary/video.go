package elementary

import (
	"bytes"
	"encoding/binary"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	lengthSize = 4 // before each NAL unit of a sample
	// headSize is how much of a NAL unit shows whether it begins a picture.
	headSize = 3
	// maxPicture leaves room in a frame for its boxes and parameter sets.
	maxPicture = media.MaxFrame - 64<<10
	// maxSet is many times a real parameter set. Some hundreds of them may be remembered.
	maxSet = 2 << 10
	// maxSets bounds the work that one picture's parameter sets can make.
	maxSets = 80
	// keptBuffer is the most that stays allocated for the sake of one large picture.
	keptBuffer = 1 << 20
)

// Video finds the pictures of H.264 or H.265. Each is emitted as the next begins, which shows its end and its duration.
// It takes either the bytes of Annex B, by Start and Data, or whole access units, by Write.
type Video struct {
	syntax syntax
	timer  timer

	// The picture that is coming: its NAL units, each after its length. The last may be unfinished.
	data      []byte
	picture   picture
	opened    bool
	predicted bool // by the head of its latest unit

	unit    int      // where the unfinished unit's length goes in data, or -1
	kind    unitKind // of that unit, once its head is in
	zeros   int      // at the end of the bytes so far
	origin  place    // where it began
	packet  place    // where the stream is now
	waiting [][]byte // parameter sets that came by themselves

	// split is set once a packet has begun within a picture. The end of one then shows no picture's end.
	split bool
}

// place is a place in one of the transport's packets.
type place struct {
	stamp  Stamp // until a picture has taken it
	offset int
	// due is set until the packet has begun a picture at its start.
	due bool
}

// leads reports whether only a start code precedes the place in its packet.
func (p place) leads() bool { return p.offset <= 5 }

// NewVideo returns a Video for a stream of H264 or H265.
func NewVideo(s Stream) *Video {
	v := &Video{syntax: &avc{}, unit: -1}
	if s.Codec == H265 {
		v.syntax = &hevc{}
	}
	v.timer = timer{Stream: s, syntax: v.syntax, lost: true, bare: &fmp4.Track{Timescale: Rate, Codec: v.syntax.codec(nil)}}
	return v
}

// Start begins one of the transport's packets.
func (v *Video) Start(stamp Stamp) {
	v.split = v.split || v.packet.due
	v.packet = place{stamp: stamp, due: v.opened}
}

// Data takes the next bytes.
func (v *Video) Data(b []byte) {
	for {
		i := bytes.IndexByte(b, 1)
		if i < 0 {
			v.add(b)
			return
		}
		if v.add(b[:i]); v.zeros < 2 {
			v.add(b[i : i+1])
		} else {
			v.endUnit()
			v.beginUnit()
		}
		b = b[i+1:]
	}
}

// Write takes the NAL units of one access unit. Parameter sets that come with no picture apply from the next keyframe.
func (v *Video) Write(stamp Stamp, units [][]byte) {
	pictured, key := false, false
	for _, unit := range units {
		kind := v.syntax.classify(head(unit))
		pictured, key = pictured || kind == firstSlice || kind == laterSlice, key || kind == firstSlice && v.syntax.intra(unit)
	}
	if !pictured {
		v.keepSets(units)
		return
	}
	if key {
		units, v.waiting = append(v.waiting, units...), nil
	}
	v.packet = place{stamp: stamp}
	for _, unit := range units {
		v.beginUnit()
		v.add(unit)
		v.endUnit()
	}
}

// keepSets keeps the latest few parameter sets.
func (v *Video) keepSets(units [][]byte) {
	const most = 16
	for _, unit := range units {
		if kind := v.syntax.classify(head(unit)); (kind == sequenceSet || kind == pictureSet) && len(unit) <= maxSet {
			v.waiting = append(v.waiting[max(0, len(v.waiting)-most):], bytes.Clone(unit))
		}
	}
}

// Gap says that bytes may be missing here, or that there are no more. If whole, those before it ended one of the
// transport's packets or access units. Nothing then counts as lost if the next picture comes on time, as at a splice.
func (v *Video) Gap(whole bool) {
	if whole = whole && !v.split; whole {
		v.endUnit()
		v.closePicture(len(v.data))
	}
	v.timer.gap(whole)
	v.clear()
}

func (v *Video) clear() {
	v.data, v.picture, v.opened, v.unit, v.kind, v.zeros, v.packet = v.data[:0], picture{}, false, -1, unread, 0, place{}
}

// Lose says that a picture was skipped after the last Write.
func (v *Video) Lose() {
	v.Gap(true)
	v.End()
}

// Flush emits the picture that is coming, as long as the one before, with no wait for the next. The caller knows that
// the bytes so far end one of the transport's packets or access units. It does nothing if those have not been whole frames.
func (v *Video) Flush() {
	if v.split || v.packet.due || v.timer.held != nil || v.timer.duration == 0 {
		return
	}
	v.endUnit()
	v.closePicture(len(v.data))
	if v.clear(); v.timer.held != nil && !v.timer.held.field {
		v.timer.emit(v.timer.duration)
	}
}

// End follows a Gap, and emits the last picture without waiting to see how long it lasts.
func (v *Video) End() { v.timer.lose() }

// GoesOn reports whether the picture after the last one emitted has begun, and is no keyframe.
func (v *Video) GoesOn() bool { return v.opened && v.predicted && v.timer.held == nil && !v.timer.lost }

// Doubt says that the transport has lost something lately, if only of other streams.
func (v *Video) Doubt() { v.timer.doubted = true }

func head(unit []byte) (h [headSize]byte) {
	copy(h[:], unit)
	return h
}

func (v *Video) beginUnit() {
	v.unit, v.kind, v.zeros, v.origin = len(v.data), unread, 0, v.packet
	v.data = append(v.data, 0, 0, 0, 0)
	v.packet.offset += headSize
}

// add takes bytes that hold no start code's end.
func (v *Video) add(b []byte) {
	n := len(b)
	for n > 0 && b[n-1] == 0 {
		n--
	}
	if n > 0 {
		v.zeros = 0
	}
	v.zeros += len(b) - n
	if v.packet.offset += len(b); v.unit < 0 || v.kind == padding {
		return
	}
	if len(v.data)+len(b) > maxPicture {
		v.timer.Warn(errTooLarge)
		v.Gap(false)
		return
	}
	if v.data = append(v.data, b...); v.kind == unread && len(v.data)-v.unit >= lengthSize+headSize {
		v.readHead()
	}
}

// readHead learns what the unfinished unit is, and whether it begins a picture.
func (v *Video) readHead() {
	start := head(v.data[v.unit+lengthSize:])
	v.kind = v.syntax.classify(start)
	v.predicted = v.kind == firstSlice && !v.syntax.intra(start[:]) || v.kind == laterSlice && v.predicted
	fresh := v.origin.leads() && v.origin.stamp.Valid
	begins := v.kind == delimiter || v.kind == sequenceSet || v.kind == prefix || v.kind == firstSlice || v.kind == pictureSet && fresh
	switch {
	case begins && (v.picture.slices > 0 || !v.opened):
		v.closePicture(v.unit)
		v.data, v.unit = append(v.data[:0], v.data[v.unit:]...), 0
		if cap(v.data) > keptBuffer {
			v.data = bytes.Clone(v.data)
		}
		v.picture, v.opened = picture{Stamp: v.origin.stamp}, true
		v.timer.next(v.picture.Stamp)
	case begins && fresh && !v.picture.Valid: // its delimiter ended the packet before
		v.picture.Stamp = v.origin.stamp
	default:
		return
	}
	if v.packet.stamp == v.origin.stamp {
		v.packet.stamp, v.packet.due = Stamp{}, v.packet.due && !v.origin.leads()
	}
}

func (v *Video) endUnit() {
	if v.unit >= 0 && v.kind == unread && len(v.data) > v.unit+lengthSize {
		v.readHead()
	}
	if v.unit < 0 {
		return
	}
	at, unit := v.unit, bytes.TrimRight(v.data[v.unit+lengthSize:], "\x00")
	v.unit = -1
	switch {
	case string(unit) == fmp4.BreakUnit:
		v.picture.marked = true
	case len(unit) == 0, v.kind == delimiter, v.kind == padding, !v.opened:
	case v.kind == damaged, (v.kind == sequenceSet || v.kind == pictureSet) && len(unit) > maxSet:
		v.picture.damaged = true
	default:
		if v.kind == sequenceSet && v.picture.sets < 2 { // which bounds the work
			unit = v.syntax.mend(unit)
			v.data = append(v.data[:at+lengthSize], unit...)
		}
		v.picture.take(v.syntax, v.kind, unit)
		binary.BigEndian.PutUint32(v.data[at:], uint32(len(unit)))
		at += lengthSize + len(unit)
	}
	v.data = v.data[:at]
}

// closePicture hands on the picture that ends at some place in data.
func (v *Video) closePicture(end int) {
	if p := v.picture; p.slices > 0 {
		p.data = bytes.Clone(v.data[:end])
		v.timer.add(p)
	}
}
