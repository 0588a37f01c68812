package grouping

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// A receiver's first picture may be the first after a splice. Sound that trails it then still has the old times, and seems to step alone.

const (
	// mostLag is how long after its sound's step a picture's may come,
	mostLag = time.Second
	// and mostTrail how long after a picture its sound may.
	mostTrail = 2 * time.Second
)

// soundSteppedAlone reports whether the sound has stepped just after the first picture, and the picture has yet to.
func (p *steps) soundSteppedAlone() bool {
	return p.lead.video && p.left == 0 && p.lead.shift != p.after && p.stepped.Sub(p.lead.began) <= mostTrail
}

// awaitsSound reports whether the input must wait to see whose times its sound has. What seems ahead of its picture may be from before a step back.
func (p *steps) awaitsSound(now time.Time) bool {
	if p.soundSteppedAlone() {
		return now.Sub(p.stepped) <= mostLag
	}
	for _, t := range p.tracks {
		if p.lead.video && !t.video && t.end > p.lead.end+mostLag/2 && max(p.lead.end-p.lead.first, now.Sub(p.lead.began)) < mostTrail {
			return true
		}
	}
	return false
}

// dropEarlySound undoes a step that the picture has not followed, and reports whether it did. The sound before it is dropped from what is waiting.
func (p *steps) dropEarlySound(now time.Time, waiting [][]fmp4.Sample) bool {
	if !p.soundSteppedAlone() || now.Sub(p.stepped) < mostLag || !p.lead.wentOn() {
		return false
	}
	for i, samples := range waiting {
		waiting[i] = slices.DeleteFunc(samples, func(s fmp4.Sample) bool {
			t := p.tracks[s.Track.ID]
			return t.shift == p.after && s.Track.Time(s.DTS) < t.from
		})
	}
	p.correct(p.lead.shift-p.after, waiting)
	return true
}
