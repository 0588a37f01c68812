package relay

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/site"
)

// newSite returns the relay's view of its neighbours. It acts through r.links and r.hub, which need not exist yet.
func (r *Relay) newSite(name string) *site.Site {
	return site.New(site.Config{
		Name:      name,
		Send:      func(peer string, report []byte) { r.links.Report(peer, report) },
		OnSilence: func(neighbour site.Member) { go r.hub.Expect(neighbour) },
	})
}

// reportToSite keeps the near relays told of this one, until ctx ends.
func (r *Relay) reportToSite(ctx context.Context, s *site.Site, cfg Config) {
	r.hub.SetMayHide(r.engine.mayHide)
	ticker := time.NewTicker(site.TickEvery)
	defer ticker.Stop()
	sides := time.NewTicker(sideEvery)
	defer sides.Stop()
	var arrivals tickRate
	for alone := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-sides.C:
			r.updateSide(alone)
			continue
		case <-ticker.C:
		}
		stats, open := r.hub.Stats(), r.Ready()
		moverFiles, spareFiles, fewFiles := r.sessions.FileUse()
		intake := r.hub.Intake(stats.Pace)
		self := site.Member{
			Address: cfg.Address, Public: cfg.PublicAddress, Intake: int(intake), Parking: int(max(intake-arrivals.next(r.hub.Arrivals()), 0)),
			Viewers: stats.Viewers, Load: int(1000 * min(max(1-stats.Headroom, moverFiles), 1)),
			MoverFiles: moverFiles < 1, SpareFiles: spareFiles < 1, FewFiles: fewFiles,
			Newcomers: open && !r.hub.Busy(false), Movers: open && !r.hub.Busy(true), Spares: open && r.sessions.WantsSpares(),
		}
		links := map[string]time.Duration{}
		listed := r.links.Links()
		for _, l := range listed {
			if l.Up {
				links[l.Peer] = l.RTT
			}
		}
		s.Tick(time.Now(), self, links, r.hub.Popular)
		r.hub.Park(s.Successors)
		r.sessions.Shed(s.Shed())
		alone = len(listed) > 0 && len(links) == 0
	}
}

// tickRate turns a count that is read at each tick into its rate over about the last second.
type tickRate struct {
	count uint64
	rate  float64
}

func (t *tickRate) next(count uint64) float64 {
	t.rate += float64(count-t.count) - t.rate*site.TickEvery.Seconds()
	t.count = count
	return t.rate
}

// sideEvery is less than a source takes to ask a second relay for its side, so that two on one side agree by then.
const sideEvery = 50 * time.Millisecond

func (r *Relay) updateSide(alone bool) {
	r.engine.router.post(func(c *core.Router, now time.Time) {
		if cutOff := c.Routes.CutOff(); cutOff && !alone && c.Routes.DoubtsCut() {
			r.hub.SetDoubtfulSide(c.Routes.Side(now))
		} else {
			r.hub.SetSide(c.Routes.Side(now), alone || cutOff)
		}
	})
}
