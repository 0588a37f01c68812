package grouping

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// onTheClock cuts 200 s of pictures at fps/1.001 a second, whose keyframes are forced every 2 s.
// The feed began at the given time, and the receiver joins so many groups later.
func onTheClock(t *testing.T, fps int64, began time.Duration, joins int, byGroup bool) *recorder {
	t.Helper()
	track := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}
	frame := 120_120 / fps
	var groups [][]fmp4.Sample
	for at := int64(0); at < 200*120_000; at += frame {
		key := at >= int64(len(groups))*240_000
		if key {
			groups = append(groups, nil)
		}
		last := &groups[len(groups)-1]
		*last = append(*last, fmp4.Sample{Track: track, DTS: began.Milliseconds()*120 + at, Duration: uint32(frame), Key: key})
	}
	fragments := groups[joins:]
	if !byGroup {
		fragments = slices.Collect(slices.Chunk(slices.Concat(fragments...), 1))
	}
	return cutPictures(t, fragments)
}

func cutPictures(t *testing.T, fragments [][]fmp4.Sample) *recorder {
	t.Helper()
	cutter, video := New(2*time.Second, slog.New(slog.DiscardHandler)), &recorder{fragment: new(int)}
	cutter.AddTrack(fragments[0][0].Track, "video", video)
	for _, samples := range fragments {
		*video.fragment++
		if err := cutter.Write(samples); err != nil {
			t.Fatal(err)
		}
	}
	if err := cutter.BreakOff(); err != nil {
		t.Fatal(err)
	}
	return video
}

// Such keyframes are 2.002 s apart, and now and then a frame less.
func TestKeyframesOnTheClockCostNoGroupAtAFractionalRate(t *testing.T) {
	for _, fps := range []int64{24, 30, 60} {
		for _, phase := range []int64{0, 10, 21, 67, 700, 1400, 1900} {
			for _, byGroup := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d, %d ms, by group %v", fps, phase, byGroup), func(t *testing.T) {
					for joins := 0; joins < 25; joins += 3 {
						video := onTheClock(t, fps, 50_000*time.Second+time.Duration(phase)*time.Millisecond, joins, byGroup)
						if n := len(video.seqs); n < 99-joins || video.seqs[0] != uint64(25_000+joins) || video.seqs[n-1] != video.seqs[0]+uint64(n-1) {
							t.Fatalf("joining at group %d: %v", joins, video.seqs)
						}
						if byGroup && video.late > 0 {
							t.Fatalf("joining at group %d, %d groups waited for the next fragment", joins, video.late)
						}
					}
				})
			}
		}
	}
}

// x264 makes a keyframe of a scene cut, and then of the forced picture beside it too.
func TestASceneCutBesideABoundaryCostsNoPicture(t *testing.T) {
	for _, frame := range []int64{5005, 4800, 4004, 2400, 2002, 2000} {
		for _, phase := range []int64{0, 10, 20, 21, 40, 700} {
			for _, away := range []int{-2, -1, 1} {
				t.Run(fmt.Sprintf("%d ticks, %d ms, %d pictures away", frame, phase, away), func(t *testing.T) {
					track := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}
					var samples []fmp4.Sample
					var forced []int
					for at := int64(0); at < 121*120_000; at += frame {
						key := at >= int64(len(forced))*240_000
						if key {
							forced = append(forced, len(samples))
						}
						samples = append(samples, fmp4.Sample{Track: track, DTS: (1_000_000+phase)*120 + at, Duration: uint32(frame), Key: key})
					}
					for n := 2; n < 60; n += 3 {
						samples[forced[n]+away].Key = true
					}
					video := cutPictures(t, slices.Collect(slices.Chunk(samples, 1)))
					if got := len(slices.Concat(video.groups...)); len(video.lacks(60)) > 0 || got != forced[60] {
						t.Errorf("%d pictures of %d, and groups %v are missing", got, forced[60], video.lacks(60))
					}
				})
			}
		}
	}
}

// If it waited for the next keyframe, the input's last group would be lost.
func TestAGroupWhoseSecondPictureIsASceneCutEndsAtItsLastPicture(t *testing.T) {
	for _, perGroup := range []int64{48, 50, 60, 120} {
		for _, phase := range []int64{0, 10, 40, 700} {
			track := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}
			frame := 240_000 / perGroup
			var samples []fmp4.Sample
			for n := range 5 * perGroup {
				key := n%perGroup == 0 || n == 4*perGroup+1
				samples = append(samples, fmp4.Sample{Track: track, DTS: (1_000_000+phase)*120 + n*frame, Duration: uint32(frame), Key: key})
			}
			video := cutPictures(t, slices.Collect(slices.Chunk(samples, 1)))
			if got := len(slices.Concat(video.groups...)); got != len(samples) {
				t.Errorf("%d pictures a group, %d ms after the clock: %d of %d were published", perGroup, phase, got, len(samples))
			}
		}
	}
}

// RTMP's times are whole milliseconds, so a group can seem to be a whole picture short.
func TestAShortGroupFromRTMPDoesNotWaitForTheNextFragment(t *testing.T) {
	t.Parallel()
	flv := ffmpegtest.Output(t, "-f lavfi -i color=s=32x32:r=60000/1001 -t 100"+x264+"-bf 0"+forced+"-output_ts_offset 1000.5 -f flv -")
	movie, _ := ffmpegtest.Filter(t, flv, "-copyts -i - -c copy -avoid_negative_ts disabled -use_editlist 0"+byGroup)
	tracks, _, err := cut(movie, 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if video := tracks[0]; len(video.lacks(49)) > 0 || video.late > 0 {
		t.Errorf("groups %v are missing, and %d waited", video.lacks(49), video.late)
	}
}

// ffmpeg stretches the first picture over the sound's priming, which at 60 a second is over a frame.
func TestTheFirstGroupHasItsLastPicture(t *testing.T) {
	t.Parallel()
	movie := ffmpegtest.Output(t, picture("60")+sound+"-t 5"+x264+"-tune zerolatency"+forced+"-f mp4 -movflags empty_moov+default_base_moof -frag_duration 1 -")
	tracks, _, err := cut(movie, 2*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if video := tracks[0]; len(video.groups) != 2 || len(video.groups[0]) != 120 {
		t.Errorf("groups %v, and the first has %d pictures of 120", video.seqs, len(video.groups[0]))
	}
}

// Just before a multiple of the group's length, the keyframes come either side of the time at which the numbers change.
func TestAPairOnTheClockComesToAgreeAtAnyPhase(t *testing.T) {
	for _, fps := range []int64{24, 30, 60} {
		for phase := -50 * time.Millisecond; phase < 0; phase += 6 * time.Millisecond {
			first := onTheClock(t, fps, 50_000*time.Second+phase, 0, false)
			for joins := 3; joins < 25; joins += 3 {
				agree(t, first, onTheClock(t, fps, 50_000*time.Second+phase, joins, false))
			}
		}
	}
}
