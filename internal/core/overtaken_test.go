package core_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

func TestOnlyTheGroupsOfABacklogAreOvertaken(t *testing.T) {
	const period = 400 * time.Millisecond
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{declared: media.Declaration{Period: period, Whole: true}, period: period})
	m.watch("in1", "news", "video")
	m.run(8100 * time.Millisecond)
	newest := media.Seq(1000 + m.clock()/period - 1)
	viewer := m.view("video", media.DefaultBudget)
	m.run(3 * time.Second)
	if viewer.groups[0].Seq+2 > newest {
		t.Fatalf("there was no backlog: the first group was %d, and the newest %d", viewer.groups[0].Seq, newest)
	}
	for _, g := range viewer.groups {
		if g.Overtaken != (g.Seq < newest) {
			t.Errorf("group %d, with %d the newest at the start: overtaken is %v", g.Seq, newest, g.Overtaken)
		}
	}
}
