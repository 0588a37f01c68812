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

const (
	// maxCues is more than a playlist's time has, unless its source is faulty.
	maxCues = 64
	// sameCue is how far apart two encoders can put one splice.
	sameCue = 100 * time.Millisecond
)

// cue is an SCTE-35 section, with the time of its splice on the pictures' timeline.
type cue struct {
	scte35.Cue
	at      time.Duration
	section []byte
	date    time.Time // set when it is first listed, since a tag may never change
}

// cues are a channel's recent ones, in order of time.
type cues []*cue

func (c *channel) deliverCue(g *media.Group) {
	if len(g.Frames) > 0 {
		timestamp, section, _ := g.Frames[0].Split()
		c.update(func() { c.cues.add(media.TimeOf(timestamp, catalog.VideoTimescale), section) })
	}
}

// add takes a section, unless it is no cue or has come before.
func (cs *cues) add(at time.Duration, section []byte) {
	parsed, err := scte35.Parse(section)
	if err != nil || parsed.Kind == scte35.Null || slices.ContainsFunc(*cs, func(o *cue) bool {
		return o.Kind == parsed.Kind && o.ID == parsed.ID && (o.at-at).Abs() < sameCue
	}) {
		return
	}
	*cs = append((*cs)[max(0, len(*cs)+1-maxCues):], &cue{Cue: parsed, at: at, section: slices.Clone(section)})
	slices.SortStableFunc(*cs, func(a, b *cue) int { return cmp.Compare(a.at, b.at) })
}

// dateRange is one EXT-X-DATERANGE tag.
type dateRange struct {
	*cue
	out *cue // the start of the break that it ends, if any
}

// within returns the tags for some segments: the cues that fall in them, and the start of a break that reaches into them.
func (cs cues) within(segments []*segment) (ranges []dateRange) {
	from, last := segments[0].shown(), segments[len(segments)-1]
	to := last.shown() + last.duration
	var open *cue
	for _, c := range cs {
		if c.at >= to {
			break
		}
		r := dateRange{cue: c}
		if c.Kind == scte35.In && open != nil && c.at <= open.at+open.Longest() {
			r.out = open
		}
		// Before the segments, only the start of a break that is still on is kept.
		if c.at < from && c.Kind != scte35.Other {
			ranges = nil
		}
		if c.at >= from || c.Kind == scte35.Out && c.at+c.Longest() >= from {
			ranges = append(ranges, r)
		}
		switch c.Kind {
		case scte35.Out:
			open = c
		case scte35.In:
			open = nil
		default:
		}
	}
	return ranges
}

// appendTag writes the tag as RFC 8216 section 4.3.2.7.1 has it. It stands before segment s.
func (r dateRange) appendTag(b []byte, s *segment) []byte {
	first := cmp.Or(r.out, r.cue) // a break's end has the ID and the date of its start
	if first.date.IsZero() {
		first.date = s.origin.Add(first.at)
	}
	b = fmt.Appendf(b, `#EXT-X-DATERANGE:ID="scte35-%d-%d",START-DATE="%s"`, first.ID, first.at.Milliseconds(), first.date.UTC().Format(dateLayout))
	if r.out != nil {
		b = fmt.Appendf(b, ",DURATION=%.3f", (r.at - r.out.at).Seconds())
	} else if r.Duration > 0 {
		b = fmt.Appendf(b, ",PLANNED-DURATION=%.3f", r.Duration.Seconds())
	}
	kind := cmp.Or(map[scte35.Kind]string{scte35.Out: "OUT", scte35.In: "IN"}[r.Kind], "CMD")
	return fmt.Appendf(b, ",SCTE35-%s=0x%X\n", kind, r.section)
}
