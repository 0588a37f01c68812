package bbr

import "time"

// idleAfter is how long a sender may leave its turn unused before it counts as out of data.
const idleAfter = time.Millisecond

// usualFlights is how many an idle sender may keep room for.
const usualFlights = 64

// sampler measures the delivery rate over the time that each packet is in flight.
type sampler struct {
	inFlight int64
	last     int64    // the number of the last packet sent
	flights  []flight // oldest first, from the one that was last acknowledged or lost
	most     int      // that flights has held
	progress progress

	allowedAt    time.Duration // from when a packet could be sent, or 0
	limitedUntil int64         // flights are application-limited until more than this is delivered
}

// progress is how far delivery had come at some moment.
type progress struct {
	bytes   int64
	ackedAt time.Duration // when the last of them was acknowledged
	sentAt  time.Duration // and when it was sent
}

// flight is the packets that were sent at one moment.
type flight struct {
	first      int64
	sentAt     time.Duration
	before     progress
	appLimited bool
	quiet      bool // so little was in flight that it met no queue of this sender's
}

// held and allowed tell a sender that waits for the path from one that waits for data.
func (s *sampler) held() { s.allowedAt = 0 }

func (s *sampler) allowed(now time.Duration) {
	if s.allowedAt == 0 {
		s.allowedAt = now
	}
}

func (s *sampler) sent(now time.Duration, number int64, quiet bool) {
	if s.inFlight == 0 || len(s.flights) == 0 {
		if s.flights = s.flights[:0]; s.most > usualFlights {
			s.flights, s.most = nil, 0
		}
		s.progress.ackedAt, s.progress.sentAt = now, now
	}
	if s.allowedAt != 0 && now-s.allowedAt > idleAfter {
		s.limitedUntil = s.progress.bytes + s.inFlight
	}
	s.allowedAt, s.last = 0, number
	if n := len(s.flights); n == 0 || s.flights[n-1].sentAt != now {
		s.flights = append(s.flights, flight{number, now, s.progress, s.progress.bytes <= s.limitedUntil, quiet})
		s.most = max(s.most, n+1)
	}
}

// forgetBefore drops the flights before that of a packet which has been acknowledged or lost.
func (s *sampler) forgetBefore(number int64) {
	for len(s.flights) > 1 && s.flights[1].first <= number {
		s.flights = s.flights[1:]
	}
}

// acked returns the packet's flight and the rate, in bytes a second, since it was sent.
// There is no flight for a packet that a later one overtook.
func (s *sampler) acked(now time.Duration, number, size int64) (*flight, float64) {
	s.progress.bytes += size
	s.progress.ackedAt = now
	s.forgetBefore(number)
	if len(s.flights) == 0 || number < s.flights[0].first {
		return nil, 0
	}
	f := &s.flights[0]
	s.progress.sentAt = f.sentAt
	// Acknowledgements that come in a bunch cannot show more than the rate of sending.
	took := max(now-f.before.ackedAt, f.sentAt-f.before.sentAt, time.Microsecond)
	return f, float64(s.progress.bytes-f.before.bytes) / took.Seconds()
}
