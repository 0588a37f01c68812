package room

import (
	"math"
	"time"
)

// A browser or a stock client does not say in its hello whether it is new, so its handshake is hurried as a mover's is.
// What became of those before it tells which it is likely to be.

// unwanted is how many more sessions have lately been refused than have moved in.
type unwanted struct {
	excess float64
	at     time.Time
}

func (u *unwanted) read(now time.Time) float64 {
	const memory = time.Second
	return u.excess * math.Exp(-now.Sub(u.at).Seconds()/memory.Seconds())
}

// InVain takes a session whose handshake has ended in a refusal.
func (r *Room) InVain(now time.Time) { r.unwanted = unwanted{r.unwanted.read(now) + 1, now} }

// MovedIn takes a mover's session that has been admitted.
func (r *Room) MovedIn(now time.Time) { r.unwanted = unwanted{max(r.unwanted.read(now)-1, 0), now} }

// RefusesACrowd reports whether most handshakes are in vain, and are enough to take time from those who are watching.
func (r *Room) RefusesACrowd(now time.Time) bool {
	const perCore = 25 // about half of what a core lets through at the longest HandshakeRest
	return r.unwanted.read(now) > perCore*r.cores.count
}
