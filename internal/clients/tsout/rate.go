package tsout

import (
	"fmt"
	"slices"
)

const (
	// overhead is the bits a second of the PCR, the tables, cues and subtitles.
	overhead = 130_000
	// slack is how long before its time a picture is planned to be whole. Sound goes first, and a new rate waits for a PCR.
	slack = 100 * ms
	// headroom spares a rate that has had to rise from rising again soon.
	headroom = 1.125
	rateStep = 100_000
)

// makeRoom raises the rates until a track's new units will be in time. It fails if pictures cannot be.
func (p *Programme) makeRoom(t *track, units []unit) error {
	if len(units) == 0 {
		return nil
	}
	limit := p.cfg.Rate
	if limit == 0 {
		limit = MaxRate
	}
	others, last := int64(overhead), units[len(units)-1]
	if t != p.picture {
		largest := slices.MaxFunc(units, func(a, b unit) int { return len(a.data) - len(b.data) })
		t.peak = largest.bits() * int64(len(units)) * second / max(last.dts+last.length-units[0].dts, 10*ms)
		t.rate = max(leakRate, 2*t.peak)
	}
	for _, o := range p.tracks {
		others += o.peak
	}
	need := int64(0)
	if t == p.picture {
		need = p.pictureRate(slices.Concat(t.queue, units))
	}
	if need+others > limit {
		return fmt.Errorf("the channel needs %.1f Mbit/s just now; raise --rate, or choose another rendition with --track", float64(need+others+rateStep)/1e6)
	}
	if t == p.picture && (need > t.rate || t.lastPTS == never) {
		t.rate = int64(float64(need) * headroom)
	}
	total := others
	if p.picture != nil && p.picture.lastPTS != never || t == p.picture {
		total, p.picture.extra = total+p.picture.rate, others-overhead
	}
	if p.cfg.Rate == 0 && total > p.mux.nextRate {
		p.mux.nextRate = min((total+others/4)/rateStep*rateStep+rateStep, MaxRate)
		p.cfg.Log.Info("the programme's rate has risen", "bits_per_second", p.mux.nextRate)
	}
	return nil
}

// pictureRate returns about the least rate at which some pictures are all in time, or else more than MaxRate.
func (p *Programme) pictureRate(units []unit) int64 {
	inTime := func(rate int64) bool {
		at := p.mux.now
		for _, u := range units {
			// One that is nearly due was planned for already.
			if at = max(at, u.from) + u.bits()*second/rate; at > u.dts-slack && u.dts > p.mux.now+2*slack {
				return false
			}
		}
		return true
	}
	// Within one group, a rate below the average would do, but it would leave the next group no lead.
	bits := int64(0)
	for _, u := range units {
		bits += u.bits()
	}
	last := units[len(units)-1]
	rate := max(bits*second/max(last.dts+last.length-units[0].dts, pictureLead), rateStep)
	for rate <= MaxRate && !inTime(rate) {
		rate += rate / 32
	}
	return rate
}
