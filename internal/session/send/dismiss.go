package send

import (
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Reprice implements fanout.Audience.
func (a *audience) Reprice(v *fanout.View) {
	if a.Prices.Reprice(v) {
		a.sender.WakeDismissed()
	}
}

// WakeDismissed implements admit.Sends.
func (s *Sender) WakeDismissed() {
	const aligned = 50 * time.Millisecond // other tracks may be about to rise too
	if !s.dismissing.Swap(true) {
		time.AfterFunc(aligned, s.dismiss)
	}
}

// dismiss sends away the viewers for whom there is no longer room.
func (s *Sender) dismiss() {
	defer s.dismissing.Store(false)
	rates := map[*admit.Party]float64{}
	var subs []*Subscription
	s.Tracks.Each(func(t *fanout.Track, _ int) {
		rate := t.Look().Rate
		audienceOf(t).each(func(sub *Subscription) {
			rates[sub.peer.Party] += rate
			subs = append(subs, sub)
		})
	})
	s.Gate.Dismiss(rates)
	for _, sub := range subs {
		if sub.peer.WasDismissed() {
			sub.wakeForRequest()
		}
	}
}

// giveSeatBack ends a subscription that has been dismissed. A library then moves at once, and says
// unavailable itself if no relay has room. A stock client needs that word from the relay.
func (s *Subscription) giveSeatBack() {
	const why = "this relay is full, and needs the seat for others"
	s.seat.Forfeit(false)
	if s.peer.CountRefusal(); s.peer.Notices.Taken() {
		s.fail(lite.CodeOverloaded, s.peer.sender.Gate.Refusal(why, true))
		return
	}
	s.fail(lite.CodeUnavailable, why)
	s.request.Renew(s.track.Key.Channel)
}
