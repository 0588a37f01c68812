package monitor

import (
	"encoding/base64"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// maxBreaks bounds the bytes of cues in a health record. It has room for about 16.
const maxBreaks = 1 << 10

// breaksOf returns the Breaks of a media.Mark. The oldest cues are left out first, so that no start lacks its end.
func breaksOf(cues fmp4.Cues) string {
	var list fmp4.Cues
	var starts []int
	for at, section := range cues.All {
		if c, err := scte35.Parse(section); err == nil && (c.Kind == scte35.Out || c.Kind == scte35.In || c.OnlyCancels()) {
			starts, list = append(starts, len(list)), list.With(at, section)
		}
		if len(starts) == scte35.MaxRestated {
			break
		}
	}
	for _, from := range starts {
		if len(list)-from <= maxBreaks {
			return base64.StdEncoding.EncodeToString([]byte(list[from:]))
		}
	}
	return ""
}
