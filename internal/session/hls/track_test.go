package hls

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// send delivers to some tracks a group that has just finished, of samples that last 100 ms.
func (r *relay) send(seq media.Seq, start, duration time.Duration, tracks ...string) {
	for _, name := range tracks {
		r.deliverTo(name, r.group(name, seq, start, duration))
	}
}

func (r *relay) group(name string, seq media.Seq, start, duration time.Duration) *media.Group {
	rendition, _ := r.catalog.Rendition(name)
	mp4 := must(rendition.MP4())
	g := &media.Group{Seq: seq, Born: time.Now().Add(-duration), Source: r.source}
	const length = 100 * time.Millisecond
	for at := start; at < start+duration; at += length {
		sample := fmp4.Sample{Track: mp4, DTS: mp4.Ticks(at), Duration: uint32(mp4.Ticks(length)), Key: at == start, Data: []byte(name + g.Born.String())}
		payload := must(fmp4.Fragment(1, sample))
		if at == start && r.stated.ID != 0 {
			payload = fmp4.WithRun(payload, r.stated)
		}
		g.Frames = append(g.Frames, media.AppendFrame(nil, 0, payload))
	}
	return g
}

func (r *relay) deliverTo(name string, g *media.Group) {
	r.each(func(k key, l listener) {
		if k.track == name {
			l.deliver(g)
		}
	})
}

// run sends groups in real time, numbered by their timestamps.
func (r *relay) run(from, to media.Seq, tracks ...string) {
	for seq := from; seq <= to; seq++ {
		time.Sleep(period)
		r.send(seq, time.Duration(seq)*period, period, tracks...)
	}
}

// recatalog publishes a change to the catalog.
func (r *relay) recatalog(change func(*catalog.Catalog)) {
	change(r.catalog)
	r.each(func(k key, l listener) {
		if k.track == catalog.Track {
			l.deliver(&media.Group{Frames: []media.Frame{media.AppendFrame(nil, 0, must(r.catalog.Frame()))}})
		}
	})
}

func soundAt(rate uint32) func(*catalog.Catalog) {
	return func(c *catalog.Catalog) {
		config := mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: int(rate), ChannelConfig: 2}
		r := must(catalog.Describe(must(fmp4.Init(&fmp4.Track{ID: 1, Timescale: rate, Codec: &codecs.MPEG4Audio{Config: config}}))))
		c.Audio.Renditions = map[string]catalog.Rendition{"audio": r}
	}
}

// watched is onAir with the sound watched too.
func watched(t *testing.T, test func(*testing.T, *relay)) {
	onAir(t, func(t *testing.T, r *relay) {
		equal(t, r.outlineOf(t, "audio"), "100 101 102")
		test(t, r)
	})
}

// samples returns the samples of a track's listed segments, and checks that they leave no hole.
func (r *relay) samples(t *testing.T, track string) (all []fmp4.Sample) {
	t.Helper()
	for word := range strings.FieldsSeq(r.outlineOf(t, track)) {
		all = append(all, must(fmp4.ParseFragments(r.get(track+"."+word+segmentSuffix).Body.Bytes(), testTrack))...)
	}
	for i, s := range all[1:] {
		if hole := s.DTS - all[i].DTS - int64(all[i].Duration); hole < -512 || hole > 512 {
			t.Fatalf("a hole of %d ticks at %v", hole, s.PTS())
		}
	}
	return all
}

func TestAnOutageIsGapsForAsLongAsItLasts(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		time.Sleep(7 * time.Second)
		r.signal(contract.Unavailable)
		equal(t, r.outline(t), "100 101 102 gap")
		time.Sleep(time.Second)
		for i := range 100 {
			time.Sleep(10 * period)
			if gaps := 11 + 10*i; gaps <= 900 { // Shaka's playhead must stay within the playlist
				equal(t, r.outline(t), "100 101 102"+strings.Repeat(" gap", gaps))
				expect(t, r.get("video.100.m4s"), http.StatusOK)
			} else {
				equal(t, r.outline(t), "gap gap gap gap gap gap")
			}
			equal(t, r.outlineOf(t, "audio"), r.outline(t))
		}
		expect(t, r.get("index.m3u8"), http.StatusOK)
		r.signal(contract.Flowing)
		r.run(1107, 1108, "video")
		equal(t, r.outline(t), "gap gap gap gap 1107 1108")
	})
}

