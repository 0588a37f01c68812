package dating

import "time"

// BeginsAfter returns how much later than another k begins the same number, only because its groups have other pictures.
// It is 0 for one that begins sooner, and unless their shifts differ. Either may be nil.
func (k *Clock) BeginsAfter(other *Clock) time.Duration {
	if !k.OtherShift(other) {
		return 0
	}
	return max(other.numberedAhead(k), 0)
}

// NumbersApart reports whether two receivers of one feed give a picture different numbers. One of them is about to give way.
func (k *Clock) NumbersApart(other *Clock) bool {
	return k.OtherShift(other) && k.feedTime().SameFeed(other.feedTime(), k.Period) && k.numberedAhead(other).Abs() > k.Period*3/4
}
