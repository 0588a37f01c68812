package record

import (
	"context"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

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

// memory is a store that can be full. The real ones have their own tests.
type memory struct {
	sync.Mutex
	objects map[string][]byte
	saved   map[string]time.Time
	full    atomic.Bool
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}, saved: map[string]time.Time{}} }

func (m *memory) Put(_ context.Context, key string, data []byte) error { return m.put(key, data, true) }
func (m *memory) Create(_ context.Context, key string, data []byte) error {
	return m.put(key, data, false)
}

func (m *memory) put(key string, data []byte, replace bool) error {
	m.Lock()
	defer m.Unlock()
	if m.full.Load() {
		return fs.ErrPermission
	} else if m.objects[key] != nil && !replace {
		return fs.ErrExist
	}
	m.objects[key], m.saved[key] = data, time.Now()
	return nil
}

func (m *memory) Get(_ context.Context, key string) ([]byte, error) {
	m.Lock()
	defer m.Unlock()
	if m.objects[key] == nil {
		return nil, fs.ErrNotExist
	}
	return m.objects[key], nil
}

func (m *memory) List(_ context.Context, folder string) (items []store.Item, _ error) {
	m.Lock()
	defer m.Unlock()
	seen := map[string]bool{}
	for key, data := range m.objects {
		rest, within := strings.CutPrefix(key, folder+"/")
		if name, _, isFolder := strings.Cut(rest, "/"); within && !seen[name] {
			items, seen[name] = append(items, store.Item{Name: name, Size: int64(len(data)), Saved: m.saved[key], Folder: isFolder}), true
		}
	}
	return items, nil
}

func (m *memory) Remove(_ context.Context, folder string, items []store.Item) error {
	m.Lock()
	defer m.Unlock()
	for _, item := range items {
		for key := range m.objects {
			if strings.HasPrefix(key+"/", path.Join(folder, item.Name)+"/") {
				delete(m.objects, key)
			}
		}
	}
	return nil
}

// A source makes groups that begin with the time at which they were made.
type source struct {
	name      string
	origin    time.Time
	period    time.Duration
	tracks    map[string]*fmp4.Track
	cues      fmp4.Cues
	subtitles []fmp4.Subtitle
	padding   int
	ahead     time.Duration // its clock
}

// newSource begins now, at some timestamp.
func newSource(t testing.TB, at time.Duration) *source {
	s := &source{name: "main", origin: time.Now().Add(-at), period: period, tracks: map[string]*fmp4.Track{}}
	s.set(t, "video", 90_000, &codecs.H264{SPS: []byte("\x67\x42\xc0\x0b\xd9\x02\x8d\xf9\x30\x11\x00\x00\x03\x00\x01\x00\x00\x03\x00\x32\x0f\x14\x2a\x48"), PPS: []byte("\x68\xcb\x83\xcb\x20")})
	s.setSound(t, 48_000)
	return s
}

func (s *source) setSound(t testing.TB, rate int) {
	s.set(t, "audio", uint32(rate), &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: rate, ChannelConfig: 2}})
}

func (s *source) set(t testing.TB, name string, timescale uint32, codec codecs.Codec) {
	track, err := fmp4.NewTrack(fmp4.Description{ID: 1, Timescale: timescale, Codec: codec})
	must(t, err)
	s.tracks[name] = track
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
	init, err := fmp4.Init(track)
	must(t, err)
	frame = fmp4.WithInit(fmp4.WithRun(frame, fmp4.Run{ID: 1, Origin: s.origin.Add(s.ahead), Period: s.period, Cues: s.cues}), init)
	for _, subtitle := range s.subtitles {
		frame = fmp4.WithSubtitle(frame, subtitle)
	}
	return &client.Group{Seq: uint64(start / s.period), Frames: []client.Frame{{Payload: frame}}, Source: s.name, Age: s.period}
}

// play gives some recorders so much of the source, in real time.
func (s *source) play(t testing.TB, d time.Duration, to ...*rig) {
	list := new(catalog.Catalog)
	must(t, list.Put("video", s.tracks["video"], 0, nil, []string{"deu"}))
	must(t, list.Put("audio", s.tracks["audio"], 0, nil, nil))
	for _, r := range to {
		_, err := r.channel.Tracks(list, nil)
		must(t, err)
	}
	for range d / s.period {
		time.Sleep(s.period)
		for _, r := range to {
			r.channel.Group("audio", s.group(t, "audio"))
			r.channel.Group("video", s.group(t, "video"))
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
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	r, err := Open(t.Context(), Config{Store: s, Channels: []string{news}, Keep: keep, Log: log})
	must(t, err)
	r.channels[news].clock.machine = func() time.Time { return time.Now().Add(ahead).Round(0) }
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = r.run(ctx, func(ctx context.Context, _ *channel) error { <-ctx.Done(); return nil }) })
	stop := func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return &rig{t, r.channels[news], hls.Recorded(r, auth.Dev("test").AuthorizeRequest, nil, log), stop, ""}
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
// source's group, s for the slate's, b for the backup's, a dot for a gap and | for a discontinuity.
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
		}
		_, rest, found := strings.Cut(r.get(it.link), stamp(it.date))
		if _, err := fmp4.ParseInit([]byte(r.get(it.init))); !found || err != nil {
			r.t.Fatalf("%+v has other media, or no header: %v", it, err)
		}
		shape += rest[:1]
	}
	return shape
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
