package cursor_test

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

func TestAThinGroupsResetGoesWithItsSecondCopy(t *testing.T) {
	contract := cursor.Contract{Delivery: fanout.Ahead, Terms: lite.Terms{MaxLatency: media.DefaultBudget}, Notices: true}
	r := run{Cursor: cursor.New(contract, start, start), now: start.Add(period - tick)}
	r.StartAt(0)
	r.lines[0] = 1e6
	r.play()
	if r.turn(new(cursor.Turn)); r.has == 0 {
		t.Fatal("nothing went ahead")
	}
	does := func() (kinds []cursor.Kind) {
		turn := cursor.Turn{View: r.track}
		for _, a := range turn.Begin(&r.Cursor, &r, 0, r.now) {
			kinds = append(kinds, a.Kind)
		}
		return kinds
	}
	cut := r.track.Open
	r.track.Open = fanout.Opening{LastCut: cut.Attempt, CutAt: r.now}
	if slices.Contains(does(), cursor.Cut) {
		t.Error("the reset went alone")
	}
	r.track.Open, r.failAt, r.now = cut, frames, start.Add(period)
	r.play()
	if kinds := does(); !slices.Contains(kinds, cursor.Cut) || !slices.Contains(kinds, cursor.Write) {
		t.Errorf("with the second copy, the turn did %v", kinds)
	}
}
