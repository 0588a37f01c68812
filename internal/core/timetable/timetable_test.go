package timetable_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	period = 2 * time.Second
	frames = 20
)

var start = time.Unix(1000, 0)

// encode enters groups whose real length is given, with each frame arriving when arrival says. It returns how
// much later than its true start the last is dated.
func encode(length time.Duration, groups int, arrival func(due time.Duration) time.Duration) (off time.Duration) {
	t := timetable.Timetable{Period: period}
	for seq := range media.Seq(groups) {
		first := time.Duration(seq) * length
		for i := range frames {
			into := length * time.Duration(i) / frames
			now := start.Add(arrival(first + into))
			if i == 0 {
				t.Begin(now, seq, first)
			}
			t.Frame(now, seq, into)
		}
		t.End()
		off = t.Born(seq).Sub(start) - first
	}
	return off
}

func TestDates(t *testing.T) {
	const s = time.Second
	onTime := func(due time.Duration) time.Duration { return due }
	// from4s has frames come on time at first, and then as late says.
	from4s := func(late func(time.Duration) time.Duration) func(time.Duration) time.Duration {
		return func(due time.Duration) time.Duration {
			if due < 4*s {
				return due
			}
			return late(due)
		}
	}
	lateFrom4s := from4s(func(due time.Duration) time.Duration { return due + 5*s })
	for name, c := range map[string]struct {
		length  time.Duration
		groups  int
		arrival func(time.Duration) time.Duration
		want    time.Duration
	}{
		"a first group that comes at once":    {period, 1, func(time.Duration) time.Duration { return 1900 * time.Millisecond }, 0},
		"a backlog":                           {period, 5, from4s(func(time.Duration) time.Duration { return 15 * s }), 0},
		"half speed is never live":            {period, 12, func(due time.Duration) time.Duration { return 2 * due }, 0},
		"late for under 20 s":                 {period, 11, lateFrom4s, 0},
		"late for good":                       {period, 14, lateFrom4s, 5 * s},
		"a day at 29.97 frames a second":      {2002 * time.Millisecond, 43200, onTime, 0},
		"a day of a clock that is 0.05% slow": {period, 43200, func(due time.Duration) time.Duration { return due + due/2000 }, 43200 * time.Millisecond},
		"a tenth slow for minutes":            {period, 90, from4s(func(due time.Duration) time.Duration { return due + due/10 }), 0},
		"0.2 s late for minutes":              {period, 150, from4s(func(due time.Duration) time.Duration { return due + s/5 }), 0},
		"late for good, and then caught up": {period, 30, func(due time.Duration) time.Duration {
			if due < 40*s {
				return lateFrom4s(due)
			}
			return max(due, 45*s)
		}, 0},
		"late for good, and catching up": {period, 21, func(due time.Duration) time.Duration {
			return min(lateFrom4s(due), max(45*s, due/2+25*s))
		}, 0},
		"late for good, and gaining 2%": {period, 50, from4s(func(due time.Duration) time.Duration { return due + 5*s - due/50 }), 3 * s},
		"late for good twice, and making up the second": {period, 45, func(due time.Duration) time.Duration {
			if due < 40*s {
				return lateFrom4s(due)
			}
			return max(due+5*s, min(due+6*s, 86*s))
		}, 5 * s},
	} {
		if got := encode(c.length, c.groups, c.arrival); (got - c.want).Abs() > 50*time.Millisecond {
			t.Errorf("%s: dated %v late, want %v", name, got, c.want)
		}
	}
}

// A publisher's numbers rise by one for a moment, as it corrects its shift.
func TestBoundariesMayMoveLaterJustAfterAShortGroup(t *testing.T) {
	const ms = time.Millisecond
	table, starts := timetable.Timetable{Period: period, OwnStamps: true}, []time.Duration{0, 2000 * ms, 2400 * ms, 6000 * ms, 8000 * ms}
	for seq, first := range starts[:len(starts)-1] {
		table.Begin(start.Add(first), media.Seq(seq), first)
		for into := time.Duration(0); into < min(starts[seq+1]-first, period); into += 100 * ms {
			table.Frame(start.Add(first+into), media.Seq(seq), into)
		}
		if table.End(); start.Add(first).Sub(table.Born(media.Seq(seq))).Abs() > 20*ms {
			t.Errorf("the group that began at %v is dated %v", first, table.Born(media.Seq(seq)).Sub(start))
		}
	}
}
