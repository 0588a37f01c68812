package clock

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
)

const (
	// quickestPicture is less than one lasts at 240 a second.
	quickestPicture = 4 * time.Millisecond
	// wrongTurns in a row are no accident of delays.
	wrongTurns = 3
)

// rate holds timestamps that are said to be the media's against their arrivals, until they have once kept to those.
// A source that is slow, or has a backlog, departs from its timestamps too. So a wrong timescale takes more
// to show: a period that the arrivals keep, pictures that are shorter than any, or a backlog with no end.
type rate struct {
	kept      bool
	wrong     int       // turns in a row
	fastSince time.Time // every group since then has come sooner than its timestamps say
}

// WrongTimescale reports whether this subscription's timestamps have been shown to run at another rate than they state.
func (t *Track) WrongTimescale() bool { return t.rate.wrong >= wrongTurns }

// checkRate takes two groups in a row.
func (t *Track) checkRate(g, next *Group) {
	r, period := &t.rate, t.claims.Period
	turn, took := next.First-g.First, next.Begun.Sub(g.Begun)
	if turn-took <= turn/20 || r.fastSince.IsZero() {
		r.fastSince = next.Begun
	}
	switch r.kept = r.kept || !g.opening && (turn-took).Abs() <= turn/20; {
	case r.kept || !tellsTime(g, next) || period > 0 && timetable.Keeps(turn, period, g.Step):
		r.wrong = 0
	case t.word.Video && g.Frames >= manyFrames && turn < time.Duration(g.Frames)*quickestPicture && took > 2*turn:
		r.wrong = wrongTurns
	case period > 0 && timetable.Keeps(took, period, 0), next.Begun.Sub(r.fastSince) >= longestCatchUp:
		r.wrong++
	default:
		r.wrong = 0
	}
}
