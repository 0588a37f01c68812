package grouping

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

var noPartner = client.Partner{Current: true}

// inTheBand runs test on feeds whose keyframes come about the time at which the numbers change, though not at the very edge.
func inTheBand(t *testing.T, test func(*testing.T, clockFeed)) {
	const second = time.Second
	for _, f := range []clockFeed{
		{frame: 5005, interval: 2 * second, group: 2 * second},
		{frame: 4004, interval: 2 * second, group: 2 * second},
		{frame: 2002, interval: 2 * second, group: 2 * second},
		{frame: 4004, interval: 2 * second, group: 2 * second, milliseconds: true},
		{frame: 4004, interval: second, group: 2 * second},
		{frame: 4004, interval: second / 2, group: 2 * second},
		{frame: 4004, interval: second / 2, group: second / 2},
		{frame: 5005, interval: second / 2, group: second / 2},
	} {
		for f.phase, f.lasts = -64*time.Millisecond, 100*second; f.phase < 0; f.phase += 5 * time.Millisecond {
			f.partner = noPartner
			t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) { test(t, f) })
		}
	}
}

// expectPrompt fails unless a receiver has every picture from just after it joined.
func (f clockFeed) expectPrompt(t *testing.T, r *recorder, joins time.Duration) {
	t.Helper()
	pictures := slices.Concat(r.groups...)
	first, last := pictures[0], pictures[len(pictures)-1]
	if waited := first.PTS() - 50_000*time.Second - f.phase - joins; waited > f.group+f.interval+100*time.Millisecond {
		t.Errorf("joining at %v, it left out %v", joins, waited)
	}
	if span := last.DTS - first.DTS; (span+f.frame/2)/f.frame != int64(len(pictures)-1) {
		t.Errorf("joining at %v lost pictures: %v", joins, r.seqs)
	}
}

// markAt returns what a relay says of a source that has made the groups that began before some time.
func (r *recorder) markAt(at time.Duration) client.Partner {
	mark := noPartner
	for i, g := range r.groups {
		if g[0].PTS() < at {
			mark.Seq, mark.Timestamp = r.seqs[i], g[0].PTS()
		}
	}
	return mark
}

func TestALoneSourceStartsAtOnceAndLeavesOutOneNumberAtMost(t *testing.T) {
	inTheBand(t, func(t *testing.T, f clockFeed) {
		for joins := time.Duration(0); joins < 40*time.Second; joins += 14 * time.Second {
			lone, _ := f.cut(t, joins)
			f.expectPrompt(t, lone, joins)
			expectWhole(t, lone)
		}
	})
}

// sixtyFrames has a keyframe every 2.002 s, which its receivers take for 2 s. They count one group less every 33 minutes.
var sixtyFrames = clockFeed{frame: 4004, interval: 2002 * time.Millisecond, group: 2 * time.Second, phase: 300 * time.Millisecond, lasts: 70 * time.Minute}

func TestAStandbyJoinsTheCountOfGroupsThatOutlastTheirStatedLength(t *testing.T) {
	f := sixtyFrames
	first, _ := f.cut(t, 0)
	for _, joins := range []time.Duration{10 * time.Minute, 35 * time.Minute, 68 * time.Minute} {
		f.partner = first.markAt(50_000*time.Second + joins - 4*time.Minute)
		later, _ := f.cut(t, joins)
		expectUnbroken(t, later)
		expectSame(t, first, later)
	}
}

func TestOfTwoCountsOnTheAirTheLowerTakesTheHigher(t *testing.T) {
	f := sixtyFrames
	beyondACut, _ := f.cut(t, 66*time.Minute)
	f.heals, f.partner = 68*time.Minute, beyondACut.markAt(50_000*time.Second+67*time.Minute)
	first, _ := f.cut(t, 0)
	f.expectPrompt(t, first, 0)
	if n := len(first.seqs); first.seqs[n-1] != first.seqs[0]+uint64(n)+1 {
		t.Errorf("%d groups ran from %d to %d, and two numbers should have been left out", n, first.seqs[0], first.seqs[n-1])
	}
	expectSame(t, beyondACut, first.since(f.heals+f.group))
}

func TestTheGroupBeforeANumberThatIsLeftOutIsGivenTimeToArrive(t *testing.T) {
	f := justBefore
	f.partner, f.lasts = noPartner, time.Minute
	video, _ := f.cut(t, 0)
	for i, seq := range video.seqs[1:] {
		if waited := video.began[i+1] - video.ended[i]; (waited >= 15) != (seq > video.seqs[i]+1) {
			t.Errorf("group %d began %d pictures after %d had ended", seq, waited, video.seqs[i])
		}
	}
	if n := len(video.seqs); video.seqs[n-1] != video.seqs[0]+uint64(n) {
		t.Errorf("it made groups %v", video.seqs)
	}
}

