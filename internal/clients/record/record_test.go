package record

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const s = time.Second

// story runs in virtual time, with a recorder and a source whose groups cross into a new page.
func story(t *testing.T, keep time.Duration, tell func(t *testing.T, m *memory, r *rig, src *source, began time.Time)) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory()
		tell(t, m, start(t, m, keep), newSource(t, (8*pageSize-3)*period), time.Now())
	})
}

func TestAnOutageIsAGapAndASlateIsWhatWasOnAir(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 8*s, r)
		src.play(t, 6*s)
		src.name = client.Slate
		src.play(t, 4*s, r)
		src.name, src.padding = "backup", 1000
		src.play(t, 4*s, r)
		r.expect(settled(began.Add(-time.Hour)), "mmmm...ssbb")
		r.expect(between(began.Add(3*s), began.Add(15*s)), "mmm...s")
		r.expect(between(began.Add(9*s), began.Add(18*s)), "ss")
		if index := r.get("index.m3u8?" + between(began.Add(14*s), began.Add(22*s))); !regexp.MustCompile(`:BANDWIDTH=\d{5},`).MatchString(index) {
			t.Errorf("the index describes the slate:\n%s", index)
		}
		growing, ended := r.get(fmt.Sprint("video.list.m3u8?start=", began.Unix())), r.get("video.list.m3u8?"+between(began, began.Add(4*s)))
		if strings.Contains(growing, "ENDLIST") || !strings.Contains(growing, "#EXT-X-START:TIME-OFFSET=0.001\n#EXT-X-PLAYLIST-TYPE:EVENT") || !strings.HasSuffix(ended, "#EXT-X-ENDLIST\n") {
			t.Errorf("without an end:\n%s\nwith one:\n%s", growing, ended)
		}
	})
}

func TestTwoRecordersFillEachOthersHoles(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
		b := start(t, m, 0)
		src.play(t, 6*s, a, b)
		a.stop()
		src.play(t, 6*s, b)
		src = newSource(t, 0) // a misses the new count
		src.play(t, 4*s, b)
		a = start(t, m, 0)
		src.play(t, 2*s, a, b)
		b.stop()
		src.play(t, 6*s, a)
		all := settled(began)
		a.expect(all, "mmmmmm|mmmmmm")
		b.expect(all, "mmmmmm|mmmmmm")
		if groups := m.count(groupSuffix); groups != 2*12 {
			t.Errorf("%d files for 12 groups of two tracks", groups)
		}
	})
}

func TestALateCopyReplacesNoListedSegment(t *testing.T) {
	for _, names := range [][2]string{{"main", "back"}, {"back", "main"}} {
		story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
			b := start(t, m, 0)
			src.name = names[0]
			src.play(t, 0, b)
			src.play(t, 6*s, a)
			src.name = names[1]
			late := src.group(t, "video")
			time.Sleep(time.Second)
			b.channel.Group("video", late)
			settled(began)
			a.expect(between(began, began.Add(6*s)), strings.Repeat(names[0][:1], 3))
			if files := m.count(groupSuffix); files != 7 {
				t.Errorf("%d files, where there should be one second copy", files)
			}
		})
	}
}

func TestAChangeOfCountOrFormatIsOneDiscontinuity(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*testing.T, *source)
		want   string
	}{
		"from zero":           {func(_ *testing.T, src *source) { src.origin = time.Now() }, "mmm|mmm"},
		"two groups back":     {func(_ *testing.T, src *source) { src.origin = src.origin.Add(2 * period) }, "mmm|mmm"},
		"one group back":      {func(_ *testing.T, src *source) { src.origin = src.origin.Add(period) }, "mmm|mmm"},
		"one group ahead":     {func(_ *testing.T, src *source) { src.origin = src.origin.Add(-period) }, "mmm|mmm"},
		"to Unix time":        {func(_ *testing.T, src *source) { src.origin = time.Unix(0, 0) }, "mmm|mmm"},
		"another period":      {func(_ *testing.T, src *source) { src.period = s }, "mmm|mmmmmm"},
		"another sample rate": {func(t *testing.T, src *source) { src.setSound(t, 44_100) }, "mmm|mmm"},
		"after an outage":     {func(_ *testing.T, src *source) { time.Sleep(5 * s); src.origin = time.Now() }, "mmm...|mmm"},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
				b := start(t, m, 0)
				src.play(t, 6*s, a, b)
				c.change(t, src)
				src.play(t, 6*s, a, b)
				a.expect(settled(began), c.want)
			})
		})
	}
}