func TestAGapIsNotTakenBack(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		time.Sleep(period)
		late, _ := testGroup(103, "a")
		time.Sleep(5 * time.Second)
		equal(t, r.outline(t), "100 101 102 gap")
		r.deliver(late)
		// The source stays that late, and all its groups are listed.
		for seq := media.Seq(104); seq <= 105; seq++ {
			time.Sleep(period)
			r.outline(t)
			g, _ := testGroup(seq, "a")
			g.Born = g.Born.Add(-5 * time.Second)
			r.deliver(g)
		}
		equal(t, r.outline(t), "100 101 102 gap 104 105")
	})
}

func TestAChangeOfPictureSizeHasADiscontinuity(t *testing.T) {
	knownbug.Always(t, "100 101 102 103")
	onAir(t, func(t *testing.T, r *relay) {
		r.recatalog(pictureOf(360))
		r.run(103, 103, "video")
		equal(t, r.outline(t), "100 101 102 | 103")
	})
}

func TestAPlaylistMovesWithinOneAndAHalfTargetsWhileItsSourceStalls(t *testing.T) {
	knownbug.Always(t, "it has stood still")
	keepsMoving(t, false)
}

func TestWithNoSourceLeftAPlaylistMovesWithinOneAndAHalfTargets(t *testing.T) { keepsMoving(t, true) }

func keepsMoving(t *testing.T, gone bool) {
	onAir(t, func(t *testing.T, r *relay) {
		r.gone = gone
		was, changed := r.outline(t), time.Now()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if now := r.get("video.list.m3u8").Body.String(); now != was {
				was, changed = now, time.Now()
			} else if time.Since(changed) >= period*3/2 {
				t.Fatalf("it has stood still at %s", r.outline(t))
			}
		}
	})
}

func TestAChannelsFirstPlayerGetsSixSegments(t *testing.T) {
	knownbug.Always(t, "100 101 102")
	onAir(t, func(t *testing.T, r *relay) { equal(t, r.outline(t), "97 98 99 100 101 102") })
}

func TestANewPlayerStartsAfterARecentGap(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		time.Sleep(4 * period)
		for i, want := range []string{"-1.900\n", "-3.800\n", "-5.700\n", ""} {
			r.run(107+media.Seq(i), 107+media.Seq(i), "video", "audio")
			_, offset, _ := strings.Cut(r.get(indexFile).Body.String(), "#EXT-X-START:TIME-OFFSET=")
			equal(t, offset, want)
		}
	})
}

func TestALeapLeavesAPlaylistItsLength(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		for _, seq := range []media.Seq{1904, 1<<62 - 10} {
			time.Sleep(period)
			r.send(seq, time.Duration(min(seq, 5000))*period, period, "video")
			list := r.get("video.list.m3u8").Body.String()
			equal(t, strings.Count(list, "#EXTINF:2.0"), 6)
			equal(t, strings.HasSuffix(list, fmt.Sprintf("video.%d.m4s\n", seq)), true)
		}
	})
}

