package grouping

import "time"

// pace follows how far a track's times are ahead of the clock at best. A backlog that is catching up stays behind that, so only a leap passes it.
type pace struct {
	zero  time.Time     // when its times were 0, by its promptest sample
	usual time.Duration // length of a sample
	even  int           // samples in a row that have had that

	looked  time.Time
	zeroWas time.Time // then
	steady  bool      // it gained little in the second before that, unlike a file or an opening burst
}

// take notes a sample that ends at some time.
func (p *pace) take(end, length time.Duration, now time.Time) {
	if zero := now.Add(-end); p.looked.IsZero() {
		*p = pace{zero: zero, zeroWas: zero, looked: now}
	} else if zero.Before(p.zero) {
		p.zero = zero
	}
	if p.even++; (length - p.usual).Abs() > p.usual/2 {
		p.even = 0
	}
	p.usual = length
	if since := now.Sub(p.looked); since >= time.Second {
		p.steady = p.zeroWas.Sub(p.zero) < leastLeap
		p.zero = p.zero.Add(since / 200) // for an encoder whose clock is slow, or that has slipped
		p.zeroWas, p.looked = p.zero, now
	}
}

// gain returns by how much a time that has come now is sooner than ever, or 0 if that shows nothing. An encoder
// that holds some pictures back holds them longer when they are few, so the rate must have been even.
// live says that another track of the feed has shown it to be no file or opening burst.
func (p *pace) gain(at time.Duration, now time.Time, live bool) time.Duration {
	const evenRun = 8
	if !p.steady && !live || p.even < evenRun {
		return 0
	}
	return p.zero.Sub(now.Add(-at))
}
