package machine

import (
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// maxSwing is how far the live heap swings with the groups: a cache of two groups
	// holds three just before it drops one. A larger fall is a real one.
	maxSwing = 1.5
	// peakLife is how long a peak takes to count for nothing.
	peakLife = 10 * time.Minute
)

// SteadyHeap makes the collector's goal follow the live heap's recent peak, for the
// rest of the process's life. It respects GOGC.
//
// The live heap rises and falls with the groups, so the goal would depend on where in
// a group each collection fell. The runtime would return memory after one collection
// and fault it in before the next, which stalls the frames that are being forwarded.
var SteadyHeap = sync.OnceFunc(func() {
	setting := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(setting)
	if percent := int64(setting[0].Value.Uint64()); percent > 0 {
		goal.peak.percent = float64(percent)
		goal.follow()
	}
})

// peak is the live heap's recent peak, in bytes.
type peak struct {
	percent float64 // GOGC
	size    float64
	at      time.Time
}

// observe returns the GOGC that gives a heap of this size the goal of its peak.
func (p *peak) observe(live float64, now time.Time) int {
	faded := p.size * (1 - now.Sub(p.at).Seconds()/peakLife.Seconds())
	p.size, p.at = min(max(faded, live), maxSwing*live), now
	return int((100+p.percent)*(p.size/live)) - 100
}
