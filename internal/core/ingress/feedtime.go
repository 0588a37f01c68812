package ingress

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// feedTimeOf returns what a group's first frame states of its feed's own clock.
func feedTimeOf(first media.Frame, stamp time.Duration) wire.FeedTime {
	_, payload, _ := first.Split()
	s := fmp4.StretchOf(payload, stamp, 0, time.Time{})
	if s.Run == 0 || max(s.At.Abs(), s.Shift.Abs()) > wire.MaxSpan {
		return wire.FeedTime{}
	}
	return wire.FeedTime{Stated: true, At: s.At.Truncate(time.Millisecond), Shift: s.Shift.Truncate(time.Millisecond), OwnClock: s.OwnClock}
}
