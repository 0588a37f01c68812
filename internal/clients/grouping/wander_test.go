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

// clockFeed has evenly spaced pictures, and a keyframe at the first of them in each interval.
type clockFeed struct {
	frame                  int64 // in 1/120,000 s
	interval, group, phase time.Duration
	lasts                  time.Duration
	lost                   time.Duration   // the keyframe of this interval never comes
	stretched              []time.Duration // the picture at each of these times lasts over the next, which is lost
	milliseconds           bool            // its times are rounded, as RTMP's are
	partner                client.Partner
	heals                  time.Duration // until then nothing is heard of it
}

func (f clockFeed) cut(t *testing.T, joins time.Duration) (video *recorder, log string) {
	t.Helper()
	track, logged := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}, &strings.Builder{}
	cutter, video := New(f.group, slog.New(slog.NewTextHandler(logged, nil))), &recorder{fragment: new(int)}
	cutter.AddTrack(track, "video", video)
	stamp := func(at int64) int64 {
		if at += (50_000*time.Second + f.phase).Microseconds() * 3 / 25; f.milliseconds {
			return (at + 60) / 120 * 120
		}
		return at
	}
	for at, due := int64(0), time.Duration(0); track.Time(at) < f.lasts; at += f.frame {
		key := track.Time(at) >= due
		s := fmp4.Sample{Track: track, DTS: stamp(at), Duration: uint32(stamp(at+f.frame) - stamp(at)), Key: key}
		if key {
			due += f.interval
		}
		if slices.ContainsFunc(f.stretched, func(when time.Duration) bool { return track.Time(at) <= when && when < track.Time(at+f.frame) }) {
			s.Duration, at = 2*s.Duration, at+f.frame
		}
		if due <= joins || key && f.lost > 0 && due == f.lost+f.interval {
			continue
		}
		if track.Time(at) >= f.heals {
			cutter.Partner = func() client.Partner { return f.partner }
		}
		*video.fragment++
		if err := cutter.Write([]fmp4.Sample{s}); err != nil {
			t.Fatal(err)
		}
	}
	return video, logged.String()
}

// expectUnbroken fails unless each group follows the one before, in its number and in its pictures.
func expectUnbroken(t *testing.T, r *recorder) {
	t.Helper()
	for i := 1; i < len(r.seqs); i++ {
		if last := r.groups[i-1][len(r.groups[i-1])-1]; r.seqs[i] != r.seqs[i-1]+1 || last.DTS+int64(last.Duration) != r.groups[i][0].DTS {
			t.Fatalf("group %d ends with the picture at %v, and %d begins at %v", r.seqs[i-1], last.PTS(), r.seqs[i], r.groups[i][0].PTS())
		}
	}
}

// expectWhole is expectUnbroken for a receiver that may leave out one number, as it takes the higher.
func expectWhole(t *testing.T, r *recorder) {
	t.Helper()
	raised := *r
	raised.seqs = slices.Clone(r.seqs)
	for i := range r.seqs {
		if r.seqs[i] == r.seqs[0]+uint64(i)+1 {
			raised.seqs[i]--
		}
	}
	expectUnbroken(t, &raised)
}

// since returns the groups that began after a time in a clockFeed.
func (r *recorder) since(at time.Duration) *recorder {
	i := slices.IndexFunc(r.groups, func(g []fmp4.Sample) bool { return g[0].PTS() > 50_000*time.Second+at })
	return &recorder{seqs: r.seqs[i:], groups: r.groups[i:]}
}

// turn is how long keyframes take to wander over their whole range, at most.
func (f clockFeed) turn() time.Duration { return time.Duration(1001*f.frame) * time.Second / 120_000 }

// expectSame fails if the two begin a group at different pictures.
func expectSame(t *testing.T, a, b *recorder) {
	t.Helper()
	agree(t, a, b)
	for i, seq := range a.seqs {
		if j := slices.Index(b.seqs, seq); j >= 0 && a.groups[i][0].DTS != b.groups[j][0].DTS {
			t.Fatalf("one receiver has group %d at %v, and the other at %v", seq, a.groups[i][0].PTS(), b.groups[j][0].PTS())
		}
	}
}

// No relay speaks to these, as when a cut lies between them.
func TestReceiversStartAtOnceAndAgreeWithinATurnThoughTheKeyframesWander(t *testing.T) {
	const second = time.Second
	for _, f := range []clockFeed{
		{frame: 5005, interval: 2 * second, group: 2 * second},
		{frame: 4004, interval: 2 * second, group: 2 * second},
		{frame: 2002, interval: 2 * second, group: 2 * second},
		{frame: 4004, interval: 2 * second, group: 2 * second, milliseconds: true},
		{frame: 4004, interval: second, group: 2 * second},
		{frame: 4004, interval: second / 2, group: second / 2},
		{frame: 4800, interval: second / 2, group: second / 2},
	} {
		for f.phase, f.lasts = -60*time.Millisecond, 130*second; f.phase < 0; f.phase += 8 * time.Millisecond {
			t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
				first, _ := f.cut(t, 0)
				for joins := time.Duration(0); joins < 44*second; joins += 6 * second {
					later, _ := f.cut(t, joins)
					f.expectPrompt(t, later, joins)
					expectWhole(t, later)
					expectSame(t, first, later.since(joins+f.turn()+f.group))
				}
			})
		}
	}
}

