package core

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
)

// Under "failback: manual" routing ranks the standby first, so no splicer fails back. It does so at every relay
// if the source itself failed, which only its ingress can say (failure.go), and else at the relay that failed over.

// steeringEntry returns a channel's entry, if that prefers a source or has manual failback. It reports
// false if no source has a health record yet, and the entry is only this relay's own.
func (r *Router) steeringEntry(channel string) (entry lineup.Entry, stated bool) {
	records := r.Routes.HealthRecords(channel)
	if len(records) == 0 {
		return r.LatestEntry(channel), false
	}
	if slices.ContainsFunc(records, health.Steers) {
		entry, _ = health.MergeEntries(health.EntryTexts(records))
	}
	return entry, true
}

// steering is route.Config's. Failures count until a source's record says that failback is automatic.
func (r *Router) steering(channel string) (prefer string, manual bool) {
	entry, stated := r.steeringEntry(channel)
	return entry.Prefer, entry.Manual || !stated
}

// A stay is a failover that is to last at this relay, which tells nobody: the fault may be its own link's.
type stay struct {
	status.Switch
	under uint64 // the version of the take
}

// staysAfter is how long an ingress's word may take, that the standby had been out too.
const staysAfter = 2 * time.Second

// noteSwitch proposes a stay after a failover. A relay does return to a source that an
// operator has taken, unless that has really failed, since the standby may show the wrong thing.
func (s *Shard) noteSwitch(sw status.Switch) {
	if sw.Cause == "failback" && s.blanks(sw.Channel).Lack(sw.From.Source) > s.blanks(sw.Channel).Lack(sw.To.Source) {
		sw.Cause = "blank"
	}
	s.reportSwitch(sw)
	if sw.From.Source == sw.To.Source || sw.Planned() || !s.Entry(sw.Channel).Manual {
		return
	}
	s.ask(func(r *Router, _ time.Time) {
		if r.Routes.Taken(sw.Channel) == "" {
			r.outages.stays = append(r.outages.stays, stay{sw, r.Routes.TakeOf(sw.Channel).Version})
		}
	})
}

// settleStays makes a failover last if the standby had been working, and was not merely the first to be back.
//
// An edge leaves a source sooner than its ingress would state a failure, since the whole mesh should not move for a stumble
// that cost no viewer anything. Once one has, and the ingress confirms that the source was late, the other relays follow.
func (r *Router) settleStays(now time.Time) {
	for o := &r.outages; len(o.stays) > 0 && now.Sub(o.stays[0].At) >= staysAfter; o.stays = o.stays[1:] {
		s := o.stays[0]
		from, to := s.From.Source, s.To.Source
		switch v := o.channels[s.Channel]; {
		case v == nil || !v.stoodBy(s.Switch) || r.Routes.TakeOf(s.Channel).Version != s.under:
		case s.Cause != "silent" && s.Cause != "late" || !v.stumbledAt(from, s.At):
			r.Routes.Stay(s.Channel, to)
		case v.stumbledAt(to, s.At): // their feed did
		case r.Routes.Place(s.Channel, from) <= r.Routes.Place(s.Channel, to):
			r.Routes.Fail(now, s.Channel, from)
		default:
			r.Routes.Stay(s.Channel, to)
		}
	}
}
