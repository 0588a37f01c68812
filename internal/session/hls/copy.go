package hls

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// Relays can hold one number from different sources, and a playlist can't say which: players stop if a number's URL changes.
// So the listed URL has the bytes of one source only, and redirects to a name of their own for any others.
// No URL then has two bodies for a cache to mix. See journal/bugs/one-segment-url-has-two-sources-bytes.md.

// copyName is what a segment's path says of its bytes. The listed URL has none.
type copyName uint64

// anyCopy marks a name that was made up for one request, and stands for whatever the relay has.
const anyCopy copyName = 1

func copyOf(etag string) copyName {
	h := fnv.New64a()
	h.Write([]byte(etag))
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

// copyIn returns what the link to a part says. A first part is named as a segment is, since a hint gives it before its group has come.
func (c *channel) copyIn(s *segment, ordinal int) copyName {
	if ordinal <= 1 || s.gap() || c.hasListedURL(s) {
		return 0
	}
	return copyOf(s.content.etag())
}

// doubt is why the players that come to a track as it starts may have had another source's groups, or the first parts of one.
type doubt struct {
	started time.Time // the relay, which has forgotten what it listed before
	lost    string    // the source that had last gone, whose groups other relays had and this one can no longer fetch
	lostAt  time.Time
	aired   map[string]time.Time // see Mesh.Aired
}

// mayRepeat reports whether s may begin with pictures that a player has had in the segment before, from an encoder with other keyframes.
// No request says which that was. See journal/bugs/hls-player-gets-pictures-again-after-its-relay-restarts.md.
func (d doubt) mayRepeat(s *segment) bool {
	for source, gone := range d.aired {
		if source != s.source && s.born.Before(cmp.Or(gone, d.started).Add(media.MaxSkew)) {
			return fmp4.SeamOf(s.content.frames[0]).OwnClock
		}
	}
	return false
}

// doubted is the numbers after the first and the last of a track's segments that may repeat. Only a player that has joined here gets those.
type doubted struct{ first, last media.Seq }

// listsDoubted reports whether any of those is still listed.
func (t *track) listsDoubted() bool { return !t.empty() && t.first < t.doubted.last }

// startFor returns what a player's URL should say of its joining, and false if all that is listed may repeat what it has had.
func (t *track) startFor(joined media.Seq) (media.Seq, bool) {
	if !t.listsDoubted() || joined+1 >= t.doubted.first && joined > 0 {
		return joined, true
	}
	if safe := t.find(func(s *segment) bool { return s.number >= t.doubted.last && !s.gap() }); safe != nil {
		return safe.number, true
	}
	return 0, false
}

// wholeOnly returns how many segments are listed with no parts, so that no player joins two copies. They are the first
// few, since hls.js would pass over one between parts.
func (d doubt) wholeOnly(listed []*segment) int {
	const skew = 500 * time.Millisecond // by which the other source may have finished a group sooner
	for i, s := range slices.Backward(listed) {
		if ended := s.finished().Add(-skew); ended.Before(d.started) || s.source != d.lost && ended.Before(d.lostAt) {
			return i + 1
		}
	}
	return 0
}

var errOtherCopy = refusal{http.StatusNotFound, "this relay has that segment from another source, whose part would not follow on"}

// orRedirect returns a segment's file if n is its name, and otherwise the way to one that is.
func (f file) orRedirect(n name, l links) (file, error) {
	switch {
	case l.source != "", n.copy == 0 && f.listed, n.part <= 1 && n.copy == copyOf(f.etag), n.part > 1 && n.copy == copyOf(f.whole):
		return f, nil
	case n.part > 1 && f.unparted: // Shaka would bar this relay for a refusal, and has no other
		return emptyFile(n), nil
	case n.part > 1:
		return file{}, errOtherCopy
	case n.copy&anyCopy != 0:
		f.substitute = true
		return f, nil
	case n.copy == 0:
		return file{location: l.toCopy(n, copyOf(f.etag)), lifetime: time.Second}, nil
	}
	// Another relay sent the player here. A balancer could pass it between the two for ever, if each named its own copy.
	return file{location: l.toCopy(n, copyName(rand.Int64())|anyCopy), substitute: true}, nil
}

// toCopy writes the name where a playlist's variant has its floor, which an older relay ignores in a segment's path.
func (l links) toCopy(n name, c copyName) string {
	l.subtitles, n.floor = n.subtitles, media.Seq(c)
	suffix := l.suffix(segmentSuffix)
	if n.packed {
		suffix = packedSuffix
	}
	return l.media(n.track, numberLabel(n.number, n.part)+"_"+n.String()+suffix, variant{period: n.counted})
}