func TestALostKeyframeLeavesTheNumbersOfWanderingKeyframesAlone(t *testing.T) {
	for _, phase := range []time.Duration{-28 * time.Millisecond, -60 * time.Millisecond} {
		f := clockFeed{frame: 4004, interval: 2 * time.Second, group: 2 * time.Second, phase: phase, lasts: 130 * time.Second}
		whole, _ := f.cut(t, 0)
		for f.lost = 50 * time.Second; f.lost < 90*time.Second; f.lost += f.group {
			lossy, _ := f.cut(t, 0)
			if expectSame(t, whole, lossy); len(lossy.seqs) < len(whole.seqs)-2 {
				t.Errorf("the keyframe at %v cost %d groups", f.lost, len(whole.seqs)-len(lossy.seqs))
			}
		}
	}
}

// atTheEdge has keyframes that reach the time at which the numbers change only in some turns of their wander.
var atTheEdge = clockFeed{frame: 4004, interval: 2 * time.Second, group: 2 * time.Second, phase: -47500 * time.Microsecond, lasts: 300 * time.Second}

func TestReceiversOfKeyframesAtTheVeryEdgeComeToAgreeAndLoseNoPicture(t *testing.T) {
	first, _ := atTheEdge.cut(t, 0)
	for joins := time.Duration(0); joins < 150*time.Second; joins += 30 * time.Second {
		later, _ := atTheEdge.cut(t, joins)
		agree(t, first, later)
		pictures := slices.Concat(later.groups...)
		if span := pictures[len(pictures)-1].DTS - pictures[0].DTS; span != int64(len(pictures)-1)*atTheEdge.frame {
			t.Errorf("joining at %v lost pictures: %v", joins, later.seqs)
		}
	}
}

// justBefore has keyframes that take 30 s to reach the time at which the numbers change.
var justBefore = clockFeed{frame: 4004, interval: 2 * time.Second, group: 2 * time.Second, phase: -44 * time.Millisecond, lasts: 10 * time.Second}

// No relay speaks to this source, as when its own is cut off.
func TestKeyframesJustBeforeABoundaryArePublishedAtOnce(t *testing.T) {
	if video, _ := justBefore.cut(t, 0); len(video.seqs) == 0 {
		t.Errorf("%v of the feed made no group", justBefore.lasts)
	}
}

// A keyframe comes every 15 pictures at 29.97, which is 500.5 ms.
func TestAGroupLengthThatIsSlightlyWrongCostsNoPictureAndIsPutRight(t *testing.T) {
	f := clockFeed{frame: 4004, interval: 500500 * time.Microsecond, lasts: 600 * time.Second}
	for _, f.milliseconds = range []bool{false, true} {
		for _, f.group = range []time.Duration{500 * time.Millisecond, 501 * time.Millisecond} {
			for f.phase = 0; f.phase < f.group; f.phase += 25 * time.Millisecond {
				t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
					video, log := f.cut(t, 0)
					expectWhole(t, video)
					_, advice, _ := strings.Cut(log, "give both sources --group ")
					advice, _, _ = strings.Cut(advice, `"`)
					if length, _ := time.ParseDuration(advice); !f.milliseconds && length != f.interval || (length-f.interval).Abs() > 20*time.Microsecond {
						t.Errorf("the log says %s", log)
					}
				})
			}
		}
	}
}

func TestEveryTrackOfALadderFollowsKeyframesThatWander(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-bf 2" + byFrame, "-bf 0" + byGroup} {
		movie := ffmpegtest.Output(t, "-f lavfi -i color=s=32x32:r=30000/1001"+sound+"-t 45 -map 0 -map 0 -map 1"+x264+"-sc_threshold 0"+forced+
			"-output_ts_offset 1001.98 -avoid_negative_ts disabled -use_editlist 0 "+strings.Replace(options, "empty_moov", "empty_moov+delay_moov", 1))
		tracks, _, err := cut(movie, 2*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range tracks {
			if expectWhole(t, r); len(r.seqs) < 18 || r.seqs[len(r.seqs)-1] != 522 {
				t.Errorf("with %s, %s has groups %v", options, r.name, r.seqs)
			}
		}
	}
}
