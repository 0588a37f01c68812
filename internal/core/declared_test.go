package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// listed is pair, with a line-up that has some tracks for "news", and refuses any with no clock.
func listed(t *testing.T, tracks ...lineup.Track) *mesh {
	m := newMesh(t, "edge", "in1", "in2")
	m.link("edge", "in1")
	m.link("edge", "in2")
	m.giveEntry(lineup.Entry{Timing: lineup.Declared, Tracks: tracks})
	m.run(22*time.Second - m.clock())
	return m
}

var (
	everyTwoSeconds = lineup.Track{Name: "video", Kind: lineup.Video, Period: 2 * time.Second}
	thatRests       = lineup.Track{Name: "video", Kind: lineup.Video, Period: 2 * time.Second, Rests: true}
	captions        = lineup.Track{Name: "captions", Kind: lineup.Events}
)

// list has e send a catalog of one track of video.
func (e *encoder) list(video string) {
	e.Info(catalog.Track, media.Info{Timescale: 1000})
	e.Begin(e.m.now, catalog.Track, 1)
	e.Frame(e.m.now, catalog.Track, 1, media.AppendFrame(nil, 0, fmt.Appendf(nil, `{"video":{"renditions":{%q:{}}}}`, video)))
	e.End(e.m.now, catalog.Track, 1)
}

func TestOnlyPicturesAndSoundWithNoClockAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		entry    lineup.Entry
		track    string
		p        programme
		beside   *programme // a track "hd"
		listsHD  bool
		refused  bool
		wantedAs media.Basis
	}{
		"video with nothing":        {track: "video", refused: true},
		"sound beside a period":     {track: "audio", beside: &programme{declared: byURL}, refused: true},
		"a lone track of no kind":   {track: "feed", refused: true},
		"listed, with no period":    {track: "feed", entry: lineup.Entry{Tracks: []lineup.Track{{Name: "feed", Kind: lineup.Audio}}}, beside: &programme{declared: byURL}, refused: true},
		"timing: guess":             {track: "video", entry: lineup.Entry{Timing: lineup.Guess}, wantedAs: media.Guessed},
		"the library":               {track: "video", p: programme{declared: byLibrary}, wantedAs: media.Declared},
		"a period in the URL":       {track: "video", p: programme{declared: byURL, unstamped: true}, wantedAs: media.Declared},
		"a period in the line-up":   {track: "video", p: programme{unstamped: true}, entry: lineup.Entry{Period: 2 * time.Second}, wantedAs: media.Declared},
		"a wrong period":            {track: "video", entry: lineup.Entry{Period: 4 * time.Second}, wantedAs: media.Contradicted},
		"media time":                {track: "video", p: programme{captured: true}, wantedAs: media.Stamped},
		"events in the line-up":     {track: "captions", entry: lineup.Entry{Tracks: []lineup.Track{captions}}, wantedAs: media.Events},
		"no kind, beside a period":  {track: "scores", beside: &programme{declared: byURL}, wantedAs: media.Events},
		"left out of a catalog":     {track: "scores", beside: &programme{captured: true}, listsHD: true, entry: lineup.Entry{Period: 2 * time.Second}, wantedAs: media.Events},
		"named as video, left out ": {track: "video-preview", beside: &programme{captured: true}, listsHD: true, wantedAs: media.Events},
	} {
		t.Run(name, func(t *testing.T) {
			m := pair(t)
			if c.entry.Timing == lineup.Unstated {
				c.entry.Timing = lineup.Declared
			}
			m.giveEntry(c.entry)
			e := m.encode("in1", "news", "main", 0, nil)
			if e.air(c.track, c.p); c.beside != nil {
				e.air("hd", *c.beside)
				m.view("hd", media.DefaultBudget)
			}
			if m.run(100 * time.Millisecond); c.listsHD {
				e.list("hd")
			}
			s := m.view(c.track, media.DefaultBudget)
			m.run(15 * time.Second)
			if (e.refused == c.track) != c.refused || c.refused == (len(s.groups) > 0) {
				t.Fatalf("%q was refused, and %d groups came", e.refused, len(s.groups))
			}
			if !c.refused && s.info.Basis != c.wantedAs {
				t.Errorf("its basis is %d", s.info.Basis)
			}
		})
	}
}

// The viewer is waiting, so the ingress would ask for the video at once.
func TestASourceWhoseCatalogVouchesForItLosesNoGroupToTheWaitForThat(t *testing.T) {
	m := listed(t)
	s := m.view("video", media.DefaultBudget)
	m.run(time.Second)
	e := m.airVideo("in1", "main", 0, programme{})
	if m.run(300 * time.Millisecond); e.tracks["video"].pulled {
		t.Error("the video was asked for before the catalog had come")
	}
	e.tracks["video"].captured = true
	e.list("video")
	if m.run(10 * time.Second); e.refused != "" || s.groups[0].Seq != 1012 {
		t.Errorf("%q was refused, and the first group is %d", e.refused, s.groups[0].Seq)
	}
}

