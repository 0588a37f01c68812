package viewer

import (
	"math"

	"github.com/hitless/hitless/internal/media"
)

// rescaler converts one group's timestamps, frame by frame. A viewer learns a
// track's timescale once, so a standby that counts in another must be converted.
type rescaler struct {
	ratio   float64 // the track's timescale over the source's; 0 if they are the same
	in, out int64   // the last timestamp
}

func newRescaler(track, source media.Info) rescaler {
	if track.Timescale == source.Timescale || source.Timescale == 0 {
		return rescaler{}
	}
	return rescaler{ratio: float64(track.Timescale) / float64(source.Timescale)}
}

func (r *rescaler) frame(f media.Frame) media.Frame {
	if r.ratio == 0 {
		return f
	}
	const largest = 1 << 59 // so that any difference fits in a varint
	delta, payload, _ := f.Split()
	r.in += delta
	out := int64(min(max(math.Round(float64(r.in)*r.ratio), -largest), largest))
	delta, r.out = out-r.out, out
	return media.AppendFrame(nil, delta, payload)
}

func (r *rescaler) group(g *media.Group) *media.Group {
	if r.ratio == 0 {
		return g
	}
	converted := &media.Group{Seq: g.Seq, Born: g.Born, Doubt: g.Doubt, Source: g.Source}
	for _, f := range g.Frames {
		f = r.frame(f)
		converted.Frames, converted.Size = append(converted.Frames, f), converted.Size+len(f)
	}
	return converted
}