func TestAStandbyStartsAtOnceWithItsPartnersNumbers(t *testing.T) {
	inTheBand(t, func(t *testing.T, f clockFeed) {
		first, _ := f.cut(t, 0)
		for joins := 2 * time.Second; joins < 50*time.Second; joins += 4 * time.Second {
			f.partner = first.markAt(50_000*time.Second + joins - f.group/2)
			later, _ := f.cut(t, joins)
			f.expectPrompt(t, later, joins)
			expectSame(t, first, later)
		}
	})
}

func TestAReceiverOfKeyframesAtTheVeryEdgeTakesItsPartnersNumbers(t *testing.T) {
	f := atTheEdge
	f.partner = noPartner
	first, _ := f.cut(t, 0)
	for joins := 30 * time.Second; joins < 250*time.Second; joins += 10 * time.Second {
		f.partner = first.markAt(50_000*time.Second + joins - time.Second)
		later, _ := f.cut(t, joins)
		expectSame(t, first, later)
	}
}

func TestTheNumbersOfAnotherFeedAreNotTaken(t *testing.T) {
	f := justBefore
	for _, partner := range []client.Partner{
		{Seq: 24_990, Timestamp: 49_980_700 * time.Millisecond, Current: true},
		{Seq: 100, Timestamp: 200 * time.Second, Current: true},
	} {
		f.partner = partner
		if video, _ := f.cut(t, 0); video.seqs[0] != 24_999 {
			t.Errorf("beside %+v it made groups %v", partner, video.seqs)
		}
	}
}

// A scene cut can pass the time at which the numbers change, though no forced keyframe ever will.
func TestASceneCutDoesNotRaiseTheNumbers(t *testing.T) {
	track := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}
	cutter, video := New(2*time.Second, slog.New(slog.DiscardHandler)), &recorder{fragment: new(int)}
	cutter.Partner = func() client.Partner { return noPartner }
	cutter.AddTrack(track, "video", video)
	for at, forced, since := int64(0), int64(0), 0; at < 70*120_000; at, since = at+4004, since+1 {
		if at >= forced*240_000 {
			forced, since = forced+1, 0
		}
		s := fmp4.Sample{Track: track, DTS: 999_945*120 + at, Duration: 4004, Key: since == 0 || forced > 20 && since == 1}
		if forced < 16 { // by then they have wandered to 25 ms before the boundary
			continue
		}
		if err := cutter.Write([]fmp4.Sample{s}); err != nil {
			t.Fatal(err)
		}
	}
	if expectUnbroken(t, video); video.seqs[0] != 514 {
		t.Errorf("it made groups %v", video.seqs)
	}
}

// With B-frames, its first keyframe is shown just before 1.5 s.
func TestFFmpegsMPEGTSIsPublishedFromItsStartInShortGroups(t *testing.T) {
	t.Parallel()
	for _, rate := range []string{"24000/1001", "30000/1001"} {
		feed := ffmpegtest.Output(t, "-f lavfi -i color=s=32x32:r="+rate+sound+"-t 40"+x264+"-bf 2 -force_key_frames expr:gte(t,n_forced*0.5) -f mpegts -")
		movie, _ := ffmpegtest.Filter(t, feed, ffmpegtest.Recipe(t, "TS")+"-i -"+strings.Replace(ffmpegtest.Recipe(t, "COPY"), "+skip_trailer", "", 1)+"-")
		tracks, _, err := cut(movie, 500*time.Millisecond)
		if err != nil {
			t.Fatal(err)
		}
		if expectUnbroken(t, tracks[0]); tracks[0].seqs[0] != 3 || len(tracks[0].seqs) < 79 {
			t.Errorf("at %s it made groups %v", rate, tracks[0].seqs)
		}
	}
}

func TestEveryTrackOfALoneLadderRaisesItsNumbersAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-bf 2" + byFrame, "-bf:v:0 0 -bf:v:1 2" + byFrame, "-bf 0" + byGroup, "-bf 2" + byGroup} {
		movie := ffmpegtest.Output(t, "-f lavfi -i color=s=32x32:r=30000/1001"+sound+"-t 45 -map 0 -map 0 -map 1"+x264+"-sc_threshold 0"+forced+
			"-output_ts_offset 1001.974 -avoid_negative_ts disabled -use_editlist 0 "+strings.Replace(options, "empty_moov", "empty_moov+delay_moov", 1))
		cutter := New(2*time.Second, slog.New(slog.DiscardHandler))
		cutter.Partner = func() client.Partner { return noPartner }
		tracks, _, err := cutWith(cutter, movie)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range tracks {
			samples := slices.Concat(r.groups...)
			for i, s := range samples[1:] {
				if samples[i].DTS+int64(samples[i].Duration) != s.DTS {
					t.Errorf("with %s, %s lost what came before %v", options, r.name, s.PTS())
				}
			}
			if r.seqs[0] > 501 || r.seqs[len(r.seqs)-1] != 522 {
				t.Errorf("with %s, %s has groups %v", options, r.name, r.seqs)
			}
		}
	}
}
