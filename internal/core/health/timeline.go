package health

import (
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// HasTimeline reports, without decoding it, whether a record may have a track that keeps time.
func HasTimeline(encoded string) bool { return strings.Contains(encoded, `},"mark":`) }

// TimelineOf returns that of a source whose record has some age. The first track that keeps time stands for it.
func TimelineOf(encoded string, age time.Duration) media.Timeline {
	record, _ := Decode(encoded)
	for _, t := range record.Tracks {
		if t.Count.Period > 0 && t.Mark != (media.Mark{}) {
			since := time.Duration((t.Count.After(age).At - float64(t.Mark.Seq)) * float64(t.Count.Period))
			return media.Timeline{Reached: max(0, t.Mark.Timestamp+since), Shift: t.Mark.Shift, Origin: t.Mark.Origin}
		}
	}
	return media.Timeline{}
}
