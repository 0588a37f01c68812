package grouping

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

func TestARunStandsStillWhileItsTimestampsKeepTime(t *testing.T) {
	const period = 2 * time.Second
	origin := time.UnixMilli(1_800_000_000_000)
	c := runClock{run: fmp4.Run{Period: period}}
	// group brings two samples, of which the first is late, and begins two tracks.
	group := func(seq uint64, slip time.Duration) fmp4.Run {
		at := time.Duration(seq) * period
		c.observe(origin.Add(at+slip+time.Second), at)
		c.observe(origin.Add(at+slip+time.Second), at+time.Second)
		first := c.begin(seq)
		if !c.earliest.IsZero() {
			t.Fatalf("the samples before group %d still count towards the next", seq)
		}
		c.observe(origin.Add(at+slip+time.Second), at+period)
		if second := fmp4.RunOf(fmp4.WithRun(nil, c.begin(seq))); second != first {
			t.Fatalf("the tracks of group %d state %v and %v", seq, first, second)
		}
		c.earliest = time.Time{}
		return first
	}
	first := group(0, 0)
	if first.ID == 0 || !first.Origin.Equal(origin) || first.Period != period {
		t.Fatalf("the first run is %v", first)
	}
	if jittered := group(1, 80*time.Millisecond); jittered != first {
		t.Errorf("jitter changed the run to %v", jittered)
	}
	if drifted := group(2, time.Second); drifted.ID != first.ID || !drifted.Origin.Equal(origin.Add(time.Second)) {
		t.Errorf("after a drift of 1 s the run is %v", drifted)
	}
	if leapt := group(3, -time.Hour); leapt.ID == first.ID || !leapt.Origin.Equal(origin.Add(-time.Hour)) {
		t.Errorf("after a leap of an hour the run is %v", leapt)
	}
}
