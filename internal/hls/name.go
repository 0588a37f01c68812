package hls

import (
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/hitless/hitless/internal/media"
)

// The files of a channel. All but the index start with a track's escaped name and
// a dot. They differ by path and never by query, which a CDN may ignore.
const (
	indexFile     = "index.m3u8"
	listSuffix    = ".list.m3u8"
	initSuffix    = ".init.mp4"
	segmentSuffix = ".m4s" // after TRACK.NUMBER
)

// name is what a URL asks for.
type name struct {
	channel string
	kind    string // indexFile, or a suffix
	track   string
	seq     media.Seq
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
	if file == indexFile {
		n.kind = indexFile
		return n, true
	}
	for _, n.kind = range []string{listSuffix, initSuffix, segmentSuffix} {
		if n.track, ok = strings.CutSuffix(file, n.kind); ok {
			break
		}
	}
	if ok && n.kind == segmentSuffix {
		dot := strings.LastIndexByte(n.track, '.')
		seq, err := strconv.ParseUint(n.track[dot+1:], 10, 62)
		n.track, n.seq, ok = n.track[:max(dot, 0)], media.Seq(seq), err == nil
	}
	return n, ok && n.track != "" && len(n.track) <= media.MaxName
}

// links writes the relative URLs of a playlist. Players don't copy a playlist's
// query to what it lists, so each carries the token.
type links struct{ token string }

func (l links) to(track, suffix string) string {
	// A colon would make the name read as a scheme.
	link := strings.ReplaceAll(url.PathEscape(track), ":", "%3A") + suffix
	if l.token != "" {
		link += "?jwt=" + url.QueryEscape(l.token)
	}
	return link
}

func (l links) segment(track string, seq media.Seq) string {
	return l.to(track, "."+strconv.FormatUint(uint64(seq), 10)+segmentSuffix)
}
