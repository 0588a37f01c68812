package grouping

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// fakeFeed is what ffmpeg makes of a feed of 25 pictures a second with a keyframe in 50, and AAC.
// Its times are in seconds from group 500.
type fakeFeed struct {
	from, to             float64
	lostVideo, lostSound [][2]float64
	marked               bool                // the picture before a loss says so, as behind hitless mend
	stretch              bool                // the sample before a loss is stretched over it, and leaves no hole
	shift                func(n int) float64 // of each picture's time
	soundShift           func(n int) float64
	sound                codecs.Codec
	rate                 FrameRate
	partner              *recorder // the pictures of another receiver, whose group the relay names as this one starts
}

const fakeStart = 1000 * time.Second

func (f fakeFeed) samples(track *fmp4.Track, length float64, lost [][2]float64, shift func(int) float64) (all []fmp4.Sample) {
	ticks := func(n int) int64 {
		at := fakeStart.Seconds() + float64(n)*length
		if shift != nil {
			at += shift(n)
		}
		return int64(math.Round(at * float64(track.Timescale)))
	}
	for n := int(f.from / length); float64(n)*length < f.to; n++ {
		duration := uint32(ticks(n+1) - ticks(n))
		switch at := float64(n)*length + 1e-6; {
		case !slices.ContainsFunc(lost, func(span [2]float64) bool { return at >= span[0] && at < span[1] }):
			// The data is 20 ms of Opus, for a track in that codec.
			all = append(all, fmp4.Sample{Track: track, DTS: ticks(n), Duration: duration, Key: n%50 == 0, Data: []byte{0xf8, 1}})
		case len(all) > 0:
			before := &all[len(all)-1]
			if before.Break = f.marked; f.stretch {
				before.Duration += duration
			}
		}
	}
	return all
}

// cut returns the groups of picture and of sound.
func (f fakeFeed) cut(t *testing.T) (video, audio *recorder) {
	t.Helper()
	block := 960.0 / 48000
	if f.sound == nil {
		f.sound, block = &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: 2, SampleRate: 48000, ChannelConfig: 2}}, 1024.0/48000
	}
	pictures, sound := &fmp4.Track{ID: 1, Timescale: 90000, Codec: &codecs.H264{}}, &fmp4.Track{ID: 2, Timescale: 48000, Codec: f.sound}
	cutter, fragment := New(2*time.Second, slog.New(slog.DiscardHandler)), 0
	if cutter.FrameRate = f.rate; f.partner != nil {
		i := slices.IndexFunc(f.partner.groups, func(g []fmp4.Sample) bool { return (g[0].PTS() - fakeStart).Seconds() > f.from-2 })
		cutter.Partner = func() client.Partner {
			return client.Partner{Present: true, Seq: f.partner.seqs[i], Timestamp: f.partner.groups[i][0].PTS()}
		}
	}
	video, audio = &recorder{name: "video", fragment: &fragment}, &recorder{name: "audio", fragment: &fragment}
	cutter.AddTrack(pictures, video.name, video)
	cutter.AddTrack(sound, audio.name, audio)
	all := append(f.samples(pictures, 0.04, f.lostVideo, f.shift), f.samples(sound, block, f.lostSound, f.soundShift)...)
	slices.SortStableFunc(all, func(a, b fmp4.Sample) int { return int(a.PTS() - b.PTS()) })
	for _, s := range all {
		fragment = int((s.PTS() - fakeStart) / time.Millisecond)
		if err := cutter.Write([]fmp4.Sample{s}); err != nil {
			t.Fatal(err)
		}
	}
	return video, audio
}

// lacks returns the groups that were not finished, counted from the first of the feed, up to n.
func (r *recorder) lacks(n uint64) (missing []uint64) {
	for i := range n {
		if !slices.Contains(r.seqs, 500+i) {
			missing = append(missing, i)
		}
	}
	return missing
}

func bothWays(t *testing.T, name string, f fakeFeed, test func(*testing.T, fakeFeed)) {
	for f.stretch = range map[bool]bool{false: true, true: true} {
		t.Run(fmt.Sprintf("%s, stretched %v", name, f.stretch), func(t *testing.T) { test(t, f) })
	}
}

