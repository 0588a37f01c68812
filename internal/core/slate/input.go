package slate

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// input is what one splicer has given.
type input struct {
	*Filler
	described media.Info
	condition contract.Condition
	detail    string
	heard     time.Time // its latest group, or since when one has been awaited
	stirred   time.Time // its latest frame
	any       bool      // it has given one
	gradual   time.Time // the latest that came frame by frame
	waiting   []arrival

	source string // of the open group
	isOpen bool
	seq    media.Seq
	born   time.Time
	opened time.Time
	keeps  bool // its frames, since the other's group may be shown meanwhile
	frames []media.Frame
}

// arrival is a whole group, and when it came.
type arrival struct {
	*media.Group
	at time.Time
}

func (in *input) name() string {
	if in == &in.slate {
		return media.Slate
	}
	return in.source
}

// leavesOut reports whether the input has passed a group over, or has fallen silent. One that sends whole groups shows neither.
func (in *input) leavesOut(seq media.Seq) bool {
	const lately = 4 // periods; a backlog or a failover brings a group or two at once
	return in.now.Sub(in.gradual) < lately*in.period() && (in.isOpen && in.seq > seq || in.now.Sub(in.stirred) >= longestGrace)
}

// isPast reports whether the input has gone on to a later group.
func (in *input) isPast(seq media.Seq) bool {
	return len(in.waiting) > 0 && in.waiting[0].Seq > seq || len(in.waiting) == 0 && in.isOpen && in.seq > seq
}

func (in *input) Append(frame media.Frame) {
	if in.stirred = in.now; in.keeps {
		in.frames = append(in.frames, frame)
	}
	if in.shows(in, in.seq) {
		in.sink.Append(frame)
	}
}

func (in *input) Cut() {
	in.isOpen, in.frames = false, nil
	in.hideGroup(in, in.seq)
}

func (in *input) Deliver(g *media.Group) {
	if in.isOpen && in.now.Sub(in.opened) >= in.period()/2 {
		in.gradual = in.now
	}
	in.isOpen, in.frames, in.any = false, nil, true
	in.take(in, g)
}

// slateInput is the sink of the slates' splicer. The step that follows shows its open group.
type slateInput struct{ *input }

func (in slateInput) Info(info media.Info) { in.described = info }

func (in slateInput) Open(seq media.Seq, born time.Time) {
	in.isOpen, in.keeps, in.seq, in.born = true, true, seq, born
}

func (in slateInput) Signal(c contract.Condition, _ string) {
	if in.condition = c; c == contract.Renumbered {
		in.hideGroup(in.input, in.shownSeq)
		in.waiting = nil
	}
}

func (slateInput) Failover()   {}
func (slateInput) Lapsed(bool) {}

// realInput is the sink of the real sources' splicer. Until the slate has supplied a group, every call goes straight on.
type realInput struct{ *input }

func (in realInput) Info(info media.Info) {
	in.described = info
	in.describe(info)
}

func (in realInput) From(source string) { in.source = source }

func (in realInput) Open(seq media.Seq, born time.Time) {
	in.isOpen, in.seq, in.born, in.opened = true, seq, born, in.now
	shows := in.mayShow(in.input)
	if in.keeps = in.running || !shows; shows {
		in.show(in.input, seq, born, nil)
	}
}

func (in realInput) Signal(c contract.Condition, detail string) {
	if c == contract.Renumbered && in.withholds() && in.supplier != &in.real {
		in.waiting = nil
		return // viewers are told when the slate has followed, or the take ends
	}
	in.cutOff = in.kind != State && (c == contract.CutOff || c == contract.Unavailable && in.cutOff)
	if in.condition == contract.Ended {
		in.heard, in.served = in.now, in.now // a new programme has its turn before the slate
	}
	in.condition, in.detail = c, detail
	if in.tell(); c == contract.Renumbered {
		in.forget()
	} else if c == contract.Ended {
		in.supplier = nil
	}
}

func (in realInput) Failover() { in.sink.Failover() }

func (in realInput) Lapsed(lapsed bool) { in.sink.Lapsed(lapsed) }

func (in realInput) Behind(link string) {
	if sink, ok := in.sink.(contract.Warnable); ok {
		sink.Behind(link)
	}
}

func (in realInput) Over(at time.Time) {
	if sink, ok := in.sink.(contract.Concluder); ok {
		sink.Over(at)
	}
}

func (in realInput) Reached(last media.Seq, known bool) {
	if sink, ok := in.sink.(contract.Delimiter); ok {
		sink.Reached(last, known)
	}
}

func (in realInput) Rests(rests bool) {
	if sink, ok := in.sink.(contract.Rester); ok {
		sink.Rests(rests)
	}
}

func (in realInput) Revise(r media.Revision) {
	if sink, ok := in.sink.(contract.Reviser); ok {
		sink.Revise(r)
	}
}

func (in realInput) Outdated() {
	if sink, ok := in.sink.(contract.Outdater); ok {
		sink.Outdated()
	}
}