// A player reloads a window from either recorder in turn, while they restart, and the source stops and counts anew.
func TestAWindowSlidesAndNeverChangesWhatItListed(t *testing.T) {
	seeds := uint64(8)
	if testing.Short() {
		seeds = 1
	}
	for seed := range seeds {
		story(t, time.Minute, func(t *testing.T, m *memory, first *rig, src *source, _ time.Time) {
			random, rigs := rand.New(rand.NewPCG(seed, 0)), []*rig{first, start(t, m, time.Minute)}
			src.play(t, 20*s, rigs...)
			link, had, reached := linkIn(first.get("index.m3u8?window=30s"), "video.list"), map[int]item{}, 0
			for step := range 200 {
				switch i := random.IntN(2); random.IntN(25) {
				case 0:
					rigs[i].stop()
					rigs[i] = start(t, m, time.Minute)
				case 1:
					src = newSource(t, time.Duration(random.IntN(1000))*period)
					src.period = []time.Duration{s, period}[i]
				case 2:
					src.play(t, time.Duration(random.IntN(10))*period)
				case 3:
					src.play(t, 3*period, rigs[i])
				}
				src.play(t, period, rigs...)
				synctest.Wait()
				r := rigs[step%2]
				items := parse(r.get(link))
				last := items[len(items)-1]
				if r.shape(items[len(items)-2:]); last.number < reached || last.date.Sub(items[0].date) > 30*s || time.Since(last.date) > outageWait+2*period {
					t.Fatalf("seed %d: at %v, after %d, the window is %+v", seed, time.Now(), reached, items)
				}
				for _, it := range items {
					it.init = ""
					if before, ok := had[it.number]; ok && before != it {
						t.Fatalf("seed %d: %+v became %+v", seed, before, it)
					}
					had[it.number], reached = it, it.number
				}
			}
		})
	}
}

func TestAWindowGoesOnThroughAnOutageThatIsLongerThanItself(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, _ *source, _ time.Time) {
		src := newSource(t, 0)
		src.play(t, 10*s, r)
		link := linkIn(r.get("index.m3u8?window=10s"), "video.list")
		src.play(t, time.Minute)
		if shape := r.shape(parse(r.get(link))); shape != "....." {
			t.Errorf("the window is %s", shape)
		}
	})
}

func TestAFullStoreLosesNothingThatWasListedAndCatchesUp(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		src.play(t, 4*s, r)
		synctest.Wait()
		m.full.Store(true)
		src.play(t, 20*s, r)
		r.expect(between(began, began.Add(8*s)), "mm") // and no gap for what is only waiting
		m.full.Store(false)
		r.expect(settled(began), "mmmmmmmmmmmm")

		m.full.Store(true)
		src.play(t, 2*retryFor, r)
		registry := prometheus.NewRegistry()
		registry.MustRegister(r.channel.Metrics())
		families, err := registry.Gather()
		must(t, err)
		page, err := os.ReadFile("../../../docs/recording.md")
		must(t, err)
		for _, f := range families {
			name := strings.TrimPrefix(f.GetName(), "hitless_record_")
			if !bytes.Contains(page, []byte("`"+name)) {
				t.Errorf("the manual lacks %s", name)
			}
			if last := f.GetMetric()[len(f.GetMetric())-1]; name == "dropped_groups_total" && last.GetCounter().GetValue() < 200 {
				t.Errorf("after %v, only %v", 2*retryFor, last)
			}
		}
	})
}

func TestATornFileIsAGapAndAChangedOneIsNotServed(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		src.play(t, 10*s, r)
		all := settled(began)
		m.Lock()
		for key, data := range m.objects {
			if bytes.Contains(data, []byte(stamp(began.Add(2*s)))) {
				m.objects[key] = data[:len(data)/2]
			} else if bytes.Contains(data, []byte(stamp(began.Add(8*s)))) {
				data[len(data)/2]++
			}
		}
		m.Unlock()
		items := r.list("video", all)
		if shape, status := r.shape(items[:4]), r.ask(items[4].link).Code; shape != "m.mm" || status != http.StatusNotFound {
			t.Errorf("the list is %s, and the changed file gives %d", shape, status)
		}
		time.Sleep(2 * fresh)
		if shape := r.shape(r.list("video", all)); shape != "m.mm." {
			t.Errorf("later players get %s", shape)
		}

		r.stop()
		m.objects[r.channel.runs.key(0)] = []byte(`{"index":0,"num`)
		r, began = start(t, m, 0), time.Now()
		src.play(t, 4*s, r)
		r.expect(settled(began), "mm")
	})
}

func TestKeepBoundsTheStore(t *testing.T) {
	story(t, time.Minute, func(t *testing.T, m *memory, r *rig, _ *source, began time.Time) {
		for range 12 {
			newSource(t, 0).play(t, 2*time.Minute, r)
			files := m.keys("") // at one moment, since the last groups are still being saved
			all := len(files)
			if groups := all - len(slices.DeleteFunc(files, func(key string) bool { return strings.Contains(key, groupSuffix) })); groups > 2*(60+30+20)/2+2 || all-groups > 9 {
				t.Fatalf("%d groups among %d files", groups, all)
			}
		}
		items := r.list("video", fmt.Sprint("start=", began.Unix()))
		if strings.Contains(r.get(fmt.Sprint("video.list.m3u8?start=", began.Unix())), "EVENT") {
			t.Error("a playlist that loses its start says that it only grows")
		}
		time.Sleep(grace - period)
		if shape := r.shape(items); shape != strings.Repeat("m", 29) {
			t.Errorf("the last minute is %s", shape)
		}
		if time.Sleep(10 * time.Minute); m.count(groupSuffix) > 0 || r.ask("index.m3u8?window=1h").Code != http.StatusNotFound {
			t.Errorf("a channel that has stopped keeps %d groups", m.count(groupSuffix))
		}
	})
}

