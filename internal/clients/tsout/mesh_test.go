package tsout

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// A feed goes to a pair of sources. The packaged service sends the channel over SRT to an ingest, and a second output
// writes a file, while the main source and then the outputs' relay die. What comes back is compared with what went in.
func TestAChannelComesBackWholeThroughFaults(t *testing.T) {
	const seconds, firstChecked, lastChecked = 22, 6 * 25, 18 * 25
	m, c := meshtest.Start(t, "in-edge1 in-edge2 back"), encode(t, "22", plain)
	c.subtitle(fmp4.Subtitle{Name: "deu", At: 8500 * time.Millisecond, Text: "Grüße"}, fmp4.Subtitle{Name: "deu", At: 14 * time.Second, Text: "Tschüß"})
	for i, picture := range c.samples["video"] {
		units := fmp4.SplitUnits(picture.Data)
		caption := append([]byte("\x06\x04\x0e\xb5\x00\x31GA94\x03\xc1\xff\xfc"), 'A'+byte(i%26), 0x80, 0xff, 0x80)
		data, err := h264.AVCC(slices.Insert(units, len(units)-1, caption)).Marshal()
		must(t, err)
		c.samples["video"][i].Data = data
	}
	address := func() string {
		addr, claim, err := localmesh.ReserveAddr()
		must(t, err)
		t.Cleanup(func() { claim.Close() })
		return addr
	}
	var feeds []Destination
	var sources []*localmesh.Process
	for cost, name := range []string{"main", "backup"} {
		input := "udp://" + address()
		sources = append(sources, m.Hitless(name, "publish", "--relay", m.Relay("in").URL(), "--source", name, "--cost", []string{"0", "10"}[cost], "--group", "1s", "--input", input, "news/one"))
		to, err := Open(input, "", slog.Default())
		must(t, err)
		defer to.Close()
		feeds = append(feeds, to)
	}
	ingest, file := address(), filepath.Join(t.TempDir(), "news.ts")
	m.Hitless("ingest", "ingest", "--relay", m.Relay("back").URL(), "--srt", ingest, "--srt-passphrase", "a-long-secret", "--group", "1s")
	watch := []string{"--in-order", "--relay", m.Relay("edge1").URL(), "--relay", m.Relay("edge2").URL(), "--budget", "5s", "news/one", "--output"}
	recorder := m.Hitless("recorder", slices.Concat([]string{"watch"}, watch, []string{file})...)
	unit, err := os.ReadFile("../../../packaging/hitless-output@.service")
	must(t, err)
	service := m.Command(strings.Fields(strings.Replace(regexp.MustCompile(`(?m)^ExecStart=/usr/bin/hitless (.*)$`).FindStringSubmatch(string(unit))[1],
		"$WATCH", strings.Join(watch, " ")+" srt://"+ingest+"?latency=1000&streamid=publish:again", 1))...)
	service.Env = append(localmesh.Environ(), "HITLESS_SRT_PASSPHRASE=a-long-secret")
	m.Exec("output", service)

	w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{m.Relay("back").URL()}}})
	must(t, err)
	defer w.Close()
	subs := map[string]*client.Subscription{}
	for _, track := range []string{"video", "audio-deu", catalog.CueTrack} {
		subs[track], err = w.Subscribe("again", track, client.SubscribeOptions{Budget: 30 * time.Second, Age: client.AtOnce, Sparse: track == catalog.CueTrack})
		must(t, err)
	}
	ctx := meshtest.Context(t)
	next := func(track string) *client.Group {
		for {
			event, err := subs[track].Next(ctx)
			must(t, err)
			if g, ok := event.(*client.Group); ok {
				return g
			}
		}
	}

	cues := map[int][]byte{8*25 + 3: cuetest.Break(1, 0), 11*25 + 7: cuetest.Return(1, 0), 15*25 + 20: cuetest.BreakNow(2)}
	s := newStudio(t, Config{Budget: 1500 * time.Millisecond})
	s.pass = func(b []byte) { _, _ = feeds[0].send(b), feeds[1].send(b) }
	s.start = time.Now().Add(-time.Second)
	done := make(chan error, 1)
	go func() {
		done <- s.Run(ctx, func(context.Context) error {
			s.list(c)
			for n := range seconds {
				s.deliver(c, n, epoch, time.Duration(n)*time.Second, time.Second)
				for picture, section := range cues {
					if picture/25 == n+2 {
						s.cue(epoch+c.samples["video"][picture].PTS(), section)
					}
				}
				switch n {
				case 10:
					sources[0].Kill()
				case 14:
					m.Relay("edge1").Kill()
				}
			}
			return nil
		})
	}()
	defer func() { want(t, "the feed's end", <-done, nil) }()

	// A picture is known by its captions and its slice, and a block of sound by its bytes.
	var texts []string
	comeBack := func(track, original string, from, to int) map[int]time.Duration {
		body := func(s fmp4.Sample) []byte {
			if units := fmp4.SplitUnits(s.Data); original == "video" {
				return slices.Concat(units[len(units)-2:]...)
			}
			return s.Data
		}
		times, at := map[int]time.Duration{}, -1
		for at < to {
			g := next(track)
			r, _ := catalog.OfGroup(g.Frames[0].Payload)
			header, err := r.MP4()
			must(t, err)
			for _, f := range g.Frames {
				samples, err := fmp4.ParseFragments(f.Payload, header)
				must(t, err)
				for _, got := range samples {
					i := slices.IndexFunc(c.samples[original][at+1:], func(s fmp4.Sample) bool { return bytes.Equal(body(s), body(got)) })
					if i < 0 || i > 0 && at+1+i > from {
						t.Fatalf("%s: after frame %d comes one that is %d further on", track, at, i)
					}
					at += 1 + i
					times[at] = got.PTS()
				}
				for _, sub := range fmp4.SubtitlesOf(f.Payload) {
					texts = append(texts, sub.Name+":"+sub.Text)
				}
			}
		}
		for i := from; i <= to; i++ {
			if slip := times[i] - times[from] - (c.samples[original][i].PTS() - c.samples[original][from].PTS()); slip.Abs() > time.Millisecond {
				t.Fatalf("%s: frame %d has slipped by %v", track, i, slip)
			}
		}
		return times
	}
	times := comeBack("video", "video", firstChecked, lastChecked)
	comeBack("audio-deu", "audio1", firstChecked*15/8, lastChecked*15/8)
	want(t, "subtitles", slices.Compact(texts), []string{"deu:Grüße", "deu:Tschüß"})
	for _, picture := range []int{8*25 + 3, 11*25 + 7, 15*25 + 20} {
		g := next(catalog.CueTrack)
		got, _ := scte35.Parse(g.Frames[0].Payload)
		sent, _ := scte35.Parse(cues[picture])
		want(t, "cue", got.Events, sent.Events)
		if apart := mpegClock.Time(g.Frames[0].Timestamp) - times[picture]; apart.Abs() > time.Millisecond {
			t.Errorf("the cue of picture %d is %v from it", picture, apart)
		}
	}

	recorder.Signal(syscall.SIGTERM)
	must(t, recorder.Wait(ctx))
	ts, err := os.ReadFile(file)
	must(t, err)
	a := analyse(t, ts)
	want(t, "the last map", a.maps[len(a.maps)-1], "100:1b 101:0f 102:0f 180:06 1f4:86")
	want(t, "cues in the file", len(a.cues), 3)
	want(t, "pauses in the file", a.pauses(firstSoundPID, 0.05), nil)
}
