package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const lowList = "video" + listSuffix + "?delay=low"

// pacing returns a relay that has just had group 9 of a source.
func pacing(source string) *relay {
	r := newRelay()
	go r.get(lowList)
	play(4, 9, source, r)
	return r
}

func (r *relay) parsed(t *testing.T, list string, headers ...string) (m playlist.Media) {
	t.Helper()
	w := r.get(list, headers...)
	expect(t, w, http.StatusOK)
	if err := m.Unmarshal(w.Body.Bytes()); err != nil {
		t.Fatalf("%v:\n%s", err, w.Body)
	}
	return m
}

// edgeOf is where a playlist ends, such as "9.2" for two parts of segment 9.
func edgeOf(m playlist.Media) string {
	return fmt.Sprintf("%d.%d", m.MediaSequence+len(m.Segments), len(m.Parts))
}

func blocked(number, part int) string {
	return fmt.Sprintf("%s&_HLS_msn=%d&_HLS_part=%d", lowList, number, part)
}

func TestPartsAreListedAtTheirOwnPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, came := pacing("main"), time.Now()
		m, got := r.parsed(t, lowList), []byte(nil)
		for part, edge := range []string{"9.1", "9.2", "9.3", "10.0"} {
			hint := m.PreloadHint.URI
			m = r.parsed(t, blocked(9, part))
			equal(t, edgeOf(m), edge)
			equal(t, time.Since(came), time.Duration(part)*partStep)
			listed := slices.Concat(m.Segments[len(m.Segments)-1].Parts, m.Parts)
			link := listed[len(listed)-1].URI
			equal(t, part == 0 || link == hint, true)
			got = append(got, r.ask(link).Body.Bytes()...)
		}
		equal(t, string(got), r.ask(m.Segments[len(m.Segments)-1].URI).Body.String())
		equal(t, r.outline(t), "4 5 6 7 8 9")

		// The hint is answered when its group comes.
		go func() { time.Sleep(partStep); g, _ := testGroup(10, "main"); r.deliver(g) }()
		expect(t, r.ask(m.PreloadHint.URI), http.StatusOK)
		equal(t, r.parsed(t, lowList).Parts[0].URI, m.PreloadHint.URI)
	})
}

func TestOnlyAPlayersFirstPlaylistIsTrimmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := pacing("main")
		for list, short := range map[string]time.Duration{lowList: trimmedBy, blocked(9, 0): 0} {
			equal(t, r.parsed(t, list).Segments[0].Duration.Round(time.Microsecond), period-short)
		}
	})
}

// The slate's first group comes up to a second late, just after a blocked reload has been answered in vain.
func TestAReloadThatDoesNotBlockWaitsForAGroupThatIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, came := pacing("main"), time.Now()
		go func() {
			time.Sleep(period)
			g, _ := testGroup(10, media.Slate)
			time.Sleep(time.Second)
			r.deliver(g)
		}()
		time.Sleep(3 * partStep)
		equal(t, edgeOf(r.parsed(t, lowList)), "10.0")
		equal(t, edgeOf(r.parsed(t, blocked(10, 0))), "10.0")
		equal(t, edgeOf(r.parsed(t, lowList)), "10.3")
		equal(t, time.Since(came), period+time.Second)
	})
}

func TestALateGroupCatchesUpAndAnEarlySourceWaitsForItsStandby(t *testing.T) {
	for edge, change := range map[string]func(*media.Group){
		"10.3": func(g *media.Group) { g.Born = g.Born.Add(-1100 * time.Millisecond) },
		"10.1": func(g *media.Group) { g.Born, g.Lag = g.Born.Add(-partStep), partStep },
		"10.0": func(g *media.Group) { g.StandbyLag = partStep },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := pacing("main")
			time.Sleep(period)
			g, _ := testGroup(10, "main")
			change(g)
			r.deliver(g)
			equal(t, edgeOf(r.parsed(t, blocked(9, 0))), edge)
		})
	}
}

