package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/cuetest"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/machine/allot"
)

func TestAWrongClockRemovesNothingEarly(t *testing.T) {
	for name, wrong := range map[string]func(*testing.T, *memory, *rig){
		"it starts in an outage": func(t *testing.T, m *memory, _ *rig) { startAhead(t, m, 30*time.Minute, time.Hour) },
		"the store's is too": func(t *testing.T, m *memory, _ *rig) {
			m.setAhead(time.Hour)
			startAhead(t, m, 30*time.Minute, time.Hour)
		},
		"it dates a new count alone": func(t *testing.T, m *memory, _ *rig) {
			m.setAhead(time.Hour)
			r, src := startAhead(t, m, 30*time.Minute, time.Hour), newSource(t, 0)
			src.ahead = 2 * time.Hour
			src.play(t, time.Minute, r)
		},
		"it dates one alone and restarts": func(t *testing.T, m *memory, _ *rig) {
			m.setAhead(time.Hour)
			r, src := startAhead(t, m, 30*time.Minute, time.Hour), newSource(t, 0)
			src.ahead = 2 * time.Hour
			src.play(t, time.Minute, r)
			r.stop()
			startAhead(t, m, 30*time.Minute, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, 30*time.Minute, func(t *testing.T, m *memory, good *rig, src *source, began time.Time) {
				src.play(t, 20*s, good)
				all := settled(began)
				items := good.list("video", all)
				good.stop()
				wrong(t, m, good)
				time.Sleep(20 * time.Minute)
				if shape := good.shape(items); shape != "mmmmmmmmmm" {
					t.Errorf("what was listed is %s", shape)
				}
				if time.Sleep(15 * time.Minute); good.ask(items[9].link).Code != http.StatusNotFound {
					t.Error("it is never removed")
				}
			})
		})
	}
}

func TestTheStoresClockDecidesBetweenAPublishersAndARecorders(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		story(t, 0, func(t *testing.T, m *memory, good *rig, src *source, began time.Time) {
			src.play(t, 6*s, startAhead(t, m, 0, ahead))
			good.expect(settled(began), "mmm")
		})
	}
}

func TestAPlaylistThatKeepWillShortenIsNoEvent(t *testing.T) {
	story(t, time.Minute, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		p := r.player("video", since(began))
		for range 12 {
			p.reload(r)
			src.play(t, 10*s, r)
		}
	})
}

func TestKeepRemovesNothingWhileTheChannelCannotBeWatched(t *testing.T) {
	story(t, time.Minute, func(t *testing.T, _ *memory, r *rig, src *source, began time.Time) {
		src.play(t, 20*s, r)
		r.channel.health.watching(client.ErrRefused) // first, or a sweep counts the wait for the list to settle
		all := settled(began)
		time.Sleep(time.Hour)
		if r.expect(all, "mmmmmmmmmm"); !errors.Is(r.channel.Health(), client.ErrRefused) || r.metric("failing") != 1 {
			t.Errorf("its health is %v", r.channel.Health())
		}
	})
}

func TestAPlaylistGoesNoFurtherBackWhileTheChannelCannotBeWatched(t *testing.T) {
	story(t, time.Minute, func(t *testing.T, _ *memory, r *rig, src *source, _ time.Time) {
		src.play(t, 2*time.Minute, r)
		p := r.player("video", "window=1h")
		r.channel.health.watching(errNoRelay)
		for range 60 {
			p.reload(r)
			time.Sleep(period)
		}
	})
}

// The programme stops. A player reloads from two recorders in turn, which restart, and lose and regain their relays.
func TestAPlaylistNeverGoesBackOffTheAir(t *testing.T) {
	for seed := range uint64(4) {
		story(t, 10*time.Minute, func(t *testing.T, m *memory, first *rig, src *source, _ time.Time) {
			random, rigs := rand.New(rand.NewPCG(seed, 2)), []*rig{first, start(t, m, 10*time.Minute)}
			src.play(t, 11*time.Minute, rigs...)
			p := first.player("video", "window=1h")
			for step := range 100 {
				switch i := random.IntN(2); random.IntN(10) {
				case 0:
					rigs[i].stop()
					rigs[i] = start(t, m, 10*time.Minute)
				case 1, 2, 3:
					rigs[i].channel.health.watching(errNoRelay)
				case 4:
					rigs[i].channel.health.watching(nil)
				}
				p.reload(rigs[step%2])
				time.Sleep(2 * period)
			}
		})
	}
}

