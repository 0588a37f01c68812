package catalog

import (
	"cmp"
	"fmt"
	"strings"
)

// VideoTimescale is the one timescale that video is published in, so that unlike encoders can form a pair.
const VideoTimescale = 90_000

// codecNames has the usual names of codecs, by the start of their RFC 6381 strings.
var codecNames = map[string]string{
	"avc1": "H.264", "avc3": "H.264", "hvc1": "H.265", "hev1": "H.265", "av01": "AV1", "vp09": "VP9",
	"mp4a.40.2": "AAC", "mp4a.40.5": "HE-AAC", "mp4a.40.29": "HE-AACv2", "opus": "Opus",
	"ac-3": "AC-3", "ec-3": "E-AC-3", "mp4a.6B": "MPEG audio",
}

// Format names what a player cannot change without a new header, such as "H.264" or
// "AAC 48000 Hz 2 ch". One rendition can take over from another exactly when their formats
// are equal. A picture's size and profile are no part of it, since keyframes carry them.
func (r Rendition) Format() string {
	family, _, _ := strings.Cut(r.Codec, ".")
	format, usual := cmp.Or(codecNames[r.Codec], codecNames[family], r.Codec), VideoTimescale
	if r.SampleRate > 0 {
		format, usual = fmt.Sprintf("%s %d Hz %d ch", format, r.SampleRate, r.Channels), r.SampleRate
	}
	if r.Container.Kind != CMAF && r.Container.Kind != "" {
		return format + " in " + r.Container.Kind
	}
	if t, err := r.MP4(); err == nil && int(t.Timescale) != usual {
		format += fmt.Sprintf(", timescale %d", t.Timescale)
	}
	return format
}

// Formats returns the format of every rendition, by the name of its track.
func (c *Catalog) Formats() map[string]string {
	formats := map[string]string{}
	for _, section := range []Section{c.Video, c.Audio} {
		for name, r := range section.Renditions {
			formats[name] = r.Format()
		}
	}
	return formats
}
