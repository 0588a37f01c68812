package feeds

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// getHLS asks the relay for a file of the channel, and follows a redirect. The feed plays meanwhile.
func (m *site) getHLS(file string) *httptest.ResponseRecorder {
	w, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		m.relay.HLS().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/hls/tv/"+file, nil))
	}()
	for {
		select {
		case <-done:
			if w.Code == http.StatusTemporaryRedirect {
				return m.getHLS(w.Header().Get("Location"))
			}
			return w
		default:
			m.st.play(20 * ms)
		}
	}
}

func (m *site) playlist(file string) (list playlist.Media) {
	m.st.t.Helper()
	w := m.getHLS(file)
	if err := list.Unmarshal(w.Body.Bytes()); err != nil {
		m.st.t.Fatalf("%s at %s: %d %s", file, m.name, w.Code, w.Body)
	}
	return list
}

func TestARelayThatStartsServingHLSHasThePastThatOnlyTheOtherSourceHas(t *testing.T) {
	for _, after := range []time.Duration{3 * s, 5 * s, 8 * s, 11 * s} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			onAir(t, pal, 1000*s, func(st *station) {
				ingress, edge := st.sites[0], st.sites[2]
				st.play(10 * s)
				edge.playlist("video.list.m3u8")
				edge.playlist("audio.list.m3u8")
				st.main.kill()
				ingress.kill()
				st.play(500 * ms)
				ingress.start()
				st.main.start()
				st.play(after)
				for _, track := range tracks {
					asked := st.now()
					cold := ingress.playlist(track + ".list.m3u8")
					took, warm := st.now()-asked, edge.playlist(track+".list.m3u8")
					if len(cold.Segments) < len(warm.Segments) || took > 1500*ms {
						t.Errorf("after %v the relay that restarted lists %d segments of %s, and the other %d", took, len(cold.Segments), track, len(warm.Segments))
					}
					for _, segment := range warm.Segments {
						if w := ingress.getHLS(segment.URI); w.Code != http.StatusOK {
							t.Errorf("%s gets %d", segment.URI, w.Code)
						}
					}
				}
			})
		})
	}
}

// A player has the first parts of the main source's copy when that source goes with its relay.
func TestAPlayerOfPartsIsNotOfferedTheRestOfAnotherCopy(t *testing.T) {
	const low = "video.list.m3u8?delay=low"
	for name, next := range map[string]func(*station) *site{
		"at a neighbour":                   func(st *station) *site { return st.sites[1] },
		"at its own relay, which restarts": func(st *station) *site { st.sites[0].start(); return st.sites[0] },
	} {
		t.Run(name, func(t *testing.T) {
			onAir(t, pal, 1000*s, func(st *station) {
				own := st.sites[0]
				had := own.playlist(low)
				for len(had.Parts) != 1 {
					had = own.playlist(low)
				}
				number := had.MediaSequence + len(had.Segments)
				st.main.kill()
				own.kill()
				st.play(100 * ms)
				other := next(st)
				list := other.playlist(fmt.Sprint(low, "&_HLS_msn=", number, "&_HLS_part=1"))
				if i := number - list.MediaSequence; i >= len(list.Segments) || len(list.Segments[i].Parts) > 0 {
					t.Errorf("the standby's copy of %d is in parts", number)
				}
				if w := other.getHLS(had.PreloadHint.URI); w.Code != http.StatusOK || w.Body.Len() > 0 {
					t.Errorf("the part that it was about to ask for gets %d, with %d bytes", w.Code, w.Body.Len())
				}
				st.play(4 * s)
				if list = other.playlist(low); len(list.Segments[len(list.Segments)-1].Parts) != 4 {
					t.Error("later groups are not in parts")
				}
			})
		})
	}
}

func TestARelayThatNeverHadTheChannelListsTheGapsOfItsOutage(t *testing.T) {
	for phase := time.Duration(0); phase < 2*s; phase += 900 * ms {
		onAir(t, pal, 1000*s, func(st *station) {
			cold, warm := st.sites[1], st.sites[2]
			lists := regexp.MustCompile(`(video|audio)\.list[^"\n]*`).FindAllString(warm.getHLS("index.m3u8").Body.String(), -1)
			st.play(4*s + phase)
			st.main.kill()
			st.backup.kill()
			stopped := st.now()
			st.play(10 * s)
			for _, list := range lists {
				asked := st.now()
				got, want := cold.playlist(list), warm.playlist(list)
				if took := st.now() - asked; took > s {
					t.Errorf("the two answers took %v", took)
				}
				end := func(m playlist.Media) int { return m.MediaSequence + len(m.Segments) }
				if got.MediaSequence < want.MediaSequence || end(got) > end(want) || end(got) < end(want)-1 || got.TargetDuration != want.TargetDuration {
					t.Fatalf("it lists %d to %d, and a relay that saw the outage %d to %d", got.MediaSequence, end(got), want.MediaSequence, end(want))
				}
				for i, entry := range got.Segments {
					same := want.Segments[got.MediaSequence+i-want.MediaSequence]
					if entry.Gap != same.Gap || entry.URI != same.URI || entry.DateTime.Sub(*same.DateTime).Abs() > 100*ms || entry.Gap && i < 3 {
						t.Errorf("it lists %+v, and a relay that saw the outage %+v", entry, same)
					}
				}
			}
			st.main.start()
			st.backup.start()
			st.viewer.excuse(stopped-2*s, st.now()+4*s)
		})
	}
}

// Shaka resumes only when its playlist slides. See journal/bugs/relay-lists-an-unseen-outage-slowly.md.
func TestAPlaylistSlidesAtOnceAfterAnOutageThatItsRelayDidNotSee(t *testing.T) {
	knownbug.Always(t, "its playlist has stood at")
	onAir(t, pal, 1000*s, func(st *station) {
		cold, warm := st.sites[1], st.sites[2]
		list := regexp.MustCompile(`video\.list[^"\n]*`).FindString(warm.getHLS("index.m3u8").Body.String())
		st.play(4 * s)
		st.main.kill()
		st.backup.kill()
		stopped := st.now()
		st.play(20 * s)
		cold.playlist(list)
		st.main.start()
		st.backup.start()
		st.viewer.excuse(stopped-2*s, st.now()+4*s)
		st.play(5 * s)
		first := cold.playlist(list).MediaSequence
		if st.play(4 * s); cold.playlist(list).MediaSequence == first {
			t.Errorf("its playlist has stood at %d for two groups", first)
		}
	})
}