// hitless publish holds its catalog back with its first group, and sends both at once.
func TestNoGroupOfASourceInTheWrongFormatReachesViewers(t *testing.T) {
	for codec, want := range map[string]int{"vp8": 0, "avc1.64001f": 2, "": 2} {
		video := everyTwoSeconds
		video.Codec = "h264"
		m := listed(t, video)
		s := m.view("video", media.DefaultBudget)
		e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
		if m.run(26*time.Second - m.clock()); codec != "" {
			e.Info(catalog.Track, media.Info{Timescale: 1000})
			e.Begin(m.now, catalog.Track, 1)
			e.Frame(m.now, catalog.Track, 1, media.AppendFrame(nil, 0, fmt.Appendf(nil, `{"video":{"renditions":{"video":{"codec":%q}}}}`, codec)))
			e.End(m.now, catalog.Track, 1)
		}
		if m.run(2100 * time.Millisecond); len(s.groups) != want {
			t.Errorf("with %q in the catalog, %d groups came", codec, len(s.groups))
		}
	}
}

func TestAPeriodSaysThatAShortGroupBeforeACrashIsNotWhole(t *testing.T) {
	for name, p := range map[string]programme{"timestamps": {}, "none": {unstamped: true}, "media time": {captured: true}} {
		t.Run(name, func(t *testing.T) {
			m := listed(t, everyTwoSeconds)
			p.frames = cutting(22, 15)
			e := m.airVideo("in1", "main", 0, p)
			s := m.view("video", media.DefaultBudget)
			m.run(23900 * time.Millisecond)
			e.leave(false)
			m.airVideo("in1", "main", 0, p)
			m.run(8 * time.Second)
			s.wantOnlyWholeGroups(t)
			s.wantUnbroken(t, 1)
		})
	}
}

func TestAPeriodSaysThatEveryGroupWhichLeavesAHoleIsNotWhole(t *testing.T) {
	for _, batch := range []time.Duration{fullRate, 400 * time.Millisecond} {
		m := listed(t, everyTwoSeconds)
		m.airVideo("in1", "main", 0, programme{
			captured: true, frames: func(n int) int { return cutting(0, 15)(n % 4) },
			sent: func(at time.Duration) time.Duration { return at.Truncate(batch) + batch - fullRate },
		})
		s := m.view("video", media.DefaultBudget)
		m.run(time.Minute)
		s.wantOnlyWholeGroups(t)
		s.wantUnbroken(t, 7)
	}
}

// Its timestamps are true, but nothing says so.
func TestAPeriodSaysThatAGroupIsNotWholeThoughTheCountOfFramesVaries(t *testing.T) {
	m := listed(t, everyTwoSeconds)
	m.airVideo("in1", "main", 0, programme{frames: func(n int) int { return min(50-n%2, cutting(22, 33)(n)) }})
	s := m.view("video", media.DefaultBudget)
	m.run(32 * time.Second)
	if s.wantUnbroken(t, 1); s.skipped() != 1 {
		t.Error("the short group was delivered")
	}
}

func TestLiveBatchesAreNotTakenForTheRestOfABacklog(t *testing.T) {
	const batch = 120 * time.Millisecond
	m := pair(t)
	m.airVideo("in1", "main", 0, programme{captured: true, sent: func(at time.Duration) time.Duration { return max(at.Truncate(batch)+batch, 33*time.Second) }})
	s := m.view("video", media.DefaultBudget)
	if m.run(12 * time.Second); len(s.groups) == 0 {
		t.Error("no group has come in the second after the backlog")
	}
}

func TestAProgrammesLastGroupIsWholeThoughItsTrackHasAPeriod(t *testing.T) {
	m := listed(t, everyTwoSeconds)
	e := m.airVideo("in1", "main", 0, programme{captured: true, frames: cutting(22, 15)})
	s := m.view("video", media.DefaultBudget)
	m.run(23 * time.Second)
	e.leave(true)
	if m.run(time.Second); s.groups[len(s.groups)-1].Seq != 1022 {
		t.Errorf("the last group is %d", s.groups[len(s.groups)-1].Seq)
	}
}

func TestEveryFinishedGroupOfATrackThatRestsIsWhole(t *testing.T) {
	for name, p := range map[string]programme{
		"two stills":          {frames: func(n int) int { return cutting(2, 15)(n % 20) }},
		"one picture a group": {sent: stepAt(44*time.Second, 1960*time.Millisecond), frames: func(n int) int { return map[bool]int{false: 50, true: 1}[n >= 22] }},
	} {
		for _, p.captured = range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/media time=", p.captured), func(t *testing.T) {
				m := listed(t, thatRests)
				if !p.captured {
					m.giveEntry(lineup.Entry{Timing: lineup.Guess, Tracks: []lineup.Track{thatRests}})
				}
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(150 * time.Second)
				s.wantUnbroken(t, 0)
			})
		}
	}
}

