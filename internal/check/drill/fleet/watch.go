package fleet

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const (
	// convergePoll is the least pause between readings of routes that are incomplete.
	convergePoll = 100 * time.Millisecond
	// usagePoints bounds a relay's readings of memory, however long the drill.
	usagePoints = 60
	cpuMetric   = "process_cpu_seconds_total"
)

var defaultMetrics = []string{
	"hitless_switches_total", "hitless_hedges_total", "hitless_groups_s", "hitless_source_subscriptions_total", "hitless_route_update",
	"hitless_engine",
}

// watch reads the relay's routes and metrics until the drill ends.
func (r *relay) watch(ctx context.Context, clock plan.Clock, j *judge.Routes) {
	p := r.fleet.Plan
	// Relays are read at different moments, and once more just before the end.
	offset := p.Sample * time.Duration(r.index) / time.Duration(len(p.Relays))
	last := p.Duration - min(p.Sample, time.Second)/2
	var converged, counted *life
	var earlier map[string]float64
	for next := offset; clock.Now() < last; {
		current := r.current()
		if current != converged && clock.Wait(ctx, 0) {
			if r.converge(ctx, clock, j, current) {
				converged = current
			}
		}
		if !clock.Wait(ctx, min(next, last, clock.Now()+convergePoll)) {
			return
		}
		if clock.Now() < min(next, last) {
			continue
		}
		next = clock.Now() + p.Sample
		_, _ = r.readRoutes(ctx, clock, j)
		asked := clock.Now()
		page, err := r.admin.Get(ctx, "/metrics")
		if r.noteReading(asked, clock.Now(), err); err != nil || r.current() != current {
			continue
		}
		if counted != current {
			counted, earlier = current, nil
		}
		now := parseMetrics(string(page))
		r.addMetrics(clock.Now(), earlier, now)
		earlier = now
	}
}

func (r *relay) readRoutes(ctx context.Context, clock plan.Clock, j *judge.Routes) (complete bool, err error) {
	asked := clock.Now()
	routes, err := r.admin.Routes(ctx, "")
	if r.noteReading(asked, clock.Now(), err); err != nil {
		return false, err
	}
	return j.Check(r.index, asked, clock.Now(), routes), nil
}

// noteReading measures how long readings have been failing, while the relay should have been running.
func (r *relay) noteReading(asked, now time.Duration, err error) {
	if err == nil || r.current().process.Exited() || slices.ContainsFunc(r.fleet.Plan.Faults, func(f *plan.Fault) bool {
		silences := f.Outside || slices.Contains([]scenario.Action{scenario.Kill, scenario.PowerOff, scenario.Pause, scenario.Starve}, f.Do)
		return silences && f.At <= now && asked <= f.Undo && slices.Contains(f.Relays, r.index)
	}) {
		r.failingSince = nil
		return
	}
	r.failingSince = cmp.Or(r.failingSince, &asked)
	r.summary.Unanswered = max(r.summary.Unanswered, now-*r.failingSince)
}

// converge reads the routes of a life that has not yet had them all. It reports
// whether the measurement is over: they are complete, or a new fault has spoilt it.
func (r *relay) converge(ctx context.Context, clock plan.Clock, j *judge.Routes, l *life) bool {
	began, asked := max(l.started.Sub(clock.Start()), 0), clock.Now()
	if slices.ContainsFunc(r.fleet.Plan.Faults, func(f *plan.Fault) bool { return began < f.At && f.At <= asked }) {
		return true
	}
	complete, err := r.readRoutes(ctx, clock, j)
	if err == nil {
		r.summary.Converged = max(r.summary.Converged, asked-began)
	}
	if !complete {
		// A large table must not keep the relay busy with the drill's questions.
		clock.Wait(ctx, clock.Now()+min(4*(clock.Now()-asked), time.Second))
	}
	return complete
}

var peerLabel = regexp.MustCompile(`,?peer="[^"]*",?`)

// parseMetrics reads a page of Prometheus text, summed over the relay's peers.
func parseMetrics(page string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(page) {
		space := strings.LastIndexByte(line, ' ')
		if v, err := strconv.ParseFloat(strings.TrimSpace(line[space+1:]), 64); err == nil && space > 0 && line[0] != '#' {
			values[strings.TrimSuffix(peerLabel.ReplaceAllString(line[:space], ""), "{}")] += v
		}
	}
	return values
}

// addMetrics sums counters over the relay's lives, and keeps the peak of gauges.
func (r *relay) addMetrics(at time.Duration, earlier, now map[string]float64) {
	p, s := r.fleet.Plan, &r.summary
	s.CPU += now[cpuMetric] - earlier[cpuMetric]
	for name, v := range now {
		if v == 0 || !slices.ContainsFunc(slices.Concat(defaultMetrics, p.Metrics), func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			continue
		}
		if strings.Contains(name, "_total") {
			s.Metrics[name] += max(v-earlier[name], 0)
		} else {
			s.Metrics[name] = max(s.Metrics[name], v)
		}
	}
	if len(s.Usage) == 0 || at-s.Usage[len(s.Usage)-1].At >= p.Duration/usagePoints {
		// The collector's next goal is what survived its last run, grown by GOGC.
		heap := now["go_memstats_next_gc_bytes"] * 100 / (100 + max(now["go_gc_gogc_percent"], 0))
		s.Usage = append(s.Usage, record.Usage{At: at, Memory: now["process_resident_memory_bytes"], Heap: heap, Goroutines: now["go_goroutines"]})
	}
}