func TestSoundKeepsTheTimescaleThatFFmpegJoinedWith(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		ffmpeg := []string{"User-Agent", "Lavf/59.27.100"}
		expect(t, r.get(indexFile, ffmpeg...), http.StatusOK, "Cache-Control", "no-store")
		list := r.join(t, "audio", ffmpeg...)
		r.recatalog(soundAt(44100))
		r.run(103, 104, "audio", "video")
		equal(t, r.outlineAt(t, list), "100 101 102 103_t48000 104_t48000")
		equal(t, r.outlineAt(t, r.join(t, "audio", ffmpeg...)), "100_t44100 101_t44100 102_t44100 103 104")
		maps := initLinks.FindAllStringSubmatch(r.get(list).Body.String(), -1)
		equal(t, len(maps), 2)
		for i, want := range []int{48000, 44100} {
			served := must(catalog.Describe(r.get(maps[i][1]).Body.Bytes()))
			equal(t, served.SampleRate, want)
			equal(t, must(served.MP4()).Timescale, 48000)
		}
		equal(t, must(fmp4.ParseFragments(r.get("audio.104_t48000.m4s").Body.Bytes(), testTrack))[0].PTS(), 104*period)
	})
}

func TestALongGroupIsSplit(t *testing.T) {
	type group struct {
		seq    media.Seq
		tenths int
	}
	for want, groups := range map[string][]group{
		"101 102 103 104 105 106": {{103, 60}, {106, 20}},           // two keyframes were missed
		"100 101 102 103 104 105": {{103, 32}, {104, 8}, {105, 20}}, // one came late
		"100 101 102 103 104":     {{103, 28}, {104, 20}},           // and so do the rest
	} {
		onAir(t, func(t *testing.T, r *relay) {
			at := 103 * period
			r.stated = runFrom(1, 103)
			for _, g := range groups {
				duration := time.Duration(g.tenths) * time.Second / 10
				time.Sleep(duration)
				r.send(g.seq, at, duration, "video")
				at += duration
			}
			equal(t, r.outline(t), want)
			equal(t, strings.Contains(r.get("video.list.m3u8").Body.String(), "TARGETDURATION:2\n"), true)
			equal(t, strings.Contains(r.get("video.list.m3u8").Body.String()+r.get(indexFile).Body.String(), "INDEPENDENT-SEGMENTS"), false)
			all := r.samples(t, "video")
			equal(t, all[len(all)-1].PTS()+100*time.Millisecond, at)
		})
	}
}

func TestSilenceStandsInForMissingSound(t *testing.T) {
	watched(t, func(t *testing.T, r *relay) {
		r.run(103, 103, "video")
		r.send(103, 103*period, period/4, "audio")
		r.recatalog(func(c *catalog.Catalog) { c.Audio = catalog.Section{} })
		for seq := media.Seq(104); seq < 140; seq++ {
			r.run(seq, seq, "video")
			if newest := r.samples(t, "audio"); newest[len(newest)-1].PTS() < time.Duration(seq-2)*period {
				t.Fatalf("at group %d the sound is %s", seq, r.outlineOf(t, "audio"))
			}
		}
		equal(t, strings.Contains(r.get("index.m3u8").Body.String(), "audio.list.m3u8"), true)
		r.recatalog(func(c *catalog.Catalog) { *c = *testCatalog() })
		r.run(140, 140, "video")
		r.send(140, 140*period+period/2, period/2, "audio")
		equal(t, r.outlineOf(t, "audio"), "135 136 137 138 139 140")
		r.samples(t, "audio")
	})
}

func TestATrackThatComesJustAfterAnotherIsNotReplaced(t *testing.T) {
	for _, order := range [][]string{{"video", "audio"}, {"audio", "video"}} {
		for _, stall := range []time.Duration{3 * time.Second, 5 * time.Second} {
			watched(t, func(t *testing.T, r *relay) {
				time.Sleep(period + stall)
				late, whole := testGroup(103, "a")
				late.Born = late.Born.Add(-stall)
				for _, name := range order {
					r.each(func(k key, l listener) {
						if k.track == name {
							l.deliver(late)
						}
					})
					r.outlineOf(t, order[1])
					time.Sleep(100 * time.Millisecond)
				}
				equal(t, r.get(order[1]+".103.m4s").Body.String() == string(whole), true)
			})
		}
	}
}