func TestABlockedReloadEndsBeforeAPlayerOrACacheGivesUp(t *testing.T) {
	for attempt, limit := range map[attempt]time.Duration{"": longestBlock, trying: 900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r, asked := pacing("main"), time.Now()
			expect(t, r.get(blocked(11, 0), failoverHeader, string(attempt)), http.StatusOK, "Cache-Control", "no-store")
			equal(t, time.Since(asked), limit)
			for _, bad := range []string{"&_HLS_part=1", "&_HLS_msn=x", "&_HLS_msn=9&_HLS_part=-1"} {
				expect(t, r.get(lowList+bad), http.StatusBadRequest)
			}
			for _, bad := range []string{"9-0", "9-5", "9-01", "9-", "9-999"} {
				expect(t, r.get("video."+bad+".m4s"), http.StatusNotFound)
			}
		})
	}
}

func TestNoPartIsWithdrawnThroughAnOutageAndTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, seen, done := pacing("main"), map[string]playlist.MediaPart{}, make(chan struct{})
		go func() {
			play(10, 11, "backup", r)
			time.Sleep(5 * period)
			play(17, 19, "main", r)
			r.signal(contract.Ended)
			close(done)
		}()
		gaps, most := 0, 0
		for m := r.parsed(t, lowList); ; m = r.parsed(t, blocked(m.MediaSequence+len(m.Segments), len(m.Parts))) {
			count := len(m.Parts)
			for i, s := range append(m.Segments, &playlist.MediaSegment{Parts: m.Parts}) {
				for j, p := range s.Parts {
					place := fmt.Sprint(m.MediaSequence+i, ".", j)
					if was, ok := seen[place]; ok {
						equal(t, *p, was)
					} else if seen[place] = *p; p.Gap {
						w := r.get(p.URI)
						gaps++
						equal(t, w.Code == http.StatusOK && w.Body.Len() == 0, j == 0) // for a hint
					} else {
						expect(t, r.get(p.URI), http.StatusOK)
					}
				}
			}
			if count += 4 * (m.MediaSequence + len(m.Segments)); count < most {
				t.Fatalf("the playlist went back to %s", edgeOf(m))
			}
			if most = count; m.Endlist {
				equal(t, edgeOf(m), "20.0")
				break
			}
		}
		<-done
		equal(t, gaps, 5*4)
	})
}

func TestAPartsURLNeverGivesAnotherCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := newRelay(), newRelay(), newRelay()
		go play(4, 9, "main", a)
		go play(4, 9, "backup", b, c)
		time.Sleep(7 * period)
		for _, lister := range []*relay{a, b} {
			m := lister.parsed(t, lowList)
			for _, p := range m.Segments[len(m.Segments)-1].Parts {
				want := lister.get(p.URI).Body.String()
				for _, r := range []*relay{a, b, c} {
					switch w := r.ask(p.URI); {
					case (r == a) == (lister == a):
						equal(t, r.get(p.URI).Body.String(), want)
					case w.Code == http.StatusOK && w.Body.String() != want && !strings.Contains(p.URI, "-1."):
						t.Errorf("%s has two bodies", p.URI)
					}
				}
			}
		}
		expect(t, b.ask("video.9-1.m4s"), http.StatusTemporaryRedirect)
	})
}

// A relay can't tell which parts a player has from another. See journal/bugs/parts-of-two-copies.md.
func TestAPlayerThatChangesRelayWithinAGroupGetsOneCopy(t *testing.T) {
	knownbug.Always(t, "the parts are of two sources")
	synctest.Test(t, func(t *testing.T) {
		a, b := newRelay(), newRelay()
		go play(4, 9, "backup", b)
		play(4, 9, "main", a)
		first := a.get(a.parsed(t, lowList).Parts[0].URI).Body.Bytes()
		second := b.get(b.parsed(t, blocked(9, 1)).Parts[1].URI).Body.Bytes()
		if bytes.Contains(first, []byte("main")) != bytes.Contains(second, []byte("main")) {
			t.Error("the parts are of two sources")
		}
	})
}

