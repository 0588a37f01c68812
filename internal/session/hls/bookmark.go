package hls

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// A leap adds numberLeap to the media sequence, and hourLeap for each hour by which the timestamps have gone back.
	// That exceeds what another relay will have counted, even from Unix time in 5 ms groups.
	numberLeap = 1 << 37
	hourLeap   = 1 << 19
	// maxLeapSeconds is what Chromium's times can hold, with room to spare. hls.js moves on by a target duration for each number.
	maxLeapSeconds = 1 << 43
	maxNumberLeap  = maxLeapSeconds / 16 // for the longest groups
	// olderLeap is what older relays add, once and for each hour.
	olderLeap = 1 << 40
	// eraLeap is added to the discontinuity sequence in the same way, up to maxEraLeaps times.
	eraLeap     = 1 << 10
	maxEraLeaps = 1 << 12
	// maxHours is the most that a leap adds to the timestamps. It is over a century, so it covers a restart from Unix time to 0.
	maxHours = 1 << 20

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
	lead    int       // the player's timestamps are under so many hours ahead of the source's, or 0 if the relay did not say
	tracks  string    // for each, a checksum of its name and one of its format
}

// Older relays write only the first five fields, and ignore the rest.
const (
	bookmarkLayout = "%d_%d_%d_%d_%x_%x_%x_%d_%x"
	oldestFields   = 5
)

// timestamp is the source's at b.at. The relay's clock has no part in it.
func (b bookmark) timestamp() time.Duration { return b.at.Sub(b.origin) }

func (b bookmark) String() string {
	return fmt.Sprintf(bookmarkLayout, b.at.UnixMilli(), b.era, b.shift, b.origin.UnixMilli(), b.formats, b.run, b.source, b.lead, b.tracks)
}

// parseBookmark returns nil for anything else.
func parseBookmark(text string) *bookmark {
	var b bookmark
	var at, origin int64
	if n, _ := fmt.Sscanf(text, bookmarkLayout, &at, &b.era, &b.shift, &origin, &b.formats, &b.run, &b.source, &b.lead, &b.tracks); n < oldestFields {
		return nil
	}
	b.tracks = b.tracks[:min(len(b.tracks), 4*media.MaxTracks)]
	b.at, b.origin = time.UnixMilli(at), time.UnixMilli(origin)
	return &b
}

// bookmarkAt returns the bookmark of a group that has its source's own timestamps.
func (c *channel) bookmarkAt(s *segment) bookmark {
	at := bookmarkTime(s)
	e := c.eraAt(at)
	formats, tracks := c.catalog.Formats(), []byte(nil)
	for _, name := range slices.Sorted(maps.Keys(formats)) {
		tracks = binary.BigEndian.AppendUint32(tracks, checksum(name)<<16|checksum(formats[name])>>16)
	}
	return bookmark{
		at: at, era: e.number, shift: e.shift, origin: s.born.Add(-s.start), run: s.run.ID, source: checksum(s.source),
		formats: checksum(fmt.Sprint(slices.Compact(slices.Sorted(maps.Values(formats))))), tracks: string(tracks),
		lead: 1 + int((max(0, e.offset)+time.Hour-1)/time.Hour),
	}
}

func checksum(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

// reformatted reports whether a track has another format in the two bookmarks. One that only came or went is no discontinuity.
func (b bookmark) reformatted(other bookmark) bool {
	if b.formats == other.formats || b.tracks == "" {
		return b.formats != other.formats
	}
	for mine := range slices.Chunk([]byte(b.tracks), 4) {
		for theirs := range slices.Chunk([]byte(other.tracks), 4) {
			if bytes.HasPrefix(mine, theirs[:2]) && !bytes.Equal(mine, theirs) {
				return true
			}
		}
	}
	return false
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
		return b.era == 0 && !b.reformatted(c.first) && (inStep || b.partners(c.first))
	}
	return forgotten || b.era == e.number && b.shift == e.shift
}

// partners reports whether two bookmarks are of different sources that both count in Unix time, and so are of one timeline.
func (b bookmark) partners(other bookmark) bool {
	return b.source != 0 && b.source != other.source && min(b.timestamp(), other.timestamp()) > leastUnixTime
}

// leap is what a playlist is raised by, for a player whose count this relay does not share. The zero leap changes nothing.
type leap struct {
	numbers media.Seq
	eras    int
	hours   int // of timestamps, since ffmpeg starves a track whose times are ahead of another's
}

// leapFor returns the leap with which a player with b finds only numbers and timestamps beyond those that it has had.
// It grows with each hour by which the timestamps have gone back, for a player that has leapt before.
// That is coarse enough for all relays that missed the same restart to agree.
func (c *channel) leapFor(b *bookmark, target time.Duration) leap {
	if c.shares(b) {
		return leap{}
	}
	back := min(max(0, int(c.first.origin.Sub(b.origin)/time.Hour)), maxHours)
	eras := min(1+back, maxEraLeaps) * eraLeap
	// A player that may have leapt at an older relay, and played on, must find the same numbers and URLs.
	if older := media.Seq(1+back) * olderLeap; b.lead <= 0 && older <= maxLeapSeconds/media.Seq(target/time.Second) {
		return leap{older, eras, 0}
	}
	lead := min(max(1, b.lead), maxHours)
	return leap{min(numberLeap+media.Seq(back)*hourLeap, maxNumberLeap), eras, min(lead+back, maxHours)}
}
