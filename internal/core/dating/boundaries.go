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
	return k.OtherShift(other) && k.sameFeed(other) && k.numberedAhead(other).Abs() > k.Period*3/4
}

// OwnClock reports whether either of two sources says that their encoders share no clock. Either may be nil.
func (k *Clock) OwnClock(other *Clock) bool {
	return k != nil && other != nil && k.Source.Name != other.Source.Name && (k.feed.OwnClock || other.feed.OwnClock)
}

// sameFeed reports whether the times of two sources' latest groups can be compared.
func (k *Clock) sameFeed(other *Clock) bool {
	return !k.OwnClock(other) && k.feedTime().SameFeed(other.feedTime(), k.Period)
}

// mostApart is how far apart the numbers of two feeds can be while both are live. An encoder that restarts has other
// boundaries, and one with a clock of its own goes by a partner whose boundaries may have moved in that way too.
func (k *Clock) mostApart(other *Clock) time.Duration {
	if k.feed.OwnClock || other.feed.OwnClock {
		return k.Period * 7 / 4
	}
	return k.Period * 5 / 4
}
