package hls

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/transport"
)

// A Recording is the past of some channels. Its methods fail with fs.ErrNotExist for what it lacks.
type Recording interface {
	Offer(ctx context.Context, channel string, s Span) (Offer, error)
	// Holes returns at most MostHoles, in each of which every track of one kind is missing.
	Holes(ctx context.Context, channel string, s Span, kinds ...[]string) (Holes, error)
	List(ctx context.Context, channel, track string, s Span) (Listing, error)
	// Header returns the one that an Entry names.
	Header(channel, track string, number media.Seq, id string) (catalog.Rendition, error)
	Group(ctx context.Context, channel, track string, number media.Seq, copyName string) (Stored, error)
}

// ErrLongSpan is a Recording's error for more than a playlist can hold.
var ErrLongSpan = errors.New("ask for a shorter time")

// An Offer is the tracks that a span has, and the Span.First for their playlists.
type Offer struct {
	Tracks []Offered
	First  media.Seq
}

// Offered is a recorded track, with its bits a second.
type Offered struct {
	catalog.Rendition
	Track         string
	Peak, Average int64
}

// A Listing is a track's part of a span. It has at least one entry, and their numbers rise by one.
type Listing struct {
	Entries []Entry
	Ended   bool
	Slides  bool          // its first entries are leaving it
	Cues    scte35.Breaks // at Unix times
}

// An Entry is a recorded group, or a gap if it has no Copy.
type Entry struct {
	Number       media.Seq
	Run          int // counts the discontinuities before it
	Date         time.Time
	Duration     time.Duration
	Header, Copy string
}

// Times are a group's decode times, and how much later its first picture is shown.
type Times struct{ Start, Duration, Delay time.Duration }

// Stored is a recorded group: its frames, end to end.
type Stored struct {
	Times
	Header string
	Data   []byte
}

// Measure returns the times of a group that has at least one frame.
func Measure(frames [][]byte, track *fmp4.Track) (Times, error) {
	s := segment{header: &header{mp4: track}}
	err := s.measure(frames)
	return Times{s.start, s.duration, s.delay}, err
}

// recorded serves a Recording with a relay's names, tokens and playlists.
type recorded struct {
	Handler
	from     Recording
	log      *slog.Logger
	warnings rate.Sometimes
	building *semaphore.Weighted // playlists, which can take megabytes
}

// Recorded returns a handler for what a recording has.
func Recorded(from Recording, authorize Authorize, cookieOrigins []string, log *slog.Logger) http.Handler {
	const playlistsAtOnce = 16
	h := &recorded{from: from, log: log, warnings: rate.Sometimes{Interval: 10 * time.Second}, building: semaphore.NewWeighted(playlistsAtOnce)}
	h.authorize, h.gate, h.CookieOrigins = authorize, unpaced{}, cookieOrigins
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { h.answer(w, r, h.serve) })
}

// unpaced is a recorder's gate. It has no other viewers to make room for, and is asked only for turns.
type unpaced struct{ Gate }

func (unpaced) PlayersTurn(_ context.Context, _ time.Time, size int) int { return size }
func (unpaced) ProbePlayer(transport.Path, int, bool)                    {}

const (
	copyParam, numberParam = "copy", "at"
	// A gap in a playlist that has ended may still be filled.
	endedLifetime, storedLifetime = time.Minute, 24 * time.Hour
)

