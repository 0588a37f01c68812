package admit

import (
	"cmp"
	"math"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

// tariff tells apart the viewers of one track who cost differently.
type tariff struct {
	kind  transport.Kind
	whole bool // they are sent nothing of a group until it is whole

	gathering    time.Duration // see Seat.PriceEarly
	budget, line time.Duration // see Seat.PriceBudget
	holds        bool
}

// remembered is how long a bitrate that has fallen, or the skew of a source that is down, is expected to return.
const remembered = 15 * time.Minute

// Prices follows what a seat on one track costs.
type Prices struct {
	gate      *Gate
	track     *fanout.Track
	classes   map[tariff]*room.Class // this and the rest are guarded by Meter.mu
	last      float64                // room.Cut.Last
	age       time.Duration          // of a group when it is whole
	lead      time.Duration          // of a standby: media.Group.Lag
	lag       time.Duration          // media.Group.StandbyLag
	startedAt time.Time
	pairedAt  time.Time // when two sources were last seen
	peak      float64   // the highest bitrate that has lasted,
	peakAt    time.Time // and when
}

// NewPrices returns the Prices of a track that is being started.
func (g *Gate) NewPrices(t *fanout.Track) *Prices {
	return &Prices{gate: g, track: t, startedAt: time.Now(), classes: map[tariff]*room.Class{}}
}

func (t *Prices) price(by tariff, v *fanout.View) room.Price {
	size := v.Rate * v.Period.Seconds()
	p := room.Price{Period: v.Period, Whole: v.UsuallyWhole.Sub(t.gate.started), Size: size, AtEnd: size, Weight: weight(by.kind), Holds: by.holds}
	p.QUIC = by.kind.OverQUIC()
	p.Passing = max(v.Rate-v.Sustained, 0) * v.Period.Seconds()
	p.Lulled = max(t.peak-v.Rate, 0) * v.Period.Seconds()
	if g := v.Latest(); g != nil {
		p.Resumes = v.ResumesWith == lite.At(g.Seq+1)
	}
	if by.budget > 0 {
		p.Left, p.Line, p.Lag, p.Lead = max(deadline(by.budget, v.Period)-t.age, 1), by.line, t.lag, t.lead
	}
	if g := v.Latest(); g != nil && by.gathering > 0 {
		return earlyPrice(p, len(g.Frames), by.gathering)
	}
	if !by.whole {
		p.AtEnd = min(size, t.last)
	}
	if p.AtEnd < size {
		headers := 8 * float64(extraHeaders(int(p.AtEnd/8)))
		p.Size, p.AtEnd = size+math.Floor(size/p.AtEnd)*headers, p.AtEnd+headers
	}
	return p
}

// deadline is the age at which a viewer needs a group: within its budget, and a player's margin after a library hands it over.
func deadline(budget, period time.Duration) time.Duration {
	const early = 100 * time.Millisecond
	return min(budget, period+max(period, time.Second)+time.Second) - early
}

// PriceBudget is for a seat that has not been taken, whose viewer needs each group whole within a latency budget. A longer one than usual
// gives its player no more time. holds is room.Price.Holds.
func (s *Seat) PriceBudget(budget time.Duration, holds bool) {
	const grain = 100 * time.Millisecond // so that a track has few tariffs
	const lineGrain, longestLine = 40 * time.Millisecond, 200 * time.Millisecond
	s.tariff.budget, s.tariff.holds = min(budget, media.DefaultBudget).Truncate(grain), holds
	s.tariff.line = min(s.party.Session.Progress().MinRTT, longestLine).Round(lineGrain)
}

// Reprice follows the track's bitrate, and reports whether Gate.Dismiss is due.
func (t *Prices) Reprice(v *fanout.View) (overfull bool) {
	if g := v.Latest(); g != nil && time.Since(g.Born) < v.Period+media.DefaultBudget/2 {
		t.gate.fed.Store(true)
	}
	t.gate.Meter.ForSend(func(r *room.Room, now time.Time) {
		t.noteAge(v)
		t.notePeak(v, now)
		t.sizeBatches(r, v, now)
		for tariff, class := range t.classes {
			r.Reprice(class, t.price(tariff, v))
		}
		overfull = r.Review(now) > 0
	})
	return overfull
}

// noteAge passes over a failover, whose second copies are no time to let more in, and over lateness that no skew explains.
func (t *Prices) noteAge(v *fanout.View) {
	g := v.Latest()
	if g == nil || t.age > 0 && !v.FailedAt.IsZero() {
		return
	}
	if !g.Alone {
		t.pairedAt = v.WholeAt
	}
	if !g.Alone || v.WholeAt.Sub(t.pairedAt) > remembered {
		t.age, t.lead, t.lag = 0, 0, 0
	}
	lead, lag := g.Lag, g.StandbyLag
	if g.StandsIn { // after a failback the one is the other
		lead, lag = max(lead, lag), max(lead, lag)
	}
	age := max(v.Due.Sub(g.Born)-v.Period, v.Period+g.Lag) + lead - g.Lag
	t.age, t.lead, t.lag = max(t.age, min(age, v.Period+media.MaxSkew)), max(t.lead, min(lead, media.MaxSkew)), max(t.lag, min(lag, media.MaxSkew))
	// A partner that this track has never seen may come back with any skew.
	if t.pairedAt.IsZero() && g.Doubt >= media.MaxSkew && v.WholeAt.Sub(t.startedAt) < remembered {
		t.age, t.lag = v.Period+media.MaxSkew, media.MaxSkew
	}
}

// notePeak passes over single large groups.
func (t *Prices) notePeak(v *fanout.View, now time.Time) {
	if rate := min(v.Rate, v.Sustained); rate >= t.peak || now.Sub(t.peakAt) > remembered || !v.Steady {
		t.peak, t.peakAt = rate, now
	}
}

// sizeBatches decides how large the track's batches are. The caller holds Meter.mu.
func (t *Prices) sizeBatches(r *room.Room, v *fanout.View, now time.Time) {
	const most = 8 * fanout.MaxBatch
	cut := cmp.Or(r.Cut(v.Rate, v.Period, t.lag), room.Cut{Batch: most, Last: most})
	whole := t.price(tariff{whole: true}, v)
	if r.LeavesWhole(whole) {
		cut = room.Cut{Batch: most, Last: most}
	}
	if t.last = min(cut.Last, most); r.SparesPackets(whole, now) {
		cut.Batch = most
	}
	t.track.SetBatchSize(int(math.Ceil(min(cut.Batch, most) / 8)))
}
