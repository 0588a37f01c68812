package record

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/session/hls"
)

const news, period = "news/one", 2 * time.Second

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// A source makes groups that begin with the time at which they were made.
type source struct {
	name      string
	origin    time.Time
	period    time.Duration
	tracks    map[string]*fmp4.Track
	inits     map[*fmp4.Track][]byte
	cues      fmp4.Cues
	subtitles []fmp4.Subtitle
	captions  []string
	ownClock  bool
	padding   int
	ahead     time.Duration // its clock
}

// newSource begins now, at some timestamp.
func newSource(t testing.TB, at time.Duration) *source {
	s := &source{name: "main", origin: time.Now().Add(-at), period: period, tracks: map[string]*fmp4.Track{}, inits: map[*fmp4.Track][]byte{}}
	s.set(t, "video", "", 90_000, &codecs.H264{SPS: []byte("\x67\x42\xc0\x0b\xd9\x02\x8d\xf9\x30\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x32\x0f\x14\x2a\x48"), PPS: []byte("\x68\xcb\x83\xcb\x20")})
	s.setSound(t, 48_000)
	return s
}

func (s *source) setSound(t testing.TB, rate int) { s.speak(t, "audio", "", rate) }

func (s *source) speak(t testing.TB, name, language string, rate int) {
	s.set(t, name, language, uint32(rate), &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: rate, ChannelConfig: 2}})
}

func (s *source) set(t testing.TB, name, language string, timescale uint32, codec codecs.Codec) {
	track, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: timescale, Codec: codec, Language: language})
	must(t, err)
	s.tracks[name] = track
}

func (s *source) init(t testing.TB, track *fmp4.Track) []byte {
	if s.inits[track] == nil {
		init, err := fmp4.Init(track)
		must(t, err)
		s.inits[track] = init
	}
	return s.inits[track]
}

func stamp(made time.Time) string { return "<" + made.UTC().Format(time.TimeOnly) + ">" }

// group returns the one that ends now.
func (s *source) group(t testing.TB, name string) *client.Group {
	track, start := s.tracks[name], time.Since(s.origin).Round(s.period)-s.period
	frame, err := fmp4.Fragment(1, fmp4.Sample{
		Track: track, DTS: track.Ticks(start), Duration: uint32(track.Ticks(s.period)), Key: true,
		Data: append([]byte(stamp(s.origin.Add(start))+s.name+" "+name), make([]byte, s.padding)...),
	})
	must(t, err)
	frame = fmp4.WithInit(fmp4.WithRun(frame, fmp4.Run{ID: 1, Origin: s.origin.Add(s.ahead), Period: s.period, Cues: s.cues}), s.init(t, track))
	if s.ownClock {
		frame = fmp4.WithSeam(frame, fmp4.Seam{OwnClock: true})
	}
	for _, subtitle := range s.subtitles {
		frame = fmp4.WithSubtitle(frame, subtitle)
	}
	return &client.Group{Seq: uint64(start / s.period), Frames: []client.Frame{{Payload: frame}}, Source: s.name, Age: s.period}
}

// play gives some recorders so much of the source, in real time.
func (s *source) play(t testing.TB, d time.Duration, to ...*rig) {
	list := new(catalog.Catalog)
	names := slices.Sorted(maps.Keys(s.tracks))
	for _, name := range names {
		must(t, list.Put(name, s.tracks[name], 0, s.captions, map[string][]string{"video": {"deu"}}[name]))
	}
	for _, r := range to {
		r.channel.Tracks(list)
	}
	for range d / s.period {
		time.Sleep(s.period)
		for _, r := range to {
			for _, name := range names {
				r.channel.Group(name, s.group(t, name))
			}
		}
	}
}

// A rig is a recorder that is fed by hand.
type rig struct {
	t       testing.TB
	channel *channel
	handler http.Handler
	stop    func()
	agent   string // the player's User-Agent
}

func start(t testing.TB, s store.Store, keep time.Duration) *rig { return startAhead(t, s, keep, 0) }

// startAhead gives the recorder a wrong clock.
func startAhead(t testing.TB, s store.Store, keep, ahead time.Duration) *rig {
	return startWith(t, Config{Store: s, Channels: []string{news}, Keep: keep, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}, func(r *Recorder) {
		r.channels[news].clock.machine = func() time.Time { return time.Now().Add(ahead).Round(0) }
	})
}

func startWith(t testing.TB, cfg Config, change func(*Recorder)) *rig {
	r, err := Open(t.Context(), cfg)
	must(t, err)
	change(r)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = r.run(ctx, func(ctx context.Context, _ *channel) error { <-ctx.Done(); return nil }) })
	stop := func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return &rig{t, r.channels[news], hls.Recorded(r, auth.Dev("test").AuthorizeRequest, nil, cfg.Log), stop, ""}
}

