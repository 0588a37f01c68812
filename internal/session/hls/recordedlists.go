package hls

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// The playlists of a recording. All that an index decides is in its links, so each reload and each recorder goes by the same.

// CueSlack is how far before a group's start a splice is still taken to be in that group. Picture and sound are cut a little apart.
const CueSlack = 100 * time.Millisecond

const (
	trackParam                  = "of" // the track, where a second language of it needs a name of its own
	silenceParam, silenceFormat = "silence", "%d-%d-%d"
	timeParam, timeFormat       = "time", "%d-%d"
)

// silenceLike returns the value of silenceParam for a header's format, or "" if that has no silence.
func silenceLike(h *header) string {
	text := fmt.Sprintf(silenceFormat, h.soundCodec(), h.SampleRate, h.Channels)
	if _, err := parseSilence(url.Values{silenceParam: {text}}); err != nil {
		return ""
	}
	return text
}

func parseSilence(query url.Values) (*header, error) {
	var codec soundCodec
	var rate, channels uint16
	_, err := fmt.Sscanf(query.Get(silenceParam), silenceFormat, &codec, &rate, &channels)
	if err != nil || rate < 8000 || channels == 0 {
		return nil, fs.ErrNotExist
	}
	h, err := silentHeader(lineup.Track{
		Codec: map[soundCodec]string{inAAC: "aac", inOpus: "opus", inMPEG: mpegCodec}[codec], SampleRate: int(rate), Channels: int(channels),
		Language: catalog.ParseLabel(query.Get(languageParam)).Language,
	}, uint32(rate))
	if err != nil {
		return nil, fs.ErrNotExist
	} else if _, length := h.silentFrame(nil); length == 0 {
		return nil, fs.ErrNotExist
	}
	return h, nil
}

func (h *recorded) index(ctx context.Context, channel string, span Span, kept url.Values, l links, write func([]byte)) error {
	offer, err := h.from.Offer(ctx, channel, span)
	if err != nil {
		return err
	}
	var video, audio []rendition
	var needed Kinds // for a browser to play at all
	for i, t := range offer.Tracks {
		head, err := newHeader(t.Rendition)
		if err != nil {
			return err
		}
		r := rendition{Rendition: t.Rendition, track: t.Track, peak: t.Peak, average: t.Average}
		if !span.Browser { // which would refuse the whole span if it lacked one, as Shaka does for any two of sound
			r.others = t.Others
		}
		own := url.Values{familyParam: {Family(t.Rendition)}}
		if slices.ContainsFunc(offer.Tracks[:i], func(o Offered) bool { return o.Track == t.Track }) {
			taken := func(name string) bool {
				return slices.ContainsFunc(offer.Tracks, func(o Offered) bool { return o.Track == name }) ||
					slices.ContainsFunc(audio, func(o rendition) bool { return o.track == name })
			}
			r.track = t.Label().TrackName()
			for n := 1; taken(r.track); n++ {
				r.track = t.Label().TrackName() + strconv.Itoa(n)
			}
			own.Set(trackParam, t.Track)
		}
		if head.mp4.Codec.IsVideo() {
			r.videoRange, r.query, needed = head.videoRange(), own.Encode(), needed|Pictures
			video = append(video, r)
			continue
		}
		if silence := silenceLike(head); span.Browser && silence != "" {
			own.Set(silenceParam, silence)
		} else if len(audio) == 0 {
			needed |= Sound
		}
		r.timescale, r.packed, r.common = head.mp4.Timescale, head.mpegAudio() != nil, head.mp4.PlaysInBrowsers()
		r.label, r.query = t.Label(), own.Encode()
		audio = append(audio, r)
	}
	kept.Set("first", strconv.FormatUint(uint64(offer.First), 10))
	kept.Set(targetParam, strconv.Itoa(int(offer.Target/time.Second)))
	if offer.Late > 0 {
		kept.Set(lateParam, strconv.FormatInt(offer.Late, 10))
	}
	if span.First, span.Late, span.Offered = offer.First, offer.Late, true; span.Browser {
		holes, err := h.from.Holes(ctx, channel, span, cmp.Or(needed, Sound))
		if err != nil {
			return err
		} else if len(holes) > 0 {
			kept.Set(holesParam, holes.text(span.First))
		}
		kept.Set(browserParam, "1")
	}
	l.span = kept.Encode()
	write(indexPlaylist(video, audio, l))
	if !l.ffmpeg { // which would take it for an empty playlist's
		write([]byte(startTag(span)))
	}
	return nil
}

// startTag makes a player begin at the start that it asked for, though the playlist is still growing.
func startTag(s Span) string {
	if s.Window > 0 {
		return ""
	}
	return "#EXT-X-START:TIME-OFFSET=0.001\n" // Shaka takes 0 for none
}

