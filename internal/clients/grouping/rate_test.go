package grouping

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestAReceiverDropsTheGroupsThatItsFeedDamaged(t *testing.T) {
	const (
		plain   = "-tune zerolatency -g 50"
		bFrames = "-bf 3 -x264-params b-adapt=0 -g 50"
	)
	for name, c := range map[string]struct {
		fps, encoder string
		lost         string // pictures, in the order of decoding
		declared     FrameRate
		byGroup      bool
		dropped      []uint64
	}{
		"one picture that others need":     {fps: "25", encoder: plain, lost: "eq(n,70)+eq(n,220)", dropped: []uint64{1, 4}},
		"likewise, at a variable rate":     {fps: "25", encoder: plain, lost: "eq(n,70)", declared: VariableRate, dropped: []uint64{1}},
		"likewise, among B-frames":         {fps: "25", encoder: bFrames, lost: "eq(n,55)", dropped: []uint64{1}},
		"keyframes, among B-frames":        {fps: "25", encoder: bFrames, lost: "eq(n,150)+eq(n,250)", dropped: []uint64{3, 5}},
		"a keyframe within a group":        {fps: "50", encoder: plain, lost: "eq(n,350)", dropped: []uint64{3}},
		"group after group":                {fps: "25", encoder: plain, lost: "between(n,150,349)*between(mod(n,50),9,12)", dropped: []uint64{3, 4, 5, 6}},
		"nothing, from a skipping encoder": {fps: "25", encoder: bFrames + " -vsync vfr -vf select='mod(n+1,5)' -g 40", lost: "0"},
		"a group's end at 29.97":           {fps: "30000/1001", encoder: "-tune zerolatency -g 60", lost: "between(n,290,299)", declared: ConstantRate, dropped: []uint64{4}},
		"nothing, if the rest decodes":     {fps: "30000/1001", encoder: "-tune zerolatency -g 60", lost: "between(n,290,299)"},
		"a fragment's end, with B-frames":  {fps: "25", encoder: bFrames, lost: "between(n,246,249)", byGroup: true, declared: ConstantRate, dropped: []uint64{4}},
		"a group's last, declared":         {fps: "25", encoder: bFrames, lost: "eq(n,99)", declared: ConstantRate, dropped: []uint64{1}},
		"nothing at 29.97, declared":       {fps: "30000/1001", encoder: "-bf 2 -g 999" + forced, lost: "0", declared: ConstantRate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			input := ffmpegtest.Output(t, picture(c.fps)+"-t 17"+x264+c.encoder+" -sc_threshold 0 -output_ts_offset 1000 -muxdelay 0 -f mpegts -")
			recipe := ffmpegtest.Recipe(t, "COPY")
			if c.byGroup {
				recipe = strings.Replace(recipe, " -frag_duration 1", "+frag_keyframe", 1)
			}
			movie, _ := ffmpegtest.Filter(t, input, "-copyts -i - -bsf:v noise=amount=0:drop='"+c.lost+"'"+recipe+"-")
			cutter := New(2*time.Second, slog.New(slog.DiscardHandler))
			cutter.FrameRate = c.declared
			tracks, _, err := cutWith(cutter, movie)
			if !errors.Is(err, fmp4.ErrCutOff) {
				t.Fatal(err)
			}
			if got := tracks[0].lacks(8); !slices.Equal(got, c.dropped) {
				t.Errorf("groups %v were dropped, want %v", got, c.dropped)
			}
		})
	}
}

func TestOnlyAnUnusualGapIsDoubted(t *testing.T) {
	var lost [][2]float64
	for _, at := range []float64{3, 9.96, 21, 23, 25, 27, 29, 33} {
		lost = append(lost, [2]float64{at - 0.01, at + 0.03})
	}
	// A hole at a group's very end shows only after its last frame has gone.
	for stretch, want := range map[bool][]uint64{true: {1, 4, 10, 11, 12, 16}, false: {1, 10, 11, 12, 16}} {
		video, _ := fakeFeed{to: 37, lostVideo: lost, stretch: stretch}.cut(t)
		var doubted []uint64
		for i, g := range video.groups {
			if slices.ContainsFunc(g, func(s fmp4.Sample) bool { return s.Doubted }) {
				doubted = append(doubted, video.seqs[i]-video.seqs[0])
			}
		}
		if !slices.Equal(doubted, want) {
			t.Errorf("groups %v were doubted, want %v", doubted, want)
		}
	}
}
