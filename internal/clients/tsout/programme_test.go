package tsout

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

func want[T any](t *testing.T, what string, got, wanted T) {
	if t.Helper(); fmt.Sprint(got) != fmt.Sprint(wanted) {
		t.Errorf("%s: %v, want %v", what, got, wanted)
	}
}

// pictures returns a checksum of each that ffmpeg decodes.
func pictures(t *testing.T, movie []byte) []string {
	out, _ := ffmpegtest.Filter(t, movie, "-i - -map 0:v -fps_mode passthrough -f framemd5 -")
	return regexp.MustCompile(`(?m)[0-9a-f]{32}$`).FindAllString(string(out), -1)
}

func TestFFmpegDecodesEachCodec(t *testing.T) {
	for options, streams := range map[string]string{
		x264 + "-c:a:0 aac -c:a:1 mp2":                         "100:1b 101:0f 102:03 1f4:86",
		x265 + "-c:a:0 ac3 -c:a:1 eac3":                        "100:24 101:06 102:06 1f4:86",
		x264 + "-bf 0 -c:a:0 libopus -c:a:1 aac -ar:a:1 44100": "100:1b 101:06 102:0f 1f4:86",
	} {
		t.Run(streams, func(t *testing.T) {
			c := encode(t, "3", options)
			s := broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, epoch+4*time.Second, 0, 4) })
			a := analyse(t, s.ts)
			want(t, "maps", a.maps, []string{streams})
			want(t, "pictures", pictures(t, s.ts), pictures(t, c.movie))
			_, log := ffmpegtest.Filter(t, s.ts, "-v verbose -xerror -i - -map 0:a -f null -")
			for i, name := range c.names[1:] {
				if found := fmt.Sprintf(`(?s)\[%#x\]\(%s\): Audio.*#0:%d \(audio\).* %d frames decoded `, firstSoundPID+i, []string{"eng", "deu"}[i], i+1, len(c.samples[name])); !regexp.MustCompile(found).MatchString(log) {
					t.Errorf("ffmpeg's log lacks %s:\n%s", found, log)
				}
			}
			want(t, "named", strings.Contains(log, "news/one"), true)
		})
	}
}

func TestTheProgrammeIsSteadyThroughFaults(t *testing.T) {
	main, flat, hevc := encode(t, "8", plain), encode(t, "8", plain+"-bf 0"), encode(t, "8", x265+"-c:a ac3")
	const sec, milli = time.Second, time.Millisecond
	for name, fault := range map[string]struct {
		then        func(*studio)
		pictures    int
		pauses      []float64
		steps, maps int
	}{
		"a group at the end of its budget": {func(s *studio) { s.deliver(main, 4, epoch, 4*sec, 4*sec); s.play(main, epoch, 5, 8) }, 200, nil, 0, 1},
		"an encoder with more B-frames":    {func(s *studio) { s.play(flat, epoch, 4, 6); s.play(main, epoch, 6, 8) }, 200, nil, 0, 1},
		"a standby that is a little ahead": {func(s *studio) { s.play(main, epoch-120*milli, 4, 8) }, 200, nil, 1, 1},
		"times that go back":               {func(s *studio) { s.play(main, time.Minute, 4, 8) }, 200, nil, 1, 1},
		"times that leap ahead":            {func(s *studio) { s.play(main, epoch+time.Hour, 4, 8) }, 200, nil, 1, 1},
		"another format":                   {func(s *studio) { s.play(hevc, epoch, 4, 8) }, 200, nil, 0, 4},
		"an outage":                        {func(s *studio) { s.deliver(main, 4, epoch+30*sec, 34*sec, sec) }, 125, []float64{30}, 0, 1},
		"a restart where it stopped":       {func(s *studio) { s.deliver(main, 4, epoch, 34*sec, sec) }, 125, []float64{30}, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := broadcast(t, Config{Rate: 1_500_000}, func(s *studio) { s.list(main); s.play(main, epoch, 0, 4); fault.then(s) })
			a := analyse(t, s.ts)
			want(t, "rates", a.rates, []float64{1_500_000})
			want(t, "pictures", len(a.frames[picturePID]), fault.pictures)
			want(t, "pauses", a.pauses(picturePID, 0.05), fault.pauses)
			want(t, "pauses in the sound", a.pauses(firstSoundPID+1, 0.06), fault.pauses)
			want(t, "steps", s.times.steps, int64(fault.steps))
			want(t, "versions of the map", len(a.maps), fault.maps)
			last := func(pid int) float64 { return a.frames[pid][len(a.frames[pid])-1].pts }
			if apart := last(picturePID) - last(firstSoundPID); math.Abs(apart) > 0.1 {
				t.Errorf("the sound ends %.3f s before the picture", apart)
			}
		})
	}
}

