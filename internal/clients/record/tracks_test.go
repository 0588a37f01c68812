package record

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

var soundTag = regexp.MustCompile(`TYPE=AUDIO.*NAME="(.*?)",DEFAULT=(\w+).*LANGUAGE="(\w+)".*URI="(.*)"`)

// sounds spells each that an index offers, with a * for the default, and checks the language of every segment.
func (r *rig) sounds(query string) string {
	r.t.Helper()
	var spelt []string
	for _, tag := range soundTag.FindAllStringSubmatch(r.get("index.m3u8?"+query), -1) {
		items := parse(r.get(tag[4]))
		for _, it := range items {
			if it.gap {
				continue
			}
			if header, err := catalog.Describe([]byte(r.get(it.init))); err != nil || !header.Label().Fits(catalog.NewLabel(tag[3], "")) {
				r.t.Errorf("%s has %+v, in %q: %v", tag[3], it, header.Language, err)
			}
		}
		spelt = append(spelt, map[string]string{"YES": "*"}[tag[2]]+tag[1]+" "+tag[3]+" "+r.shape(items))
	}
	return strings.Join(spelt, ", ")
}

func TestARenditionIsALanguageWhateverItsTrackIsCalled(t *testing.T) {
	type tracks map[string]string
	for name, c := range map[string]struct {
		programmes []tracks // of 6 s each
		want       string   // with _ for what is a gap in any other player than a browser
	}{
		"a name changes its language": {[]tracks{{"audio": "eng"}, {"audio": "deu"}, {"audio": "deu"}}, "*audio de ___mmmmmm, audio-eng en mmm______"},
		"a language changes its name": {[]tracks{{"audio": "eng"}, {"audio-deu": "deu"}, {"audio": "deu"}}, "*audio en mmm______, audio-deu de ___mmmmmm"},
		"two swap":                    {[]tracks{{"audio": "eng", "audio1": "deu"}, {"audio": "deu", "audio1": "eng"}}, "*audio en mmmmmm, audio-deu de mmmmmm"},
		"a second comes and goes":     {[]tracks{{"audio": "eng"}, {"audio": "eng", "audio-fra": "fra"}, {"audio": "eng"}}, "*audio en mmmmmmmmm, audio-fra fr ___mmm___"},
		"one has no language":         {[]tracks{{"audio": ""}, {"audio": "deu"}, {"audio": ""}}, "*audio de mmmmmmmmm"},
		"a programme has no sound":    {[]tracks{{"audio": "eng"}, {}, {"audio": "eng"}}, "*audio en mmm___mmm"},
		"two have one language":       {[]tracks{{"audio": "eng", "audio1": "eng"}}, "*audio en mmm, audio1 en mmm"},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
				for _, programme := range c.programmes {
					src.tracks = map[string]*fmp4.Track{"video": src.tracks["video"]}
					for name, language := range programme {
						src.speak(t, name, language, 48_000)
					}
					src.play(t, 6*s, r)
				}
				all := settled(began)
				time.Sleep(outageWait)
				if got, want := r.sounds(all), strings.ReplaceAll(c.want, "_", "."); got != want {
					t.Errorf("a player gets %s, want %s", got, want)
				}
				if r.agent = browser; r.sounds(all) != c.want {
					t.Errorf("a browser gets %s, want %s", r.sounds(all), c.want)
				}
			})
		})
	}
}

func TestAWindowStartsWithTheLanguageThatIsOnTheAir(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, _ time.Time) {
		src.speak(t, "audio", "eng", 48_000)
		src.play(t, time.Minute, r)
		src.speak(t, "audio", "deu", 48_000)
		src.play(t, 20*s, r)
		if got := r.sounds("window=5m"); !strings.HasPrefix(got, "*audio de ") {
			t.Error(got)
		}
	})
}

func TestABrowsersSoundKeepsUpWithItsPictureWhenItsLanguageGoes(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.speak(t, "audio", "eng", 48_000)
		src.play(t, 10*s, r)
		r.agent = browser
		video, audio := r.player("video", since(began)), r.player("audio", since(began))
		delete(src.tracks, "audio")
		src.speak(t, "audio-deu", "deu", 48_000)
		for range 15 {
			src.play(t, period, r)
			video.reload(r)
			if audio.reload(r); len(audio.segments) < len(video.segments)-1 || audio.gaps > 0 {
				t.Fatalf("it has %d groups of sound, with %d gaps, and %d of picture", len(audio.segments), audio.gaps, len(video.segments))
			}
		}
	})
}

func TestAnotherPictureStandsInForABrowser(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.tracks["video1"] = src.tracks["video"]
		src.play(t, 6*s, r)
		delete(src.tracks, "video1")
		src.play(t, 6*s, r)
		all := settled(began)
		time.Sleep(outageWait)
		if r.agent = browser; r.shape(r.list("video1", all)) != "mmmmmm" {
			t.Error(r.shape(r.list("video1", all)))
		}
	})
}

func TestAnIndexOffersCaptionsThatAnyPartOfItsSpanHas(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		for _, src.captions = range [][]string{nil, {"CC1"}, {"CC3"}, nil} {
			src.play(t, 5*time.Minute, r)
		}
		if index := r.get("index.m3u8?" + settled(began)); !strings.Contains(index, `"CC1"`) || !strings.Contains(index, `"CC3"`) {
			t.Error(index)
		}
	})
}

func TestFFmpegGetsOneTimescaleAcrossAChangeOfSampleRate(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 4*s, r)
		src.setSound(t, 44_100)
		src.play(t, 4*s, r)
		r.agent = "Lavf/59"
		items := r.list("audio", settled(began))
		for i, it := range items {
			it.init = items[0].init // it ignores the others
			sample := r.samples(it)[0]
			if got, want := sample.Track.Time(sample.DTS), time.Duration(1021+i)*period; got != want {
				t.Errorf("group %d is at %v, and not %v", i, got, want)
			}
		}
	})
}

func TestABrowserGetsToTheEndOfAProgrammeThatEndsEarly(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		r.agent = browser
		src.play(t, 8*s, r)
		booked := between(began, began.Add(3*time.Minute))
		early := []*player{r.player("video", booked), r.player("audio", booked)}
		for range 80 {
			early[0].reload(r)
			early[1].reload(r)
			time.Sleep(3 * s)
		}
		for _, p := range append(early, r.player("video", booked), r.player("audio", booked)) {
			if p.reload(r); !p.last.Endlist || p.gaps > 0 || len(p.last.Segments) != 4 {
				t.Errorf("%s is\n%s", p.link, r.get(p.link))
			}
		}
	})
}

func TestAChannelThatIsNoLongerNamedStillPlays(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		r.stop()
		other := startWith(t, Config{Store: m, Channels: []string{"other"}, Keep: MinKeep, Log: r.channel.Log}, func(*Recorder) {})
		all := settled(began)
		time.Sleep(time.Hour)
		other.expect(all, "mmm")
	})
}
