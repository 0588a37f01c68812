package monitor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	period   = 2 * time.Second
	twoKinds = `{"video":{"renditions":{"video":{"codec":"avc1.64001f"}}},"audio":{"renditions":{"audio":{"codec":"opus"}}}}`
)

// bench is a monitor of one source, and stands in for the ingress.
type bench struct {
	*testing.T
	now      time.Time
	feeds    *feed.Table
	table    *Table
	open     map[string]*feed.Feed
	opened   int
	declared []string
	entry    lineup.Entry
	records  []string
	refusals []string
	seq      media.Seq
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, now: time.Unix(1000, 0), open: map[string]*feed.Feed{}}
	b.feeds = feed.NewTable(feed.Config{
		Name:  "a",
		Open:  func(_ time.Time, f *feed.Feed) { b.open[f.Track().Name] = f; b.opened++ },
		Close: func(f *feed.Feed) { delete(b.open, f.Track().Name) },
	})
	b.table = NewTable(Config{
		Name: "a", Feeds: b.feeds, IsState: func(string) bool { return false },
		Declared: func(string, string) []string { return b.declared },
		Entry:    func(string) lineup.Entry { return b.entry },
		Refuse:   func(_, _ string, why error) { b.refusals = append(b.refusals, why.Error()) },
		Timing:   func(string, string, string) (bool, string) { return false, "" },
		Tell:     func(_ time.Time, _, _, record string) { b.records = append(b.records, record) },
	})
	b.table.Add(b.now, "c", "main")
	b.wait(10 * time.Millisecond)
	return b
}

func (b *bench) wait(d time.Duration) {
	for end := b.now.Add(d); b.now.Before(end); b.now = b.now.Add(10 * time.Millisecond) {
		b.table.Tick(b.now)
		b.feeds.Tick(b.now)
		b.feeds.Flush(b.now)
	}
}

func (b *bench) send(track string, born time.Time, payload string) {
	f := b.open[track]
	if track == catalog.Track {
		b.seq++
	}
	f.Apply(b.now, wire.Begin{Seq: b.seq, Life: 1, Born: born})
	f.Apply(b.now, wire.Frame{Tag: wire.Tag(b.seq), Data: media.AppendFrame(nil, 0, []byte(payload))})
	f.Apply(b.now, wire.Progress{Report: wire.Report{State: wire.Live, Life: 1, Head: b.seq, Whole: true, Born: born, Info: media.Info{Timing: media.Timing{Period: period, Steady: true}}}})
	f.Apply(b.now, wire.End{Tag: wire.Tag(b.seq), Frames: 1, Born: born})
}

func (b *bench) describe(text string) {
	b.send(catalog.Track, b.now, text)
	b.wait(reviewEvery)
}

// play sends groups that are so late, on the named tracks.
func (b *bench) play(groups int, late time.Duration, tracks ...string) {
	for range groups {
		b.wait(period)
		b.seq++
		for _, track := range tracks {
			b.send(track, b.now.Add(-period-late), "")
		}
	}
}

// expect takes the tracks' names, with "!" after one that has stalled.
func (b *bench) expect(want string) {
	b.Helper()
	var got []string
	record, _ := health.Decode(b.records[len(b.records)-1])
	for _, k := range record.Tracks {
		got = append(got, k.Name+map[bool]string{true: "!"}[k.Stalled])
	}
	if strings.Join(got, " ") != want {
		b.Fatalf("got %q, want %q", got, want)
	}
}

func TestAHealthySourceIsToldOfOnlyAsItStartsOrIsRenumbered(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	for range 50 {
		b.play(2, 500*time.Millisecond, "video", "audio")
		b.seq--
		b.send(catalog.Track, b.now, twoKinds)
	}
	if b.expect("audio video"); len(b.records) != 3 || !strings.Contains(b.records[2], `"video":true,"format":"H.264`) {
		t.Errorf("told %q", b.records)
	}
	b.seq += 100
	if b.play(50, 0, "video", "audio"); len(b.records) != 4 {
		t.Errorf("told %q", b.records)
	}
}

func TestARecordNamesTheLanguages(t *testing.T) {
	b := newBench(t)
	b.describe(`{"audio":{"renditions":{"audio":{"codec":"opus","language":"deu"}}}}`)
	if record := b.records[len(b.records)-1]; !strings.Contains(record, `"language":"deu"`) {
		t.Errorf("told %s", record)
	}
}

