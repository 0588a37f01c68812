package transmux

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/mpegts"
	"github.com/hitless/hitless/internal/format/teletext"
)

const (
	maxPages = 16
	// subtitleReach is how far from the picture's a subtitle's own time is believed. Many inserters' are wrong, or absent.
	subtitleReach = 5 * elementary.Rate
	// renewEvery spaces the renewals of a subtitle that the feed keeps sending. The output ends one that is not renewed.
	renewEvery = 5 * elementary.Rate
)

// pages is a stream of teletext, as an mpegts.Sink.
type pages struct {
	ts     *transportStream
	stream mpegts.Stream
	list   []*page
	at     int64 // the time of the packet in hand
	warned time.Time
}

type page struct {
	teletext.Page
	name, text string
	passed     int64 // when that text was last passed on
	refused    bool  // for its alphabet, which has been logged
}

// readPages takes a changed map, adds the streams of teletext that have subtitles to read, and lists those.
func (ts *transportStream) readPages(streams []mpegts.Stream, sinks map[int]mpegts.Sink) {
	var names []string
	before, pictured := ts.teletext, slices.ContainsFunc(streams, func(s mpegts.Stream) bool { return s.Kind == mpegts.Video })
	ts.teletext = nil
	for _, s := range streams {
		p := &pages{ts: ts, stream: s}
		for _, listed := range s.Pages() {
			name := strings.TrimSuffix(cmp.Or(listed.Language, "und")+"-"+listed.Role, "-")
			if pictured && teletext.Readable(listed.Language) && len(names) < maxPages && !slices.Contains(names, name) {
				p.list, names = append(p.list, &page{Page: teletext.Page{Number: listed.Number}, name: name}), append(names, name)
			} else {
				ts.feed.cfg.Log.Warn("leaving out a page of subtitles", "stream", s, "language", listed.Language,
					"why", "only Western alphabets are read, once for each language, and beside a picture")
			}
		}
		if i := slices.IndexFunc(before, func(o *pages) bool { return o.stream == s }); i >= 0 {
			p = before[i]
		}
		if len(p.list) > 0 {
			ts.teletext, sinks[s.PID] = append(ts.teletext, p), p
		}
	}
	ts.feed.out.ListSubtitles(names)
}

func (p *pages) Start(stamp elementary.Stamp) {
	if p.at = p.ts.unwrap(stamp.PTS); !stamp.Valid || max(p.at-p.ts.now, p.ts.now-p.at) > subtitleReach {
		p.at = p.ts.now
	}
	for _, page := range p.list {
		page.Start()
	}
}

func (p *pages) Data(b []byte) {
	for _, page := range p.list {
		renewed := page.Data(b) && max(p.at-page.passed, page.passed-p.at) >= renewEvery
		if page.Foreign() && !page.refused {
			page.refused = true
			p.ts.feed.cfg.Log.Warn("leaving out a page of subtitles", "stream", p.stream, "page", page.name, "why", "it names an alphabet that is not Western")
		}
		if text := page.Text(); (text != page.text || renewed) && p.ts.clocked {
			page.text, page.passed = text, p.at
			p.ts.feed.out.Subtitle(fmp4.Subtitle{Name: page.name, At: media.TimeOf(p.at, elementary.Rate), Text: text})
		}
	}
}

func (p *pages) Gap(bool) {
	for _, page := range p.list {
		page.Lose()
	}
}

func (*pages) End() {}
