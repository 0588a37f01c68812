package slate

import (
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// A Handover is a change of a programme's track to the slate, or from it.
type Handover struct {
	From, To string
	Seq      media.Seq     // the first group of the new supplier's
	Since    time.Time     // the last of the old one's
	Hit      time.Duration // how much later than usual it came
}

func (f *Filler) noteSupplier(in *input, seq media.Seq) {
	if f.kind == Programme && f.supplier != nil && f.supplier != in {
		f.handover = Handover{f.supplied, in.name(), seq, f.last.at, max(f.now.Sub(f.last.at)-f.period(), 0)}
	}
	f.supplied = in.name()
}

// TakeHandover returns the one since it was last called, if any.
func (f *Filler) TakeHandover() (h Handover, happened bool) {
	h, f.handover = f.handover, Handover{}
	return h, !h.Since.IsZero()
}

// HadSlate reports whether the sink's last group was the slate's.
func (f *Filler) HadSlate() bool { return f.supplier == &f.slate }