func TestOnlyAGroupThatLostPicturesIsDropped(t *testing.T) {
	for name, c := range map[string]struct {
		lost    [][2]float64
		dropped []uint64
	}{
		"nothing":                {},
		"its end":                {[][2]float64{{8.6, 10}}, []uint64{4}},
		"its last two":           {[][2]float64{{9.92, 10}}, []uint64{4}},
		"its middle":             {[][2]float64{{8.2, 9.9}}, []uint64{4}},
		"two runs in one":        {[][2]float64{{8.2, 8.6}, {8.64, 9}}, []uint64{4}},
		"some of several":        {[][2]float64{{7, 8}, {9, 10}, {13, 14}, {17, 17.2}}, []uint64{3, 4, 6, 8}},
		"the start of the next":  {[][2]float64{{10, 10.4}}, []uint64{5}},
		"up to a later keyframe": {[][2]float64{{3, 6}}, []uint64{1, 2}},
	} {
		bothWays(t, name, fakeFeed{to: 25, lostVideo: c.lost, marked: true}, func(t *testing.T, f fakeFeed) {
			if video, _ := f.cut(t); !slices.Equal(video.lacks(12), c.dropped) {
				t.Errorf("groups %v were dropped, want %v", video.lacks(12), c.dropped)
			}
		})
	}
}

func TestPicturesThatAnEncoderDropsCostNoOthers(t *testing.T) {
	dropped := [][2]float64{{7, 8}, {9.92, 10}, {12.2, 13.8}, {15.4, 16}, {17.4, 18}, {19.4, 20}, {21.4, 22}}
	bothWays(t, "", fakeFeed{to: 24, lostVideo: dropped}, func(t *testing.T, f fakeFeed) {
		video, _ := f.cut(t)
		if got, want := len(slices.Concat(video.groups...)), 600-25-2-40-4*15; got != want || len(video.lacks(12)) > 0 {
			t.Errorf("groups %v have %d pictures of %d", video.seqs, got, want)
		}
	})
}

func TestADeclaredFrameRateSettlesWhatAGapIs(t *testing.T) {
	lost := [][2]float64{{0.4, 0.44}, {3, 4}, {9.96, 10}, {13, 13.2}, {15, 15.2}, {17, 17.2}, {19, 19.04}}
	for rate, dropped := range map[FrameRate][]uint64{ConstantRate: {0, 1, 4, 6, 7, 8, 9}, VariableRate: nil} {
		bothWays(t, fmt.Sprint(rate), fakeFeed{to: 25, lostVideo: lost, rate: rate}, func(t *testing.T, f fakeFeed) {
			if video, _ := f.cut(t); !slices.Equal(video.lacks(12), dropped) {
				t.Errorf("groups %v were dropped, want %v", video.lacks(12), dropped)
			}
		})
	}
}

// With no frame rate declared, these look just like an encoder that drops a picture, and like a screen that goes still.
func TestALossThatLooksLikeTheEncodersOwnPauseDropsItsGroup(t *testing.T) {
	knownbug.Always(t, `was finished with \d+ pictures of 50`)
	for _, lost := range [][2]float64{{9.96, 10}, {3, 4}} {
		video, _ := fakeFeed{to: 13, lostVideo: [][2]float64{lost}}.cut(t)
		for i, g := range video.groups {
			if len(g) != 50 {
				t.Errorf("group %d was finished with %d pictures of 50", video.seqs[i], len(g))
			}
		}
	}
}

func TestAnEncoderThatKeepsSkippingPicturesStaysOnTheAir(t *testing.T) {
	var skipped [][2]float64
	for at := 6.6; at < 60; at += 2 {
		skipped = append(skipped, [2]float64{at, at + 0.2})
	}
	if video, _ := (fakeFeed{to: 61, lostVideo: skipped}).cut(t); len(video.lacks(30)) > 0 {
		t.Errorf("groups %v were dropped", video.lacks(30))
	}
}

