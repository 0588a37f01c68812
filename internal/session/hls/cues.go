package hls

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
)

// maxCues is more than a playlist's time has, unless its source is faulty.
const maxCues = 128

// cues are a channel's recent ones.
type cues scte35.Breaks

func (c *channel) deliverCue(g *media.Group) {
	if len(g.Frames) > 0 {
		timestamp, section, _ := g.Frames[0].Split()
		c.update(func() { c.cues.add(media.TimeOf(timestamp, catalog.VideoTimescale), section) })
	}
}

// add takes a section, unless it is no cue or has come before.
func (cs *cues) add(at time.Duration, section []byte) {
	if parsed, err := scte35.Parse(section); err == nil && parsed.Kind != scte35.Null {
		(*scte35.Breaks)(cs).Add(at, parsed, section, maxCues)
	}
}

// within returns what some segments have tags for: the cues that fall in them, and the starts of the breaks that reach into them.
func (cs cues) within(segments []*segment) []*scte35.Mark {
	last := segments[len(segments)-1]
	return cs.between(segments[0].shown(), last.shown()+last.duration)
}

func (cs cues) between(from, to time.Duration) []*scte35.Mark {
	return slices.DeleteFunc(scte35.Breaks(cs).Marks(), func(m *scte35.Mark) bool { return m.Until < from || m.Cue.At >= to })
}

// appendDateRange writes a tag as RFC 8216 section 4.3.2.7.1 has it. It stands before segment s.
func appendDateRange(b []byte, m *scte35.Mark, s *segment) []byte {
	first := cmp.Or(m.Start, m).Cue // a break's end has the date of its start
	if first.Date.IsZero() {
		first.Date = s.origin.Add(first.At)
	}
	b = fmt.Appendf(b, `#EXT-X-DATERANGE:ID="%s",START-DATE="%s"`, m.Name(), first.Date.UTC().Format(dateLayout))
	if m.Start != nil {
		b = fmt.Appendf(b, ",DURATION=%.3f", (m.Cue.At - first.At).Seconds())
	} else if m.Duration > 0 {
		b = fmt.Appendf(b, ",PLANNED-DURATION=%.3f", m.Duration.Seconds())
	}
	kind := cmp.Or(map[scte35.Kind]string{scte35.Out: "OUT", scte35.In: "IN"}[m.Kind], "CMD")
	return fmt.Appendf(b, ",SCTE35-%s=0x%X\n", kind, m.Cue.Section)
}
