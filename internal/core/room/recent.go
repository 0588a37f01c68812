package room

import "time"

// recentInterval is long enough to hold one burst of groups of the usual length.
const recentInterval = 2 * time.Second

// recent keeps the longest of some delay in this interval and in the two before.
// Its owner does the locking.
type recent struct {
	longest [3]time.Duration
	began   time.Time // of this interval
}

// note takes a delay in a burst that began at since. However long that lasts, it counts
// in one interval.
func (r *recent) note(d time.Duration, since, now time.Time) {
	r.rotate(now)
	i := 0
	if since.Before(r.began) {
		i = 1
	}
	r.longest[i] = max(r.longest[i], d)
}

// read returns the longest delay lately, and the longest that has lasted for two
// intervals, which a single hiccup does not raise.
func (r *recent) read(now time.Time) (longest, lasting time.Duration) {
	r.rotate(now)
	return max(r.longest[0], r.longest[1]), min(r.longest[1], max(r.longest[0], r.longest[2]))
}

func (r *recent) rotate(now time.Time) {
	if r.began.IsZero() {
		r.began = now
	}
	n := int64(now.Sub(r.began) / recentInterval)
	r.began = r.began.Add(time.Duration(max(n, 0)) * recentInterval)
	for range min(n, 3) {
		r.longest = [3]time.Duration{0, r.longest[0], r.longest[1]}
	}
}
