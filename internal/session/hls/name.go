package hls

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hitless/hitless/internal/format/media"
)

// The files of a channel. Those with a suffix start with a track's escaped name. They
// differ by path wherever they can, since a CDN may ignore the query.
const (
	indexFile     = "index.m3u8"
	delaySuffix   = ".m3u8"  // after a delay, for an index of that kind
	accessFile    = "access" // empty; a cache asks for it to check a viewer's token
	listSuffix    = ".list.m3u8"
	initSuffix    = ".mp4" // after TRACK.init-ID_TIMESCALE, or TRACK.init for the latest
	segmentSuffix = ".m4s" // after TRACK.NUMBER, any -PART, and any _VARIANT
)

// variant is what a URL says beyond its track. An index gives it to a playlist as ?from=, which passes it on to its segments.
type variant struct {
	// after names the edition that followed one which ended before this number.
	after media.Seq
	// run is the source's when the player joined, by which a relay that has missed a change names the edition.
	run uint64
	// period is that run's, if it states one. It is written in the run's high bits, since an older relay would drop all of a variant with a new letter.
	period time.Duration
	// codec is that of sound. It is written above the period.
	codec soundCodec
	// floor is a number that the track had passed by then.
	floor media.Seq
	// joined is where an outage began that was listed then, or else where a short playlist did. It is in joinedParam, for the same reason.
	joined media.Seq
	// copied marks a segment that was made for a past edition. No other segment's URL has the run.
	copied bool
	// silent asks for silence in place of a track's sound, with the same times and numbers.
	silent bool
	// counted is the period of a segment's number, which its query states as a period.
	counted time.Duration
	// absent marks the silence that absentSound lists.
	absent bool
	// timescale is that of the sound when the player joined. ffmpeg ignores later headers, so for it that must not change.
	// Other players are given none: a segment's URL then depends on its source, and hls.js stops if a number's URL changes.
	// For subtitles, any asks for times that are not cut to 33 bits.
	timescale uint32
}

const joinedParam = "joined"

const (
	runBits    = 34 // that a run takes, stated or not
	periodBits = 24
)

func (v variant) String() string {
	var b []byte
	run := v.run | (uint64(v.period/time.Microsecond)|uint64(v.codec)<<periodBits)<<runBits
	for i, n := range [...]uint64{uint64(v.after), run, uint64(v.floor), uint64(v.timescale)} {
		if n > 0 {
			b = strconv.AppendUint(append(b, '_', "ernt"[i]), n, 10)
		}
	}
	if v.copied {
		b = append(b, "_c"...)
	}
	if v.silent {
		b = append(b, "_s"...)
	}
	if v.absent {
		b = append(b, "_a"...)
	}
	return strings.TrimPrefix(string(b), "_")
}

// parseVariant reports false for text that String did not write, such as an older relay's ?from=.
func parseVariant(text string) (v variant, ok bool) {
	for part := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == '_' }) {
		switch n, _ := strconv.ParseUint(part[1:], 10, 63); part[0] {
		case 'e':
			v.after = media.Seq(n)
		case 'r':
			v.run, v.codec = n&(1<<runBits-1), soundCodec(n>>runBits>>periodBits)
			if period := time.Duration(n>>runBits&(1<<periodBits-1)) * time.Microsecond; period >= minPeriod && period <= budget {
				v.period = period
			}
		case 'n':
			v.floor = media.Seq(n)
		case 't':
			v.timescale = parseTimescale(part[1:])
		case 'c':
			v.copied = true
		case 's':
			v.silent = true
		case 'a':
			v.absent = true
		}
	}
	if v.String() != text {
		return variant{}, false
	}
	return v, true
}

func parseTimescale(digits string) uint32 {
	timescale, _ := strconv.ParseUint(digits, 10, 31)
	return uint32(timescale)
}

// name is what a URL asks for.
type name struct {
	channel   string
	kind      string // a file, or a suffix
	track     string
	header    string // the id of an initialization segment
	number    media.Seq
	part      int   // of that segment, counted from 1, or 0 for all
	delay     delay // of an index or a playlist, if it states one
	awaited   awaited
	subtitles string // those within the track are wanted, and not its own media
	packed    bool
	wantsGaps bool // its player asks for those too; see filler
	copy      copyName
	variant
}

// readFrom adds what the query says. For media that is what not every relay's playlists say: hls.js stops if a number's path changes.
func (n *name) readFrom(query url.Values) (err error) {
	switch v, _ := parseVariant(query.Get("from")); {
	case n.kind == listSuffix:
		joined, _ := strconv.ParseUint(query.Get(joinedParam), 10, 63)
		n.variant, n.joined = v, media.Seq(joined)
		if n.delay = delay(query.Get(delayParam)); n.delay == low {
			n.awaited, err = parseAwaited(query)
		}
	case n.kind == indexFile:
	case v.absent:
		n.absent, n.codec, n.timescale = true, v.codec, v.timescale
	default:
		n.counted = v.period
	}
	if n.copied {
		n.floor = n.number
	}
	return err
}