func TestAnOutputThatIsHeldUpGoesOnWithItsUsualDelay(t *testing.T) {
	c := encode(t, "20", plain)
	for _, stall := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
		var took time.Duration
		s := broadcast(t, Config{}, func(s *studio) {
			s.pass = func(b []byte) { s.ts, took = append(s.ts, b...), time.Since(s.start) }
			s.list(c)
			s.play(c, epoch, 0, 6)
			s.stall.Store(int64(stall))
			for n := 6; n < 20; n++ {
				s.play(c, epoch, n, n+1)
				s.mu.Lock()
				if waiting := len(s.picture.queue); waiting > 5*25 {
					t.Errorf("%d pictures are waiting", waiting)
				}
				s.mu.Unlock()
			}
		})
		a := analyseWith(t, s.ts, map[bool]int{true: 1}[stall > liveBurst])
		if lost := 20*25 - len(a.frames[picturePID]); float64(lost) > 25*(stall.Seconds()+1) || stall < time.Second && lost > 0 {
			t.Errorf("a stall of %v cost %d pictures", stall, lost)
		}
		if took > 25500*time.Millisecond || s.times.steps > 0 {
			t.Errorf("after a stall of %v the programme ended at %v, with %d steps", stall, took, s.times.steps)
		}
		if all := pictures(t, c.movie); slices.ContainsFunc(pictures(t, s.ts), func(sum string) bool { return !slices.Contains(all, sum) }) {
			t.Errorf("a stall of %v damaged a picture", stall)
		}
		last := func(pid int) float64 { return a.frames[pid][len(a.frames[pid])-1].pts }
		want(t, "in step", math.Abs(last(picturePID)-last(firstSoundPID)) < 0.1, true)
	}
}

func TestSoundThatTrailsItsPictureHasTheWholeBudget(t *testing.T) {
	c := encode(t, "10", plain)
	for _, trails := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 1800 * time.Millisecond} {
		s := broadcast(t, Config{}, func(s *studio) {
			s.list(c)
			var tracks sync.WaitGroup
			for _, name := range c.names {
				one, born := *c, map[bool]time.Duration{true: trails}[name != "video"]
				one.names = []string{name}
				tracks.Go(func() {
					for n := range 10 {
						s.deliver(&one, n, epoch, born+time.Duration(n)*time.Second, map[bool]time.Duration{true: 3950 * time.Millisecond, false: 1100 * time.Millisecond}[n == 5])
					}
				})
			}
			tracks.Wait()
		})
		a := analyse(t, s.ts)
		want(t, fmt.Sprint("pauses with ", trails), slices.Concat(a.pauses(picturePID, 0.05), a.pauses(firstSoundPID, 0.05)), nil)
		want(t, "steps", s.times.steps, 0)
	}
}

func TestSoundThatIsLateForOnceStaysInStep(t *testing.T) {
	c := encode(t, "8", plain)
	picture, sound := *c, *c
	picture.names, sound.names = c.names[:1], c.names[1:]
	s := broadcast(t, Config{}, func(s *studio) {
		s.list(c)
		s.play(c, epoch, 0, 4)
		s.play(&picture, epoch, 4, 8)
		for n := 4; n < 8; n++ { // it has begun to trail by 1 s
			s.deliver(&sound, n, epoch, time.Duration(n+1)*time.Second, map[bool]time.Duration{true: 4 * time.Second}[n == 4])
		}
	})
	a := analyse(t, s.ts)
	want(t, "steps", s.times.steps, 0)
	want(t, "pauses in the sound", a.pauses(firstSoundPID, 0.05), []float64{0.3})
}