var newSample = flag.String("sample", "", "write a sample of the stored format to this `folder`")

// recordSample has two runs, a gap, a slate, a break and subtitles.
func recordSample(t *testing.T, to store.Store) {
	const at = (8*pageSize - 3) * period
	r, src := start(t, to, 0), newSource(t, at)
	src.subtitles = []fmp4.Subtitle{{Name: "deu", At: at + 2500*time.Millisecond, Text: "Grüße <3"}, {Name: "deu", At: at + 3*s}}
	src.cues = src.cues.With(at+s, cuetest.Break(7, 0))
	src.play(t, 4*s, r)
	r.channel.Group(catalog.CueTrack, &client.Group{Timescale: 1000, Frames: []client.Frame{{Timestamp: (at + 9*s).Milliseconds(), Payload: cuetest.Return(7, 0)}}})
	src.play(t, 2*s)
	src.name, src.subtitles = client.Slate, nil
	src.play(t, 4*s, r)
	newSource(t, 0).play(t, 2*s, r)
	r.stop()
}

func TestTheSampleOfFormat1AndANewRecordingPlayAlike(t *testing.T) {
	sample := copyOf(t, "testdata/format1")
	var made store.Store = newMemory()
	if *newSample != "" {
		var err error
		made, err = store.Open(*newSample, store.S3{})
		must(t, err)
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		recordSample(t, made)
		all := settled(began)
		for _, from := range []store.Store{made, sample} {
			r := start(t, from, 0)
			r.expect(all, "mm.ss|m")
			const out, in = `START-DATE="2000-01-01T00:00:01.000Z",SCTE35-OUT=0xFC`, `START-DATE="2000-01-01T00:00:01.000Z",DURATION=8.000,SCTE35-IN=0xFC`
			for _, query := range []string{all, between(began.Add(6*s), began.Add(12*s))} { // the second begins within the break
				if list := r.get("audio.list.m3u8?" + query); strings.Count(list, "DATERANGE") != 2 || !regexp.MustCompile(`(?s)`+out+`.*`+in).MatchString(list) {
					t.Errorf("the break is wrong:\n%s", list)
				}
			}
			subtitles := parse(r.get(linkIn(r.get("index.m3u8?"+all), "video.deu.subtitles")))
			if text := r.get(subtitles[1].link); !strings.HasSuffix(text, "MPEGTS:183960000,LOCAL:00:00:00.000\n\n00:00:00.500 --> 00:00:01.000\nGrüße &lt;3\n\n") {
				t.Errorf("the subtitles are %q", text)
			}
		}
	})
}

func TestALaterFormatIsRefused(t *testing.T) {
	m := newMemory()
	m.objects[formatKey] = []byte("hitless recording 2\n")
	if _, err := Open(t.Context(), Config{Store: m}); err == nil || !strings.Contains(err.Error(), "recording 2") {
		t.Errorf("got %v", err)
	}
}

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, _ time.Time) {
		src.play(t, 10*s, r)
		time.Sleep(30 * time.Hour)
		for link, want := range map[string]string{
			"index.m3u8":                                         "400 give either start",
			"index.m3u8?window=1h&start=0":                       "400 give either start",
			"index.m3u8?window=30":                               "400 window must be a duration",
			"index.m3u8?start=yesterday":                         "400 start must be Unix seconds",
			"index.m3u8?start=946684800000":                      "400 start must be Unix seconds",
			"index.m3u8?start=5&end=5":                           "400 end must be after start",
			"index.m3u8?start=0":                                 "400 ask for a shorter time",
			"index.m3u8?window=1h&source=main":                   "400 a recording has what was on the air",
			"index.m3u8?start=0&end=60":                          "404 this recorder has nothing",
			"index.m3u8?start=9999-01-01T00:00:00Z":              "404",
			"other/index.m3u8?window=1h":                         "404",
			"absent.list.m3u8?start=0&end=946684810":             "404",
			"video.1021.m4s?copy=../../../format":                "404",
			"..%2F...init-00000000_1.mp4":                        "404",
			"index.m3u8?start=0.5&end=2000-01-01T01:00:05+01:00": "200",
		} {
			if w := r.ask(link); !strings.HasPrefix(fmt.Sprint(w.Code, " ", w.Body), want) {
				t.Errorf("%s: %d %s, want %s", link, w.Code, w.Body, want)
			}
		}
	})
}