// matches reports whether n asks for s, or for its initialization segment.
func (n name) matches(s *segment) bool {
	if n.kind == initSuffix {
		return s.header.id == n.header
	}
	return s.number == n.number && s.copied == n.copied && !s.gap() && !otherPeriod(s.counted, n.counted)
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
	if file == string(low+delaySuffix) || file == string(whole+delaySuffix) {
		n.kind, n.delay = indexFile, delay(strings.TrimSuffix(file, delaySuffix))
		return n, true
	}
	file, n.subtitles = cutSubtitles(file)
	if file, n.packed = strings.CutSuffix(file, packedSuffix); n.packed {
		file += segmentSuffix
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
			first, label, _ := strings.Cut(last, "-")
			id, timescale, _ := strings.Cut(label, "_")
			n.header, n.timescale, ok = id, parseTimescale(timescale), first == "init"
		} else {
			digits, rest, _ := strings.Cut(last, "_")
			digits, ordinal, isPart := strings.Cut(digits, "-")
			number, err := strconv.ParseUint(digits, 10, 63)
			part, _ := strconv.ParseUint(ordinal, 10, 8)
			n.variant, ok = parseVariant(rest)
			n.number, n.part, n.copy, n.floor = media.Seq(number), int(part), copyName(n.floor), 0
			ok = ok && err == nil && (!isPart || part > 0 && ordinal == strconv.Itoa(n.part))
		}
	}
	return n, ok && n.track != "" && len(n.track) <= media.MaxName
}

// links writes the relative URLs of a playlist. Players don't copy a playlist's
// query to what it lists, so each carries the token.
type links struct {
	token        string
	source       string // that an operator previews
	subtitles    string // as in a name
	language     string // that a playlist was asked for in; see languageParam
	tokenDropped bool   // the channel is public, so they leave out the one that the player has
	waits        waiting
	trimmed      bool   // see trimmedBy
	low, cached  bool   // playlists list parts, and this one is for a cache
	span         string // the query that says which part of a recording an index is for
	lostSound    string // the sound that a picture's playlist stands for; see absentSound
	variant
	// For an index: the channel's folders at this relay and others, with spaces between, and the one that links now lead to.
	folders, folder string
	player          string // see playerParam
	ffmpeg          bool   // the index is for that player,
	gstreamer       bool   // or for that one,
	lacksAC3        bool   // or for a browser with no such decoder,
	lacksMPEG       bool   // or for Chromium's own player, which reads neither form of MP2 or MP3,
	native          bool   // or for a device's own player
}

func (l links) to(track, suffix string) string {
	// A colon would make the name read as a scheme.
	link := l.folder + strings.ReplaceAll(url.PathEscape(track), ":", "%3A") + suffix
	if l.span != "" {
		link += "?" + l.span
	}
	return withQuery(withQuery(link, "jwt", l.token), "source", l.source)
}

func withQuery(link, key, value string) string {
	switch {
	case value == "":
		return link
	case strings.Contains(link, "?"):
		return link + "&" + key + "=" + url.QueryEscape(value)
	default:
		return link + "?" + key + "=" + url.QueryEscape(value)
	}
}

func (l links) playlist(track string) string {
	if l.low {
		return withQuery(l.to(track, l.suffix(listSuffix)), delayParam, string(low))
	}
	return l.to(track, l.suffix(listSuffix))
}

// wholeTimes reports whether an index is for a player that can't match times of 33 bits to the picture's. Its links state a timescale.
func (l links) wholeTimes() bool { return l.ffmpeg || l.gstreamer }

func (l links) list(r rendition) string {
	if l.floor, l.silent, l.codec = r.floor, r.silent, r.soundCodec; l.wholeTimes() {
		l.timescale = r.timescale
	}
	link := withQuery(withQuery(l.playlist(r.track), "from", l.String()), languageParam, r.label.Code())
	if r.query != "" { // a recording's link already has one
		link += "&" + r.query
	}
	if r.joined > 0 {
		link = withQuery(link, joinedParam, strconv.FormatUint(uint64(r.joined), 10))
	}
	return withQuery(withQuery(link, playerParam, l.player), waitParam, string(l.waits))
}

// init names an initialization segment in one word, which is what a cache set up from packaging/nginx-hls.conf lets through.
func (l links) init(track string, h *header) string {
	return l.media(track, fmt.Sprintf(".init-%s_%d%s", h.id, cmp.Or(l.timescale, h.mp4.Timescale), initSuffix), variant{})
}

// media writes what name.readFrom reads.
func (l links) media(track, suffix string, from variant) string {
	if l.lostSound != "" {
		from = variant{absent: true, codec: l.codec, timescale: l.timescale}
	}
	return withQuery(l.to(track, suffix), "from", from.String())
}

// earlyTimes are the timestamps at which two periods can come to one number while a relay still holds the first.
const earlyTimes = 2 * time.Hour

func numberLabel(number media.Seq, part int) string {
	label := "." + strconv.FormatUint(uint64(number), 10)
	if part > 0 {
		label += "-" + strconv.Itoa(part)
	}
	return label
}

func (l links) segment(track string, s *segment) string { return l.part(track, s, 0, 0) }

// part names a part of one copy of a segment, or for 0 all of it.
func (l links) part(track string, s *segment, ordinal int, c copyName) string {
	const gapsWithToken = 32 // a long outage is listed whole, and tokens would be most of its bytes
	if s.gap() && s.gapsFrom > 0 && s.number >= s.gapsFrom+gapsWithToken {
		l.token = ""
	}
	label, suffix := numberLabel(s.number, ordinal), l.suffix(segmentSuffix)
	if l.packs(s.header) {
		suffix = packedSuffix
	}
	path, from := l.variant, variant{}
	if path.floor, path.joined, path.codec, path.copied = media.Seq(c), 0, 0, s.copied; !s.copied {
		path.run, path.period = 0, 0
	}
	if !s.copied && s.counted > 0 && s.number < media.Seq(earlyTimes/s.counted) {
		from.period = s.counted
	}
	if path.timescale == s.header.mp4.Timescale && l.subtitles == "" {
		path.timescale = 0
	}
	if path != (variant{}) {
		label += "_" + path.String()
	}
	return l.media(track, label+suffix, from)
}
