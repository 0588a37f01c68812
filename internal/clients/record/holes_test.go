package record

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/session/hls"
)

const browser = "Mozilla/5.0"

// playOnly gives a recorder one group of one track.
func (s *source) playOnly(t *testing.T, track string, r *rig) {
	time.Sleep(s.period)
	r.channel.Group(track, s.group(t, track))
}

func TestABrowserGetsOneDiscontinuityForWhatItCannotPlay(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 4*s, r)
		src.playOnly(t, "audio", r)
		src.play(t, 4*s)
		src.playOnly(t, "video", r)
		src.play(t, 4*s, r)
		src.play(t, 4*s)
		src = newSource(t, 0)
		src.play(t, 6*s, r)
		all := settled(began)
		if got := r.shape(r.list("video", all)); got != "mm...mmm..|mmm" {
			t.Errorf("another player gets %s", got)
		}
		r.agent = browser
		if video, audio := r.shape(r.list("video", all)), r.shape(r.list("audio", all)); video != "mm|mmm|mmm" || audio != "mm|_mm|mmm" {
			t.Errorf("a browser gets %s and %s", video, audio)
		}
		if subtitles := parse(r.get(linkIn(r.get("index.m3u8?"+all), "video.deu.subtitles"))); len(subtitles) != 8 || subtitles[7].run != 2 {
			t.Errorf("the subtitles are %+v", subtitles)
		}
		if w := r.ask("video.list.m3u8?skip=1-x&" + all); w.Code != http.StatusBadRequest {
			t.Errorf("a wrong skip gives %d %s", w.Code, w.Body)
		}
	})
}

func TestABrowsersWindowKeepsItsNumbersAsHolesFillAndSlideOut(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, _ time.Time) {
		b := start(t, m, 0)
		a.agent, b.agent = browser, browser
		src.play(t, 6*s, a, b)
		time.Sleep(period)
		late := src.group(t, "video")
		a.channel.Group("audio", src.group(t, "audio"))
		src.play(t, 6*s, a, b)
		src.play(t, 6*s)
		src = newSource(t, 0)
		src.play(t, 14*s, a, b)
		link := linkIn(a.get("index.m3u8?window=40s"), "video.list")
		if got := a.shape(parse(a.get(link))); got != "mmm|mmm|mmmmmm" {
			t.Fatalf("the window is %s", got)
		}
		c := start(t, m, 0)
		src.play(t, 0, c)
		late.Age += 26 * s
		c.channel.Group("video", late)
		had := map[int]item{}
		for step := range 25 {
			items := parse([]*rig{a, b}[step%2].get(link))
			for _, it := range items {
				it.init = ""
				if before, ok := had[it.number]; it.gap || ok && before != it {
					t.Fatalf("%+v became %+v", before, it)
				}
				had[it.number] = it
			}
			if src.play(t, period, a, b); step == 0 && a.shape(a.list("video", "window=1m"))[:8] != "mmmmmmm|" {
				t.Error("a new viewer lacks the group that came late")
			}
		}
	})
}

func TestOfTooManyHolesTheLongestAreSkipped(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		for i := range hls.MostHoles + 2 {
			src.play(t, period, r)
			src.play(t, period*time.Duration(1+min(i/2, 1)))
		}
		src.play(t, period, r)
		r.agent = browser
		r.expect(settled(began), "m.m.m"+strings.Repeat("|m", hls.MostHoles))
	})
}
