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
	// leastUnixTime is in 2001. No timestamps that began near 0 come so far.
	leastUnixTime = 1e9 * time.Second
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
	run     uint32    // the publisher's, or 0 if it states none
	source  uint32    // a checksum of its name, or 0 if the relay did not say
}

// Older relays write only the first five fields, and ignore the rest.
const (
	bookmarkLayout = "%d_%d_%d_%d_%x_%x_%x"
	oldestFields   = 5
)

// timestamp is the source's at b.at. The relay's clock has no part in it.
func (b bookmark) timestamp() time.Duration { return b.at.Sub(b.origin) }

func (b bookmark) String() string {
	return fmt.Sprintf(bookmarkLayout, b.at.UnixMilli(), b.era, b.shift, b.origin.UnixMilli(), b.formats, b.run, b.source)
}

// parseBookmark returns nil for anything else.
func parseBookmark(text string) *bookmark {
	var b bookmark
	var at, origin int64
	if n, _ := fmt.Sscanf(text, bookmarkLayout, &at, &b.era, &b.shift, &origin, &b.formats, &b.run, &b.source); n < oldestFields {
		return nil
	}
	b.at, b.origin = time.UnixMilli(at), time.UnixMilli(origin)
	return &b
}

// bookmarkAt returns the bookmark of a group that has its source's own timestamps.
func (c *channel) bookmarkAt(s *segment) bookmark {
	at := bookmarkTime(s)
	e := c.eraAt(at)
	formats := slices.Compact(slices.Sorted(maps.Values(c.catalog.Formats())))
	return bookmark{at, e.number, e.shift, s.born.Add(-s.start), crc32.ChecksumIEEE(fmt.Append(nil, formats)), s.run.ID, crc32.ChecksumIEEE([]byte(s.source))}
}

func bookmarkTime(s *segment) time.Time { return time.UnixMilli(s.middle().UnixMilli()) }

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
	if c.issued.era != c.eraAt(latest.middle()).number || c.issued.run != latest.run.ID || now.Sub(c.issued.at) > bookmarkLifetime {
		c.issued = c.bookmarkAt(latest)
	}
	return c.issued.String()
}

// shares reports whether this relay's playlists follow on from those that a player with b has had.
func (c *channel) shares(b *bookmark) bool {
	if b == nil || len(c.eras) == 0 {
		return true
	}
	e := c.eraAt(b.at)
	forgotten := b.at.Before(e.from) && b.era < e.number
	if shares, known := c.sharesRun(b); known && !forgotten {
		return shares
	}
	// Short of that, only the two relays' clocks can tell a restart from the passing of time.
	if away := c.first.at.Sub(b.at); away > 0 {
		drift := time.Duration(float64(away) * clockError)
		inStep := c.first.origin.Sub(b.origin).Abs() < maxSlip+drift
		return b.era == 0 && b.formats == c.first.formats && (inStep || b.partners(c.first))
	}
	return forgotten || b.era == e.number && b.shift == e.shift
}

// partners reports whether two bookmarks are of different sources that both count in Unix time, and so are of one timeline.
func (b bookmark) partners(other bookmark) bool {
	return b.source != 0 && b.source != other.source && min(b.timestamp(), other.timestamp()) > leastUnixTime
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
