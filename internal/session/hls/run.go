package hls

import (
	"slices"
	"time"
)

// maxSightings is more runs than a channel has had in the life of any player, unless its source is in a crash loop.
const maxSightings = 64

// sighting says that a count has had groups of a publisher's run in an era. A bookmark that
// names such a run can be placed by the timestamps alone, whatever the relays' clocks say.
type sighting struct {
	run   uint32
	era   *era
	until time.Duration // the middle of the latest group, by the source's timestamps
}

// witness notes the run of a group that has its source's own timestamps. The one seen longest ago makes room.
func (c *channel) witness(s *segment) {
	if s.run.ID == 0 {
		return
	}
	seen := sighting{s.run.ID, c.eraAt(bookmarkTime(s)), s.start + s.duration/2}
	if i := slices.IndexFunc(c.runs, func(o sighting) bool { return o.run == seen.run && o.era == seen.era }); i >= 0 {
		seen.until = max(seen.until, c.runs[i].until)
		c.runs = slices.Delete(c.runs, i, i+1)
	}
	c.runs = append(c.runs[max(0, len(c.runs)+1-maxSightings):], seen)
}

// sharesRun is shares for a bookmark whose run this count knows.
func (c *channel) sharesRun(b *bookmark) (shares, known bool) {
	for _, seen := range c.runs {
		if seen.run != b.run {
			continue
		}
		known = true
		inTime := seen.era == c.eras[len(c.eras)-1] || b.timestamp() < seen.until+maxSlip
		missedChange := b.reformatted(c.first) && b.era == 0 && b.timestamp() < c.first.timestamp()
		shares = shares || b.era == seen.era.number && b.shift == seen.era.shift && inTime && !missedChange
	}
	return shares, known
}
