package grouping

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// receiver is one of two that cut a 29.97 feed as it comes.
type receiver struct {
	joins   time.Duration
	lost    [][2]time.Duration // the pictures from one time to another never come
	hears   time.Duration      // how long after one of its partner's groups is whole
	offline time.Duration      // until then it has no relay
	trails  int                // pictures that its pipeline holds; it is slower than the other only if they outlast analysis

	cutter *Cutter
	video  *recorder
	coming []fmp4.Sample
}

// analysis is how long ffmpeg reads a feed before it writes anything.
const analysis = 2500 * time.Millisecond

// runPair plays 50 s of a feed whose keyframes are forced on the clock. Each receiver's relay speaks of the other.
func runPair(t *testing.T, group, phase time.Duration, a, b *receiver) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		track, start, picture := &fmp4.Track{ID: 1, Timescale: 120_000, Codec: &codecs.H264{}}, time.Now(), 0
		for r, other := range map[*receiver]*receiver{a: b, b: a} {
			r.cutter, r.video = New(group, slog.New(slog.DiscardHandler)), &recorder{fragment: &picture}
			r.cutter.AddTrack(track, "video", r.video)
			r.cutter.Partner = func() client.Partner {
				word := client.Partner{Current: time.Since(start) >= r.offline}
				if word.Present = word.Current && time.Since(start) >= other.offline; word.Present {
					for i, g := range other.video.groups {
						if track.Time(int64(picture-other.video.ended[i])*4004) >= r.hears {
							word.Seq, word.Timestamp = other.video.seqs[i], g[0].PTS()
						}
					}
				}
				return word
			}
		}
		for due := time.Duration(0); picture < 1500; picture++ {
			at := track.Time(int64(picture) * 4004)
			time.Sleep(at - time.Since(start))
			s := fmp4.Sample{Track: track, DTS: (50_000*time.Second+phase).Microseconds()*3/25 + int64(picture)*4004, Duration: 4004, Key: at >= due}
			if s.Key {
				due += group
			}
			for _, r := range []*receiver{a, b} {
				r.take(t, s, at)
			}
		}
	})
}

func (r *receiver) take(t *testing.T, s fmp4.Sample, at time.Duration) {
	if at >= r.joins && !slices.ContainsFunc(r.lost, func(span [2]time.Duration) bool { return span[0] <= at && at < span[1] }) {
		r.coming = append(r.coming, s)
	}
	for ; at >= r.joins+analysis && len(r.coming) > r.trails; r.coming = r.coming[1:] {
		if err := r.cutter.Write(r.coming[:1]); err != nil {
			t.Fatal(err)
		}
	}
}

// expectOneNumbering fails if a receiver numbers a picture otherwise than its partner once it could have heard of that, and
// finished its own group. Until then they may be one apart, which an edge can tell by the timestamps.
func expectOneNumbering(t *testing.T, a, b *receiver, group time.Duration) {
	t.Helper()
	var first, last time.Duration
	for i, ours := range a.video.groups {
		j := slices.IndexFunc(b.video.groups, func(theirs []fmp4.Sample) bool { return theirs[0].DTS == ours[0].DTS })
		if j < 0 || a.video.seqs[i] == b.video.seqs[j] {
			continue
		}
		last = ours[0].PTS() - 50_000*time.Second
		first = cmp.Or(first, last)
		if apart := int64(a.video.seqs[i] - b.video.seqs[j]); apart != 1 && apart != -1 {
			t.Fatalf("at %v one receiver has group %d, and the other %d", last, a.video.seqs[i], b.video.seqs[j])
		}
	}
	made := max(first+group, a.offline, min(a.joins, b.joins)+analysis) + time.Duration(a.trails)*time.Second/30
	if heard := made + max(a.hears, b.hears); last > heard+100*time.Millisecond {
		t.Fatalf("the numbers differed from %v to %v", first, last)
	}
}

// The keyframes step back at 33.5 s in short groups, and at 34 s in long ones. One receiver may see the last before that, and the other not.
func TestReceiversThatStartAMomentApartStartAtOnceAndSoonAgree(t *testing.T) {
	const ms = time.Millisecond
	for _, group := range []time.Duration{500 * ms, 2000 * ms} {
		for joins := 31_950 * ms; joins < 34*time.Second; joins += 500 * ms {
			for _, apart := range []time.Duration{0, 100 * ms, 600 * ms} {
				t.Run(fmt.Sprint(group, " from ", joins, " and ", apart), func(t *testing.T) {
					a, b := &receiver{joins: joins, hears: 700 * ms}, &receiver{joins: joins + apart, hears: 700 * ms}
					runPair(t, group, -30*ms, a, b)
					expectOneNumbering(t, a, b, group)
					for _, r := range []*receiver{a, b} {
						if began := r.video.groups[0][0].PTS() - 50_000*time.Second; began > r.joins+group+100*ms {
							t.Errorf("its first group began %v into the feed", began)
						}
					}
				})
			}
		}
	}
}

// From 46 ms before a boundary, only the keyframe at 32 s shows the higher numbers.
func TestAReceiverThatLosesKeyframesKeepsToItsPartnersNumbers(t *testing.T) {
	const ms = time.Millisecond
	for _, lasts := range []time.Duration{40 * ms, 2040 * ms, 4000 * ms} {
		for from := 24 * time.Second; from < 38*time.Second; from += 2 * time.Second {
			t.Run(fmt.Sprint(lasts, " from ", from), func(t *testing.T) {
				a, b := &receiver{hears: 3300 * ms}, &receiver{hears: 3300 * ms, lost: [][2]time.Duration{{from, from + lasts}}}
				runPair(t, 2*time.Second, -46*ms, a, b)
				expectOneNumbering(t, a, b, 2*time.Second)
				if missing := len(a.video.seqs) - len(b.video.seqs); missing > int(lasts/(2*time.Second))+2 || from+lasts < 28*time.Second && missing > 2 {
					t.Errorf("it made groups %v", b.video.seqs)
				}
			})
		}
	}
}

// Pictures that are lost here and there make the feed look uneven.
func TestALossyReceiverKeepsTheHigherNumbers(t *testing.T) {
	const ms = time.Millisecond
	f := clockFeed{frame: 4004, interval: 2 * time.Second, group: 2 * time.Second, phase: -30 * ms, lasts: 60 * time.Second, partner: noPartner}
	whole, _ := f.cut(t, 0)
	f.lost, f.stretched = 34*time.Second, []time.Duration{33 * time.Second, 35 * time.Second}
	lossy, _ := f.cut(t, 0)
	expectSame(t, whole, lossy)
}

// The source that is connected cannot tell this from having no partner.
func TestAReceiverAgreesWithAPartnerThatHadNoRelayWhenItStarted(t *testing.T) {
	a, b := &receiver{hears: time.Second, offline: 40 * time.Second}, &receiver{hears: time.Second, joins: 33 * time.Second}
	runPair(t, 2*time.Second, -30*time.Millisecond, a, b)
	expectOneNumbering(t, a, b, 2*time.Second)
}

// The partner saw the keyframe that shows the higher numbers, and is slow to say so.
func TestAReceiverAgreesWithAnEarlierPartnerWhosePipelineIsSlower(t *testing.T) {
	const ms = time.Millisecond
	a, b := &receiver{joins: 32_950 * ms, hears: 700 * ms, trails: 120}, &receiver{joins: 33_050 * ms, hears: 700 * ms}
	runPair(t, 500*ms, -30*ms, a, b)
	expectOneNumbering(t, a, b, 500*ms)
}
