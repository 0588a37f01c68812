package feed_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// unchanged is a request upstream that leaves its first group alone.
const unchanged = "u: update carry 4611686018427387903+0"

func longer(from media.Seq) wire.Want {
	return wire.Want{Carry: true, From: from, Keep: 20 * time.Second}
}

func TestAGroupThatOutlastedAShortBudgetIsSentAgainForALongOne(t *testing.T) {
	r := newTransit(t)
	r.from("f", subscribe(1, "u", longer(7)))
	r.from("e", subscribe(1, "u", carry(7)))
	r.from("u", r.begin(7, 0), frame(7))
	r.now, r.sent = r.now.Add(5*time.Second), nil
	r.from("e", wire.Update{ID: 1, Want: longer(7)})
	r.expect("e: begin 7+0, e: frame, " + unchanged)
}

// Messages name a group by the low byte of its number.
func TestAGroupFromThePastDoesNotOustAnOpenOne(t *testing.T) {
	r := newTransit(t)
	r.from("f", subscribe(1, "u", longer(1)))
	r.from("u", wire.Progress{ID: 1, Report: wire.Report{State: wire.Live, Life: 9, Info: media.Info{Timing: media.Timing{Period: 2 * time.Second, Steady: true}}}})
	for _, seq := range []media.Seq{256, 384} {
		r.from("u", r.begin(seq, 0), frame(wire.Tag(seq)), wire.End{ID: 1, Tag: wire.Tag(seq), Frames: 1, Born: r.now})
	}
	r.now = r.now.Add(5 * time.Second)
	r.from("e", subscribe(1, "u", carry(1)))
	r.from("u", r.begin(512, 0), frame(0))
	r.sent = nil
	r.from("e", wire.Update{ID: 1, Want: longer(1)})
	r.expect("e: begin 384+0, e: frame, e: end, " + unchanged)
}
