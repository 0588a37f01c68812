package grouping

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// ffmpeg makes a step back of 0.4 s into ten pictures whose times stand still. Every later keyframe is that much before its boundary.
func TestASpliceALittleBackwardsLeavesNoLongWait(t *testing.T) {
	video, audio := fakeFeed{to: 30, shift: func(n int) float64 { return -0.0399 * float64(min(max(n-262, 0), 10)) }}.cut(t)
	for _, r := range []*recorder{video, audio} {
		for i, end := range r.ended[1:] {
			if wait := time.Duration(end-r.ended[i]) * time.Millisecond; wait > 3*time.Second {
				t.Errorf("%s: no group was finished for %v", r.name, wait)
			}
		}
	}
}

// A group that is held back until the next keyframe shows the grid comes too late for the viewers of a lone source.
func TestASpliceBackwardsCostsNoPictureAndDelaysNoGroup(t *testing.T) {
	for _, pictures := range []int{3, 10, 20} {
		for _, from := range []int{252, 262, 275} {
			shift := func(n int) float64 { return -0.0399 * float64(min(max(n-from, 0), pictures)) }
			video, audio := fakeFeed{to: 25, shift: shift}.cut(t)
			for i, g := range video.groups[2:] {
				if age := time.Duration(video.ended[i+2])*time.Millisecond + fakeStart - g[0].PTS(); age > 2100*time.Millisecond {
					t.Errorf("%d pictures from %d: group %d was finished at an age of %v", pictures, from, video.seqs[i+2], age)
				}
			}
			if got := len(slices.Concat(video.groups...)); got != 600 {
				t.Errorf("%d pictures from %d: %d of 600 were published", pictures, from, got)
			}
			if len(video.lacks(11))+len(audio.lacks(11)) > 0 {
				t.Errorf("%d pictures from %d: the tracks lack %v and %v", pictures, from, video.lacks(11), audio.lacks(11))
			}
			laterVideo, laterAudio := fakeFeed{from: 15, to: 25, shift: shift, partner: video}.cut(t)
			agree(t, video, laterVideo)
			agree(t, audio, laterAudio)
		}
	}
}

// With B-frames only the next keyframe shows where such a group ends, and none comes at its boundary.
func TestASpliceALittleBackwardsKeepsTheGroupOfPicturesThatItIsIn(t *testing.T) {
	t.Parallel()
	const options = "-bf 2 -mpegts_flags +initial_discontinuity -f mpegts"
	spliced := append(feed(t, "96x64", 8, 1000, options), feed(t, "96x64", 7, 1007.6, options)...)
	tracks, _ := mustReceive(t, spliced, ffmpegtest.Recipe(t, "COPY"))
	video := tracks[0]
	if !slices.Equal(video.seqs, []uint64{500, 501, 502, 503, 504, 505, 506}) || len(slices.Concat(video.groups...)) != 350 {
		t.Fatalf("the picture has groups %v", video.seqs)
	}
}

// ffmpeg counts the last minute before a wrap as negative, which MP4 cannot carry.
func TestALoneReceiverThatStartsJustBeforeAWrapPublishesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTimeline(&word{saying(client.Timeline{}), noPartner}, 2*time.Second, quiet)
		c, video := New(2*time.Second, quiet), &counter{}
		c.AddTrack(pictureTrack, "video", video)
		for n := int64(-20 * 25); n < 10*25; n++ {
			time.Sleep(40 * time.Millisecond)
			ready, _ := l.add([]fmp4.Sample{{Track: pictureTrack, DTS: n * 3600, Duration: 3600, Key: n%50 == 0}}, time.Now())
			if err := c.Write(slices.Concat(ready...)); err != nil {
				t.Fatal(err)
			}
		}
		if video.groups < 13 || (video.last-wrap-9960*time.Millisecond).Abs() > time.Millisecond {
			t.Errorf("%d groups were made, and the last picture is at %v", video.groups, video.last)
		}
	})
}

type counter struct {
	groups int
	last   time.Duration
}

func (*counter) Begin(uint64) error          { return nil }
func (c *counter) Write(s fmp4.Sample) error { c.last = s.PTS(); return nil }
func (*counter) Holding(fmp4.Sample)         {}
func (c *counter) Finish() error             { c.groups++; return nil }
func (*counter) Abort()                      {}
