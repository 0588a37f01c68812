package media

import "time"

// Stride is how far a track's numbers usually rise from one group to the next. It is 0 for 1.
type Stride uint64

// MaxStride is more than an hour in nanoseconds, and safe to multiply and to add to a number.
const MaxStride Stride = 1 << 42

// LeastFrame is less than any frame lasts. Numbers that rise faster, as milliseconds do, are no count of groups.
const LeastFrame = 2 * time.Millisecond

// Step returns the stride as a difference of numbers.
func (s Stride) Step() Seq { return Seq(max(s, 1)) }

// Next returns the likely number of the group after seq.
func (s Stride) Next(seq Seq) Seq { return seq + s.Step() }

// Groups returns how many groups on from one number a higher one is.
func (s Stride) Groups(from, to Seq) uint64 { return uint64((to - from + (s.Step()-1)/2) / s.Step()) }

// Follows reports whether no group is missing between two numbers.
func (s Stride) Follows(last, seq Seq) bool { return seq > last && s.Groups(last, seq) <= 1 }

// Span returns the time from the start of one group to the start of another, within a limit that is safe to add to a time.
func (s Stride) Span(from, to Seq, period time.Duration) time.Duration {
	const limit = float64(1000 * time.Hour)
	d := float64(int64(to-from)) * float64(period) / float64(s.Step())
	return time.Duration(max(min(d, limit), -limit))
}