func TestATrackThatStopsOrFallsBehindHasStalledUntilItKeepsUp(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	b.play(3, 0, "video", "audio")
	b.play(4, 0, "audio")
	b.expect("audio video!")
	b.play(5, 7*time.Second, "video", "audio")
	b.expect("audio! video!")
	b.play(2, 0, "video", "audio")
	b.expect("audio video")
}

func TestATrackWhoseGroupsEndOverTheBudgetHasStalled(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	b.play(9, 1900*time.Millisecond, "video", "audio")
	b.expect("audio video")
	b.play(4, 2100*time.Millisecond, "video", "audio")
	b.expect("audio! video!")
}

func (b *bench) count() health.Count {
	record, _ := health.Decode(b.records[len(b.records)-1])
	return record.Tracks[0].Count
}

func TestAGoodCountHasLittleSlackAndIsRenewed(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	b.play(2, 0, "video", "audio")
	before := len(b.records)
	b.play(int(time.Hour/period), 0, "video", "audio")
	if told := len(b.records) - before; told != int(time.Hour/health.Renewal) || b.count().Slack != health.LeastSlack {
		t.Errorf("%d records in an hour, the last with %+v", told, b.count())
	}
}

func TestARoughCountIsToldSeldomAndSaysHowRoughItIs(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	for range 10 * time.Minute / (2 * period) {
		b.play(1, 0, "video", "audio")
		b.play(1, 700*time.Millisecond, "video", "audio")
	}
	if len(b.records) > 6 || b.count().Slack < 700*time.Millisecond {
		t.Errorf("told %q", b.records)
	}
	if b.play(int(health.Renewal/period), 0, "video", "audio"); b.count().Slack != health.LeastSlack {
		t.Errorf("once it keeps time, it has %+v", b.count())
	}
}

func TestATrackThatNeverStartsHasStalled(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	b.play(7, 0, "audio")
	b.expect("audio video!")
}

func TestTheCatalogAndTheDeclarationSayWhichTracksAreHeld(t *testing.T) {
	b := newBench(t)
	b.declared = []string{"data", "video"}
	b.describe(twoKinds)
	b.expect("audio data video")
	b.describe("not JSON")
	b.expect("audio data video")
	b.describe("{}")
	b.expect("data video")
	var many []string
	for i := range 10 * media.MaxTracks {
		many = append(many, fmt.Sprintf(`"v%d":{}`, i))
	}
	b.describe(`{"video":{"renditions":{` + strings.Join(many, ",") + `}}}`)
	if b.wait(time.Minute); len(b.open) != media.MaxTracks+1 {
		t.Errorf("%d feeds are open", len(b.open))
	}
	b.table.Remove(b.now, "c", "main")
	b.expect("")
	if b.wait(time.Minute); len(b.open)+len(b.table.queue) > 0 {
		t.Errorf("%d feeds and %d reviews are left", len(b.open), len(b.table.queue))
	}
}

func TestASourceWithNoCatalogIsAskedSeldomButFoundOnceItHasOne(t *testing.T) {
	b := newBench(t)
	asked := 0
	for range 3600 {
		if f := b.open[catalog.Track]; f != nil {
			asked++
			f.Apply(b.now, wire.Progress{Report: wire.Report{State: wire.Away}})
		}
		b.wait(time.Second)
	}
	if b.expect(""); asked > 150 {
		t.Errorf("it was asked for %d s of an hour", asked)
	}
	for opened := b.opened; b.opened == opened; {
		b.wait(time.Second)
	}
	b.describe(twoKinds)
	b.expect("audio video")
}

func TestASourceThatDeclaresACatalogAndSendsNoneIsWaiting(t *testing.T) {
	b := newBench(t)
	b.declared = []string{catalog.Track}
	b.wait(reviewEvery)
	if len(b.records) != 2 || !strings.Contains(b.records[1], `"waiting":true`) {
		t.Fatalf("told %q", b.records)
	}
	if b.describe(twoKinds); strings.Contains(b.records[2], "waiting") {
		t.Errorf("told %q", b.records)
	}
}

func TestASourceIsToldOfAtOnceAndIsStartingUntilItsFirstGroup(t *testing.T) {
	b := newBench(t)
	if len(b.records) != 1 {
		t.Fatalf("of a source that has sent nothing, told %q", b.records)
	}
	starting := func() int { return strings.Count(b.records[len(b.records)-1], `"starting":true`) }
	if b.describe(twoKinds); starting() != 2 {
		t.Errorf("after its catalog, told %q", b.records)
	}
	for i, track := range []string{"audio", "video"} {
		b.play(1, 0, track)
		if b.wait(reviewEvery); starting() != 1-i {
			t.Errorf("after a group of %s, told %q", track, b.records)
		}
	}
}

