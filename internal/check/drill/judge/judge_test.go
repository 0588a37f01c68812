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
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/status"
)

const ms = time.Millisecond

// Group n runs from 2n s, and source b is 300 ms behind. The viewer's relays are
// 40 ms from both, so the group is due at 2n s + 2,306.7 ms while b works.
const base = `
duration: 60s
mesh:
  relays: [in-a, in-b, edge, spare]
  links:
    - {between: [in-a, edge], rtt: 80ms}
    - {between: [in-b, edge], rtt: 80ms, rate: 100kbit}
    - {between: [in-a, spare], rtt: 80ms}
    - {between: [in-b, spare], rtt: 80ms}
channels:
  - {name: tv, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: 300ms}]}
viewers:
  - {name: all, count: 1, at: [edge], fallback: [spare], join: 4500ms}
faults:
`

const (
	edge      = 2
	spare     = 3
	killA     = "  - {do: kill, sources: {}, at: 20s}\n"
	killBoth  = "  - {do: kill, sources: {role: both}, at: 20s, for: 20s}\n"
	stallBoth = "  - {do: stall, sources: {role: both}, at: 20s}\n"
	slowPaths = "  - {do: slow, links: [[in-a, edge], [in-b, edge], [in-a, spare], [in-b, spare]], at: 20s, "
	// The channel is left with one path to edge, from in-a through spare and in-b.
	onlyTransitDrains = "  - {do: kill, sources: {role: standby}, at: 8s}\n  - {do: cut, links: [[in-a, edge]], at: 8s}\n  - {do: drain, relays: [in-b], at: 20s}\n"
)

// run is a viewer's record that starts out perfect, for a test to spoil.
type run struct {
	*record.Subscription
	plan *plan.Plan
	// These say when the load ran late.
	viewerLate, sourceLate []record.Period
}

func perfect(t *testing.T, faults string) *run {
	t.Helper()
	return perfectIn(t, base+faults)
}

func perfectIn(t *testing.T, text string) *run {
	t.Helper()
	s, err := scenario.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(s)
	if err != nil {
		t.Fatal(err)
	}
	v := p.Viewer(p.Audiences[0], 0)
	r := &run{Subscription: &record.Subscription{Viewer: v, Stay: v.Stays[0], Newcomer: true}, plan: p}
	r.add(record.Asked, v.Stays[0].From)
	for group := 1; group < 29; group++ {
		for _, s := range p.Sources {
			if at, sent := s.Emit("video", group, 59); sent && at == s.Nominal(group, 59) {
				r.deliver(group, s.Rank, max(at+40*ms, r.From+10*ms))
				break
			}
		}
	}
	return r
}

func (r *run) add(kind record.Kind, at time.Duration) {
	r.Events = append(r.Events, record.Event{Kind: kind, At: at, Relay: edge})
}

func (r *run) deliver(group, source int, at time.Duration) {
	r.Events = append(r.Events, record.Event{At: at, Seq: uint64(plan.FirstSeq + group), Group: int32(group), Source: uint8(source), Relay: edge})
}

func (r *run) index(group int) int {
	return slices.IndexFunc(r.Events, func(e record.Event) bool { return e.Kind == record.Delivered && int(e.Group) == group })
}

func (r *run) drop(from, to int) {
	r.Events = slices.DeleteFunc(r.Events, func(e record.Event) bool {
		return e.Kind == record.Delivered && from <= int(e.Group) && int(e.Group) <= to
	})
}

// countApart gives the groups up to last numbers that no source has afterwards.
func (r *run) countApart(last int) {
	for group := 1; group <= last; group++ {
		r.Events[r.index(group)].Seq -= 500_000
	}
}

