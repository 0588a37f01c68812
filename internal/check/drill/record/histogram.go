package record

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations in buckets that are about 2% wide, and never under
// 1 ms. It is ready when zero, and counts a negative duration as 0.
type Histogram struct {
	Count   int64           `json:"count"`
	Max     time.Duration   `json:"max"`
	Buckets map[int64]int64 `json:"buckets"` // by upper bound, in ms
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	ms := int64((max(d, 0) + time.Millisecond - 1) / time.Millisecond)
	// Widths of 1, 5, 50, ... keep the round figures of the targets exact.
	width := int64(1)
	for limit := int64(250); ms > limit; limit *= 10 {
		width = limit / 50
	}
	h.add((ms+width-1)/width*width, 1)
	h.Max = max(h.Max, d)
}

func (h *Histogram) add(bucket, n int64) {
	if h.Buckets == nil {
		h.Buckets = map[int64]int64{}
	}
	h.Buckets[bucket] += n
	h.Count += n
}

// Merge adds the counts of another histogram.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other.Buckets {
		h.add(bucket, n)
	}
	h.Max = max(h.Max, other.Max)
}

// Quantile returns a bound that at least the share q of the durations is within.
func (h Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Count)))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if left -= h.Buckets[bucket]; left <= 0 {
			return min(time.Duration(bucket)*time.Millisecond, h.Max)
		}
	}
	return 0
}
