package tsout

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	x264  = "-c:v libx264 -preset veryfast -threads 1 -g 25 -sc_threshold 0 "
	x265  = "-c:v libx265 -preset ultrafast -x265-params log-level=none:keyint=25:min-keyint=25:open-gop=0:pools=none "
	plain = x264 + "-c:a aac "
	// epoch is a channel's time, five seconds before MPEG's 33 bits wrap.
	epoch = 858_988 * time.Second
)

// A clip is a picture, an English sound and a German one, in groups of a second.
type clip struct {
	movie     []byte
	list      *catalog.Catalog
	names     []string
	samples   map[string][]fmp4.Sample
	subtitles []fmp4.Subtitle
}

func encode(t testing.TB, seconds, options string) *clip {
	c := &clip{list: new(catalog.Catalog), samples: map[string][]fmp4.Sample{}}
	c.movie = ffmpegtest.Output(t, "-f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i sine=r=48000 -map 0 -map 1 -map 1 -t "+seconds+" "+options+
		" -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -f mp4 -movflags frag_keyframe+empty_moov+delay_moov+default_base_moof -")
	fragments := bytes.Index(c.movie, []byte("moof")) - 4
	tracks, err := fmp4.ParseInit(c.movie[:fragments])
	must(t, err)
	samples, err := fmp4.ParseFragments(c.movie[fragments:], tracks...)
	must(t, err)
	for _, track := range tracks {
		name, err := c.list.Add(track, 0)
		must(t, err)
		c.names, c.samples[name] = append(c.names, name), slices.DeleteFunc(slices.Clone(samples), func(s fmp4.Sample) bool { return s.Track != track })
	}
	c.list.AddCues()
	return c
}

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func (c *clip) subtitle(subtitles ...fmp4.Subtitle) {
	video := c.list.Video.Renditions["video"]
	for _, s := range subtitles {
		if !slices.Contains(video.Subtitles, s.Name) {
			video.Subtitles = append(video.Subtitles, s.Name)
		}
	}
	c.list.Video.Renditions["video"], c.subtitles = video, subtitles
}

// group returns a track's nth second, as a publisher makes it if the clip begins at some time.
func (c *clip) group(t testing.TB, name string, n int, start time.Duration) *client.Group {
	g, from := &client.Group{Seq: uint64(n)}, time.Duration(n)*time.Second
	for i, s := range c.samples[name] {
		if name == "video" && i/25 != n || name != "video" && max(s.PTS(), 0)/time.Second != time.Duration(n) {
			continue
		}
		s.Track = s.Track.As(1, s.Track.Timescale)
		frame, err := fmp4.Fragment(1, s.Later(int64(start), int64(time.Second)))
		must(t, err)
		if len(g.Frames) == 0 {
			header, err := fmp4.Init(s.Track)
			must(t, err)
			frame = fmp4.WithInit(frame, header)
			for j, sub := range c.subtitles {
				replaced := slices.ContainsFunc(c.subtitles[j+1:], func(o fmp4.Subtitle) bool { return o.Name == sub.Name && o.At <= from })
				if name == "video" && sub.At < from+time.Second && !replaced {
					sub.At += start
					frame = fmp4.WithSubtitle(frame, sub)
				}
			}
		}
		g.Frames = append(g.Frames, client.Frame{Payload: frame})
	}
	return g
}

// A studio feeds a programme as the library would.
type studio struct {
	*Programme
	t     *testing.T
	ts    []byte
	start time.Time
	stall atomic.Int64         // how long the next write takes
	like  atomic.Pointer[pace] // a real destination's
	pass  func([]byte)         // if set, it takes the output
}

func (s *studio) send(b []byte) error {
	time.Sleep(time.Duration(s.stall.Swap(0)))
	if s.pass != nil {
		s.pass(b)
	} else {
		s.ts = append(s.ts, b...)
	}
	return nil
}

func (s *studio) pace() pace {
	return *cmp.Or(s.like.Load(), &pace{every: 10 * time.Millisecond, burst: liveBurst})
}

func (*studio) receivers() int { return 1 }
func (*studio) Close()         {}

func newStudio(t *testing.T, cfg Config) *studio {
	s := &studio{t: t, start: time.Now()}
	cfg.Name, cfg.Log = "news/one", slog.New(slog.NewTextHandler(t.Output(), nil))
	if cfg.Budget == 0 {
		cfg.Budget = 4 * time.Second
	}
	s.Programme = New(cfg, s)
	return s
}

// broadcast tells a story in virtual time.
func broadcast(t *testing.T, cfg Config, story func(*studio)) (s *studio) {
	synctest.Test(t, func(t *testing.T) {
		s = newStudio(t, cfg)
		must(t, s.Run(t.Context(), func(context.Context) error { story(s); return nil }))
	})
	return s
}

func (s *studio) list(c *clip) {
	if _, err := s.Tracks(c.list, append([]string(nil), c.names...)); err != nil {
		s.t.Error(err)
	}
}

// deliver hands over a clip's nth second, which began at some time of the story, once it has an age.
func (s *studio) deliver(c *clip, n int, start, born, age time.Duration) {
	time.Sleep(time.Until(s.start.Add(born + age)))
	for _, name := range c.names {
		g := c.group(s.t, name, n, start)
		g.Age = time.Since(s.start.Add(born))
		s.Group(name, g)
	}
}

// play delivers some seconds of a clip promptly, each in the same second of the story.
func (s *studio) play(c *clip, start time.Duration, from, to int) {
	for n := from; n < to; n++ {
		s.deliver(c, n, start, time.Duration(n)*time.Second, 1100*time.Millisecond)
	}
}

func (s *studio) cue(at time.Duration, section []byte) {
	s.Group(catalog.CueTrack, &client.Group{Timescale: second, Frames: []client.Frame{{Timestamp: mpegClock.Ticks(at), Payload: section}}})
}
