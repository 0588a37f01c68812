package hls

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"

	"github.com/hitless/hitless/internal/format/catalog"
)

// Version 6 is the first with EXT-X-MAP in a media playlist. EXT-X-GAP needs no more.
const preamble = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n"

// mediaPlaylist lists a window that is not empty. A leap raises its numbers and timestamps.
func mediaPlaylist(w *window, track string, ended bool, by leap, l links) []byte {
	listed := w.listed()
	era, header := listed[0].era.number, ""
	b := fmt.Appendf([]byte(preamble), "#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		w.target/time.Second, listed[0].number+by.numbers, era+by.eras)
	for _, s := range listed {
		for ; era < s.era.number; era++ {
			b = append(b, "#EXT-X-DISCONTINUITY\n"...)
		}
		if s.header.id != header {
			header = s.header.id
			b = fmt.Appendf(b, "#EXT-X-MAP:URI=\"%s\"\n", l.init(track, s.header.label()))
		}
		b = s.date().UTC().AppendFormat(append(b, "#EXT-X-PROGRAM-DATE-TIME:"...), "2006-01-02T15:04:05.000Z\n")
		if s.gap() {
			b = append(b, "#EXT-X-GAP\n"...)
		}
		b = fmt.Appendf(b, "#EXTINF:%.5f,\n%s\n", s.duration.Seconds(), l.segment(track, s.label(), by.hours))
	}
	if ended {
		b = append(b, "#EXT-X-ENDLIST\n"...)
	}
	return b
}

// rendition is a track that has segments to offer.
type rendition struct {
	catalog.Rendition
	track         string
	peak, average int64 // bits a second
}

// indexPlaylist offers each video rendition with a choice of the audio ones, or
// the audio ones alone. The catalog comes from a source, so its text is escaped.
func indexPlaylist(video, audio []rendition, l links) []byte {
	b := []byte(preamble)
	variants, audioCodecs, audioGroup := video, []string(nil), ""
	var audioPeak, audioAverage int64
	if len(video) == 0 {
		if slices.ContainsFunc(audio, func(a rendition) bool { return a.Language != audio[0].Language }) {
			// Languages are no ladder. The one variant stands for whichever is chosen.
			variants = []rendition{{Rendition: catalog.Rendition{Codec: audio[0].Codec}, track: audio[0].track}}
		} else {
			variants, audio = audio, nil
		}
	}
	for i, a := range audio {
		isDefault := "NO"
		if i == 0 {
			isDefault = "YES"
		}
		b = fmt.Appendf(b, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="%s",DEFAULT=%s,AUTOSELECT=YES`,
			url.PathEscape(a.track), isDefault)
		// HLS wants the shortest code, such as de for MP4's deu.
		if tag, err := language.Parse(a.Language); err == nil && !tag.IsRoot() {
			b = fmt.Appendf(b, `,LANGUAGE="%s"`, tag)
		}
		if a.Channels > 0 {
			b = fmt.Appendf(b, `,CHANNELS="%d"`, a.Channels)
		}
		b = fmt.Appendf(b, ",URI=\"%s\"\n", l.list(a.track))
		audioPeak, audioAverage, audioGroup = max(audioPeak, a.peak), max(audioAverage, a.average), `,AUDIO="audio"`
		if codec := url.PathEscape(a.Codec); !slices.Contains(audioCodecs, codec) {
			audioCodecs = append(audioCodecs, codec)
		}
	}
	for _, v := range variants {
		codecs := slices.Compact(append([]string{url.PathEscape(v.Codec)}, audioCodecs...))
		b = fmt.Appendf(b, `#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS="%s"`,
			v.peak+audioPeak, v.average+audioAverage, strings.Join(codecs, ","))
		if v.Width > 0 && v.Height > 0 {
			b = fmt.Appendf(b, ",RESOLUTION=%dx%d", v.Width, v.Height)
		}
		if v.Framerate > 0 {
			b = fmt.Appendf(b, ",FRAME-RATE=%.3f", v.Framerate)
		}
		b = fmt.Appendf(b, "%s\n%s\n", audioGroup, l.list(v.track))
	}
	return b
}
