package grouping

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

// originSlack is how far apart two sources of a pair can find their origins.
const originSlack = 2 * time.Second

// runClock works out the fmp4.Run that each group states. Its origin stands still until it is a whole budget out,
// and a pair states the same one, so that every relay gives a picture the same date.
type runClock struct {
	times         *timeline
	run           fmp4.Run
	rank          media.Rank      // that goes with it
	next          uint64          // the number after the latest that a track has begun
	earliest      time.Time       // the origin by the promptest sample since the last group began, if any
	before        time.Time       // the same, for the group before
	first, latest time.Duration   // timestamps
	cues          scte35.Breaks   // that groups restate
	adopted       time.Duration   // the splice of the latest that came from the channel's timeline
	borrowed      []time.Duration // the splices of those that came from a partner with other timestamps
}

// note takes a cue that has been published.
func (c *runClock) note(sent cue) {
	c.cues.Add(media.TimeOf(sent.at, wrapRate), sent.Cue, sent.section, scte35.MaxRestated)
}

// adopt takes up the breaks that the channel's timeline has. This source may have started during one, or lost its cue.
func (c *runClock) adopt(channel client.Timeline) {
	if (channel.Reached - c.latest).Abs() > media.DefaultBudget {
		return // its times are not this feed's
	}
	if (channel.Shift - c.run.Shift).Abs() > rounding {
		c.borrow(channel)
		return
	}
	since := c.adopted
	for at, section := range fmp4.Cues(channel.Breaks).All {
		// Each counts once. A source that died in a break goes on stating it after its end has been forgotten.
		if parsed, err := scte35.Parse(section); err == nil && at > since {
			c.cues.Add(at, parsed, section, scte35.MaxRestated)
			c.adopted = at
		}
	}
}

// borrow is adopt for a partner with other timestamps, which may have another programme. Only what it began before this
// source's first picture can't be checked against this feed. That is restated for as long as the partner says that it is on.
func (c *runClock) borrow(partner client.Timeline) {
	if !partner.Live {
		return
	}
	var theirs scte35.Breaks
	for at, section := range fmp4.Cues(partner.Breaks).All {
		if parsed, err := scte35.Parse(section); err == nil {
			theirs.Add(at, parsed, section, scte35.MaxRestated)
		}
	}
	theirs.Forget(c.latest - media.DefaultBudget) // by when this feed has had its own end, if it is to have one
	on := slices.Clone(c.cues)
	on.Forget(c.latest)
	c.cues = slices.DeleteFunc(c.cues, func(p *scte35.Placed) bool {
		return slices.Contains(c.borrowed, p.At) && slices.Contains(on, p)
	})
	c.borrowed = nil
	for _, p := range theirs {
		if p.At < c.first {
			c.cues.Add(p.At, p.Cue, p.Section, scte35.MaxRestated)
			c.borrowed = append(c.borrowed, p.At)
		}
	}
}

// observe takes a sample's timestamp as it comes from the encoder.
func (c *runClock) observe(now time.Time, timestamp time.Duration) {
	c.first, c.latest = cmp.Or(c.first, timestamp), timestamp
	if origin := time.UnixMilli(now.Add(-timestamp).UnixMilli()); c.earliest.IsZero() || origin.Before(c.earliest) {
		c.earliest = origin
	}
}

// begin returns the run of group seq, which the first track to get there decides.
func (c *runClock) begin(seq uint64) fmp4.Run {
	const trailing = 2 // groups by which one track may be behind another
	if seq < c.next && c.next-seq <= trailing || c.earliest.IsZero() {
		return c.run
	}
	// A feed that has fallen behind, and does not keep pace, is a backlog. Its dates would leap ahead and then go back.
	behind := c.earliest.Sub(c.run.Origin)
	backlog := behind > 0 && c.next > 0 && seq >= c.next && c.earliest.Sub(c.before).Abs() > c.run.Period/4
	fresh := c.run.ID == 0 || behind.Abs() > media.DefaultBudget && !backlog
	if fresh {
		c.run.ID, c.run.Origin = 1+rand.Uint32N(math.MaxUint32), c.earliest
	}
	c.run.Shift, c.run.Cues, c.rank = c.times.shift(), "", c.times.rank
	partner, _ := c.times.mesh.Timeline()
	c.adopt(partner)
	c.cues.Forget(c.latest - 7*max(c.run.Period, time.Second)) // an HLS playlist lasts six groups
	for _, s := range c.cues {
		c.run.Cues = c.run.Cues.With(s.At, s.Section)
	}
	samePictures := (partner.Shift-c.run.Shift).Abs() <= rounding || partner.Encoders == media.SharedEncoders
	if partner.Reached > 0 && samePictures && c.prefers(partner.Origin, fresh) {
		c.run.Origin = partner.Origin
	}
	c.next, c.before, c.earliest = seq+1, c.earliest, time.Time{}
	return c.run
}

// prefers reports whether to state the channel's origin in place of this source's own: one that is true enough, if it
// has none on the air. Otherwise the earlier of two that are alike wins, or one that has been renewed.
func (c *runClock) prefers(theirs time.Time, fresh bool) bool {
	theirError, ownError := theirs.Sub(c.earliest).Abs(), c.run.Origin.Sub(c.earliest).Abs()
	switch {
	case theirError > media.DefaultBudget-originSlack/2:
		return false
	case fresh:
		return true
	case theirs.Sub(c.run.Origin).Abs() < originSlack:
		return theirs.Before(c.run.Origin)
	}
	return theirError < ownError
}