// The analyser holds every sound to a decoder's 3,584 bytes.
func TestLargeBlocksOfSoundWaitForRoomInTheDecoder(t *testing.T) {
	for _, options := range []string{"-c:a ac3 -b:a 640k", "-c:a ac3 -b:a 384k", "-c:a:0 eac3 -b:a:0 768k -c:a:1 mp2 -b:a:1 384k"} {
		c := encode(t, "3", x264+"-ac 2 "+options)
		radio := *c
		radio.names, radio.list = c.names[1:], &catalog.Catalog{Audio: c.list.Audio}
		for _, c := range []*clip{c, &radio} {
			s := broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, epoch, 0, 3) })
			want(t, "pauses", analyse(t, s.ts).pauses(firstSoundPID, 0.05), nil)
		}
	}
}

func TestEachPIDBeginsWithADiscontinuity(t *testing.T) {
	c := encode(t, "2", plain)
	c.subtitle(fmp4.Subtitle{Name: "deu", Text: "Hallo"})
	begun, clocked := map[uint16]bool{0x1fff: true}, false
	for p := range slices.Chunk(broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, epoch, 0, 2) }).ts, packetSize) {
		pid, flags := uint16(p[1]&0x1f)<<8|uint16(p[2]), p[5]*(p[3]>>5&1)*min(p[4], 1)
		if first := !begun[pid] || flags&0x10 != 0 && !clocked; first != (flags&0x80 != 0) {
			t.Fatalf("a packet of PID %#x has the flags %#x", pid, flags)
		}
		begun[pid], clocked = true, clocked || flags&0x10 != 0
	}
	want(t, "PIDs", len(begun), 9)
}

func TestAFeedThatBeginsToComeSoonerLeavesTheClocksRateAlone(t *testing.T) {
	for _, fast := range []float64{0, 20e-6} {
		var l timeline
		behind := 0.0
		for n := range 10_000 {
			if behind += 2 * second * (fast - l.haste); n%1500 == 7 {
				behind += 90 * ms
			}
			if l.steer(int64(n)*2*second, int64(behind)+int64(n*7919%21-10)*ms); math.Abs(l.haste) > 30e-6 {
				t.Fatalf("with an encoder %v fast, the clock is %v fast at group %d", fast, l.haste, n)
			}
		}
	}
}

func TestTheRateRisesUnlessItIsSet(t *testing.T) {
	quiet, busy := encode(t, "6", plain), encode(t, "6", plain+"-vf noise=alls=60:allf=t -b:v 3M")
	story := func(s *studio) {
		s.list(quiet)
		s.play(quiet, epoch, 0, 2)
		s.deliver(busy, 2, epoch, 2*time.Second, 4*time.Second)
		s.play(busy, epoch, 3, 4)
		s.play(quiet, epoch, 4, 6)
	}
	a := analyse(t, broadcast(t, Config{}, story).ts)
	if len(a.frames[picturePID]) != 150 || !slices.IsSorted(a.rates) || a.rates[0] > 1e6 || slices.Max(a.rates) > 7e6 {
		t.Errorf("%d pictures at the rates %v", len(a.frames[picturePID]), a.rates)
	}
	s := broadcast(t, Config{Rate: 1_000_000}, story)
	a = analyse(t, s.ts)
	want(t, "rates", a.rates, []float64{1e6})
	want(t, "pauses", a.pauses(picturePID, 0.05), []float64{2})
	want(t, "pauses in the sound", a.pauses(firstSoundPID, 0.05), nil)
	want(t, "dropped", s.dropped, map[string]int64{overRate: 2})
}

func TestCuesKeepTheirPictures(t *testing.T) {
	c, later := encode(t, "8", plain), epoch+time.Hour
	at := func(start time.Duration, picture int) time.Duration { return start + c.samples["video"][picture].PTS() }
	s := broadcast(t, Config{}, func(s *studio) {
		s.list(c)
		s.cue(at(epoch, 12), cuetest.Break(1, 1234)) // before any picture
		s.play(c, epoch, 0, 2)
		s.cue(at(epoch, 63), cuetest.BreakNow(2))
		s.play(c, epoch, 2, 4)
		s.cue(at(later, 110), cuetest.Signal(1<<33-1, 3, 0x34)) // before the pictures of a step
		s.cue(at(later, 111), []byte("no cue"))
		s.play(c, later, 4, 8)
	})
	a := analyse(t, s.ts)
	want(t, "cues", len(a.cues), 3)
	for i, seen := range a.cues {
		cue, err := scte35.Parse(seen.section)
		must(t, err)
		splice, picture := seen.afterPicture, a.frames[picturePID][[]int{12, 63, 110}[cue.Events[0].ID.Number-1]].pts
		if cue.Timed {
			if splice = float64(cue.Time) / second; picture-seen.at < 3.5 {
				t.Errorf("cue %d gives %.1f s of notice", i, picture-seen.at)
			}
		}
		if apart := math.Remainder(splice-picture, float64(1<<33)/second); math.Abs(apart) > 2.0/second {
			t.Errorf("cue %d is %v s from its picture", i, apart)
		}
	}
}