func (r *rig) ask(link string) *httptest.ResponseRecorder {
	w, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/hls/"+news+"/"+link, nil)
	request.Header.Set("User-Agent", r.agent)
	r.handler.ServeHTTP(w, request)
	return w
}

func (r *rig) get(link string) string {
	r.t.Helper()
	w := r.ask(link)
	if w.Code != http.StatusOK {
		r.t.Fatalf("%s: %d %s", link, w.Code, w.Body)
	}
	return w.Body.String()
}

// linkIn returns the first link of a playlist that begins with some text.
func linkIn(playlist, begins string) string {
	_, rest, _ := strings.Cut(strings.ReplaceAll(playlist, `URI="`, "\n"), "\n"+begins)
	return begins + rest[:max(strings.IndexAny(rest, "\"\n"), 0)]
}

// list follows the index to a track's playlist.
func (r *rig) list(track, query string) []item {
	r.t.Helper()
	return parse(r.get(linkIn(r.get("index.m3u8?"+query), track+".list")))
}

type item struct {
	number, run int
	date        time.Time
	duration    time.Duration
	link, init  string
	gap         bool
}

func parse(playlist string) (items []item) {
	var next item
	for line := range strings.Lines(playlist) {
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXT-X-MEDIA-SEQUENCE":
			next.number, _ = strconv.Atoi(value)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.run, _ = strconv.Atoi(value)
		case "#EXT-X-DISCONTINUITY":
			next.run++
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.date, _ = time.Parse(time.RFC3339, value)
		case "#EXT-X-MAP":
			next.init = strings.Trim(strings.TrimPrefix(value, "URI="), `"`)
		case "#EXT-X-GAP":
			next.gap = true
		case "#EXTINF":
			next.duration, _ = time.ParseDuration(strings.TrimSuffix(value, ",") + "s")
		default:
			if next.link = strings.TrimSpace(line); line[0] != '#' {
				items = append(items, next)
				next.number, next.gap = next.number+1, false
			}
		}
	}
	return items
}

// shape fetches every segment, checks that it was made at its date, and spells the list: m for the main
// source's group, s for the slate's, b for the backup's, a dot for a gap, _ for silence and | for a discontinuity.
func (r *rig) shape(items []item) (shape string) {
	r.t.Helper()
	for i, it := range items {
		if i > 0 && it.run != items[i-1].run {
			shape += strings.Repeat("|", it.run-items[i-1].run)
		}
		skipped := i > 0 && r.agent != "" && it.run > items[i-1].run
		if i > 0 && !skipped && !it.date.Equal(items[i-1].date.Add(items[i-1].duration)) {
			r.t.Errorf("%+v does not follow %+v", it, items[i-1])
		}
		if it.gap {
			shape += "."
			continue
		} else if strings.Contains(it.link, "silence=") {
			shape += r.silence(it)
			continue
		}
		_, rest, found := strings.Cut(r.get(it.link), stamp(it.date))
		if _, err := fmp4.ParseInit([]byte(r.get(it.init))); !found || err != nil {
			r.t.Fatalf("%+v has other media, or no header: %v", it, err)
		}
		shape += rest[:1]
	}
	return shape
}

func (r *rig) samples(it item) []fmp4.Sample {
	r.t.Helper()
	described, err := catalog.Describe([]byte(r.get(it.init)))
	must(r.t, err)
	track, err := described.MP4()
	must(r.t, err)
	samples, err := fmp4.ParseFragments([]byte(r.get(it.link)), track)
	must(r.t, err)
	return samples
}

func (r *rig) silence(it item) string {
	r.t.Helper()
	samples := r.samples(it)
	if length := time.Duration(len(samples)) * samples[0].Length(); (length - it.duration).Abs() > samples[0].Length() {
		r.t.Errorf("%+v has %v of silence", it, length)
	}
	return "_"
}

// metric returns the sum of one of the recorder's.
func (r *rig) metric(name string) (sum float64) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.channel.Metrics())
	families, err := registry.Gather()
	must(r.t, err)
	for _, f := range families {
		for _, m := range f.GetMetric() {
			if f.GetName() == prefix+name {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func (r *rig) expect(query, want string) {
	r.t.Helper()
	for _, track := range []string{"video", "audio"} {
		if got := r.shape(r.list(track, query)); got != want {
			r.t.Errorf("%s?%s is %s, want %s", track, query, got, want)
		}
	}
}

func between(start, end time.Time) string {
	return url.Values{"start": {start.Format(time.RFC3339)}, "end": {strconv.FormatInt(end.Unix(), 10)}}.Encode()
}

// settled waits until all that has been played is listed, and returns the query for it.
func settled(start time.Time) string {
	end := time.Now()
	time.Sleep(gapWait + 2*period)
	return between(start, end)
}
