package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// After a pause, a source sends its groups side by side.
func TestALongBudgetGetsABacklogWhoseGroupsEndOutOfOrder(t *testing.T) {
	const period, frames = 2 * time.Second, 50
	m := pair(t)
	e := m.encode("in1", "news", "main", 0, map[string]*encoded{"video": {declared: true}})
	s := m.view("video", 30*time.Second)
	m.run(40*time.Second - m.clock() - 10*time.Millisecond)
	e.gone = true
	send := func(seq media.Seq, from, to int) {
		at := time.Duration(seq-1000) * period
		for i := from; i < to; i++ {
			delta := int64(3600)
			if i == 0 {
				delta = int64(at.Seconds() * 90000)
				e.Begin(m.now, "video", seq)
				e.Born("video", seq, m.start.Add(at))
			}
			e.Frame(m.now, "video", seq, media.AppendFrame(nil, delta, []byte("x")))
		}
		if to == frames {
			e.End(m.now, "video", seq)
		}
		m.run(30 * time.Millisecond)
	}
	m.run(1600 * time.Millisecond)
	send(1020, 0, 40)
	m.run(3 * time.Second)
	send(1021, 0, frames)
	send(1020, 40, frames)
	if m.run(time.Second); s.skipped() > 0 || s.groups[len(s.groups)-1].Seq != 1021 {
		t.Errorf("%d groups were skipped, and the last is %d", s.skipped(), s.groups[len(s.groups)-1].Seq)
	}
}
