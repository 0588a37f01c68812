package hls

import (
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hitless/hitless/internal/format/media"
)

// The files of a channel. Those with a suffix start with a track's escaped name. They
// differ by path and never by query, which a CDN may ignore.
const (
	indexFile     = "index.m3u8"
	accessFile    = "access" // empty; a cache asks for it to check a viewer's token
	listSuffix    = ".list.m3u8"
	initSuffix    = ".mp4" // after TRACK.init-ID, or TRACK.init for the latest
	segmentSuffix = ".m4s" // after TRACK.NUMBER, or what segment.label adds to that, and then any _HOURS of a leap
)

// name is what a URL asks for.
type name struct {
	channel string
	kind    string // a file, or a suffix
	track   string
	header  string
	label   string // of a segment
	number  media.Seq
	shift   media.Seq // how far that is ahead of its group's
	hours   int       // to add to its timestamps
}

// matches reports whether n asks for s, or for its initialization segment.
func (n name) matches(s *segment) bool {
	if n.kind == initSuffix {
		return s.header.label() == n.header
	}
	return s.number == n.number && s.label() == n.label && !s.gap()
}

// parseName reads a URL's escaped path.
func parseName(path string) (name, bool) {
	path, ok := strings.CutPrefix(path, Prefix)
	slash := strings.LastIndexByte(path, '/')
	if !ok || slash < 0 {
		return name{}, false
	}
	channel, err1 := url.PathUnescape(path[:slash])
	file, err2 := url.PathUnescape(path[slash+1:])
	n := name{channel: media.CleanPath(channel)}
	if err1 != nil || err2 != nil || n.channel == "" || len(n.channel) > media.MaxPath || !utf8.ValidString(n.channel) {
		return name{}, false
	}
	if file == indexFile || file == accessFile {
		n.kind = file
		return n, true
	}
	for _, n.kind = range []string{listSuffix, initSuffix, segmentSuffix} {
		if n.track, ok = strings.CutSuffix(file, n.kind); ok {
			break
		}
	}
	if ok && n.kind != listSuffix {
		dot := strings.LastIndexByte(n.track, '.')
		last := n.track[dot+1:]
		if n.track = n.track[:max(dot, 0)]; n.kind == initSuffix {
			var first string
			first, n.header, _ = strings.Cut(last, "-")
			ok = first == "init"
		} else {
			last, hours, leapt := strings.Cut(last, "_")
			if n.hours, _ = strconv.Atoi(hours); leapt && (n.hours < 1 || n.hours > maxHours) {
				return name{}, false
			}
			first, second, _ := strings.Cut(last, "-")
			number, err := strconv.ParseUint(first, 10, 63)
			n.number, n.label, ok = media.Seq(number), last, err == nil
			second, _, _ = strings.Cut(second, "-")
			if group, err := strconv.ParseUint(second, 10, 63); err == nil {
				n.shift = n.number - media.Seq(group)
			}
		}
	}
	return n, ok && n.track != "" && len(n.track) <= media.MaxName
}

// links writes the relative URLs of a playlist. Players don't copy a playlist's
// query to what it lists, so each carries the token.
type links struct {
	token    string
	bookmark string // for the links of an index
}

func (l links) to(track, suffix string) string {
	// A colon would make the name read as a scheme.
	link := strings.ReplaceAll(url.PathEscape(track), ":", "%3A") + suffix
	if l.token != "" {
		link += "?jwt=" + url.QueryEscape(l.token)
	}
	return link
}

func (l links) list(track string) string {
	switch link := l.to(track, listSuffix); {
	case l.bookmark == "":
		return link
	case l.token == "":
		return link + "?from=" + l.bookmark
	default:
		return link + "&from=" + l.bookmark
	}
}

func (l links) init(track, id string) string { return l.to(track, ".init-"+id+initSuffix) }

func (l links) segment(track, label string, hours int) string {
	if hours > 0 {
		label += "_" + strconv.Itoa(hours)
	}
	return l.to(track, "."+label+segmentSuffix)
}
