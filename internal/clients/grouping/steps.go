package grouping

import (
	"log/slog"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	// pauseStep is the least silence that counts as a pause, and the unit of a shift that includes one. Two receivers
	// mostly round a pause alike, and neither ends up further ahead of the clock than a standby may be.
	pauseStep = 500 * time.Millisecond
	// settleTime is how long after one track's times step back the others' may.
	settleTime = 3 * time.Second
	// leastLeap is the least that is told from the jitter of arrivals.
	leastLeap = 300 * time.Millisecond
)

// steps takes the steps out of a feed's times, as at an advert splice or a sender's restart. Where the feed flows on,
// the shift depends on its timestamps alone, so two receivers find the same. Otherwise the pause is added.
type steps struct {
	log    *slog.Logger
	tracks map[uint32]*stepping
	lead   *stepping // the first video track, or else the first

	// The shifts before and after the latest step, and when that came. Each track has one of the two.
	before, after time.Duration
	stepped       time.Time
}

type stepping struct {
	video bool
	shift time.Duration
	dts   time.Duration // of its latest sample, shifted
	end   time.Duration
	came  time.Time
	// When that sample was due, by the one before it. A picture is held until the next shows its length, and so through a pause.
	due  time.Time
	pace pace
}

func (p *steps) shift() time.Duration {
	if p.lead == nil {
		return 0
	}
	return p.lead.shift
}

// reached is where the lead track's latest sample ends.
func (p *steps) reached() time.Duration { return p.lead.end }

func (p *steps) settling(now time.Time) bool { return now.Sub(p.stepped) < settleTime }

// mend shifts the samples of a fragment that has just come.
func (p *steps) mend(samples []fmp4.Sample, now time.Time) {
	if !p.settling(now) && p.lead != nil && p.lead.came.After(p.stepped) {
		if p.after != p.lead.shift {
			for _, t := range p.tracks {
				t.pace = pace{} // so that a track which leapt alone now has its hole
			}
		}
		p.before, p.after = p.lead.shift, p.lead.shift // a step that the lead track did not take was another's fault
	}
	for i, s := range samples {
		t, known := p.track(s)
		switch dts := s.Track.Time(s.DTS); {
		case !known:
			t.shift = p.after
		case p.before != p.after || p.breaks(t, dts+p.after, now):
			p.choose(t, dts, pause(t, samples[i:], now), now)
		default:
			t.shift = p.after
		}
		// The sample before a leap has been stretched up to the next.
		if usual := t.end - t.dts; known && s.Length() > usual+leastLeap && p.leaps(t, s.Track.Time(s.DTS)+t.shift+s.Length(), s.Length()-usual, now) {
			s.Duration = uint32((usual*time.Duration(s.Track.Timescale) + time.Second/2) / time.Second)
		}
		samples[i] = later(s, t.shift)
		t.pace.take(s.Track.Time(samples[i].DTS)+s.Length(), s.Length(), now)
		if t.due = t.came.Add(s.Length()); !known || now.Before(t.due) {
			t.due = now
		}
		t.dts, t.came = s.Track.Time(samples[i].DTS), now
		t.end = t.dts + s.Length()
	}
}

func (p *steps) track(s fmp4.Sample) (t *stepping, known bool) {
	if t, known = p.tracks[s.Track.ID]; known {
		return t, true
	}
	if p.tracks == nil {
		p.tracks = map[uint32]*stepping{}
	}
	t = &stepping{video: s.Track.Codec.IsVideo()}
	if p.tracks[s.Track.ID] = t; p.lead == nil || t.video && !p.lead.video {
		p.lead = t
	}
	return t, false
}

// breaks reports whether a sample, with some shift, would go back or leap ahead of the clock.
// An encoder that takes over starts decoding a little before its first frame, which is no step.
func (p *steps) breaks(t *stepping, dts time.Duration, now time.Time) bool {
	return dts < t.dts-maxReorder || p.leaps(t, dts, dts-t.end, now)
}

// leaps reports whether a gap that ends at some time is a leap of the feed's times. A pause or a loss takes as long as its gap.
func (p *steps) leaps(t *stepping, end, gap time.Duration, now time.Time) bool {
	if gap >= leastLeap && t.pace.gain(end, now) > gap/2 {
		return true
	}
	for _, other := range p.tracks {
		if end < other.end+now.Sub(other.came)+sameFeed {
			return false
		}
	}
	return true
}

// choose gives a track the shift with which a sample follows on best. If neither will do, that is a new step.
func (p *steps) choose(t *stepping, dts, pause time.Duration, now time.Time) {
	needed := t.end + pause - dts
	if p.breaks(t, dts+p.after, now) && p.breaks(t, dts+p.before, now) {
		p.before, p.after, p.stepped = p.after, needed.Round(time.Microsecond), now
		if pause > 0 {
			p.after = roundUp(needed)
		}
		p.log.Info("the input's times have stepped, so they are shifted to go on", "by", p.after-p.before)
	}
	if t.shift = p.after; (needed - p.before).Abs() < (needed - p.after).Abs() {
		t.shift = p.before
	}
}

// pause returns for how long a track was silent before the samples that have just come, less the time that they took to make.
func pause(t *stepping, samples []fmp4.Sample, now time.Time) time.Duration {
	silence := now.Sub(t.due)
	for _, s := range samples {
		if s.Track.ID == samples[0].Track.ID {
			silence -= s.Length()
		}
	}
	if silence < pauseStep {
		return 0
	}
	return silence
}

func roundUp(shift time.Duration) time.Duration {
	whole := shift.Truncate(pauseStep)
	if whole < shift {
		whole += pauseStep
	}
	return whole
}
