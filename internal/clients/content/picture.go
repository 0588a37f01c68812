package content

import (
	"math"
	"slices"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Sizes are in bits for each block of 16 by 16 pixels. A picture's change is its size times its quantiser's step,
// which is much the same for one scene at any bitrate. But x264 states the quantiser of a slice's first block, which is far finer where that is flat.
const (
	skippedSlice = 8 // bytes that a slice may take to say that nothing has changed

	stillBits                = 0.15 // a picture with no more repeats the last
	stillChange              = 1.5  // as does one whose quantiser is so fine that it codes its own rounding
	stirringChange           = 5    // a still group has few with more
	livelyChange, livelyBits = 40, 2
	// A group whose quantiser falls this far below its keyframe's may be all refinement.
	deepRefinement = 8
	detailBits     = 40 // a keyframe with as many shows something
	emptyBits      = 8  // a keyframe with no more is one colour

	// Of its keyframe's size, a picture that stirs has over one part in stirringShare, and one that codes a rounding under one in roundingShare.
	stirringShare, roundingShare = 10, 25

	sameKey = 1 // bytes by which the keyframes of one picture may differ
	// A still picture counts as found so at repeatQP if its keyframes repeat. If not, a quantiser a little finer may find noise in it.
	repeatQP, noiseMargin = 18, 3

	keyFiner       = 2 // than other pictures, a keyframe's quantiser is at least so much
	fewestPictures = 4
)

// picture judges video by the sizes and quantisers of its slices.
type picture struct {
	slices  sliceReader
	blocks  float64
	frames  []frame // of the open group
	keyBits float64 // of the last group
	unread  bool    // one of which had no slice that could be read
}

type frame struct {
	bits float64
	qp   int
	aim  int // see slice
	key  bool
}

func (f frame) change() float64 { return f.bits * math.Exp2(float64(f.qp-4)/6) }

// mostChange allows for a first block that is finer than the rest. It is the one by which a picture counts as still.
func (f frame) mostChange() float64 { return frame{bits: f.bits, qp: max(f.qp, f.aim)}.change() }

func (f frame) still() bool { return f.bits <= stillBits || f.mostChange() <= stillChange }

func newPicture(t *fmp4.Track, r sliceReader) *picture {
	return &picture{slices: r, blocks: float64(max(t.Width*t.Height/256, 1))}
}

func (p *picture) add(s fmp4.Sample) {
	if len(p.frames) == 0 {
		s = s.SelfContained()
	}
	var bytes, qps, count, aim int
	for _, unit := range fmp4.SplitUnits(s.Data) {
		if part, ok := p.slices.read(unit); ok {
			bytes, qps, count, aim = bytes+max(part.bytes-skippedSlice, 0), qps+part.qp, count+1, min(part.aim, 51)
		}
	}
	if p.unread = p.unread || count == 0; count > 0 && len(p.frames) < media.MaxGroupFrames {
		p.frames = append(p.frames, frame{float64(8*bytes) / p.blocks, min(max(qps/count, 0), 51), aim, s.Key})
	}
}

func (p *picture) end() (media.Content, uint8) {
	defer func() { p.frames, p.unread = p.frames[:0], false }()
	var still, moving []int // quantisers
	var predicted, stirring, keyQP, finest int
	var keyBits float64
	for i, f := range p.frames {
		if f.key {
			keyQP, finest, keyBits = f.qp, f.qp, max(keyBits, f.bits)
			continue
		}
		// An encoder with bits to spare spends them on a still picture, by coding it more finely than it has yet.
		refines := f.qp < finest
		predicted, finest = predicted+1, min(finest, f.qp)
		// At its finest it codes the same rounding again and again.
		rounds := f.qp <= keyQP-deepRefinement && f.bits <= keyBits/roundingShare || i > 0 && f == p.frames[i-1]
		switch {
		case !refines && keyBits < detailBits && f.bits > max(2*stillBits, keyBits/stirringShare) && f.change() <= stirringChange:
			stirring++ // on a plain ground, whose quantiser is finer than that of what moves
		case f.still(), rounds:
			still = append(still, f.qp)
		case refines:
		case f.change() >= livelyChange && f.bits >= livelyBits:
			moving = append(moving, f.qp)
			stirring++
		case f.mostChange() > stirringChange:
			stirring++
		}
	}
	slices.Sort(still)
	slices.Sort(moving)
	// Noise changes a keyframe even where the other pictures leave it out.
	repeats := math.Abs(keyBits-p.keyBits)*p.blocks <= 8*sameKey
	p.keyBits = keyBits
	switch fifth := predicted / 5; {
	case p.unread || predicted < fewestPictures:
	case len(moving) > fifth && finest >= keyQP-deepRefinement:
		return media.Lively, uint8(moving[len(moving)-1-fifth])
	case len(still) > predicted/2 && stirring <= predicted/10 && keyBits <= emptyBits:
		return media.Empty, uint8(min(still[predicted/4], keyQP+keyFiner)) // as a partner's detail is rated
	case len(still) > predicted/2 && repeats && len(moving) <= predicted/10:
		return media.Still, uint8(min(still[predicted/4], repeatQP))
	case len(still) > predicted/2 && stirring <= predicted/10:
		return media.Still, uint8(still[predicted/4] + noiseMargin)
	case keyBits >= detailBits:
		return media.Detailed, uint8(keyQP + keyFiner)
	}
	return media.Unclear, 0
}
