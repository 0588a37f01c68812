package cursor_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// A watcher is a viewer who has waited so long for each group so far.
type watcher struct {
	cursor.Contract
	sentAhead bool
	waits     []time.Duration
	failed    time.Duration // if set, its source failed so long before the next group was whole
}

// deadline returns when its next group is owed, from when that is whole.
func (w watcher) deadline(t *testing.T) time.Duration {
	t.Helper()
	if w.Terms.MaxLatency == 0 {
		w.Terms.MaxLatency = media.DefaultBudget
	}
	r := run{Cursor: cursor.New(w.Contract, start, start), now: start}
	for i := range r.lines {
		r.lines[i] = 1e6
	}
	for i, wait := range w.waits {
		r.now = start.Add(time.Duration(i+1)*period + wait)
		r.play()
		r.turn(new(cursor.Turn))
	}
	if len(r.got) != len(w.waits) {
		t.Fatalf("the viewer got groups %v in %d turns", r.got, len(w.waits))
	}
	r.now = start.Add(time.Duration(len(w.waits)+1) * period)
	if r.play(); w.failed > 0 {
		r.track.FailedAt = r.now.Add(-w.failed)
	}
	r.SentAhead = w.sentAhead
	_, by := r.Urgency(&r.track, r.now)
	return by.Sub(r.now)
}

func TestAGroupIsOwedWhenItsViewerNeedsIt(t *testing.T) {
	const ms = time.Millisecond
	waited := func(waits ...time.Duration) []time.Duration { return waits }
	holding := cursor.Contract{Notices: true, Holds: true}
	hasty := holding
	hasty.Terms.MaxLatency = 3 * time.Second
	for name, c := range map[string]struct {
		watcher
		want time.Duration
	}{
		"a stock viewer outside the burst":      {watcher{waits: waited(0, 0, 0)}, 0},
		"one whose burst has grown":             {watcher{waits: waited(900*ms, 200*ms, 900*ms)}, 100 * ms},
		"one who has always come last":          {watcher{waits: waited(0, 900*ms, 900*ms)}, 450 * ms},
		"a newcomer":                            {watcher{waits: waited(0)}, 400 * ms},
		"a library from the head of a burst":    {watcher{Contract: holding, waits: waited(0, 0)}, 900 * ms},
		"one from its tail":                     {watcher{Contract: holding, waits: waited(0, 800*ms)}, 950 * ms},
		"one that resumes with the group":       {watcher{Contract: holding, waits: waited(0, 0), failed: 1900 * ms}, 550 * ms},
		"one whose groups go ahead":             {watcher{Contract: holding, sentAhead: true, waits: waited(0, 0)}, 750 * ms},
		"the same from the tail":                {watcher{Contract: holding, sentAhead: true, waits: waited(0, 200*ms)}, 850 * ms},
		"its second copy":                       {watcher{Contract: holding, sentAhead: true, waits: waited(0, 0), failed: 100 * ms}, 1600 * ms},
		"its second copy after an early fault":  {watcher{Contract: holding, sentAhead: true, waits: waited(0, 0), failed: 1900 * ms}, 550 * ms},
		"its second copy within a short budget": {watcher{Contract: hasty, sentAhead: true, waits: waited(0, 0), failed: 100 * ms}, 700 * ms},
	} {
		if got := c.deadline(t); got.Round(10*ms) != c.want {
			t.Errorf("%s: the group is owed %v after it is whole, want %v", name, got, c.want)
		}
	}
}

func TestAMoversFirstGroupsAreOwedInTimeToResume(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		asked time.Duration
		want  []time.Duration
	}{
		"a library that asks as a group begins":  {100 * ms, []time.Duration{200 * ms, 900 * ms, 900 * ms}},
		"one that asks just after a group's end": {period + 100*ms, []time.Duration{-1900 * ms, 160 * ms, 900 * ms}},
	} {
		asked := start.Add(period + c.asked)
		contract := cursor.Contract{Terms: lite.Terms{MaxLatency: media.DefaultBudget, Start: lite.At(1)}, Notices: true, Mover: true, Holds: true}
		r := run{Cursor: cursor.New(contract, asked, asked)}
		r.StartAt(1)
		for i := range r.lines {
			r.lines[i] = 1e6
		}
		for i, want := range c.want {
			whole := start.Add(time.Duration(i+2) * period)
			r.now = whole.Add(max(asked.Sub(whole), 0))
			r.play()
			if _, by := r.Urgency(&r.track, r.now); by.Sub(whole).Round(10*ms) != want {
				t.Errorf("%s: group %d is owed %v after it is whole, want %v", name, i+1, by.Sub(whole), want)
			}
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
	_, moversBy := mover.Urgency(&r.track, r.now.Add(-period))
	if _, by := r.Urgency(&r.track, r.now); !by.Before(moversBy) {
		t.Errorf("a live frame is owed %v after the first group of a mover who came a period ago", by.Sub(moversBy))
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
