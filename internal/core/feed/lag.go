package feed

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// lagHeld is how long an ingress remembers its source's lag after the last edge
// has stopped reporting it. An edge stops about 3 s after the leading source
// does, and a late source counts as live after 20 s.
const lagHeld = 17 * time.Second

// lag is what edges have told an ingress of how far its source trails another.
// It outlasts them, for a viewer whose edge dies soon after the leading source.
type lag struct {
	told  time.Duration
	seq   media.Seq // began at the leading source
	born  time.Time // at this time
	until time.Time // zero while some edge still says so
	now   time.Duration
	skew  time.Duration // as much of a lag that has run out as may be skew

	period time.Duration // the latest that the source had; a stall can leave it with none
}

// Lag returns how far edges have lately seen a local source behind another.
func (f *Feed) Lag() time.Duration { return f.lag.now }

// LeastBudget returns the smallest budget that a local source's frames are wanted for.
func (f *Feed) LeastBudget() time.Duration { return cmp.Or(f.asked.Need, f.asked.Keep) }

// update takes the edges' word, 0 if they have none, and the source's progress.
func (l *lag) update(now time.Time, told time.Duration, r *wire.Report) {
	l.period = cmp.Or(r.Period, l.period)
	switch {
	case told > 0 && r.Life != 0 && (told != l.told || !l.until.IsZero() || r.Head < l.seq):
		*l = lag{told: told, seq: r.Head, born: r.Born.Add(-told), period: l.period}
	case told == 0 && l.until.IsZero():
		l.until = now.Add(lagHeld)
	}
	l.now, l.skew = 0, 0
	if l.told <= wire.NoLag || r.Life == 0 || r.Head < l.seq {
		return
	}
	// A source that has caught up since is not held to the old figure.
	since := r.Stride.Span(l.seq, r.Head, l.period)
	switch {
	case r.Born.Sub(l.born)-since < l.told/2:
	case told == 0 && now.After(l.until):
		l.skew = min(l.told, media.MaxSkew)
	default:
		l.now = l.told
	}
}

// stray is the edges' word that a source's numbers are not the channel's. An edge that has
// no history of the channel goes by it. It outlasts them as a lag does.
type stray struct {
	now bool
	at  time.Time // when it was last said
}

func (s *stray) update(now time.Time, told wire.Want) {
	switch {
	case told.Stray:
		*s = stray{true, now}
	case told.Lag > 0 || now.Sub(s.at) > lagHeld: // only counts that agree have a lag
		s.now = false
	}
}

// measure is the edges' word that a lag, or the lack of one, is a partner's whole lead. It outlasts them as a lag does.
type measure struct {
	life  wire.Life // that it holds for
	said  bool      // by some edge, now
	until time.Time // once none does
	deaf  time.Time // until when a yes may be an echo of the flag that has been cleared
}

// echoLasts is longer than a report takes to reach an edge, and its answer to return.
const echoLasts = time.Second

func (m *measure) update(now time.Time, told wire.Want, r *wire.Report) {
	switch {
	case now.Before(m.deaf):
		return
	case told.Measured && !m.said:
		m.life = r.Life
	case told.Measured:
	case told.Lag > 0 || !m.said && now.After(m.until): // an edge that compares the two has withheld its word
		if m.life != 0 {
			m.life, m.deaf = 0, now.Add(echoLasts)
		}
	case m.said:
		m.until = now.Add(lagHeld)
	}
	m.said = told.Measured
}

// holds reports whether the source's dates are still those that were measured.
func (m *measure) holds(l *lag, r *wire.Report) bool {
	const jitter = 50 * time.Millisecond
	return m.life != 0 && m.life == r.Life && r.Slip < jitter && (l.told <= wire.NoLag || l.now > 0 || l.skew > 0)
}

// hearEdges takes what edges say of a local source.
func (f *Feed) hearEdges(now time.Time) {
	f.lag.update(now, f.asked.Lag, &f.upstream)
	f.stray.update(now, f.asked)
	f.measured.update(now, f.asked, &f.upstream)
}
