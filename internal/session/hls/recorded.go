package hls

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/machine/allot"
)

// A Recording is the past of some channels. Its methods fail with fs.ErrNotExist for what it lacks.
type Recording interface {
	Offer(ctx context.Context, channel string, s Span) (Offer, error)
	// Holes returns at most MostHoles, in each of which a kind that is needed is missing.
	Holes(ctx context.Context, channel string, s Span, needed Kinds) (Holes, error)
	List(ctx context.Context, channel, track string, s Span) (Listing, error)
	// Header returns the one that an Entry names.
	Header(ctx context.Context, channel, track string, number media.Seq, id string) (catalog.Rendition, error)
	Group(ctx context.Context, channel, track string, number media.Seq, copyName string) (Stored, error)
}

// ErrLongSpan is a Recording's error for more than a playlist can hold.
var ErrLongSpan = errors.New("ask for a shorter time")

// Kinds is a set of the kinds of track.
type Kinds uint8

// The kinds of track.
const (
	Pictures Kinds = 1 << iota
	Sound
)

// An Offer is the renditions that a span has, and the First, Target and Late of the Span for their playlists. Players start with the first sound.
type Offer struct {
	Tracks []Offered
	First  media.Seq
	Target time.Duration
	Late   int64
}

// Offered is a recorded track in one language, with its bits a second.
type Offered struct {
	catalog.Rendition
	Track         string
	Others        []string // its further codecs
	Peak, Average int64
}

// A Listing is a rendition's part of a span. It has at least one entry, and their numbers rise by one.
type Listing struct {
	Entries  []Entry
	Headers  map[string]catalog.Rendition // that they name
	Target   time.Duration                // the least target duration
	Ended    bool
	Slides   bool          // its first entries are leaving it
	MaySlide bool          // they may before it has ended
	Cues     scte35.Breaks // at Unix times
}

// An Entry is a recorded group, or silence, or else a gap, whose Times have only a Duration.
type Entry struct {
	Number media.Seq
	Run    int // counts the discontinuities before it
	Date   time.Time
	Times
	Track, Header, Copy string
	Home                media.Seq // with which to ask for its header
	Silent              bool
}

func (e Entry) gap() bool { return e.Copy == "" && !e.Silent }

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
	// A playlist takes megabytes and a tenth of a second to make. Clients take turns at a channel, and channels at the whole.
	ofClient, ofChannel, ofAll allot.Turns
	sending                    *allot.Pool // the bytes of answers, by client
}

// Recorded returns a handler for what a recording has.
func Recorded(from Recording, authorize Authorize, cookieOrigins []string, log *slog.Logger) http.Handler {
	const mostSending = 256 << 20
	h := &recorded{from: from, log: log, warnings: rate.Sometimes{Interval: 10 * time.Second}, sending: allot.NewPool(min(mostSending, machine.Memory()/4))}
	h.ofClient.AtOnce, h.ofChannel.AtOnce, h.ofAll.AtOnce = 2, 4, 16
	h.authorize, h.CookieOrigins = authorize, cookieOrigins
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { h.answer(w, r, h.serve) })
}

const (
	copyParam, numberParam = "copy", "at"
	// A playlist that has ended may yet lose a group that is found to be damaged.
	endedLifetime, storedLifetime = time.Minute, 24 * time.Hour
)

// A reply is a file. A playlist's body is compressed, so that a slow reader holds a tenth of it.
type reply struct {
	file
	plainSize int // of a playlist
}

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
	client, _, _ := net.SplitHostPort(r.RemoteAddr)
	var f reply
	switch n.kind {
	case indexFile:
		p.recognise(w, r)
		fallthrough
	case listSuffix:
		f, err = h.playlist(ctx, client, n, query, p.links, strings.HasPrefix(r.UserAgent(), "Mozilla/") || p.gstreamer)
	default:
		f.file, err = h.media(ctx, n, query)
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
	const buffers = 96 << 10
	held := int64(cap(f.body) + buffers)
	if !h.sending.Take(client, held) {
		return errRecorderBusy
	}
	defer h.sending.Give(client, held)
	w.Header().Set("Cache-Control", p.cacheControl(f.file))
	f.send(w, r)
	return nil
}

var errRecorderBusy = refusal{http.StatusServiceUnavailable, "this recorder is too busy"}

// send ignores errors, which are of a client that has left.
func (f reply) send(w http.ResponseWriter, r *http.Request) {
	var body io.Reader = bytes.NewReader(f.body)
	size := len(f.body)
	if f.plainSize == 0 {
		w.Header().Set("Accept-Ranges", "none")
		if w.Header().Set("ETag", f.etag); strings.Contains(r.Header.Get("If-None-Match"), f.etag) {
			w.WriteHeader(http.StatusNotModified)
			return
		}
	} else if vary(w.Header(), "Accept-Encoding"); acceptsGzip(r) {
		w.Header()["Content-Encoding"] = gzipCoding
	} else {
		body, _ = gzip.NewReader(body) // it has just been written
		size = f.plainSize
	}
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("Content-Length", strconv.Itoa(size))
	if r.Method != http.MethodHead {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout))
		_, _ = io.Copy(w, body)
	}
}