func TestListedTracksAreAskedForUnbiddenAndStallAfterTwoPeriods(t *testing.T) {
	b := newBench(t)
	b.entry.Tracks = []lineup.Track{{Name: "video", Kind: lineup.Video, Period: period}, {Name: "captions", Kind: lineup.Events}}
	b.table.Relist()
	if b.wait(reviewEvery); b.open["video"] == nil || b.open["captions"] == nil {
		t.Fatalf("asked for %v", b.open)
	}
	b.play(5, 1900*time.Millisecond, "video")
	b.wait(2 * period)
	b.expect("video")
	b.wait(reviewEvery)
	b.expect("video!")
	if entry, _ := health.MergeEntries(health.EntryTexts(b.records[len(b.records)-1:])); len(entry.Tracks) != 2 {
		t.Errorf("the record's entry is %+v", entry)
	}
}

func TestATrackUnlikeTheListedOneIsRefusedAsItComesAndFlaggedIfItChanges(t *testing.T) {
	const aac = `{"audio":{"renditions":{"audio":{"codec":"mp4a.40.2"}}}}`
	b := newBench(t)
	b.entry.Tracks = []lineup.Track{{Name: "audio", Kind: lineup.Audio, Codec: "opus"}}
	b.table.Relist()
	b.describe(twoKinds)
	if b.describe(aac); b.refusals != nil || !strings.Contains(b.records[len(b.records)-1], `"misfit":"is in aac`) {
		t.Errorf("after a change: refused %q, and told %s", b.refusals, b.records[len(b.records)-1])
	}
	b.table.Add(b.now, "c", "main")
	if b.describe(aac); fmt.Sprint(b.refusals) != `[track audio is in aac, but the line-up lists opus]` {
		t.Errorf("after a reconnection: refused %q", b.refusals)
	}
}

func TestAListedTrackIsNotOwedByASourceThatHasItUnderAnotherName(t *testing.T) {
	b := newBench(t)
	b.entry.Tracks = []lineup.Track{{Name: "german", Kind: lineup.Audio, Language: "deu", Period: period}}
	b.table.Relist()
	b.describe(`{"audio":{"renditions":{"audio1":{"codec":"opus","language":"ger"}}}}`)
	b.play(6, 0, "audio1")
	if b.expect("audio1"); !strings.Contains(b.records[len(b.records)-1], `"supplies":"german"`) {
		t.Errorf("told %s", b.records[len(b.records)-1])
	}
}

func TestAPlaylistsWorthIsKeptOfTracksThatHLSCanServe(t *testing.T) {
	b := newBench(t)
	b.describe(strings.Replace(twoKinds, `"codec"`, `"container":{"kind":"cmaf"},"codec"`, 1))
	b.play(20, 0, "video", "audio")
	b.wait(period * 9 / 10)
	for _, k := range b.table.sources[sourceKey{"c", "main"}].tracks {
		if got, want := len(k.hold.Copies()), map[string]int{"video": 6, "audio": 1}[k.name]; got < want || got > want+1 {
			t.Errorf("%d groups of %s are kept, want %d", got, k.name, want)
		}
	}
}

func TestARecordSaysHowLateGroupsUsuallyAre(t *testing.T) {
	b := newBench(t)
	b.describe(twoKinds)
	b.play(5, 0, "video", "audio")
	for _, step := range []struct{ groups, late, want int }{{1, 1500, 0}, {3, 1500, 1500}, {1, 0, 0}} {
		b.play(step.groups, time.Duration(step.late)*time.Millisecond, "video", "audio")
		b.wait(reviewEvery)
		record, _ := health.Decode(b.records[len(b.records)-1])
		if got := record.Tracks[0].Delay; got.Round(100*time.Millisecond) != time.Duration(step.want)*time.Millisecond {
			t.Errorf("after %d groups that were %d ms late, the delay is %v", step.groups, step.late, got)
		}
	}
}

func TestASourceIsJudgedByItsOwnPeriodWhateverIsListed(t *testing.T) {
	for _, listed := range []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, lineup.MaxPeriod} {
		b := newBench(t)
		b.entry.Tracks = []lineup.Track{{Name: "audio", Kind: lineup.Audio, Period: listed}}
		b.table.Relist()
		b.wait(reviewEvery)
		b.play(3, 0, "audio")
		told := len(b.records)
		if b.play(20, 0, "audio"); len(b.records) > told {
			t.Errorf("with %v listed, a healthy source's record changed %d times", listed, len(b.records)-told)
		}
		b.expect("audio")
		b.wait(2*period + reviewEvery)
		b.expect("audio!")
	}
}
