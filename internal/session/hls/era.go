package hls

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// maxEras is more than fit in the playlists of a channel that works.
	maxEras = 32
	// unixSlack is how close timestamps must be to Unix time to be taken for it, so
	// that every relay gives them the same date.
	unixSlack = time.Minute
)

// era is the part of a channel between two discontinuities. Players match renditions
// by its number, so a discontinuity in one track is one in all of them.
type era struct {
	number int           // the discontinuity sequence number
	from   time.Time     // groups that are mostly born after this belong to it
	origin time.Time     // the date of timestamp 0, as it is served
	offset time.Duration // what is added to its groups' timestamps
	shift  media.Seq     // what is added to its groups' numbers, to keep the media sequence rising
}

// eraOf returns the era of a segment that follows on from one in previous, which may be nil.
func (c *channel) eraOf(s *segment, previous *era) *era {
	if len(c.eras) == 0 {
		c.eras = []*era{{origin: originOf(s)}}
		c.first = c.bookmarkAt(s)
	}
	if e := c.eraAt(s.middle()); previous == nil || e.number > previous.number {
		return e
	}
	return previous
}

// eraAt returns the era that had begun by a time, or else the oldest that is kept.
func (c *channel) eraAt(at time.Time) *era {
	for _, e := range slices.Backward(c.eras) {
		if !at.Before(e.from) {
			return e
		}
	}
	return c.eras[0]
}

// eraAfter returns the era for a track that cannot go on in previous. If no other
// track has begun one, that is next, which starts after all that has been listed.
func (c *channel) eraAfter(previous *era, next era) *era {
	latest := c.eras[len(c.eras)-1]
	if latest != previous {
		return latest
	}
	next.number = latest.number + 1
	for _, t := range c.tracks {
		if !t.empty() && t.newest().finished().After(next.from) {
			next.from = t.newest().finished()
		}
	}
	c.eras = append(c.eras[max(0, len(c.eras)+1-maxEras):], &next)
	return &next
}

// originOf dates a segment's timestamps by this relay's clock.
func originOf(s *segment) time.Time {
	origin, unix := s.born.Round(0).Add(-s.start), time.Unix(0, 0)
	if origin.Sub(unix).Abs() < unixSlack || s.run.ID != 0 && s.run.Origin.Sub(unix).Abs() < unixSlack {
		return unix
	}
	return origin
}
