package grouping

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// picturesOf returns those of a movie that has nothing else.
func picturesOf(t *testing.T, movie []byte) (all []fmp4.Sample) {
	in, err := fmp4.NewReader(bytes.NewReader(movie))
	for err == nil {
		var samples []fmp4.Sample
		samples, err = in.Next()
		all = append(all, samples...)
	}
	if len(all) == 0 {
		t.Fatal(err)
	}
	return all
}

// cutAsTS returns those that are in finished groups. Each says what follows it, as in MPEG-TS.
func cutAsTS(t *testing.T, pictures []fmp4.Sample) *recorder {
	c, r := New(2*time.Second, slog.New(slog.DiscardHandler)), &recorder{fragment: new(int), mp4: published(pictures[0].Track)}
	c.AddTrack(pictures[0].Track, "video", r)
	for i, s := range pictures {
		s.More = i+1 < len(pictures) && !pictures[i+1].Key
		if err := c.Write([]fmp4.Sample{s}); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

func TestPicturesThatAnEncoderOfH265SkipsCostNoOthers(t *testing.T) {
	t.Parallel()
	for _, skips := range []string{`between(mod(t\,4)\,1.8\,2.3)`, `lt(mod(n\,10)\,3)`, `between(mod(n\,50)\,47\,49)`} {
		for _, frames := range []int{0, 3} {
			t.Run(fmt.Sprint(skips, frames), func(t *testing.T) {
				t.Parallel()
				args := fmt.Sprintf(`%s -t 30 -vf select=not(between(t\,7\,21)*%s) -vsync passthrough %sbframes=%d`, picture("25"), skips, x265, frames)
				made := picturesOf(t, ffmpegtest.Output(t, args+unixTime+byFrame))
				got := slices.Concat(cutAsTS(t, made).groups...)
				if last := slices.IndexFunc(made, func(s fmp4.Sample) bool { return s.DTS == got[len(got)-1].DTS }); len(got) != last+1 || len(made)-last > 51 {
					t.Errorf("%d pictures were published of the first %d, and %d were made", len(got), last+1, len(made))
				}
			})
		}
	}
}

// Such a loss may be upstream, where it leaves a gap like the encoder's own.
func TestNoGroupOfH265LacksAPictureThatAnotherNeeds(t *testing.T) {
	t.Parallel()
	for name, params := range map[string]string{
		"plain": "bframes=0", "B-frames": "bframes=3:ref=3", "a pyramid": "bframes=7:b-adapt=0:b-pyramid=1:rc-lookahead=10", "layers": "bframes=3:temporal-layers=1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			made := picturesOf(t, ffmpegtest.Output(t, picture("25")+"-t 14"+x265+params+unixTime+byFrame))
			var references fmp4.References
			for i, s := range made {
				if references.Skips(s) || !references.Counts() {
					t.Fatalf("picture %d seems to follow a loss, or can't be read", i)
				}
			}
			for _, lost := range [][2]int{{170, 180}, {160, 176}, {195, 205}, {200, 202}, {199, 216}} {

				r := cutAsTS(t, slices.Delete(slices.Clone(made), lost[0], lost[1]))
				for _, group := range r.groups {
					if len(group) != 50 && (group[0].DTS != made[150].DTS || len(group) != lost[0]-150) { // one may lack just its end
						t.Errorf("with %v lost, a group has %d pictures", lost, len(group))
					}
				}
				if len(r.groups) < 5 {
					t.Errorf("with %v lost, only groups %v were published", lost, r.seqs)
				}
				if _, log := ffmpegtest.Filter(t, join(t, func(int) int { return 0 }, []*recorder{r}), "-i - -vsync passthrough -f null -"); log != "" {
					t.Errorf("with %v lost: %s", lost, log)
				}
			}
		})
	}
}
