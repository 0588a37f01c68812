package hls

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// A leap adds these to the media sequence and the discontinuity sequence. They exceed
	// what another relay will have counted: Unix time in 5 ms groups is under 2^39.
	numberLeap = 1 << 40
	eraLeap    = 1 << 10
	// maxLeaps keeps the media sequence within the 53 bits of a JavaScript number.
	maxLeaps = 1 << 12

	// bookmarkLifetime is how long new players get the same bookmark, so that a cache shares their playlists.
	bookmarkLifetime = time.Hour
	// clockError is the most that an encoder's clock may gain or lose: 200 parts in a million.
	clockError = 1.0 / 5000
)

// bookmark is how a channel stood when a player read its index. Only a relay that was serving
// a channel at a discontinuity counts on across it, so relays can differ. A player's
// playlist URLs carry its bookmark, from which any relay can tell whether they do.
type bookmark struct {
	at      time.Time // in the middle of a group
	era     int
	shift   media.Seq
	origin  time.Time // when the source's timestamps were 0
	formats uint32    // a checksum of the catalog's
}

const bookmarkLayout = "%d_%d_%d_%d_%x"

func (b bookmark) String() string {
	return fmt.Sprintf(bookmarkLayout, b.at.UnixMilli(), b.era, b.shift, b.origin.UnixMilli(), b.formats)
}

// parseBookmark returns nil for anything else.
func parseBookmark(text string) *bookmark {
	var b bookmark
	var at, origin int64
	if _, err := fmt.Sscanf(text, bookmarkLayout, &at, &b.era, &b.shift, &origin, &b.formats); err != nil {
		return nil
	}
	b.at, b.origin = time.UnixMilli(at), time.UnixMilli(origin)
	return &b
}

// bookmarkAt returns the bookmark of a group that has its source's own timestamps.
func (c *channel) bookmarkAt(s *segment) bookmark {
	at := time.UnixMilli(s.middle().UnixMilli())
	e := c.eraAt(at)
	formats := slices.Compact(slices.Sorted(maps.Values(c.catalog.Formats())))
	return bookmark{at, e.number, e.shift, s.born.Add(-s.start), crc32.ChecksumIEEE(fmt.Append(nil, formats))}
}

// bookmark returns the one for a new player, or "" if no track has had a group.
func (c *channel) bookmark(now time.Time) string {
	var latest *segment
	for _, t := range c.tracks {
		if t.last != nil && (latest == nil || t.last.born.After(latest.born)) {
			latest = t.last
		}
	}
	if latest == nil {
		return ""
	}
	if c.issued.era != c.eraAt(latest.middle()).number || now.Sub(c.issued.at) > bookmarkLifetime {
		c.issued = c.bookmarkAt(latest)
	}
	return c.issued.String()
}

// shares reports whether this relay's playlists follow on from those that a player with b has had.
func (c *channel) shares(b *bookmark) bool {
	if b == nil || len(c.eras) == 0 {
		return true
	}
	if away := c.first.at.Sub(b.at); away > 0 {
		drift := time.Duration(float64(away) * clockError)
		return b.era == 0 && b.formats == c.first.formats && c.first.origin.Sub(b.origin).Abs() < maxSlip+drift
	}
	e := c.eraAt(b.at)
	forgotten := b.at.Before(e.from) && b.era < e.number
	return forgotten || b.era == e.number && b.shift == e.shift
}

// leaps returns how often to leap, so that a player with b finds only numbers beyond those that it has had.
// Each hour by which the timestamps have gone back adds one, for a player that has leapt before.
// That is coarse enough for all relays that missed the same restart to agree.
func (c *channel) leaps(b *bookmark) int {
	if c.shares(b) {
		return 0
	}
	return min(1+max(0, int(c.first.origin.Sub(b.origin)/time.Hour)), maxLeaps)
}