func (h *recorded) serve(w http.ResponseWriter, r *http.Request) error {
	n, err := nameOf(r)
	if err != nil {
		return err
	}
	query := r.URL.Query()
	if query.Has("source") {
		return refusal{http.StatusBadRequest, "a recording has what was on the air: leave out source"}
	}
	p, err := h.permit(r, query, n)
	if err != nil {
		return err
	}
	if n.kind == accessFile {
		p.confirm(w)
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var f file
	switch n.kind {
	case indexFile:
		p.ffmpeg, p.gstreamer, p.lacksAC3 = isFFmpeg(r), isGStreamer(r), isChromeOrFirefox(r.UserAgent())
		vary(w.Header(), "User-Agent")
		fallthrough
	case listSuffix:
		f, err = h.playlist(ctx, n, query, p.links, strings.HasPrefix(r.UserAgent(), "Mozilla/"))
	default:
		f, err = h.media(ctx, n, query)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return refusal{http.StatusNotFound, "this recorder has nothing of that channel for that time"}
	case errors.Is(err, ErrLongSpan):
		return refusal{http.StatusBadRequest, err.Error()}
	case errors.As(err, new(refusal)), r.Context().Err() != nil:
		return err
	case err != nil: // it names files and hosts
		h.warnings.Do(func() { h.log.Warn("cannot read the store", "error", err) })
		return errors.New("the recording cannot be read just now")
	}
	w.Header().Set("Cache-Control", p.cacheControl(f))
	h.send(w, r, f)
	return nil
}

func (h *recorded) playlist(ctx context.Context, n name, query url.Values, l links, browser bool) (file, error) {
	span, kept, err := parseSpan(query)
	if err != nil {
		return file{}, refusal{http.StatusBadRequest, err.Error()}
	}
	if err := h.building.Acquire(ctx, 1); err != nil {
		return file{}, err
	}
	defer h.building.Release(1)
	if n.kind == listSuffix {
		from, _ := parseVariant(query.Get("from"))
		l.subtitles, l.timescale = n.subtitles, from.timescale
		return h.list(ctx, n, span, l)
	}
	offer, err := h.from.Offer(ctx, n.channel, span)
	if err != nil {
		return file{}, err
	}
	var video, audio []rendition
	var pictures, sounds []string
	for _, t := range offer.Tracks {
		head, err := newHeader(t.Rendition)
		if err != nil {
			return file{}, err
		}
		r := rendition{Rendition: t.Rendition, track: t.Track, peak: t.Peak, average: t.Average}
		if head.mp4.Codec.IsVideo() {
			r.videoRange = head.videoRange()
			video, pictures = append(video, r), append(pictures, r.track)
		} else {
			r.timescale, r.packed, r.common = head.mp4.Timescale, head.mpegAudio() != nil, head.mp4.PlaysInBrowsers()
			audio, sounds = append(audio, r), append(sounds, r.track)
		}
	}
	kept.Set("first", strconv.FormatUint(uint64(offer.First), 10))
	if span.First = offer.First; browser {
		holes, err := h.from.Holes(ctx, n.channel, span, pictures, sounds)
		if err != nil {
			return file{}, err
		} else if len(holes) > 0 {
			kept.Set(holesParam, holes.text(span.First))
		}
	}
	l.span = kept.Encode()
	b := indexPlaylist(video, audio, l)
	if !l.ffmpeg { // which would take it for an empty playlist's
		b = append(b, startTag(span)...)
	}
	return playlistFile(b, time.Second), nil
}

// startTag makes a player begin at the start that it asked for, though the playlist is still growing.
func startTag(s Span) string {
	if s.Window > 0 {
		return ""
	}
	return "#EXT-X-START:TIME-OFFSET=0.001\n" // Shaka takes 0 for none
}

func (h *recorded) header(n name, number media.Seq, id string) (*header, error) {
	r, err := h.from.Header(n.channel, n.track, number, id)
	if err != nil {
		return nil, err
	}
	head, err := newHeader(r)
	if err == nil {
		head.id = id
	}
	return head, err
}

// list writes a media playlist. A segment's copy is in its query, since hls.js stops if a number's path changes, as when a gap is filled.
func (h *recorded) list(ctx context.Context, n name, span Span, l links) (file, error) {
	listing, err := h.from.List(ctx, n.channel, n.track, span)
	if err != nil {
		return file{}, err
	}
	entries, sequence := span.holes.skip(listing.Entries)
	if len(entries) == 0 {
		return file{}, fs.ErrNotExist
	}
	headers, homes, target := map[string]*header{}, map[string]media.Seq{}, time.Second
	s := segment{header: &header{mp4: new(fmp4.Track)}, origin: time.Unix(0, 0)}
	for _, e := range entries {
		if target = max(target, e.Duration.Round(time.Second)); e.Copy == "" || headers[e.Header] != nil {
			continue
		}
		head, err := h.header(n, e.Number, e.Header)
		if errors.Is(err, fs.ErrNotExist) { // it is damaged, and another page may have it
			continue
		} else if err != nil {
			return file{}, err
		}
		if len(headers) == 0 {
			s.header = head
		}
		headers[e.Header], homes[e.Header] = head, e.Number
	}
	if len(headers) == 0 && !span.offered { // an index that offered the track gets its gaps
		return file{}, fs.ErrNotExist
	}
	last := entries[len(entries)-1]
	ranges := cues(listing.Cues).between(entries[0].Date.Sub(s.origin), last.Date.Add(last.Duration).Sub(s.origin))
	b := append(playlistHeadAfter(entries[0].Run, target, sequence), startTag(span)...)
	if !listing.Slides { // or else Shaka takes it to slide, and skips its first seconds
		b = append(b, "#EXT-X-PLAYLIST-TYPE:EVENT\n"...)
	}
	b, mapped, present := slices.Grow(b, len(entries)*(180+len(l.token))), "", new(content)
	for i, e := range entries {
		s.number, s.duration, s.content = e.Number, e.Duration, nil
		if head := headers[e.Header]; head != nil {
			s.header, s.content = head, present
		}
		for range e.Run - entries[max(i-1, 0)].Run {
			b, mapped = append(b, "#EXT-X-DISCONTINUITY\n"...), ""
		}
		if id := s.header.id; id != mapped && l.subtitles == "" && !l.packs(s.header) {
			mapped = id
			b = fmt.Appendf(b, "#EXT-X-MAP:URI=\"%s\"\n", withQuery(l.init(n.track, s.header), numberParam, strconv.FormatUint(uint64(homes[id]), 10)))
		}
		b = appendDate(b, e.Date)
		for ; len(ranges) > 0 && (i == len(entries)-1 || ranges[0].Cue.At < entries[i+1].Date.Sub(s.origin)); ranges = ranges[1:] {
			b = appendDateRange(b, ranges[0], &s)
		}
		b = appendSegment(b, &s, 0, withQuery(l.segment(n.track, &s), copyParam, e.Copy))
	}
	if listing.Ended {
		return playlistFile(append(b, "#EXT-X-ENDLIST\n"...), endedLifetime), nil
	}
	return playlistFile(b, time.Second), nil
}

func (h *recorded) media(ctx context.Context, n name, query url.Values) (f file, err error) {
	f = file{contentType: mp4Type, lifetime: storedLifetime}
	if n.kind == initSuffix {
		number, _ := strconv.ParseUint(query.Get(numberParam), 10, 63)
		r, err := h.from.Header(n.channel, n.track, media.Seq(number), n.header)
		f.body, f.etag = r.Container.Init, strconv.Quote(n.header)
		return f, err
	}
	if n.part > 0 {
		return f, fs.ErrNotExist
	}
	stored, err := h.from.Group(ctx, n.channel, n.track, n.number, query.Get(copyParam))
	if err != nil {
		return f, err
	}
	s := &segment{start: stored.Start, duration: stored.Duration, delay: stored.Delay}
	f.body, f.etag = stored.Data, strconv.Quote(query.Get(copyParam))
	switch {
	case n.subtitles != "":
		f.contentType, f.body = subtitleType, s.webVTT(n, [][]byte{stored.Data})
	case n.packed:
		if s.header, err = h.header(n, n.number, stored.Header); err == nil {
			s.setBody(stored.Data)
			f.contentType = packedType
			f.body, err = s.packed()
		}
	}
	return f, err
}