func TestANewPlayerGetsSilenceWhileTheSoundIsAway(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.history = nil
		go r.run(103, 106, "video")
		equal(t, strings.Contains(r.get("index.m3u8").Body.String(), "audio.list.m3u8"), true)
		r.samples(t, "audio")
		time.Sleep(4 * period)
	})
}

func TestAnotherRenditionStandsInForAMissingOne(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		r.recatalog(func(c *catalog.Catalog) {
			small := c.Video.Renditions["video"]
			small.Height = 360
			c.Video.Renditions["video1"] = small
		})
		time.Sleep(period + time.Millisecond)
		r.outline(t)
		r.send(103, 103*period, period, "video1")
		r.run(104, 104, "video1")
		equal(t, r.outline(t), "100 101 102 103")
		equal(t, r.get("video.103.m4s").Body.String(), r.get("video1.103.m4s").Body.String())
	})
}

func TestRatesOfALadderThatOpensOnBlack(t *testing.T) {
	for height, real := range map[int]int{720: 3_000_000, 360: 600_000} {
		var m meter
		h := &header{Rendition: catalog.Rendition{Width: height * 16 / 9, Height: height, Framerate: 30}}
		for _, rate := range []int{7000, 7000, 7000, real / 4, real, real, real} {
			m.add(&segment{header: h, duration: period, size: rate / 4}, period)
			if peak, average := m.rates(h); peak < int64(real)*9/10 || peak > int64(real)*5/4 || average > peak {
				t.Errorf("%dp at %d bit/s: a peak of %d, and an average of %d", height, rate, peak, average)
			}
		}
	}
}

// auditor holds a track's playlists to RFC 8216 section 6.2.1.
type auditor struct {
	first, next, target int
	entries             map[int]string    // all that was said of each number
	bodies              map[string]string // by URL
	list                string            // the playlist's URL, once the first has ended
	unstated            bool              // its source states no period, so a segment may be long
	mayEnd              bool              // its source has begun a new count since this playlist began
}

func (a *auditor) check(t *testing.T, r *relay, track string) {
	t.Helper()
	list := cmp.Or(a.list, track+listSuffix)
	w := r.get(list)
	if w.Code == http.StatusGone {
		a.startAgain(t, r, track, list)
		return
	}
	expect(t, w, http.StatusOK)
	fail := func(why string) { t.Helper(); t.Fatalf("%s:\n%s", why, w.Body) }
	var number, era int
	var init, entry string
	for line := range strings.Lines(w.Body.String()) {
		tag, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		figure, _ := strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
		switch tag {
		case "#EXT-X-TARGETDURATION":
			if a.target = cmp.Or(a.target, int(figure)); int(figure) != a.target {
				fail("the target changed")
			}
		case "#EXT-X-MEDIA-SEQUENCE":
			if number = int(figure); number < a.first {
				fail("the media sequence fell")
			}
			a.first = number
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			era = int(figure)
		case "#EXT-X-DISCONTINUITY":
			era++
		case "#EXT-X-MAP":
			init = strings.Split(value, `"`)[1]
		case "#EXTINF", "#EXT-X-GAP", "#EXT-X-PROGRAM-DATE-TIME":
			if entry += line; figure >= float64(a.target)+0.5 && !a.unstated {
				fail("a segment is too long")
			}
		}
		if tag[0] == '#' {
			continue
		}
		entry += fmt.Sprint(era, init, tag)
		if before, ok := a.entries[number]; ok && before != entry {
			fail("an entry changed from " + before)
		} else if !ok && !strings.Contains(entry, "GAP") {
			for _, url := range []string{init, tag} {
				file := r.get(url)
				if before, ok := a.bodies[url]; file.Code != http.StatusOK || ok && before != file.Body.String() {
					fail(url + " is missing or has changed")
				}
				a.bodies[url] = file.Body.String()
			}
		}
		a.entries[number], number, entry = entry, number+1, ""
	}
	if number < a.next {
		fail("the end went back")
	}
	a.next = number
	if strings.Contains(w.Body.String(), "#EXT-X-ENDLIST") {
		fail("it has ended, though the channel has not")
	}
}

