package hls

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Subtitles come within a picture's groups. Their playlist is that picture's, with each segment's subtitles in WebVTT in its place.

const (
	subtitleListSuffix = ".subtitles.m3u8" // after TRACK.NAME
	subtitleSuffix     = ".vtt"            // after TRACK.NUMBER, any _VARIANT, and .NAME
	maxSubtitles       = 16
)

var isSubtitleName = regexp.MustCompile(`^[a-z]{3}(-[a-z-]{1,20})?$`).MatchString

// cutSubtitles returns the picture's file that a file of subtitles stands for, and their name. Any other file it returns as it is.
func cutSubtitles(file string) (picture, name string) {
	for own, theirs := range map[string]string{subtitleListSuffix: listSuffix, subtitleSuffix: segmentSuffix} {
		rest, ok := strings.CutSuffix(file, own)
		if dot := strings.LastIndexByte(rest, '.'); ok && dot > 0 && isSubtitleName(rest[dot+1:]) {
			return rest[:dot] + theirs, rest[dot+1:]
		}
	}
	return file, ""
}

// suffix returns that of a picture's file, or what stands for it if these are links to subtitles.
func (l links) suffix(picture string) string {
	if l.subtitles == "" {
		return picture
	}
	return "." + l.subtitles + map[string]string{listSuffix: subtitleListSuffix, segmentSuffix: subtitleSuffix}[picture]
}

// appendSubtitles writes an index's tags for those of the first picture that has any, and returns the attribute for its variants.
func (p pathway) appendSubtitles(b []byte, video []rendition) (_ []byte, attribute string) {
	i := slices.IndexFunc(video, func(v rendition) bool { return len(v.Subtitles) > 0 })
	if i < 0 || p.ffmpeg { // which reads none
		return b, ""
	}
	l, group, picture := p.links, strings.TrimSuffix("subtitles-"+p.id, "-"), video[i]
	picture.timescale = catalog.VideoTimescale
	for _, l.subtitles = range video[i].Subtitles[:min(len(video[i].Subtitles), maxSubtitles)] {
		if !isSubtitleName(l.subtitles) {
			continue
		}
		code, role, _ := strings.Cut(l.subtitles, "-")
		tag, _ := language.Parse(code)
		b = fmt.Appendf(b, `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="%s",NAME="%s",AUTOSELECT=YES,LANGUAGE="%s"`, group, l.subtitles, tag)
		if p.id != "" { // Shaka finds the pathway of subtitles only here
			b = fmt.Appendf(b, `,PATHWAY-ID="%s"`, p.id)
		}
		if role == catalog.HearingImpaired {
			b = append(b, `,CHARACTERISTICS="public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound"`...)
		}
		b, attribute = fmt.Appendf(b, ",URI=\"%s\"\n", l.list(picture)), `,SUBTITLES="`+group+`"`
	}
	return b, attribute
}

// vttText escapes a source's text. A blank line would end its cue.
func vttText(text string) string {
	rows := strings.FieldsFunc(strings.ToValidUTF8(text, ""), func(c rune) bool { return c == '\n' || c == '\r' })
	return strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(strings.Join(rows, "\n"))
}

// webVTT returns one stream's subtitles for the time of a segment or a part, given the frames of its group.
func (s *segment) webVTT(n name, frames [][]byte) []byte {
	const maxBytes = 64 << 10
	begins := s.mpegTime()
	if n.timescale > 0 {
		begins = s.wholeTime()
	}
	b := fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:00:00:00.000\n", begins)
	var showing fmp4.Subtitle
	change := func(next fmp4.Subtitle) {
		next.At = min(max(next.At-s.shown(), showing.At), s.duration)
		if next.At-showing.At >= time.Millisecond && showing.Text != "" && len(b)+len(showing.Text) < maxBytes {
			const layout = "15:04:05.000"
			b = fmt.Appendf(b, "\n%s --> %s\n%s\n", time.Time{}.Add(showing.At).Format(layout), time.Time{}.Add(next.At).Format(layout), vttText(showing.Text))
		}
		showing = next
	}
	for _, frame := range frames {
		for _, subtitle := range fmp4.SubtitlesOf(frame) {
			if subtitle.Name == n.subtitles {
				change(subtitle)
			}
		}
	}
	change(fmp4.Subtitle{At: s.shown() + s.duration})
	return append(b, '\n') // GStreamer shows no cue until it has the blank line after it
}
