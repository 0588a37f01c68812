package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

// playingBy returns how many viewers played in the two seconds up to second.
func playingBy(r *judge.Report, second int) int { return r.Timeline[second/2-1].Playing }

// othersSkipped counts the skips of viewers whose own relays the fault spared.
func othersSkipped(t *testing.T, r *judge.Report, fault string) (skipped int) {
	t.Helper()
	var viewers int64
	for _, h := range r.Hits {
		if h.Fault != fault || h.Class == "own relay silent" {
			continue
		}
		viewers, skipped = viewers+h.Samples, skipped+h.Skipped
	}
	if viewers == 0 {
		t.Fatalf("it spared nobody:\n%v", r)
	}
	return skipped
}

func TestHalfASitesPauseLeavesTheOtherHalfPlaying(t *testing.T) {
	t.Parallel()
	const viewers, ends = 3750, 54
	sweep(t, "tunnel", world.Run{Scenario: "testdata/tunnel-half-pause.yaml"}, 1, withinKnownHarm, func(t *testing.T, r *judge.Report) {
		if others := othersSkipped(t, r, "half pause"); others > 0 {
			t.Fatalf("viewers of healthy relays skipped %d groups:\n%v", others, r)
		}
		if during := playingBy(r, ends-2); during < viewers*3/4 || during > viewers*4/5 {
			t.Fatalf("%d played meanwhile:\n%v", during, r)
		}
		if playingBy(r, ends+10) < viewers*99/100 || playingBy(r, ends+16) < viewers {
			t.Fatalf("they were slow to return:\n%v", r)
		}
		if r.Skipped > viewers*31/100 { // whether they were let in late or kept dark
			t.Fatalf("%d skipped:\n%v", r.Skipped, r)
		}
		keepsPromises(t, r, breaches{p2: 200}) // a mover who is let in late counts, and one who is kept dark does not
	})
}

func TestTwiceWhatFitsDoesNotDarkenASite(t *testing.T) {
	t.Parallel()
	const viewers, ends = 3750, 58
	sweep(t, "tunnel", world.Run{Scenario: "testdata/tunnel-twice-too-many.yaml"}, 1, withinKnownHarm, func(t *testing.T, r *judge.Report) {
		if r.Refusals < viewers || playingBy(r, ends-2) < viewers || playingBy(r, ends+10) < viewers*99/100 {
			t.Fatal(r)
		}
		harmOf(r).expectNone(t, r, harm{breaches{p2: 60, p4: 5}, viewers / 100, 200})
	})
}

func TestASiteThatIsCutOffMovesToTheOthers(t *testing.T) {
	t.Parallel()
	const viewers, begins = 5400, 44
	sweep(t, "tunnel", world.Run{Scenario: "testdata/tunnel-site-cut.yaml"}, 1, withinKnownHarm, func(t *testing.T, r *judge.Report) {
		// Its stock viewers can't leave.
		if othersSkipped(t, r, "site") > 0 || playingBy(r, begins+8) < viewers*99/100 {
			t.Fatal(r)
		}
		harmOf(r).expectNone(t, r, harm{breaches: breaches{p2: 10}})
	})
}