func TestAnotherDecoderReadsTheSubtitles(t *testing.T) {
	c := encode(t, "5", plain)
	c.subtitle(
		fmp4.Subtitle{Name: "deu", At: 500 * time.Millisecond, Text: "Grüße aus Köln\nund Zürich"},
		fmp4.Subtitle{Name: "fra-hearing-impaired", At: 1200 * time.Millisecond, Text: "Un garçon très sûr"},
		fmp4.Subtitle{Name: "deu", At: 2400 * time.Millisecond, Text: "Eine Zeile mit achtunddreißig Zeichen."},
		fmp4.Subtitle{Name: "deu", At: 3600 * time.Millisecond},
	)
	s := broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, time.Hour, 0, 5) })
	want(t, "maps", analyse(t, s.ts).maps, []string{"100:1b 101:0f 102:0f 180:06 1f4:86"})
	for page, wanted := range map[string]string{"888": "Grüße aus Köln und Zürich|Eine Zeile mit achtunddreißig Zeichen.", "889": "Un garçon très sûr"} {
		out, _ := ffmpegtest.Filter(t, s.ts, "-txt_format text -txt_page "+page+" -i - -map 0:s -f srt -")
		var texts []string
		for _, block := range regexp.MustCompile(`(?m)^\d+\n.*-->.*\n`).Split(string(out), -1) {
			if text := strings.Join(strings.Fields(block), " "); text != "" {
				texts = append(texts, text)
			}
		}
		want(t, page, strings.Join(slices.Compact(texts), "|"), wanted)
	}
}

func TestTheClockFollowsTheEncoders(t *testing.T) {
	for _, fast := range []float64{-80e-6, 80e-6} {
		var l timeline
		behind := 0.0
		for n := range 43_200 { // a day of groups, whose ages are known to 10 ms
			behind += 2 * second * (fast - l.haste)
			l.steer(int64(n)*2*second, int64(behind)+int64(n*7919%21-10)*ms)
		}
		if math.Abs(behind) > 200*ms || math.Abs(l.haste-fast) > 2e-6 {
			t.Errorf("with an encoder %v fast, the clock is %v fast and %.0f ms behind", fast, l.haste, behind/ms)
		}
	}
}

func TestWhichTracksAreCarried(t *testing.T) {
	c, av1 := encode(t, "1", plain), encode(t, "0.1", "-c:v libaom-av1 -cpu-used 8 -c:a aac")
	avc, other := c.list.Video.Renditions["video"], av1.list.Video.Renditions["video"]
	for _, test := range []struct {
		videos         map[string]catalog.Rendition
		tracks, wanted string
	}{
		{map[string]catalog.Rendition{"video": avc, "video1": avc}, "", "[audio audio1 scte35 video] <nil>"},
		{map[string]catalog.Rendition{"video": avc, "video1": avc}, "video1", "[audio audio1 scte35 video1] <nil>"},
		{map[string]catalog.Rendition{"video": avc}, "audio1", "[audio1 scte35 video] <nil>"},
		{map[string]catalog.Rendition{"video": avc}, "audio7", "[] <nil>"},
		{map[string]catalog.Rendition{"video": other, "video1": avc}, "", "[audio audio1 scte35 video1] <nil>"},
		{nil, "", "[audio audio1 scte35] <nil>"},
		{map[string]catalog.Rendition{"video": other}, "", `[] track "video": MPEG-TS cannot carry its codec, av01`},
		{map[string]catalog.Rendition{"video": avc, "video1": avc}, "video video1", "[] a programme has one picture; run one output for each rendition"},
	} {
		c.list.Video.Renditions = test.videos
		tracks, err := newStudio(t, Config{Tracks: strings.Fields(test.tracks)}).Tracks(c.list, slices.Clone(c.names))
		want(t, "with --track "+test.tracks, fmt.Sprint(slices.Sorted(slices.Values(tracks)), " ", err), test.wanted)
	}
}