func TestKeepRemovesByTheStoresDatesWhatHasNoRun(t *testing.T) {
	story(t, time.Hour, func(t *testing.T, m *memory, r *rig, src *source, _ time.Time) {
		src.play(t, 10*time.Minute, r)
		r.stop()
		old := m.keys(groupSuffix)
		must(t, m.Remove(t.Context(), escape(news), []store.Item{{Name: runsFolder}}))
		r = start(t, m, time.Hour)
		if src.play(t, 45*time.Minute, r); m.keys(old[0]) == nil {
			t.Error("a group was removed before its time")
		}
		if src.play(t, 30*time.Minute, r); m.keys(old[0]) != nil || m.keys(old[len(old)-1]) != nil {
			t.Error("a group stays for good")
		}
	})
}

func TestAFileThatCannotBeRemovedKeepsNoOther(t *testing.T) {
	story(t, time.Minute, func(t *testing.T, m *memory, r *rig, src *source, _ time.Time) {
		m.setFault(func(_ context.Context, call, key string, _ int) error {
			return map[bool]error{true: fs.ErrPermission}[call == "remove" && strings.HasPrefix(key, escape(news)+"/7")]
		})
		if src.play(t, 20*time.Minute, r); m.count(groupSuffix) > 2*(3+60) || r.metric("store_errors_total") == 0 {
			t.Errorf("the store has %d groups", m.count(groupSuffix))
		}
	})
}

func TestOneUnreadableFileCostsOnlyItself(t *testing.T) {
	for file, want := range map[string]string{"/runs/0": "mmmmm", "/7/video/1022_": "m.mmm", "/7/video/5f214a7a.json": "mmmmm", "/7/scte35/": "mmmmm"} {
		story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
			src.cues = src.cues.With(1022*period, cuetest.Break(1, 0))
			src.play(t, 10*s, r)
			all, damaged := settled(began), m.keys(file)[0]
			m.setFault(func(_ context.Context, _, key string, _ int) error {
				return map[bool]error{true: store.ErrDamaged}[key == damaged]
			})
			r = start(t, m, 0)
			for _, it := range r.list("video", all) {
				r.ask(it.link)
			}
			if got := r.shape(r.list("video", all)); got != want || !strings.Contains(r.get("video.list.m3u8?"+all), "SCTE35-OUT") {
				t.Errorf("without %s the recording is %s", file, got)
			}
			m.setFault(nil)
			time.Sleep(3 * time.Minute)
			r.expect(all, "mmmmm")
		})
	}
}

func TestAVolumeThatIsAbsentOrAnotherIsAnOutage(t *testing.T) {
	for _, beneath := range []string{"nothing", "a recording"} {
		synctest.Test(t, func(t *testing.T) {
			top := t.TempDir()
			open := func(name string) *rig {
				s, err := store.Open(filepath.Join(top, name), store.S3{})
				must(t, err)
				return start(t, virtual{s}, 0)
			}
			move := func(from, to string) {
				synctest.Wait()
				_ = os.Rename(filepath.Join(top, from), filepath.Join(top, to))
			}
			if beneath != "nothing" {
				open("beneath").stop()
			}
			r, src, began := open("kept"), newSource(t, 0), time.Now()
			src.play(t, 6*s, r)
			move("kept", "volume")
			move("beneath", "kept")
			src.play(t, 16*s, r)
			files, _ := filepath.Glob(filepath.Join(top, "kept", escape(news)))
			if status := r.ask("video.list.m3u8?window=1m").Code; status != http.StatusServiceUnavailable || len(files) > 0 || !errors.Is(r.channel.Health(), store.ErrAbsent) {
				t.Errorf("with %s beneath, it gives %d, has written %v, and its health is %v", beneath, status, files, r.channel.Health())
			}
			move("kept", "beneath")
			move("volume", "kept")
			src.play(t, 6*s, r)
			if r.expect(settled(began), strings.Repeat("m", 14)); r.channel.Health() != nil {
				t.Error(r.channel.Health())
			}
		})
	}
}

// virtual is a real store for a test in virtual time, in which all its files are old.
type virtual struct{ store.Store }

func (virtual) Now() time.Time { return time.Now().AddDate(100, 0, 0) }

func TestARecordingOutlastsARuleThatRemovesFilesByAge(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, _ time.Time) {
		for range 12 {
			src.play(t, 5*time.Minute, r)
			synctest.Wait()
			for _, key := range m.keys("") {
				if m.Lock(); time.Since(m.saved[key]) > 20*time.Minute {
					m.remove(key)
				}
				m.Unlock()
			}
		}
		began := time.Now()
		src.play(t, 2*time.Minute, r)
		if start(t, m, 0).expect(settled(began), strings.Repeat("m", 60)); m.count(formatKey)+m.count(idKey) != 2 {
			t.Error("the store is no recording any more")
		}
	})
}