func TestSoundKeepsItsPlaceWhenPlayedEndToEnd(t *testing.T) {
	var singles [][2]float64
	for at := 3.0; at < 20; at += 0.5 {
		singles = append(singles, [2]float64{at, at + 1024.0/48000})
	}
	for name, f := range map[string]fakeFeed{
		"one hole":          {lostSound: [][2]float64{{8.5, 9.1}}},
		"across a boundary": {lostSound: [][2]float64{{9.5, 10.7}}},
		"a block at a time": {lostSound: singles},
		"Opus":              {lostSound: [][2]float64{{8.5, 9.1}}, sound: &codecs.Opus{ChannelCount: 2}},
		"no loss":           {},
		"times in bursts":   {soundShift: func(n int) float64 { return -0.018 * float64(n%3) }},
	} {
		f.to = 25
		bothWays(t, name, f, func(t *testing.T, f fakeFeed) {
			_, audio := f.cut(t)
			if len(audio.lacks(12)) > 0 {
				t.Fatalf("groups %v were dropped", audio.lacks(12))
			}
			block, silent := time.Second*1024/48000, 0
			if f.sound != nil {
				block = 20 * time.Millisecond
			}
			for i, s := range slices.Concat(audio.groups...) {
				if early := s.PTS() - fakeStart - time.Duration(i)*block; early.Abs() > 40*time.Millisecond {
					t.Fatalf("the sound of %v is played %v early", s.PTS(), early)
				}
				if len(s.Data) != 2 {
					silent++
				}
			}
			if f.lostSound == nil && silent > 0 {
				t.Errorf("%d blocks of silence were put in", silent)
			}
		})
	}
}

// Sound that is stamped as it arrives has a hole at each stall of its line, and then catches up.
func TestSoundThatComesInBurstsDoesNotFallFurtherBehindAtEach(t *testing.T) {
	const block, stall = 1024.0 / 48000, 0.3
	_, audio := fakeFeed{to: 25, soundShift: func(n int) float64 {
		return float64(min(n/50, 1)) * max(stall-float64(n%50)*(block-0.002), 0)
	}}.cut(t)
	silent := slices.DeleteFunc(slices.Concat(audio.groups...), func(s fmp4.Sample) bool { return len(s.Data) == 2 })
	if added := float64(len(silent)) * block; added > stall+block || len(audio.lacks(12)) > 0 {
		t.Errorf("%.2f s of silence was put in, and groups %v were dropped", added, audio.lacks(12))
	}
}

func TestSoundWithAHoleThatCannotBeFilledIsDropped(t *testing.T) {
	for name, c := range map[string]struct {
		feed    fakeFeed
		dropped []uint64
	}{
		"a long one":  {fakeFeed{lostSound: [][2]float64{{9, 13}}}, []uint64{4, 5, 6}},
		"Opus in 5.1": {fakeFeed{lostSound: [][2]float64{{8.5, 9.1}}, sound: &codecs.Opus{ChannelCount: 6}}, []uint64{4}},
	} {
		c.feed.to = 25
		bothWays(t, name, c.feed, func(t *testing.T, f fakeFeed) {
			if _, audio := f.cut(t); !slices.Equal(audio.lacks(12), c.dropped) {
				t.Errorf("groups %v were dropped, want %v", audio.lacks(12), c.dropped)
			}
		})
	}
}

func TestAFeedThatReturnsInStepPlaysOn(t *testing.T) {
	for from := 8.0; from < 10; from += 0.3 {
		for name, lost := range map[string][][2]float64{
			"once":            {{from, from + 10}},
			"twice":           {{from, from + 3}, {from + 3.5, from + 13}},
			"up to 25 s long": {{from, from + 25}},
		} {
			bothWays(t, fmt.Sprintf("%s from %.1f", name, from), fakeFeed{to: 45, lostVideo: lost, lostSound: lost}, func(t *testing.T, f fakeFeed) {
				video, audio := f.cut(t)
				back := uint64(math.Ceil(lost[len(lost)-1][1]/2 + 0.01))
				for _, r := range []*recorder{video, audio} {
					if lacks := r.lacks(22); lacks[0] < 3 || lacks[len(lacks)-1] >= back {
						t.Errorf("%s lacks groups %v", r.name, lacks)
					}
				}
			})
		}
	}
}

