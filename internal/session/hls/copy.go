package hls

import (
	"hash/fnv"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Relays can hold one number from different sources, and a playlist can't say which: players stop if a number's URL changes.
// So the listed URL has the bytes of one source only, and redirects to a name of their own for any others.
// No URL then has two bodies for a cache to mix. See journal/bugs/one-segment-url-has-two-sources-bytes.md.

// copyName is what a segment's path says of its bytes. The listed URL has none.
type copyName uint64

// anyCopy marks a name that was made up for one request, and stands for whatever the relay has.
const anyCopy copyName = 1

func copyOf(f file) copyName {
	h := fnv.New64a()
	h.Write([]byte(f.etag))
	return copyName(h.Sum64()>>1|2) &^ anyCopy
}

// hasListedURL reports whether s is a group just as the channel's first source sent it.
func (c *channel) hasListedURL(s *segment) bool {
	first := "main"
	if len(c.lineup.Sources) > 0 {
		first = c.lineup.Sources[0].Name
	}
	return s.asSent && s.source == first
}

// orRedirect returns a segment's file if n is its name, and otherwise the way to one that is.
func (f file) orRedirect(n name, l links) file {
	switch {
	case l.source != "", n.copy == 0 && f.listed, n.copy == copyOf(f):
		return f
	case n.copy&anyCopy != 0:
		f.substitute = true
		return f
	case n.copy == 0:
		return file{location: l.toCopy(n, copyOf(f)), lifetime: time.Second}
	}
	// Another relay sent the player here. A balancer could pass it between the two for ever, if each named its own copy.
	return file{location: l.toCopy(n, copyName(rand.Int64())|anyCopy), substitute: true}
}

// toCopy writes the name where a playlist's variant has its floor, which an older relay ignores in a segment's path.
func (l links) toCopy(n name, c copyName) string {
	l.subtitles, n.floor = n.subtitles, media.Seq(c)
	suffix := l.suffix(segmentSuffix)
	if n.packed {
		suffix = packedSuffix
	}
	return l.media(n.track, "."+strconv.FormatUint(uint64(n.number), 10)+"_"+n.String()+suffix, variant{period: n.counted})
}