// list writes a media playlist. A segment's copy is in its query, since hls.js stops if a number's path changes, as when a gap is filled.
func (h *recorded) list(ctx context.Context, n name, query url.Values, span Span, l links, write func([]byte)) (ended bool, _ error) {
	from, _ := parseVariant(query.Get("from"))
	l.subtitles, l.timescale = n.subtitles, from.timescale
	track := cmp.Or(query.Get(trackParam), n.track)
	quiet, err := parseSilence(query)
	span.Like.Silence = err == nil
	listing, err := h.from.List(ctx, n.channel, track, span)
	if err != nil {
		return false, err
	}
	entries, sequence := span.holes.skip(listing.Entries)
	for span.Browser && !span.End.IsZero() && len(entries) > 0 && entries[len(entries)-1].gap() { // it would never get to the end
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return false, fs.ErrNotExist
	}
	headers, target := map[string]*header{}, max(listing.Target, time.Second)
	// A gap has the header of the group before it, or else of the first.
	var owner Entry
	for _, e := range entries {
		if span.Target == 0 {
			target = max(target, e.Duration.Round(time.Second))
		}
		if e.Copy != "" && headers[e.Header] == nil {
			if headers[e.Header], err = newHeader(listing.Headers[e.Header]); err != nil {
				return false, err
			}
			headers[e.Header].id, owner = e.Header, cmp.Or(owner, e)
		}
	}
	if len(headers) == 0 && !span.Offered { // an index that offered the track gets its gaps
		return false, fs.ErrNotExist
	}
	b := append(playlistHeadAfter(entries[0].Run, target, sequence), startTag(span)...)
	// Shaka takes a playlist without this to slide, and skips its first seconds.
	if !listing.Slides && (!listing.MaySlide || span.Browser) {
		b = append(b, "#EXT-X-PLAYLIST-TYPE:EVENT\n"...)
	}
	gap := segment{header: cmp.Or(headers[owner.Header], &header{mp4: new(fmp4.Track)}), origin: time.Unix(0, 0)}
	present, last, mapped, home := gap, entries[len(entries)-1], (*header)(nil), media.Seq(0)
	present.content = new(content)
	end := func(e Entry) time.Duration { return e.Date.Add(e.Duration).Sub(gap.origin) - CueSlack }
	ranges := cues(listing.Cues).between(entries[0].Date.Sub(gap.origin)-CueSlack, end(last))
	silence := func(link string) string {
		return withQuery(withQuery(link, silenceParam, query.Get(silenceParam)), languageParam, query.Get(languageParam))
	}
	for i, e := range entries {
		var link string
		s := &present
		switch s.number, s.duration, gap.number, gap.duration = e.Number, e.Duration, e.Number, e.Duration; {
		case e.Silent:
			s.header = quiet
			link = withQuery(silence(l.segment(track, s)), timeParam, fmt.Sprintf(timeFormat, (e.Start+e.Delay).Microseconds(), e.Duration.Microseconds()))
		case e.gap():
			s = &gap
			link = l.segment(track, s)
		default:
			s.header, gap.header, owner = headers[e.Header], headers[e.Header], e
			link = withQuery(l.segment(e.Track, s), copyParam, e.Copy)
		}
		for range min(e.Run-entries[max(i-1, 0)].Run, media.MaxGroupFrames) {
			b, mapped = append(b, "#EXT-X-DISCONTINUITY\n"...), nil
		}
		if (s.header != mapped || e.Copy != "" && e.Home != home) && s.header.id != "" && l.subtitles == "" && !l.packs(s.header) {
			mapped, home = s.header, owner.Home
			init := silence(l.init(track, s.header))
			if !e.Silent {
				init = withQuery(l.init(owner.Track, s.header), numberParam, strconv.FormatUint(uint64(home), 10))
			}
			b = fmt.Appendf(b, "#EXT-X-MAP:URI=\"%s\"\n", init)
		}
		b = appendDate(b, e.Date)
		for ; len(ranges) > 0 && ranges[0].Cue.At < end(e); ranges = ranges[1:] {
			b = appendDateRange(b, ranges[0], s)
		}
		// A target duration may never change, so a group that outlasts it is understated. The next has its own date.
		if b = appendSegment(b, s, max(0, e.Duration-target-499*time.Millisecond), link); len(b) > 32<<10 {
			write(b)
			b = b[:0]
		}
	}
	if listing.Ended {
		b = append(b, "#EXT-X-ENDLIST\n"...)
	}
	write(b)
	return listing.Ended, nil
}