func (r *run) verdict() *judge.Report {
	slices.SortStableFunc(r.Events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	sum := &record.Record{Counts: record.Counts{Sources: 2}}
	j := judge.New(r.plan, sum)
	for _, late := range r.viewerLate {
		j.ViewersLate(late)
	}
	for _, late := range r.sourceLate {
		j.SourceLate(r.plan.Sources[0], late)
	}
	j.Subscription(r.Subscription)
	j.Left(r.Viewer)
	return judge.Verdict(r.plan, sum)
}

func breached(r *judge.Report) string {
	var names []string
	for _, p := range r.Promises {
		if !p.Held {
			names = append(names, p.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestPlantedBreachesAreCaught(t *testing.T) {
	staleStock := func(r *run) { r.Viewer.Stock = true; r.deliver(0, 0, 4505*ms) }
	for _, c := range []struct {
		name, faults string
		plant        func(*run)
		want         string
	}{
		{"a perfect run", "", func(*run) {}, ""},
		{"a perfect failover", killA, func(*run) {}, ""},

		{"a duplicate", "", func(r *run) { r.deliver(5, 0, 12500*ms) }, "P1"},
		{"a duplicate that the library hid", "", func(r *run) {
			for range 2 {
				r.Events = append(r.Events, record.Event{Kind: record.Finished, At: 12 * time.Second, Seq: plan.FirstSeq + 5, Group: 5})
			}
		}, "P1"},
		{"a flawed group", killA, func(r *run) { r.Flaws = map[int]string{r.index(11): "it mixes sources"} }, "P1"},

		{"one skip in a failover", killA, func(r *run) { r.drop(11, 11) }, ""},
		{"two skips in a failover", killA, func(r *run) { r.drop(11, 12) }, "P2"},
		{"a late resumption", killA, func(r *run) { r.drop(9, 9); r.Events[r.index(10)].At = 23100 * ms }, "P2"},
		{"a skip with no fault", "", func(r *run) { r.drop(7, 7) }, "P2"},
		{"a skip in a failback", "  - {do: kill, sources: {}, at: 10s, for: 10s}\n", func(r *run) { r.drop(11, 11) }, "P2"},
		{"a skip when only the standby died", "  - {do: kill, sources: {role: standby}, at: 20s}\n", func(r *run) { r.drop(10, 10) }, "P2"},
		{"a skip when a relay off the path died", "  - {do: kill, relays: [spare], at: 20s}\n", func(r *run) { r.drop(10, 10) }, "P2"},
		{"a skip in a clean exit", "  - {do: exit, sources: {}, at: 20s}\n", func(r *run) { r.drop(11, 11) }, "P2"},
		{"playback stops just before the end", "", func(r *run) { r.drop(27, 28) }, "P2"},

		{"a stale first group", "", func(r *run) { r.deliver(0, 0, 4505*ms) }, "P3"},
		{"age counts from the earlier source", "", func(r *run) { r.Events[r.index(28)].At, r.Events[r.index(28)].Source = 60100*ms, 1 }, "P3"},
		{"a replayed backlog", stallBoth, func(r *run) { r.deliver(10, 0, 27*time.Second); r.add(record.Unavailable, 33*time.Second) }, "P3"},
		{"a late source played too soon", "  - {do: lag, by: 10s, sources: {role: both}, at: 20s}\n", func(r *run) {
			r.add(record.Unavailable, 26*time.Second)
			r.deliver(17, 0, 46*time.Second)
			r.add(record.Unavailable, 52*time.Second)
		}, "P3"},
		{"a source that is late for good", "  - {do: lag, by: 10s, sources: {role: both}, at: 20s}\n", func(r *run) {
			r.add(record.Unavailable, 26*time.Second)
			r.deliver(20, 0, 52*time.Second)
		}, ""},

		{"an outage that is signalled", killBoth, func(r *run) { r.add(record.Unavailable, 26*time.Second) }, ""},
		{"an outage in silence", killBoth, func(r *run) { r.add(record.Disconnected, 26*time.Second) }, "P4"},
		{"a lost source passed off as the end", killBoth, func(r *run) { r.add(record.Ended, 21*time.Second) }, "P4"},
		{"a true end", "  - {do: exit, sources: {role: both}, at: 20s}\n", func(r *run) { r.add(record.Ended, 21*time.Second) }, ""},
		{"an end that crosses the sources' return", "  - {do: exit, sources: {role: both}, at: 20s, for: 1s}\n", func(r *run) { r.add(record.Ended, 21200*ms) }, ""},
		{"an end long after their return", "  - {do: exit, sources: {role: both}, at: 20s, for: 1s}\n", func(r *run) { r.add(record.Ended, 25*time.Second) }, "P4"},
		{"unavailable while the standby works", killA, func(r *run) { r.add(record.Unavailable, 21*time.Second) }, "P4"},
		{"unavailable as sources return mid-group", "  - {do: kill, sources: {role: both}, at: 20s, for: 6500ms}\n", func(r *run) {
			r.add(record.Unavailable, 29800*ms)
		}, ""},
		{"unavailable once a healed path counts", "  - {do: pause, relays: [in-a, in-b], at: 20s, for: 6500ms}\n", func(r *run) {
			r.add(record.Unavailable, 30200*ms)
		}, "P4"},
		{"a signal when only another count is left", killA, func(r *run) {
			r.countApart(9)
			r.add(record.Unavailable, 21*time.Second)
			r.add(record.Restarted, 21100*ms)
		}, ""},
		{"a second, after subscribing anew", killA, func(r *run) {
			r.countApart(9)
			r.add(record.Restarted, 21*time.Second)
			r.add(record.Unavailable, 21100*ms)
		}, "P4"},
		{"a slowed viewer is left in silence", "  - {do: slow, viewers: all, rate: 10kbit, at: 20s}\n", func(r *run) { r.drop(10, 30) }, "P4"},
		{"a paused viewer hears nothing", "  - {do: pause, viewers: all, at: 20s}\n", func(r *run) { r.drop(10, 30) }, ""},
		{"playback never returns", killBoth, func(r *run) { r.add(record.Unavailable, 26*time.Second); r.drop(10, 30) }, "P4"},

		{"nothing over a slow path", slowPaths + "by: 500ms}\n", func(r *run) { r.drop(13, 14) }, "P2"},
		{"a path too slow for the budget", slowPaths + "by: 2s}\n", func(r *run) { r.drop(13, 14) }, ""},
		{"nothing over a narrow path", slowPaths + "rate: 40kbit}\n", func(r *run) { r.drop(13, 14) }, "P2"},
		{"a path too narrow for the channel", slowPaths + "rate: 15kbit}\n", func(r *run) { r.drop(13, 14) }, ""},
		{"unavailable over a slow path", slowPaths + "by: 500ms}\n", func(r *run) { r.add(record.Unavailable, 31*time.Second) }, "P4"},
		{"nothing from starved relays", "  - {do: starve, relays: [in-a, in-b], at: 20s}\n", func(r *run) { r.drop(13, 14) }, "P2"},
		{"nothing from relays that run a tenth of the time", "  - {do: starve, speed: 10%, relays: [in-a, in-b], at: 20s}\n", func(r *run) { r.drop(13, 14) }, "P2"},
		{"nothing over links with a tenth to spare", slowPaths + "rate: 22.1kbit}\n", func(r *run) { r.drop(13, 14) }, "P2"},
		{"half of the groups over links that are a twentieth short", slowPaths + "rate: 19kbit}\n", func(r *run) { r.drop(13, 14); r.drop(17, 18); r.drop(21, 22); r.drop(25, 26) }, "P2"},
		{"most of the groups over such links", slowPaths + "rate: 19kbit}\n", func(r *run) { r.drop(13, 14) }, ""},
		{"relays that hardly run", "  - {do: starve, speed: 5%, relays: [in-a, in-b], at: 20s}\n", func(r *run) { r.drop(13, 14) }, ""},
		{"a stale group from a starved relay", "  - {do: starve, relays: [edge], at: 1s}\n", staleStock, "P3"},
		{"a stale group from a draining relay", "  - {do: drain, relays: [edge], at: 4s}\n", staleStock, "P3"},
		{"nothing through a last resort that drains", onlyTransitDrains, func(r *run) {
			r.Viewer.Stock = true
			r.drop(12, 30)
			r.add(record.Unavailable, 30*time.Second)
		}, "P2"},
		{"a last resort that has drained", onlyTransitDrains, func(r *run) {
			r.Viewer.Stock = true
			r.drop(13, 30)
			r.add(record.Unavailable, 30*time.Second)
		}, ""},

		{"failback oscillates", "", func(r *run) {
			r.Events[r.index(10)].Source, r.Events[r.index(12)].Source = 1, 1
		}, "P5"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfect(t, c.faults)
			c.plant(r)
			report := r.verdict()
			if got := breached(report); got != c.want || report.Held != (c.want == "") {
				t.Errorf("breached %q, want %q\n%v", got, c.want, report)
			}
		})
	}
}

func TestPlantedRoutesAreCaught(t *testing.T) {
	route := func(source string, hops ...string) status.Route {
		return status.Route{Channel: "tv/0", Source: source, Hops: hops}
	}
	a, b := route("a", "edge", "in-a"), route("b", "edge", "in-b")
	for _, c := range []struct {
		name, faults string
		at           time.Duration
		routes       []status.Route
		want         string
		complete     bool
	}{
		{"both routes", "", 10 * time.Second, []status.Route{a, b}, "", true},
		{"one missing", "", 10 * time.Second, []status.Route{a}, "", false},
		{"a loop", "", 10 * time.Second, []status.Route{a, route("b", "edge", "in-a", "edge", "in-b")}, "P5", true},
		{"a route that just died", killA, 21 * time.Second, []status.Route{a, b}, "", true},
		{"a route that outlives its source", killA, 30 * time.Second, []status.Route{a, b}, "P5", true},
		{"a route that outlives its ingress", "  - {do: pause, relays: [in-a], at: 20s}\n", 30 * time.Second, []status.Route{a, b}, "P5", true},
	} {
		t.Run(c.name, func(t *testing.T) {
			p, sum := perfect(t, c.faults).plan, new(record.Record)
			complete := judge.NewRoutes(p, sum).Check(edge, c.at, c.at, c.routes)
			if got := breached(judge.Verdict(p, sum)); got != c.want || complete != c.complete {
				t.Errorf("breached %q, complete %v; want %q, %v", got, complete, c.want, c.complete)
			}
		})
	}
}

func TestHitIsLatenessBeyondThePhysicalMinimum(t *testing.T) {
	for _, c := range []struct {
		name, fault  string
		late         time.Duration // of group 10, beyond when b's copy can arrive
		class        string
		hit, refetch float64
		froze        int
	}{
		{"crash", "do: kill, sources: {}, at: 20300ms", 200 * ms, "crash", 200, 0, 0},
		{"the skew counts towards a freeze", "do: stall, sources: {}, at: 20300ms", 800 * ms, "silent", 800, 0, 1},
		{"half a group is fetched again", "do: kill, sources: {}, at: 21300ms", 250 * ms, "crash", 51.5, 198.5, 0},
		{"gray", "do: slow, sources: {}, at: 20300ms", 100 * ms, "gray", 100, 0, 0},
		{"standby", "do: kill, sources: {role: standby}, at: 20400ms", 120 * ms, "untouched", 120, 0, 0},
		{"own relay", "do: pause, relays: [edge], at: 20300ms, for: 20s", 600 * ms, "own relay silent", 600, 0, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfect(t, "  - {"+c.fault+"}\n")
			r.Events[r.index(10)].Relay = spare
			r.Events[r.index(10)].At = r.plan.Sources[1].Nominal(10, 59) + 40*ms + c.late
			report := r.verdict()
			if h := report.Hits[0]; h.Class != c.class || h.Max != c.hit || h.Refetch != c.refetch || report.Froze != c.froze {
				t.Errorf("want %s, a hit of %v after %v, and %d frozen:\n%+v\n%v", c.class, c.hit, c.refetch, c.froze, h, report)
			}
			if told := len(report.FirstFreeze.Story) > 0; told != (c.froze > 0) {
				t.Errorf("%d froze, and the first freeze is %+v", c.froze, report.FirstFreeze)
			}
		})
	}
}

func TestSwitchWithinTheClocksErrorOfAFaultIsNeeded(t *testing.T) {
	for clockError, want := range map[time.Duration]int{0: 1, 50 * ms: 0} {
		r := perfect(t, "  - {do: kill, sources: {}, at: 20030ms}\n")
		r.plan.ClockError, r.Events[r.index(9)].Source = clockError, 1
		if got := r.verdict().Needless; got != want {
			t.Errorf("%d needless switches with a clock error of %v, want %d", got, clockError, want)
		}
	}
}

func TestTrackMayFollowAnotherOnlyWhileThatOnesFaultLasts(t *testing.T) {
	const unrelated = "  - {do: reset, links: [[in-b, spare]], at: 21s}\n"
	for lasts, want := range map[string]int{"20s": 0, "2s": 1} {
		r := perfectIn(t, strings.Replace(base, "name: tv,", "name: tv, tracks: [video, audio],", 1)+
			"  - {do: stall, sources: {track: audio}, at: 20s, for: "+lasts+"}\n"+unrelated)
		for group := 15; group < 29; group++ {
			r.Events[r.index(group)].Source = 1
		}
		if got := r.verdict().Needless; got != want {
			t.Errorf("%d needless switches 12 s after the audio stalled for %s, want %d", got, lasts, want)
		}
	}
}

func TestAFullPortExcusesNoBreach(t *testing.T) {
	r := perfectIn(t, strings.Replace(base, "mesh:", "mesh:\n  egress: 10kbit", 1))
	r.drop(7, 7)
	if report := r.verdict(); breached(report) != "P2" || report.Missed != 1 || report.PortUse < 1.9 {
		t.Errorf("want the skip to count at twice the port's rate:\n%v", report)
	}
}

func TestSkipScoresTwoSeconds(t *testing.T) {
	r := perfect(t, killA)
	r.drop(11, 11)
	if report := r.verdict(); report.Hits[0].Max != 2000 || report.Skipped != 1 || report.TargetsMet {
		t.Errorf("want a hit of 2000 ms and a missed target:\n%v", report)
	}
}

func TestMedianCountsRelaysWhoseMetricStayedAtZero(t *testing.T) {
	sum := &record.Record{Relays: []*record.Relay{{Name: "a"}, {Name: "b", Metrics: map[string]float64{"skips": 511}}, {Name: "c"}}}
	if table := judge.Verdict(perfect(t, "").plan, sum).String(); !strings.Contains(strings.Join(strings.Fields(table), " "), "skips 0.0 511.0 b") {
		t.Errorf("want a median of 0, and 511 at b:\n%s", table)
	}
}

func TestLeaksAreCaught(t *testing.T) {
	p := perfect(t, "").plan
	p.Flat = true
	for want, spoil := range map[string]func(i int, u *record.Usage){
		"": func(i int, u *record.Usage) {
			u.Memory *= min(float64(i)/10, 1)
			u.Goroutines += float64(i % 7 / 6 * 500)
		},
		"heap":       func(i int, u *record.Usage) { u.Heap += float64(i) * 2e5 },
		"resident":   func(i int, u *record.Usage) { u.Memory += float64(i) * 1e6 },
		"goroutines": func(i int, u *record.Usage) { u.Goroutines += float64(i) * 4 },
	} {
		relay := &record.Relay{Name: "edge", Usage: slices.Repeat([]record.Usage{{Memory: 100e6, Heap: 30e6, Goroutines: 800}}, 60)}
		for i := range relay.Usage {
			spoil(i, &relay.Usage[i])
		}
		report := judge.Verdict(p, &record.Record{Relays: []*record.Relay{relay}})
		if report.Held != (want == "") || !strings.Contains(strings.Join(report.Failures, ""), want) {
			t.Errorf("want a leak of %q:\n%v", want, report)
		}
	}
}

func TestRunWithARecordMissingIsVoid(t *testing.T) {
	p := perfect(t, "").plan
	if void := judge.Verdict(p, &record.Record{Counts: record.Counts{Viewers: 1, Sources: 2}}).Void; len(void) > 0 {
		t.Errorf("a complete record is void: %v", void)
	}
	if len(judge.Verdict(p, new(record.Record)).Void) == 0 {
		t.Error("an empty record is not void")
	}
}