func TestAStalledSourcesLastSinglePictureIsNotServedIfItsTrackHasAPeriod(t *testing.T) {
	for _, captured := range []bool{false, true} {
		m, main := listed(t, everyTwoSeconds), stalledUntil(28300*time.Millisecond, 2*time.Second)
		main.gap, main.captured = 2*time.Second, captured
		m.airVideo("in1", "main", 0, main)
		s := m.view("video", media.DefaultBudget)
		if m.run(16 * time.Second); len(s.groups) < 3 {
			t.Errorf("only %d groups came", len(s.groups))
		}
		s.wantFresh(t, media.DefaultBudget, func(n int) time.Duration { return time.Duration(n) * 2 * time.Second })
	}
}

// Its timestamps are times of sending, or of arrival, and are not vouched for.
func TestAPeriodShowsThatASourceWithoutMediaTimeIsLate(t *testing.T) {
	const period = 2 * time.Second
	whole := func(made time.Duration) time.Duration { return made.Truncate(period) + period }
	for name, sent := range map[string]func(time.Duration) time.Duration{
		"between groups":     stepAt(46*time.Second, 4*time.Second),
		"in its first group": stepAt(25*time.Second, 4*time.Second),
		"with a backlog":     heldUp(25*time.Second, 35*time.Second),
		"slowly":             func(at time.Duration) time.Duration { return at + max(at-30*time.Second, 0)/5 },
		"in whole groups":    func(at time.Duration) time.Duration { return stepAt(40*time.Second, 2500*time.Millisecond)(whole(at)) },
		"from an opening stall": func(at time.Duration) time.Duration {
			if at < 25*time.Second {
				return 28300 * time.Millisecond
			}
			return max(at, 35200*time.Millisecond+(at-25*time.Second)/4)
		},
	} {
		for _, unstamped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/unstamped=", unstamped), func(t *testing.T) {
				m, p := listed(t, everyTwoSeconds), cutBy(func(int) int { return 50 })
				p.unstamped, p.sent, p.stamp = unstamped, sent, sent
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				m.run(sent(25*time.Second) + 19*time.Second - m.clock())
				s.wantNoOlderThan(t, p, media.DefaultBudget)
				if m.run(50 * time.Second); name != "slowly" && m.clock()-s.times[len(s.times)-1] > period {
					t.Errorf("playback has not returned; signals: %v", s.signals)
				}
			})
		}
	}
}

// It stamps its frames as it sends them, and slows to half speed.
func TestASlowSourceDoesNotContradictThePeriodInItsURL(t *testing.T) {
	m, p := pair(t), cutBy(func(int) int { return 50 })
	p.declared, p.sent = byURL, func(at time.Duration) time.Duration { return max(at, 2*at-36*time.Second) }
	p.stamp = p.sent
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(56*time.Second - m.clock())
	s.wantNoOlderThan(t, p, media.DefaultBudget)
}

// It arrives just as one whose groups are longer than the line-up says.
func TestASourceThatIsSlowerThanTheLineupsPeriodFromItsStartIsLateAndRaisesTheAlarm(t *testing.T) {
	m, p := listed(t, everyTwoSeconds), cutBy(func(int) int { return 50 })
	p.unstamped, p.sent = true, func(at time.Duration) time.Duration { return max(at, at+(at-24*time.Second)/4) }
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(time.Minute)
	s.wantNoOlderThan(t, p, media.DefaultBudget)
	if _, alarm := m.at("in1").Sources.Timing("news", "main", "video"); alarm == "" {
		t.Error("there is no alarm")
	}
}

// Its catalog says that its timestamps are times of capture, and they are times of sending.
func TestTheLineupCanSayThatASourcesTimestampsAreNotTheMedias(t *testing.T) {
	video, lags := everyTwoSeconds, stepAt(46*time.Second, 4*time.Second)
	video.Untimed = true
	m, p := listed(t, video), cutBy(func(int) int { return 50 })
	p.captured, p.sent, p.stamp = true, lags, lags
	m.airVideo("in1", "main", 0, p)
	s := m.view("video", media.DefaultBudget)
	m.run(40 * time.Second)
	s.wantWithinBudget(t, p)
}

