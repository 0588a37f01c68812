package health

import (
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// HasTimeline reports, without decoding it, whether a record may have a track that keeps time, or that did.
func HasTimeline(encoded string) bool {
	return strings.Contains(encoded, `},"mark":`) || strings.Contains(encoded, `,"stopped":{`)
}

// TimelineOf returns that of a source whose record has some age.
func TimelineOf(encoded string, age time.Duration) media.Timeline {
	record, _ := Decode(encoded)
	if t, ok := record.Timekeeper(); ok {
		m := t.Mark
		since := time.Duration((t.Count.After(age).At - float64(m.Seq)) * float64(t.Count.Period))
		return media.Timeline{Reached: max(0, m.Timestamp+since), Shift: m.Shift, At: m.Timestamp, Seq: m.Seq, Reorder: m.Reorder, Period: t.Count.Period, Origin: m.Origin, Rank: m.Rank, Breaks: m.Breaks, OwnClock: m.OwnClock, Gaps: m.Gaps}
	}
	stopped := record.Stopped
	if stopped.Reached > 0 {
		stopped.Reached, stopped.Idle = stopped.Reached+age, stopped.Idle+age
	}
	return stopped
}

// Timekeeper returns the first track that keeps time, which stands for the source.
func (r Record) Timekeeper() (Track, bool) {
	for _, t := range r.Tracks {
		if t.Count.Period > 0 && t.Mark != (media.Mark{}) {
			return t, true
		}
	}
	return Track{}, false
}

// SourceTimeline is what one record says of a source's timeline, present or past.
type SourceTimeline struct {
	Source string
	media.Timeline
}

// TimelineFor returns the timeline that a source should go by: that of the most senior other source
// that is on the air, or else the latest of the oldest count.
func TimelineFor(source string, known []SourceTimeline) media.Timeline {
	var partner, own, remembered media.Timeline
	for _, t := range known {
		switch {
		case t.Source == source:
			t.Live = false
			own, remembered = toRemember(own, t.Timeline), toRemember(remembered, t.Timeline)
		case t.Live && (!partner.Live || t.Rank.Prevails(partner.Rank, t.Reached > partner.Reached)):
			partner = t.Timeline
		case !t.Live:
			remembered = toRemember(remembered, t.Timeline)
		}
	}
	if own.Reached == 0 {
		own = remembered
	}
	if !partner.Live {
		partner = remembered
	}
	if own.Reached > 0 {
		partner.Own = &own
	}
	return partner
}

func toRemember(a, b media.Timeline) media.Timeline {
	if a.Reached == 0 || b.Rank.OlderCount(a.Rank) || !a.Rank.OlderCount(b.Rank) && b.Idle < a.Idle {
		return b
	}
	return a
}