func (h *recorded) playlist(ctx context.Context, client string, n name, query url.Values, l links, browser bool) (f reply, err error) {
	span, kept, err := parseSpan(query)
	if err != nil {
		return f, refusal{http.StatusBadRequest, err.Error()}
	}
	for i, turns := range []*allot.Turns{&h.ofClient, &h.ofChannel, &h.ofAll} {
		done, err := turns.Await(ctx, []string{client + " " + n.channel, n.channel, ""}[i])
		if err != nil {
			return f, errRecorderBusy
		}
		defer done()
	}
	var out bytes.Buffer // which takes everything
	zip := compressors.Get().(*gzip.Writer)
	defer func() { zip.Reset(nil); compressors.Put(zip) }()
	zip.Reset(&out)
	write := func(text []byte) { _, _ = zip.Write(text); f.plainSize += len(text) }
	f.contentType, f.lifetime = playlistType, time.Second
	if n.kind == listSuffix {
		var ended bool
		if ended, err = h.list(ctx, n, query, span, l, write); ended {
			f.lifetime = endedLifetime
		}
	} else {
		span.Browser = browser
		err = h.index(ctx, n.channel, span, kept, l, write)
	}
	_ = zip.Close()
	f.body = bytes.Clone(out.Bytes())
	return f, err
}

func (h *recorded) media(ctx context.Context, n name, query url.Values) (f file, err error) {
	if n.part > 0 {
		return f, fs.ErrNotExist
	} else if query.Has(silenceParam) {
		return silentFile(n, query)
	}
	f = file{contentType: mp4Type, lifetime: storedLifetime}
	load := func(number media.Seq, id string) (*header, error) {
		r, err := h.from.Header(ctx, n.channel, n.track, number, id)
		if err != nil {
			return nil, err
		}
		return newHeader(r)
	}
	// ffmpeg ignores every header but the first, so its sound keeps one timescale.
	converts := func(h *header) bool {
		return n.timescale > 0 && n.timescale != h.mp4.Timescale && !h.mp4.Codec.IsVideo()
	}
	if n.kind == initSuffix {
		number, _ := strconv.ParseUint(query.Get(numberParam), 10, 63)
		head, err := load(media.Seq(number), n.header)
		if err != nil {
			return f, err
		}
		if f.body, f.etag = head.Container.Init, strconv.Quote(n.header); converts(head) {
			f.body, err = fmp4.Init(head.mp4.As(head.mp4.ID, n.timescale))
		}
		return f, err
	}
	stored, err := h.from.Group(ctx, n.channel, n.track, n.number, query.Get(copyParam))
	if err != nil {
		return f, err
	}
	s := &segment{number: n.number, start: stored.Start, duration: stored.Duration, delay: stored.Delay}
	f.body, f.etag = stored.Data, strconv.Quote(query.Get(copyParam))
	if n.subtitles != "" {
		f.contentType, f.body = subtitleType, s.webVTT(n, [][]byte{stored.Data})
		return f, nil
	} else if !n.packed && n.timescale == 0 {
		return f, nil
	}
	if s.header, err = load(n.number, stored.Header); err != nil {
		return f, err
	}
	if s.setBody(stored.Data); n.packed {
		f.contentType = packedType
		f.body, err = s.packed()
	} else if converts(s.header) {
		f.body, err = s.rescaled(n.timescale)
	}
	return f, err
}

// silentFile makes what a playlist has in place of sound that is missing. Its URL says all that that takes.
func silentFile(n name, query url.Values) (f file, err error) {
	f = file{contentType: mp4Type, lifetime: storedLifetime, etag: `"silence"`}
	quiet, err := parseSilence(query)
	if err != nil {
		return f, err
	} else if n.kind == initSuffix {
		f.body = quiet.Container.Init
		return f, nil
	}
	var start, duration uint64 // µs
	_, err = fmt.Sscanf(query.Get(timeParam), timeFormat, &start, &duration)
	if err != nil || start > 1<<53 || duration > uint64(media.MaxBudget.Microseconds()) {
		return f, fs.ErrNotExist
	}
	s := (&segment{number: n.number, start: time.Duration(start) * time.Microsecond, duration: time.Duration(duration) * time.Microsecond}).silenceIn(quiet)
	switch {
	case s == nil:
		err = fs.ErrNotExist
	case n.packed:
		f.contentType = packedType
		f.body, err = s.packed()
	default:
		f.body, err = s.rescaled(quiet.mp4.Timescale)
	}
	return f, err
}
