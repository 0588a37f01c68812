package cursor_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// deadlineAfter returns when the next group is owed, from when it is whole, to a viewer of whole groups who has waited so long for each earlier one.
func deadlineAfter(t *testing.T, slot time.Duration, mover bool, waits []time.Duration) time.Duration {
	t.Helper()
	contract := cursor.Contract{Terms: lite.Terms{MaxLatency: media.DefaultBudget}, Notices: true, Mover: mover}
	r := run{Cursor: cursor.New(contract, start, start), now: start}
	r.Slot = slot
	for i := range r.lines {
		r.lines[i] = 1e6
	}
	for i, wait := range waits {
		r.now = start.Add(time.Duration(i+1)*period + wait)
		r.play()
		r.turn(new(cursor.Turn))
	}
	if len(r.got) != len(waits) {
		t.Fatalf("the viewer got groups %v in %d turns", r.got, len(waits))
	}
	r.now = start.Add(time.Duration(len(waits)+1) * period)
	r.play()
	from, offset := r.Urgency(&r.track, r.now)
	return from.Add(offset).Sub(r.now).Round(time.Millisecond)
}

func TestAGroupIsOwedWhenThePlayerExpectsIt(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		slot  time.Duration
		mover bool
		waits []time.Duration
		want  time.Duration
	}{
		"a channel that is outside the burst": {slot: 1200 * ms, waits: []time.Duration{0, 0, 0}, want: 0},
		"a burst that has grown":              {slot: 1200 * ms, waits: []time.Duration{900 * ms, 200 * ms, 900 * ms}, want: 200 * ms},
		"a viewer who has always come last":   {slot: 1200 * ms, waits: []time.Duration{0, 900 * ms, 900 * ms}, want: 600 * ms},
		"a newcomer":                          {slot: 1200 * ms, waits: []time.Duration{0}, want: 600 * ms},
		"a mover":                             {slot: 500 * ms, mover: true, waits: []time.Duration{0, 900 * ms}, want: 250 * ms},
	} {
		if got := deadlineAfter(t, c.slot, c.mover, c.waits); got != c.want {
			t.Errorf("%s: the group is owed %v after it is whole, want %v", name, got, c.want)
		}
	}
}

func TestAMoverKeepsItsPlayersPace(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		asked, pace, first, second time.Duration
	}{
		"from the head of a burst": {asked: 800 * ms, pace: 100 * ms, first: 50 * ms, second: 50 * ms},
		"from its tail":            {asked: 100 * ms, pace: 800 * ms, first: 400 * ms, second: 400 * ms},
		"whose group is late":      {asked: period + 100*ms, first: -1900 * ms},
	} {
		asked := start.Add(period + c.asked)
		contract := cursor.Contract{Terms: lite.Terms{MaxLatency: media.DefaultBudget, Start: lite.At(1), Priority: lite.PacePriority(period + c.pace)}, Notices: true, Mover: true}
		r := run{Cursor: cursor.New(contract, asked, asked)}
		r.StartAt(1)
		r.Slot = 500 * ms
		for i := range r.lines {
			r.lines[i] = 1e6
		}
		for i, want := range []time.Duration{c.first, c.second} {
			whole := start.Add(time.Duration(i+2) * period)
			r.now = whole.Add(max(asked.Sub(whole), 0))
			r.play()
			from, offset := r.Urgency(&r.track, r.now)
			if got := from.Add(offset).Sub(whole).Round(ms); got != want {
				t.Errorf("a mover %s: group %d is owed %v after it is whole, want %v", name, i+1, got, want)
			}
			r.now = r.now.Add(900 * ms)
			r.turn(new(cursor.Turn))
		}
	}
}

// A bridge is wanted at one relay just when another's crowd arrives there.
func TestLiveFramesGoBeforeMoversWhoHaveWaited(t *testing.T) {
	terms := lite.Terms{MaxLatency: media.DefaultBudget}
	r := run{Cursor: cursor.New(cursor.Contract{Terms: terms, Notices: true, Delivery: fanout.Early, Buffer: 300 * time.Millisecond}, start, start), now: start}
	for i := range r.lines {
		r.lines[i] = 1e6
	}
	for r.now.Before(start.Add(2 * period)) {
		r.turn(new(cursor.Turn))
		r.now = r.nextTick()
		r.play()
	}
	mover := cursor.New(cursor.Contract{Terms: terms, Notices: true, Mover: true}, start, start)
	asked, lead := mover.Urgency(&r.track, r.now.Add(-period))
	if from, offset := r.Urgency(&r.track, r.now); !from.Add(offset).Before(asked.Add(lead)) {
		t.Errorf("a live frame is owed %v after the first group of a mover who came a period ago", from.Add(offset).Sub(asked.Add(lead)))
	}
}

func TestAMoversFirstGroupSetsItsPaceToo(t *testing.T) {
	terms := lite.Terms{MaxLatency: media.DefaultBudget, Start: lite.At(1), Priority: lite.PacePriority(period + time.Second)}
	asked := start.Add(2 * period)
	r := run{Cursor: cursor.New(cursor.Contract{Terms: terms, Notices: true, Mover: true}, asked, asked), now: asked}
	r.StartAt(1)
	r.lines[2] = 1e6
	r.play()
	r.turn(new(cursor.Turn))
	r.now = asked.Add(period)
	r.play()
	if _, offset := r.Urgency(&r.track, r.now); len(r.got) != 1 || offset != 0 {
		t.Errorf("after groups %v with no wait, the next is owed after %v", r.got, offset)
	}
}

func TestAStreamsSecondCopyIsKnownBeforeItsTurn(t *testing.T) {
	r := run{Cursor: cursor.New(cursor.Contract{Delivery: fanout.Early, Terms: lite.Terms{MaxLatency: media.DefaultBudget}, Notices: true}, start, start), now: start}
	for i := range r.lines {
		r.lines[i] = 1e6
	}
	frames := []media.Frame{make(media.Frame, 100), make(media.Frame, 200)}
	r.track.Open = fanout.Opening{Attempt: 1, Born: start, Frames: frames}
	r.turn(new(cursor.Turn))
	before := r.EarlyCopy(&r.track)
	r.track.Open.Attempt, r.track.Open.LastCut = 2, 1
	if after := r.EarlyCopy(&r.track); before != 0 || after != 300 {
		t.Errorf("it is owed %d bytes before the cut, and %d after", before, after)
	}
}

func TestTheFramesThatGatheredBehindASecondCopyAreKnownBeforeTheirTurn(t *testing.T) {
	r := run{Cursor: cursor.New(cursor.Contract{Delivery: fanout.Early, Terms: lite.Terms{MaxLatency: media.DefaultBudget}, Notices: true}, start, start), now: start}
	for i := range r.lines {
		r.lines[i] = 1e6
	}
	r.track.FailedAt = start
	r.track.Open = fanout.Opening{Attempt: 3, LastCut: 1, Born: start, Frames: []media.Frame{make(media.Frame, 100), make(media.Frame, 200)}}
	before := r.EarlyCopy(&r.track)
	r.turn(new(cursor.Turn))
	if after := r.EarlyCopy(&r.track); before != 300 || after != 0 {
		t.Errorf("it is owed %d bytes before its turn, and %d after", before, after)
	}
}