// The writes that are under way share a line of two and a half times the channel's bitrate.
func TestABacklogDrainsAtTheLinesSpeed(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		const piece = 1000
		src.padding = 20 * piece
		line := make(chan struct{}, 1)
		m.setFault(func(ctx context.Context, _, _ string, size int) error {
			for ; size > piece && ctx.Err() == nil && !m.full.Load(); size -= piece {
				line <- struct{}{}
				time.Sleep(period / 100)
				<-line
			}
			return ctx.Err()
		})
		src.play(t, 10*s, r)
		live := r.player("video", since(began))
		m.full.Store(true)
		src.play(t, 4*time.Minute, r)
		if live.reload(r); r.channel.Health() == nil || r.metric("backlog_seconds") < 230 {
			t.Errorf("its health is %v, with a backlog of %v s", r.channel.Health(), r.metric("backlog_seconds"))
		}
		m.full.Store(false)
		for range 18 { // the least is 16
			src.play(t, 10*s, r)
			live.reload(r)
		}
		if r.metric("backlog_seconds") > 2 || r.channel.Health() != nil || live.gaps > 0 {
			t.Errorf("the backlog is %v s, its health is %v, and a player had %d gaps", r.metric("backlog_seconds"), r.channel.Health(), live.gaps)
		}
		r.expect(settled(began), strings.Repeat("m", 215))
	})
}

// It drains at once, between two reloads, and has a new count in it.
func TestABacklogThatHasJustDrainedIsNoGap(t *testing.T) {
	for _, newCount := range []bool{false, true} {
		story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
			src.play(t, 10*s, r)
			live := r.player("video", since(began))
			m.full.Store(true)
			if src.play(t, 10*s, r); newCount {
				src = newSource(t, 0)
			}
			src.play(t, time.Minute, r)
			m.full.Store(false)
			for range 50 {
				live.reload(r)
				time.Sleep(s / 10)
			}
			if live.gaps > 0 || len(live.segments) != 40 {
				t.Errorf("a player had %d gaps among %d segments", live.gaps, len(live.segments))
			}
		})
	}
}

func TestAStoreThatCallsEveryNameDamagedForAWhileLosesNoRuns(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
		src.play(t, 6*s, r)
		m.setFault(func(_ context.Context, call, key string, _ int) error {
			time.Sleep(time.Millisecond)
			return map[bool]error{true: store.ErrDamaged}[call == "get" && strings.Contains(key, runsFolder)]
		})
		time.AfterFunc(3*s, func() { m.setFault(nil) })
		r.ask("index.m3u8?window=1m")
		src.play(t, 6*s, r)
		resumed := time.Now()
		newSource(t, 0).play(t, 6*s, r)
		r.expect(settled(resumed), "mmm")
		time.Sleep(grace)
		r.expect(between(began, began.Add(6*s)), "mmm")
	})
}

func TestOneChannelThatCannotBeSavedHarmsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, began := newMemory(), time.Now()
		var hung atomic.Int64
		m.setFault(func(ctx context.Context, _, key string, _ int) error {
			if strings.HasPrefix(key, "other/") && strings.HasSuffix(key, groupSuffix) {
				hung.Add(1)
				defer hung.Add(-1)
				<-ctx.Done()
			}
			return ctx.Err()
		})
		r := startWith(t, Config{Store: m, Channels: []string{news, "other"}, Log: slog.New(slog.DiscardHandler)}, func(r *Recorder) {
			pool := allot.NewPool(1 << 20)
			r.channels[news].backlog.pool, r.channels["other"].backlog.pool = pool, pool
		})
		src, other := newSource(t, 0), *r
		src.padding, other.channel = 10_000, r.channel.channels["other"]
		src.play(t, 4*time.Minute, r, &other)
		if r.expect(settled(began), strings.Repeat("m", 120)); hung.Load() > writesOfAChannel || r.metric("dropped_groups_total") == 0 || r.metric("failing") != 1 {
			t.Errorf("%d writes hang, %v groups were dropped, and %v channels are failing", hung.Load(), r.metric("dropped_groups_total"), r.metric("failing"))
		}
	})
}

