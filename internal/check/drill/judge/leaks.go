package judge

import (
	"fmt"
	"slices"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// leastReadings is how many of a relay's readings make medians of their quarters mean something.
const leastReadings = 20

// gauges are what must stay flat, each with the growth that is taken for noise:
// a share, or an amount if that is more. The process's size follows the heap's peaks.
var gauges = []struct {
	name          string
	read          func(record.Usage) float64
	share, amount float64
}{
	{"heap after collection, MB", func(u record.Usage) float64 { return u.Heap / 1e6 }, 0.1, 2},
	{"resident memory, MB", func(u record.Usage) float64 { return u.Memory / 1e6 }, 0.2, 10},
	{"goroutines", func(u record.Usage) float64 { return u.Goroutines }, 0.1, 20},
}

// judgeLeaks fails the drill if a relay held more in the last quarter than in the
// second. The first is left for caches to fill.
func (r *Report) judgeLeaks() {
	for _, relay := range r.Relays {
		n := len(relay.Usage)
		if n < leastReadings {
			r.Failures = append(r.Failures, fmt.Sprintf("relay %s was read only %d times, too few to show that it stayed flat", relay.Name, n))
			continue
		}
		for _, g := range gauges {
			before, after := median(relay.Usage[n/4:n/2], g.read), median(relay.Usage[n-n/4:], g.read)
			if after-before > max(g.share*before, g.amount) {
				r.Failures = append(r.Failures, fmt.Sprintf("relay %s did not stay flat: %s rose from %.0f to %.0f", relay.Name, g.name, before, after))
			}
		}
	}
}

// median returns 0 if there are no readings.
func median(usage []record.Usage, read func(record.Usage) float64) float64 {
	values := make([]float64, max(len(usage), 1))
	for i, u := range usage {
		values[i] = read(u)
	}
	slices.Sort(values)
	return values[len(values)/2]
}
