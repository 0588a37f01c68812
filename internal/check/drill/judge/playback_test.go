package judge_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// viewing is a run of an HLS viewer, who fetches each group 1 s after a perfect viewer has it, and plays it 3 s after that.
type viewing struct {
	*run
	record.Playback
}

func perfectHLS(t *testing.T, faults string) *viewing {
	text := strings.NewReplacer("count: 1,", "count: 1, hls: 100%,", "mesh:\n", "mesh:\n  public: true\n").Replace(base)
	v := &viewing{run: perfectIn(t, text+faults)}
	for i, e := range v.Events {
		if e.Kind == record.Delivered {
			v.Events[i].At += time.Second
			v.Listed = append(v.Listed, record.Listing{Asked: v.Events[i].At, Relay: edge, Newest: e.Seq})
			turn := record.Turn{Event: e, Came: v.Events[i].At}
			turn.At = time.Duration(e.Group)*2*time.Second + 6*time.Second
			v.Played = append(v.Played, turn)
		}
	}
	return v
}

// stall has the playhead stand still before a group.
func (v *viewing) stall(group int32, lasts time.Duration) {
	for i := range v.Played {
		if turn := &v.Played[i]; turn.Group >= group {
			if turn.At += lasts; turn.Group == group {
				turn.Came = turn.At
			}
		}
	}
}

// jump has it pass over some groups at once.
func (v *viewing) jump(from, to int32) {
	v.drop(int(from), int(to))
	v.Played = slices.DeleteFunc(v.Played, func(turn record.Turn) bool { return from <= turn.Group && turn.Group <= to })
	for i := range v.Played {
		if turn := &v.Played[i]; turn.Group > to {
			turn.At -= time.Duration(to-from+1) * 2 * time.Second
			turn.Came = min(turn.Came, turn.At)
		}
	}
}

func (v *viewing) verdict() *judge.Report {
	slices.SortStableFunc(v.Events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	sum := &record.Record{Counts: record.Counts{Sources: 2}}
	j := judge.New(v.plan, sum)
	for _, late := range v.viewerLate {
		j.ViewersLate(late)
	}
	j.Playback(v.Subscription, &v.Playback)
	j.Left(v.Viewer)
	return judge.Verdict(v.plan, sum)
}

func TestPlantedHarmToAnHLSViewerIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		faults         string
		spoil          func(*viewing)
		breached       string
		froze, skipped int
	}{
		"nothing":                    {killA, func(*viewing) {}, "", 0, 0},
		"a short freeze":             {killA, func(v *viewing) { v.stall(10, 200*ms) }, "", 1, 0},
		"a long freeze":              {killA, func(v *viewing) { v.stall(10, 3100*ms) }, "P2", 1, 0},
		"a skip at a failover":       {killA, func(v *viewing) { v.jump(10, 10) }, "", 0, 1},
		"two skips at a failover":    {killA, func(v *viewing) { v.jump(10, 11) }, "P2", 0, 1},
		"a skip with no fault":       {"", func(v *viewing) { v.jump(10, 10) }, "P2", 0, 1},
		"silence in a group's time":  {"", func(v *viewing) { v.drop(10, 10) }, "P2", 0, 1},
		"a player that stops":        {"", func(v *viewing) { v.jump(15, 99) }, "P2 P4", 1, 1},
		"a player that never starts": {"", func(v *viewing) { v.jump(0, 99) }, "P2 P4", 0, 1},
		"gaps for a live channel":    {"", func(v *viewing) { v.jump(15, 99); v.add(record.Unavailable, 36*time.Second) }, "P2 P4", 1, 1},
		"a false end":                {"", func(v *viewing) { v.add(record.Ended, 30*time.Second) }, "P4", 0, 0},
		"a playlist that goes back":  {"", func(v *viewing) { v.Listed[5].Flaw = "it went back" }, "P1", 0, 0},
		"pictures that come twice":   {"", func(v *viewing) { v.Events[v.index(28)].Group-- }, "P1 P2", 0, 1},
		"a segment just after the stay": {"", func(v *viewing) {
			last := &v.Played[len(v.Played)-1]
			v.drop(int(last.Group), int(last.Group))
			last.Came = v.To + ms
		}, "", 0, 0},
		"a relay that lists late": {killA, func(v *viewing) {
			v.Listed = append(v.Listed, record.Listing{Asked: 23100 * ms, Relay: edge, Newest: plan.FirstSeq + 8})
		}, "P2", 0, 0},
		"an outage that it is told of": {killBoth, func(v *viewing) { v.add(record.Unavailable, 26*time.Second) }, "", 0, 0},
		"an outage that it is not":     {killBoth, func(*viewing) {}, "P4", 0, 0},
	} {
		v := perfectHLS(t, c.faults)
		c.spoil(v)
		if r := v.verdict(); breached(r) != c.breached || r.HLS.Froze != c.froze || r.HLS.Skipped != c.skipped || r.Froze != c.froze || r.HLS.Viewers != 1 {
			t.Errorf("%s: want %q breached, %d frozen and %d skipping:\n%v", name, c.breached, c.froze, c.skipped, r)
		}
	}
}

func TestAnHLSViewersFreezeIsSetAsideOnlyIfItsProcessRanThatLate(t *testing.T) {
	for freeze, aside := range map[time.Duration]bool{500 * ms: true, 2 * time.Second: false} {
		v := perfectHLS(t, "")
		v.stall(10, freeze)
		v.viewerLate = []record.Period{{From: 25 * time.Second, To: 25300 * ms}}
		if r := v.verdict(); (r.Aside.Froze == 1) != aside || r.Froze+r.Aside.Froze != 1 {
			t.Errorf("a freeze of %v:\n%v", freeze, r)
		}
	}
}