func TestAWildGroupCostsOnlyItself(t *testing.T) {
	for name, spoil := range map[string]func(*source, *client.Group){
		"period": func(_ *source, g *client.Group) { restate(g, func(r *fmp4.Run) { r.Period = 1 << 62 }) },
		"origin": func(_ *source, g *client.Group) {
			restate(g, func(r *fmp4.Run) { r.Origin = time.UnixMilli(1 << 62) })
		},
		"number": func(_ *source, g *client.Group) { g.Seq += 1 << 54 },
		"number and timestamp": func(src *source, g *client.Group) {
			wild := *src
			wild.origin, wild.ahead = src.origin.Add(-1000*time.Hour), 1000*time.Hour
			*g = *wild.group(t, "video")
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, time.Hour, func(t *testing.T, m *memory, r *rig, src *source, began time.Time) {
				src.play(t, 6*s, r)
				before := between(began, time.Now())
				time.Sleep(period)
				g := src.group(t, "video")
				spoil(src, g)
				r.channel.Group("video", g)
				resumed := time.Now()
				src.play(t, time.Minute, r)
				r.expect(settled(resumed), strings.Repeat("m", 30))
				if r.expect(before, "mmm"); m.count("/runs/") > 6 {
					t.Errorf("there are %d files of runs", m.count("/runs/"))
				}
			})
		})
	}
}

func restate(g *client.Group, change func(*fmp4.Run)) {
	frame := g.Frames[0].Payload
	r := fmp4.RunOf(frame)
	old := fmp4.WithRun(nil, r)
	change(&r)
	g.Frames[0].Payload = bytes.Replace(frame, old, fmp4.WithRun(nil, r), 1)
}

func TestOnlyACopyThatComesBeforeAnyIsListedCanBePreferred(t *testing.T) {
	for delay, want := range map[time.Duration]string{s / 2: "m", 3 * s / 2: "s", 20 * s: "s"} {
		story(t, 0, func(t *testing.T, m *memory, a *rig, src *source, began time.Time) {
			b := start(t, m, 0)
			src.play(t, 4*s, a, b)
			src.name = client.Slate
			src.play(t, period, a)
			same := src.group(t, "video")
			src.name = "main"
			live, all := src.group(t, "video"), between(began, time.Now())
			time.Sleep(delay)
			live.Age, same.Age = live.Age+delay, same.Age+delay+s
			b.channel.Group("video", live)
			time.Sleep(s)
			b.channel.Group("video", same)
			time.Sleep(gapWait)
			if got := a.shape(a.list("video", all)); got != "mm"+want {
				t.Errorf("with a real copy %v after the slate's, the recording is %s", delay, got)
			}
		})
	}
}

func TestLossesShowInTheMetrics(t *testing.T) {
	story(t, 0, func(t *testing.T, _ *memory, r *rig, src *source, _ time.Time) {
		src.play(t, 6*s, r)
		src.play(t, 4*s)
		src.play(t, period, r)
		for range 10 {
			src.playOnly(t, "video", r)
		}
		if synctest.Wait(); r.metric("missed_groups_total") != 4 || r.metric("missing_tracks") != 1 {
			t.Errorf("%v groups are missed, and %v tracks", r.metric("missed_groups_total"), r.metric("missing_tracks"))
		}
		for range 10 {
			time.Sleep(period)
			r.channel.Group("video", &client.Group{Frames: []client.Frame{{Payload: []byte("no MP4")}}})
		}
		if r.channel.Health() == nil {
			t.Error("it is healthy, though it can read nothing")
		}
	})
}

func TestCuesAreReadOnceAndADayHasThemAll(t *testing.T) {
	story(t, 0, func(t *testing.T, m *memory, r *rig, _ *source, began time.Time) {
		cues := map[bool]int{false: 2500, true: 100}[testing.Short()]
		f := newFeed(t, time.Hour, period)
		for i := range uint32(cues) {
			f.cues = fmp4.Cues("").With(f.at, cuetest.Break(i, 0))
			f.send(period, r)
		}
		time.Sleep(groupWait)
		if tags := strings.Count(r.get("video.list.m3u8?"+since(began)), "SCTE35-OUT"); tags != cues {
			t.Errorf("the playlist has %d of %d cues", tags, cues)
		}
		var read sync.Map
		m.setFault(func(_ context.Context, call, key string, _ int) error {
			if _, again := read.Swap(key, nil); call == "get" && strings.Contains(key, "scte35") && again {
				return fmt.Errorf("%s is read again", key)
			}
			return nil
		})
		for range 5 {
			time.Sleep(period)
			r.get("video.list.m3u8?window=30s")
		}
	})
}