func TestTracksThatComeLateJoinTheMap(t *testing.T) {
	c := encode(t, "4", plain)
	radio := *c
	radio.names, radio.list = c.names[1:2], &catalog.Catalog{Audio: c.list.Audio}
	a := analyse(t, broadcast(t, Config{}, func(s *studio) {
		s.list(&radio)
		s.play(&radio, 0, 0, 2)
		s.list(c)
		s.play(c, 0, 2, 4)
	}).ts)
	want(t, "maps", a.maps, []string{"101:0f", "101:0f 100:1b 102:0f 1f4:86"})
	want(t, "pictures", len(a.frames[picturePID]), 50)
}

func TestBadOutputsAreRefused(t *testing.T) {
	for output, says := range map[string]string{
		"out.mp4": "want srt://", "rtp://127.0.0.1:4000": "want srt://", "srt://127.0.0.1/a.ts": "want srt://",
		"udp://:4000": "the receiver's host", "udp://127.0.0.1:4000?pkt_size=1316": "only the options", "udp://127.0.0.1:4000?ttl=3": "multicast",
		"srt://127.0.0.1:99999": "want srt://", "srt://:4000": "needs a host", "srt://127.0.0.1:4000?passphrase=short": "10 to 79", filepath.Join(t.TempDir(), "no/such.ts"): "no such file",
	} {
		if _, err := Open(output, "", slog.Default()); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: %v", output, err)
		}
	}
}

func TestTheManualListsEveryMetric(t *testing.T) {
	page, err := os.ReadFile("../../../docs/mpegts-out.md")
	must(t, err)
	registry := prometheus.NewRegistry()
	must(t, registry.Register(newStudio(t, Config{}).Metrics()))
	families, err := registry.Gather()
	must(t, err)
	for _, f := range families {
		if !strings.Contains(string(page), "`"+strings.TrimPrefix(f.GetName(), "hitless_output_")) {
			t.Errorf("the manual lacks %s", f.GetName())
		}
	}
}

// A receiver takes a map whose version is not the one that it holds.
func TestAReceiverThatStaysTunedTakesTheMapOfAnOutputThatRestarts(t *testing.T) {
	versions := func(options string) []byte {
		c := encode(t, "2", options)
		return analyse(t, broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, epoch, 0, 2) }).ts).signed
	}
	before, after := versions(plain), versions(x264+"-c:a mp2")
	if len(after) != 2 || after[1] == before[len(before)-1] {
		t.Errorf("the versions were %v, and are %v: want two, and the last new even to a receiver that misses the first", before, after)
	}
}

// ISO 13818-1 allows an encoder 30 ppm, and a change of 0.075 Hz a second.
func TestTheClockFollowsAStandardEncoderNoFasterThanTheStandardAllows(t *testing.T) {
	for _, fast := range []float64{-30e-6, -4e-6, 0, 17e-6, 30e-6} {
		var l timeline
		behind := 0.0
		for n := range 43_200 {
			behind += 2 * second * (fast - l.haste)
			was := l.haste
			l.steer(int64(n)*2*second, int64(behind)+int64(n*7919%21-10)*ms)
			if hertz := math.Abs(l.haste-was) * 27e6 / 2; hertz > 0.075 || math.Abs(behind) > 250*ms {
				t.Fatalf("with an encoder %v fast, the clock changes by %.3f Hz a second at group %d, and is %.0f ms behind", fast, hertz, n, behind/ms)
			}
		}
		if math.Abs(behind) > 20*ms || math.Abs(l.haste-fast) > 2e-6 {
			t.Errorf("with an encoder %v fast, the clock is %v fast and %.0f ms behind", fast, l.haste, behind/ms)
		}
	}
}

func TestAThinPictureIsNotLateBesideDenseSound(t *testing.T) {
	for _, options := range []string{"-c:a eac3 -b:a 1536k", "-c:a:0 eac3 -b:a:0 1536k -c:a:1 aac", "-c:a:0 eac3 -b:a:0 1024k -c:a:1 ac3 -b:a:1 640k"} {
		c := encode(t, "8", x264+"-ac 6 "+options)
		one := *c
		one.names = c.names[:2]
		for _, c := range []*clip{c, &one} {
			s := broadcast(t, Config{}, func(s *studio) { s.list(c); s.play(c, epoch, 0, 8) })
			want(t, fmt.Sprint("late frames with ", options, c.names), s.mux.late, 0)
			want(t, "dropped", s.dropped, nil)
		}
	}
}
