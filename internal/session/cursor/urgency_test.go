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

func TestGroupsGoInTheOrderInWhichPlayersNeedThem(t *testing.T) {
	const ms = time.Millisecond
	waited := func(waits ...time.Duration) []time.Duration { return waits }
	stock := func(waits ...time.Duration) watcher { return watcher{waits: waits} }
	holding := cursor.Contract{Notices: true, Holds: true}
	library := watcher{Contract: holding, sentAhead: true, waits: waited(0, 0)}
	secondCopy, earlyFault, hasty := library, library, library
	secondCopy.failed, earlyFault.failed = 100*ms, 1900*ms
	hasty.failed, hasty.Terms.MaxLatency = 100*ms, 3*time.Second
	mover := func(pace time.Duration, waits ...time.Duration) watcher {
		terms := lite.Terms{Start: lite.At(0), Priority: lite.PacePriority(period + pace)}
		return watcher{Contract: cursor.Contract{Terms: terms, Notices: true, Mover: true}, waits: waits}
	}
	for name, pair := range map[string][2]watcher{
		"a stock viewer outside the burst, and one in it":       {stock(0, 0, 0), stock(0, 100*ms, 100*ms)},
		"one who has once been early, and one who never has":    {stock(900*ms, 200*ms, 900*ms), stock(0, 300*ms, 300*ms)},
		"one from the tail of a burst, and a newcomer":          {stock(0, 700*ms), stock(0)},
		"one from the tail of a burst, and a library":           {stock(0, 900*ms), library},
		"a library from its head, and one from its tail":        {library, {Contract: holding, sentAhead: true, waits: waited(0, 200*ms)}},
		"a group that no fault touched, and a second copy":      {{Contract: holding, sentAhead: true, waits: waited(0, 300*ms)}, secondCopy},
		"a group that resumes playback, and one that is calm":   {earlyFault, library},
		"a short budget's second copy, and a usual one":         {hasty, secondCopy},
		"an older library that says it was early, and a viewer": {mover(100*ms, 900*ms), stock(0, 200*ms)},
		"one whose first group came sooner than it says":        {mover(time.Second, 0), stock(0, 100*ms)},
	} {
		if first, second := pair[0].deadline(t), pair[1].deadline(t); first >= second {
			t.Errorf("%s: their groups are owed %v and %v after they are whole", name, first, second)
		}
	}
	if by := secondCopy.deadline(t); by > 1700*ms {
		t.Errorf("a second copy is owed only after %v", by)
	}
}

func TestAMoverWhoseGroupIsLateGoesFirstAndOneWhoAskedInTimeKeepsItsPlace(t *testing.T) {
	const ms = time.Millisecond
	for asked, want := range map[time.Duration]time.Duration{100 * ms: 400 * ms, period + 100*ms: -1900 * ms} {
		at, whole := start.Add(period+asked), start.Add(2*period)
		terms := lite.Terms{MaxLatency: media.DefaultBudget, Start: lite.At(1), Priority: lite.PacePriority(period + 800*ms)}
		r := run{Cursor: cursor.New(cursor.Contract{Terms: terms, Notices: true, Mover: true}, at, at), now: whole.Add(max(at.Sub(whole), 0))}
		r.StartAt(1)
		r.play()
		if _, by := r.Urgency(&r.track, r.now); by.Sub(whole).Round(ms) != want {
			t.Errorf("a group that was asked for %v after it began is owed %v after it is whole, want %v", asked, by.Sub(whole), want)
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