// phone stamps each picture by its clock, so keyframes come up to 25 ms either side of the boundary.
func phone(n int) float64 {
	if n%50 == 0 {
		return -0.025 * math.Sin(float64(n)/50*1.3)
	}
	return 0.012 * math.Sin(float64(n)*1.3)
}

func TestKeyframesThatJitterCostNoGroupAndKeepAPairTogether(t *testing.T) {
	first, audio := fakeFeed{to: 41, shift: phone}.cut(t)
	if len(first.lacks(20))+len(audio.lacks(20)) > 0 {
		t.Fatalf("the picture lacks groups %v, and the sound %v", first.lacks(20), audio.lacks(20))
	}
	for from := 2.0; from < 20; from++ {
		second, _ := fakeFeed{from: from, to: 41, shift: phone}.cut(t)
		agree(t, first, second)
	}
	// It keeps its numbers when the first keyframe after a loss is early.
	lossy, _ := fakeFeed{to: 41, shift: phone, lostVideo: [][2]float64{{9.9, 10.5}}}.cut(t)
	agree(t, first, lossy)
}

func TestAPairOnKeyframesThatJitterComesToAgreeAtAnyPhase(t *testing.T) {
	// Some keyframes come 2.002 s apart, as at 29.97 frames a second.
	keys := []float64{-0.008, -0.006, 0.008, 0, 0.007, 0.008, -0.007, 0.007, 0.007, -0.005, -0.003}
	// At the first phase they come either side of the earliest time that counts as on a boundary.
	for _, phase := range []float64{-0.046, 0.5} {
		shift := func(n int) float64 {
			if n%50 == 0 {
				return phase + keys[n/50%len(keys)]
			}
			return phase + 0.008*math.Sin(float64(n)*1.3)
		}
		first, _ := fakeFeed{from: 1, to: 61, shift: shift}.cut(t)
		for from := 3.0; from < 23; from += 2 {
			second, _ := fakeFeed{from: from, to: 61, shift: shift}.cut(t)
			agree(t, first, second)
		}
	}
}

func TestKeyframesThatJitterAboutTheEarliestTimeCostNoGroup(t *testing.T) {
	video, _ := fakeFeed{to: 41, shift: func(n int) float64 { return -0.036 + 0.008*math.Sin(float64(n)*1.3) }}.cut(t)
	if len(video.lacks(20)) > 0 {
		t.Errorf("the picture lacks groups %v", video.lacks(20))
	}
}

// A receiver that started at a late keyframe has to use a number twice, to agree with one that started at an early one.
func TestKeyframesThatJitterAtAnyPhaseCostOneGroupAtMost(t *testing.T) {
	for _, most := range []float64{0.008, 0.015, 0.019} {
		for phase := -0.07; phase < 0; phase += 0.003 {
			video, _ := fakeFeed{from: 1, to: 201, shift: func(n int) float64 { return phase + most*math.Sin(float64(n*n)) }}.cut(t)
			if got := len(slices.Concat(video.groups...)); got < 98*50 {
				t.Errorf("at %.3f ± %.3f s, %d pictures of %d were published", phase, most, got, 99*50)
			}
		}
	}
}

