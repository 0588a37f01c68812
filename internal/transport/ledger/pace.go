package ledger

import (
	"time"

	"golang.org/x/time/rate"
)

// A relay whose cores are busy refuses viewers, and small frames take much of a core for few bytes.
// So a stranger has an allowance of its own, which covers a handshake, a request and regular
// health checks. For more, all strangers share one. So do those that may watch, who also earn the room to answer what they are sent.
const (
	ownBurst, ownPerSecond = 8 << 10, 1 << 10
	sharedPerCore          = 128 << 10 // in a second
	// MaxStep is the most to ask for at once.
	MaxStep = 2 << 10
	// retry is the pause of a connection that waits.
	retry = 50 * time.Millisecond
)

const (
	// welcome is earned with the right to watch. It covers the requests for 256 tracks.
	welcome = 32 << 10
	// A write earns perWrite, and one byte for each answerEvery. That is several times what acknowledges it on a lossy line.
	perWrite, answerEvery = 256, 8
	// Little more than mostEarned can be saved up.
	mostEarned = 256 << 10
)

const (
	// requestWork is what a request takes of a stranger's allowance, beside its bytes.
	requestWork = 512
	// For pressedFor after a class has been swept, its connections with a load of over pacedFrom share requestsPerCore in a second.
	// Otherwise those that take the places of the closed would use up the cores.
	pressedFor, pacedFrom, requestsPerCore = 2 * time.Second, 256 << 10, 250
)

func perSecond(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), n) }

// pace follows a change of class. A source's connection is never paced again, whatever else comes on it.
func (a *Account) pace(from *pool, to Class) {
	switch pools := &a.ledger.pools; {
	case to == Peer, to == Link, to == Source:
		a.shared.Store(nil)
	case from == nil:
		a.shared.Store(a.ledger.strangers)
	case to == Viewer && (from == &pools[Stranger] || from == &pools[Peer]):
		a.shared.Store(a.ledger.viewers)
		a.Earn(welcome)
	}
}

// Paced reports whether what the connection sends is limited. It takes no lock.
func (a *Account) Paced() bool { return a != nil && a.shared.Load() != nil }

// Earn allows the connection n more bytes, for something of use that the relay has done for it.
func (a *Account) Earn(n int) {
	if a != nil && a.earned.Load() < mostEarned {
		a.earned.Add(int64(n))
	}
}

// Wrote is Earn for a write of media or messages. A reply that the transport makes by itself must earn nothing.
func (a *Account) Wrote(size int) { a.Earn(perWrite + size/answerEvery) }

// Take reports whether the relay should work on n more bytes from the connection just now.
func (a *Account) Take(n int) bool {
	if a == nil {
		return true
	}
	shared := a.shared.Load()
	if shared == nil {
		return true
	}
	if a.earned.Load() >= int64(n) {
		a.earned.Add(-int64(n))
		return true
	}
	return a.allowance.AllowN(time.Now(), n) || shared.AllowN(time.Now(), n)
}

// Await waits until Take succeeds, as it does once the connection has become a source's or closed.
func (a *Account) Await(n int) {
	for !a.Take(n) {
		time.Sleep(retry)
	}
}

// AwaitRequest waits until the relay should begin another of the connection's requests, where many may be in progress.
func (a *Account) AwaitRequest() { a.AwaitRequestUntil(nil) }

// AwaitRequestUntil is AwaitRequest for one that its client may give up.
func (a *Account) AwaitRequestUntil(cancelled <-chan struct{}) {
	for paid := false; ; {
		if paid = paid || a.Take(requestWork); paid && (!a.pressed() || a.ledger.requests.Allow()) {
			return
		}
		select {
		case <-cancelled:
			return
		case <-time.After(retry):
		}
	}
}

func (a *Account) pressed() (pressed bool) {
	a.change(func() {
		at := a.pool.pressedAt.Load()
		pressed = a.load > pacedFrom && !a.spared && at != nil && time.Since(*at) < pressedFor
	})
	return pressed
}