// startAgain does what a player does whose playlist is refused for good.
func (a *auditor) startAgain(t *testing.T, r *relay, track, refused string) {
	t.Helper()
	if !a.mayEnd {
		t.Fatal("the playlist is refused with no new count")
	}
	if a.list = (links{variant: r.table.channels["news/one"].present()}).list(rendition{track: track}); a.list == refused {
		t.Fatal("the playlist is refused, and has no successor")
	}
	a.mayEnd, a.first, a.next, a.target = false, 0, 0, 0
	clear(a.entries)
	clear(a.bodies)
}

func TestPlaylistsOnlyGrowAndKeepPaceWhateverHappens(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			watched(t, func(t *testing.T, r *relay) {
				random := rand.New(rand.NewPCG(seed, 0))
				auditors := map[string]*auditor{}
				for _, track := range []string{"video", "audio"} {
					auditors[track] = &auditor{target: 2, entries: map[int]string{}, bodies: map[string]string{}}
				}
				r.stated = runFrom(1, 103)
				seq, moved := media.Seq(103), map[string]time.Time{}
				pass := func(periods int, tracks ...string) {
					for range periods {
						r.run(seq, seq, tracks...)
						seq++
						for track, a := range auditors {
							before := a.next
							if a.check(t, r, track); a.next != before {
								moved[track] = time.Now()
							} else if at, ok := moved[track]; ok && time.Since(at) > 4*period {
								t.Fatalf("the %s has stood still at %s", track, r.outlineOf(t, track))
							}
						}
					}
				}
				for range 12 {
					switch n := 1 + random.IntN(12); random.IntN(6) {
					case 0:
						pass(n)
					case 1:
						pass(n, "video")
					case 2:
						pass(n, "audio")
					case 3:
						pass(n - 1)
						seq = media.Seq(random.IntN(300))
						r.restart(runFrom(2, seq))
						auditors["video"].mayEnd, auditors["audio"].mayEnd = true, true
					case 4:
						r.recatalog(soundAt([]uint32{32000, 44100, 48000}[n%3]))
					case 5:
						pass(1)
						time.Sleep(period)
						r.send(seq-1, time.Duration(seq-1)*period, 2*period, "video", "audio")
						seq++
					}
					pass(2, "video", "audio")
				}
				pass(6, "video", "audio")
				for _, list := range r.lists(t) {
					equal(t, strings.ContainsAny(r.outlineAt(t, list), "g|"), false)
				}
				equal(t, auditors["audio"].next, auditors["video"].next)
			})
		})
	}
}

// A source may send any numbers and times. They must not make a playlist go back.
func TestNonsenseFromASource(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 77, 219} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			watched(t, func(t *testing.T, r *relay) {
				random := rand.New(rand.NewPCG(seed, 1))
				tenths := func(n int) time.Duration { return time.Duration(random.IntN(n)) * time.Second / 10 }
				tracks, auditors := []string{"video", "audio"}, map[string]*auditor{}
				for _, track := range tracks {
					auditors[track] = &auditor{entries: map[int]string{}, bodies: map[string]string{}, unstated: true}
				}
				seq, start := media.Seq(103), 103*period
				for range 40 {
					time.Sleep(tenths(50))
					duration := tenths(50) + time.Second/10
					r.send(seq, start, duration, tracks[random.IntN(2)])
					seq, start = seq+media.Seq(random.IntN(4)), max(0, start+tenths(80)-2*time.Second)
					for track, a := range auditors {
						a.mayEnd = true // its groups may change their length
						a.check(t, r, track)
					}
				}
			})
		})
	}
}