// With a fragment a group, the second rendition's group is still open when the first lowers the numbers.
func TestNoRenditionJoinsTwoGroupsWhenTheNumbersAreLowered(t *testing.T) {
	cutter := New(2*time.Second, slog.New(slog.DiscardHandler))
	var out [2]recorder
	var in [2][]fmp4.Sample
	for i := range out {
		track := &fmp4.Track{ID: uint32(i + 1), Timescale: 90000, Codec: &codecs.H264{}}
		out[i].fragment = new(int)
		cutter.AddTrack(track, "video", &out[i])
		in[i] = fakeFeed{from: 2, to: 202}.samples(track, 0.04, nil, func(n int) float64 { return -0.03 + 0.012*math.Sin(float64(n*n)) })
	}
	for n := 0; n < len(in[0]); n += 50 {
		if err := cutter.Write(slices.Concat(in[0][n:n+50], in[1][n:n+50])); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(out[0].seqs, out[1].seqs) || len(out[1].seqs) != 99 || slices.ContainsFunc(out[1].groups, func(g []fmp4.Sample) bool { return len(g) > 51 }) {
		t.Errorf("the renditions have %d and %d pictures, in groups %v", len(slices.Concat(out[0].groups...)), len(slices.Concat(out[1].groups...)), out[1].seqs)
	}
}

func TestASceneCutJustBeforeAKeyframeThatJittersCostsNothing(t *testing.T) {
	track := &fmp4.Track{ID: 1, Timescale: 90000, Codec: &codecs.H264{}}
	samples := fakeFeed{to: 41}.samples(track, 0.04, nil, func(n int) float64 { return -0.015 + 0.008*math.Sin(float64(n)*1.3) })
	for n := 149; n < 900; n += 50 {
		samples[n].Key = true
	}
	if video := cutPictures(t, slices.Collect(slices.Chunk(samples, 1))); len(video.lacks(20)) > 0 || len(slices.Concat(video.groups...)) != 1000 {
		t.Errorf("groups %v have %d pictures of 1000", video.seqs, len(slices.Concat(video.groups...)))
	}
}

// agree checks that the last groups of two receivers have the same number and the same pictures.
func agree(t *testing.T, a, b *recorder) {
	t.Helper()
	i, j := len(a.seqs)-1, len(b.seqs)-1
	if a.seqs[i] != b.seqs[j] || a.groups[i][0].PTS() != b.groups[j][0].PTS() {
		t.Errorf("one receiver has group %d at %v, and the other %d at %v", a.seqs[i], a.groups[i][0].PTS(), b.seqs[j], b.groups[j][0].PTS())
	}
}

func TestReceiversAgreeAfterASplice(t *testing.T) {
	for _, moved := range []float64{-0.4, -0.12, -0.03, 0.03, 0.12, 0.4} {
		splice := func(n int) float64 { return moved * min(max(float64(n-170)/20, 0), 1) }
		through, _ := fakeFeed{to: 25, shift: splice}.cut(t)
		after, _ := fakeFeed{from: 13, to: 25, shift: splice, partner: through}.cut(t)
		agree(t, through, after)
	}
}

func TestTheSoundOfAPairAgreesAfterASpliceAndLosesNothing(t *testing.T) {
	for _, moved := range []float64{-0.75, -0.4, -0.12, 0.12, 0.4, 0.55} {
		splice := func(n int) float64 { return moved * min(max(float64(n-150)/45, 0), 1) }
		pictures, through := fakeFeed{to: 25, shift: splice}.cut(t)
		_, after := fakeFeed{from: 13, to: 25, shift: splice, partner: pictures}.cut(t)
		if agree(t, through, after); len(through.lacks(11)) > 0 {
			t.Errorf("moved by %v s, the sound lacks groups %v", moved, through.lacks(11))
		}
	}
}

func TestSoundThatComesInBurstsDoesNotEndThePicture(t *testing.T) {
	var away [][2]float64
	for at := 8.0; at < 60; at += 4.5 {
		away = append(away, [2]float64{at, at + 3})
	}
	bothWays(t, "", fakeFeed{to: 61, lostSound: away}, func(t *testing.T, f fakeFeed) {
		if video, _ := f.cut(t); len(video.lacks(30)) > 0 {
			t.Errorf("the picture lacks groups %v", video.lacks(30))
		}
	})
}

func TestSoundGoesOnWhileThePicturesKeyframesAreSought(t *testing.T) {
	bothWays(t, "", fakeFeed{to: 31, lostVideo: [][2]float64{{10, 10.04}, {11, 29}}}, func(t *testing.T, f fakeFeed) {
		if _, audio := f.cut(t); len(audio.lacks(15)) > 0 {
			t.Errorf("the sound lacks groups %v", audio.lacks(15))
		}
	})
}

func TestALostKeyframeDoesNotMakeTheSoundLate(t *testing.T) {
	// It ends just after the next keyframe, by when the group of sound is due.
	_, audio := fakeFeed{to: 10.1, lostVideo: [][2]float64{{8, 8.04}}}.cut(t)
	if len(audio.lacks(5)) > 0 {
		t.Errorf("groups %v are still held", audio.lacks(5))
	}
}