// Those that some real frames could have are believed, so the source seems slow, or its groups too long.
func TestTimestampsThatAreWronglyCalledTheMediasServeNoOldGroup(t *testing.T) {
	scaled := func(by float64) func(time.Duration) time.Duration {
		return func(at time.Duration) time.Duration { return time.Duration(float64(at) * by) }
	}
	for name, c := range map[string]struct {
		stamp func(time.Duration) time.Duration
		plays bool
	}{
		"in ms": {scaled(0.001), true}, "all alike": {scaled(0), true}, "starting over": {stepAt(33500*time.Millisecond, -30*time.Second), true},
		"at 90 kHz": {scaled(0.09), true}, "slow": {scaled(5.0 / 6), false}, "fast": {scaled(2), false}, "in 100 ns": {scaled(10), false},
	} {
		for _, overruled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/overruled=", overruled), func(t *testing.T) {
				m, p := listed(t), cutBy(func(int) int { return 50 })
				if video := everyTwoSeconds; overruled {
					video.Untimed = true
					m = listed(t, video)
				}
				p.captured, p.stamp, p.sent = true, c.stamp, heldUp(60*time.Second, 70*time.Second)
				m.airVideo("in1", "main", 0, p)
				s := m.view("video", media.DefaultBudget)
				if m.run(59*time.Second - m.clock()); c.plays || overruled {
					s.wantUnbroken(t, 0)
				} else if s.now == contract.Flowing {
					t.Errorf("there is no signal, and %d groups came", len(s.groups))
				}
				m.run(20 * time.Second)
				s.wantNoOlderThan(t, p, media.DefaultBudget)
			})
		}
	}
}

func TestABacklogThatIsTheFirstThatASourceSendsIsOld(t *testing.T) {
	for _, speed := range []time.Duration{3, 10, 100} {
		m, p := pair(t), cutBy(func(int) int { return 50 })
		p.captured, p.sent = true, func(at time.Duration) time.Duration { return max(at, 35*time.Second+(at-24*time.Second)/speed) }
		m.airVideo("in1", "main", 0, p)
		s := m.view("video", media.DefaultBudget)
		m.run(45 * time.Second)
		s.wantWithinBudget(t, p)
	}
}

// AAC in groups of 94 frames has a period of 2.005 s.
func TestAPeriodThatIsRoundedCostsNothing(t *testing.T) {
	for _, period := range []time.Duration{1960 * time.Millisecond, 2005 * time.Millisecond, 2040 * time.Millisecond} {
		m := listed(t, everyTwoSeconds)
		m.airVideo("in1", "main", 0, programme{period: period, unstamped: true})
		s := m.view("video", 3*time.Second)
		m.run(200 * time.Second)
		s.wantUnbroken(t, 0)
	}
}

func TestSingleFramesThatSkipNumbersFailOverIfEachNumberHasAPeriod(t *testing.T) {
	m := listed(t, lineup.Track{Name: "video", Kind: lineup.Video, Period: 20 * time.Millisecond})
	p := programme{period: 100 * time.Millisecond, gap: 100 * time.Millisecond, number: func(n int) media.Seq { return media.Seq(1_000_000_000 + 5*n) }}
	main := m.airVideo("in1", "main", 0, p)
	m.airVideo("in2", "backup", 100, p)
	s := m.view("video", media.DefaultBudget)
	m.run(15 * time.Second)
	main.leave(false)
	m.run(15 * time.Second)
	s.wantAll(t, p, time.Second)
}

func TestEventsCoverNoTimeThoughNobodyWatchesTheCatalog(t *testing.T) {
	m := pair(t)
	e := m.airVideo("in1", "main", 0, programme{declared: byLibrary})
	e.air("captions", evenCaptions)
	m.view("video", media.DefaultBudget)
	s := m.view("captions", time.Second)
	m.run(time.Second)
	e.list("video")
	m.run(45 * time.Second)
	s.wantNew(t, 0)
}

func TestEventsAreAsLateAsTheirSourcesMedia(t *testing.T) {
	lines := unevenCaptions(1, 0, 0)
	for name, sent := range map[string]func(time.Duration) time.Duration{"a lag": stepAt(40*time.Second, 6*time.Second), "a backlog": heldUp(40*time.Second, 55*time.Second)} {
		t.Run(name, func(t *testing.T) {
			m := listed(t, everyTwoSeconds, captions)
			late := lines
			late.sent = sent
			e := m.encode("in1", "news", "main", 0, nil)
			e.air("captions", late) // ahead of the video, in a backlog
			e.air("video", programme{sent: sent})
			s := m.view("captions", media.DefaultBudget)
			m.run(64*time.Second - m.clock())
			s.wantNoOlderThan(t, lines, media.DefaultBudget)
			before := len(s.groups)
			if m.run(20 * time.Second); before == 0 || len(s.groups) < before+3 {
				t.Errorf("%d captions came before, and %d since", before, len(s.groups)-before)
			}
		})
	}
	for _, ingress := range []string{"in1", "in2"} {
		t.Run("a late return at "+ingress, func(t *testing.T) { listed(t, everyTwoSeconds, captions).returnLate(t, lines, 27*time.Second, ingress) })
	}
}