func TestPartsKeepToTheirTargetAndLoseNoSample(t *testing.T) {
	for _, frame := range []uint32{800, 1001, 1024, 1152, 1600, 1920, 2000, 3200} { // 60 frames a second down to 15
		for _, lasts := range []time.Duration{500 * time.Millisecond, time.Second, 1920 * time.Millisecond, period, 6 * time.Second} {
			var samples []fmp4.Sample
			g := &media.Group{Seq: 1}
			for at := int64(0); at < testTrack.Ticks(lasts); at += int64(frame) {
				samples = append(samples, fmp4.Sample{Track: testTrack, DTS: 1e9 + at, Duration: frame, Key: at == 0, Data: fmt.Append(nil, at)})
				g.Frames = append(g.Frames, media.AppendFrame(nil, 0, must(fmp4.Fragment(1, samples[len(samples)-1]))))
			}
			framed := must(newSegment(g, must(newHeader(testCatalog().Video.Renditions["video"]))))
			for _, s := range []*segment{framed, framed.with(samples)} {
				var got []fmp4.Sample
				for i, p := range s.parts() {
					part := s.part(i + 1)
					if part.duration > partTarget || part.duration < partTarget*85/100 && i < len(s.parts())-1 || p.independent != (i == 0) {
						t.Errorf("frames of %d in %v: part %d lasts %v, and independent is %v", frame, lasts, i, part.duration, p.independent)
					}
					got = append(got, must(part.samples())...)
				}
				equal(t, fmt.Sprint(got), fmt.Sprint(must(s.samples())))
			}
		}
	}
}

func TestTheLineUpOrTheNameChoosesTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := pacing("main")
		for _, r.entry.LowDelay = range []bool{false, true} {
			for file, paced := range map[string]bool{indexFile: r.entry.LowDelay, "low.m3u8": true, "whole.m3u8": false} {
				links := listLinks.FindAllString(r.get(file).Body.String(), -1)
				equal(t, len(links), 2)
				for _, link := range links {
					equal(t, r.parsed(t, link).PartInf != nil, paced)
				}
			}
		}
		equal(t, r.parsed(t, lowList).RenditionReport[0].URI, "audio"+listSuffix+"?delay=low")
		equal(t, *r.parsed(t, lowList, failoverHeader, "try").ServerControl.PartHoldBack, cachedHoldBack)
	})
}

// Shaka takes each part to begin at the time that it states.
func TestAPictureThatIsHeldMakesNoPartLongerThanItsTarget(t *testing.T) {
	usual := func(n int) []int64 { return slices.Repeat([]int64{1}, n) }
	for _, lengths := range [][]int64{append(usual(34), 16), slices.Concat(usual(2), []int64{14}, usual(34)), {25, 25}, {50}} {
		g, at := &media.Group{Seq: 1}, int64(1e9)
		for i, frames := range lengths {
			sample := fmp4.Sample{Track: testTrack, DTS: at, Duration: uint32(1920 * frames), Key: i == 0, Data: []byte{byte(i)}}
			g.Frames, at = append(g.Frames, media.AppendFrame(nil, 0, must(fmp4.Fragment(1, sample)))), at+1920*frames
		}
		s := must(newSegment(g, must(newHeader(testCatalog().Video.Renditions["video"]))))
		var got []fmp4.Sample
		listed := s.start
		for i := range s.parts() {
			p := s.part(i + 1)
			ticks, _ := fmp4.DecodeTimeOf(p.content.asFrames()[0])
			if off := testTrack.Time(ticks) - listed; p.duration > partTarget || off.Abs() > time.Microsecond {
				t.Errorf("with pictures of %v, a part lasts %v, and is %v from its place", lengths, p.duration, off)
			}
			got, listed = append(got, must(p.samples())...), listed+p.duration
		}
		equal(t, listed, s.end())
		equal(t, fmt.Sprint(got), fmt.Sprint(must(s.samples())))
	}
}
