package dating

import (
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// LagStep is the precision of a reported lag, and what it must change by.
const LagStep = 50 * time.Millisecond

// Lag is what to tell k's ingress, for the sake of relays that join after the
// source that it trails has gone. told is the last answer.
func (e *Edge) Lag(now time.Time, k *Clock, told time.Duration) time.Duration {
	switch {
	case k == nil || k.misaligned:
		return 0
	case told > UnknownSkew && e.caughtUp(k):
		return wire.NoLag // the last answer may have come after it did, and silence would leave that standing
	case !k.Steady && !k.whole:
		return 0
	}
	lag := time.Duration(0)
	for _, other := range e.clocks {
		if other.Source != k.Source && !other.misaligned && !e.countsApart(k, other) && e.keptBy(other) && now.Sub(other.progress) < e.Period+WorkingSlack {
			at := other.Born.Add(e.Stride.Span(other.Seq, k.Seq, other.Period))
			if k.Steady {
				at = other.Born.Add(max(at.Sub(other.Born), e.Stride.Span(other.Seq, k.Seq, k.Period)))
			}
			if trails := k.Born.Sub(at); !k.dated() && trails < 2*other.Period && (!k.Steady || trails > UnknownSkew) {
				continue // its first dates are rough, and show only a lag of whole groups
			}
			if !k.covered && k.Shift < other.Shift {
				at = at.Add(other.Shift - k.Shift) // its frames may be as long
			}
			if other.Source.Name == k.Source.Name && k.Born.Sub(at) < LagStep {
				continue // being level with its own last connection says nothing of a partner that has just gone
			}
			lag = max(lag, k.Born.Sub(at)-other.numberedAhead(k), wire.NoLag)
		}
	}
	switch {
	case lag == 0 || lag > FarFromHistory:
		return 0
	case lag < LagStep/2:
		return wire.NoLag
	case lag <= told+LagStep/2 && lag > told-3*LagStep:
		return told
	default:
		return lag.Truncate(LagStep) + LagStep
	}
}

// caughtUp reports whether k is known to be level with the others, be they running or not.
func (e *Edge) caughtUp(k *Clock) (level bool) {
	for _, other := range e.clocks {
		if other != k && !other.misaligned && e.keptBy(other) {
			if level = k.leads(other) > -LagStep; !level {
				break
			}
		}
	}
	return level
}
