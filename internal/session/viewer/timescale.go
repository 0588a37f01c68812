package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// @moq/net subscribes only once it has a track's timescale, which a source states with its first group. Where a subscription would get
// a truer answer than `unavailable`, the viewer is told ownTimescale. If groups then come, its copies of them are converted.
// That holds for the rest of its session, and for a subscription that is open already, since others ask and subscribe in either order.

// ownTimescale is MPEG's for cues, and otherwise so fine that each frame's step can be rounded by itself.
func ownTimescale(key fanout.Key) uint64 {
	if key.Name == catalog.CueTrack {
		return 90_000
	}
	return 1_000_000
}

// makesUpTimescale reports whether to do that for a track with none, which was asked about at some time.
func (v *Viewer) makesUpTimescale(key fanout.Key, now *fanout.View, asked time.Time) bool {
	rests := now.Condition < contract.CutOff && (now.Rests || time.Since(asked) >= cursor.HoldUnavailable && v.hub.Live(key.Channel))
	// Only its subscription can show that a library had been watching, and is owed the end. One is enough for that.
	mayBeOwedEnd := !now.OverAt.IsZero() && v.notices.Taken()
	v.madeUpMu.Lock()
	defer v.madeUpMu.Unlock()
	_, before := v.madeUp[key]
	if !rests && (before || !mayBeOwedEnd) || !before && len(v.madeUp) >= MaxSubscriptions {
		return false
	}
	if v.madeUp == nil {
		v.madeUp = map[fanout.Key]bool{}
	}
	v.madeUp[key] = true
	v.anyMadeUp.Store(true)
	return true
}

// keepForSubscription holds such a track until the viewer can have subscribed. If it began anew, so would the wait for a signal.
func (v *Viewer) keepForSubscription(m lite.TrackRequest) {
	if held, _, err := v.acquire(m.Path, m.Track, 0); err == nil {
		time.AfterFunc(time.Second, held.Release)
	}
}

func (v *Viewer) hasOwnTimescale(key fanout.Key) bool {
	if !v.anyMadeUp.Load() {
		return false
	}
	v.madeUpMu.Lock()
	defer v.madeUpMu.Unlock()
	return v.madeUp[key]
}
