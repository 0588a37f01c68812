package admin

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/core/status"
)

// A relay's death can switch thousands of tracks at once. The first few get a
// line each, and the rest one line a second between them.
const (
	lineBurst     = 20
	linesASecond  = 2
	stormInterval = time.Second
)

// causes are exported at 0 from the start, so that the first switch is an increase.
var causes = []string{
	"source_lost", "source_ended", "path_broken", "silent", "late", "incomplete", "misaligned", "failback", "reroute", "take", "blank",
}

// Switches logs, counts and remembers a relay's switches.
type Switches struct {
	log     *slog.Logger
	history *History
	byCause *prometheus.CounterVec
	hit     prometheus.Histogram

	mu    sync.Mutex
	lines *rate.Limiter
	storm *storm // the switches that wait for a summary, if any
}

type storm struct {
	switches int
	causes   map[string]int
	channels map[string]int // viewers of each
	worst    status.Switch
}

// NewSwitches returns a Switches that has seen none.
func NewSwitches(log *slog.Logger, history *History) *Switches {
	s := &Switches{
		log:     log,
		history: history,
		lines:   rate.NewLimiter(linesASecond, lineBurst),
		byCause: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "hitless_switches_total", Help: "Changes of the route that supplies a track.",
		}, []string{"cause"}),
		hit: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "hitless_switch_hit_seconds", Help: "How much later than usual the first group after a switch was whole.",
			Buckets: []float64{.01, .025, .05, .1, .15, .25, .4, .6, .9, 1.5, 3},
		}),
	}
	for _, cause := range causes {
		s.byCause.WithLabelValues(cause)
	}
	return s
}

// Record takes note of one switch.
func (s *Switches) Record(sw status.Switch) {
	s.byCause.WithLabelValues(sw.Cause).Inc()
	s.hit.Observe(sw.Hit.Seconds())
	s.history.add(describeSwitch(sw))
	if s.gather(sw) {
		return
	}
	s.log.Info("switch", "channel", sw.Channel, "track", sw.Track, "cause", sw.Cause,
		"from", sw.From.Source, "from_hops", strings.Join(sw.From.Hops, ","),
		"to", sw.To.Source, "to_hops", strings.Join(sw.To.Hops, ","),
		"group", sw.Group, "hit_ms", sw.Hit.Milliseconds(), "viewers", sw.Viewers)
}

// gather adds the switch to a storm, and reports false if there is none.
func (s *Switches) gather(sw status.Switch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.storm == nil {
		if s.lines.Allow() {
			return false
		}
		s.storm = &storm{causes: map[string]int{}, channels: map[string]int{}, worst: sw}
		time.AfterFunc(stormInterval, s.Flush)
	}
	s.storm.switches++
	s.storm.causes[sw.Cause]++
	s.storm.channels[sw.Channel] = max(s.storm.channels[sw.Channel], sw.Viewers)
	if sw.Hit > s.storm.worst.Hit {
		s.storm.worst = sw
	}
	return true
}

// Flush logs the summary of a storm at once.
func (s *Switches) Flush() {
	s.mu.Lock()
	st := s.storm
	s.storm = nil
	s.mu.Unlock()
	if st == nil {
		return
	}
	var byCause []any
	for _, cause := range slices.Sorted(maps.Keys(st.causes)) {
		byCause = append(byCause, cause, st.causes[cause])
	}
	viewers := 0
	for _, n := range st.channels {
		viewers += n
	}
	s.log.Warn("switch storm", "switches", st.switches, "channels", len(st.channels), "viewers", viewers,
		slog.Group("cause", byCause...), "worst_hit_ms", st.worst.Hit.Milliseconds(), "worst_channel", st.worst.Channel)
}
