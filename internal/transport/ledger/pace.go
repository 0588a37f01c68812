package ledger

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// A relay whose cores are busy refuses viewers, and small frames take much of a core for few bytes.
// So a stranger has an allowance of its own, which covers a handshake, a request and regular
// health checks. For more, all strangers share one.
const (
	ownBurst, ownPerSecond = 8 << 10, 1 << 10
	sharedPerCore          = 128 << 10 // in a second
	// MaxStep is the most to ask for at once.
	MaxStep = 2 << 10
	// retry is the pause of a stranger that waits.
	retry = 50 * time.Millisecond
)

const (
	// requestWork is what a request takes of a stranger's allowance, beside its bytes.
	requestWork = 512
	// For pressedFor after a class has been swept, its connections with a load of over pacedFrom share requestsPerCore in a second.
	// Otherwise those that take the places of the closed would use up the cores.
	pressedFor, pacedFrom, requestsPerCore = 2 * time.Second, 256 << 10, 250
)

func perCore(n int) *rate.Limiter {
	perSecond := n * runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(perSecond), perSecond)
}

// Paced reports whether the connection is a stranger's. It takes no lock.
func (a *Account) Paced() bool { return a != nil && a.allowance.Load() != nil }

// Take reports whether the relay should work on n more bytes from the connection just now.
func (a *Account) Take(n int) bool {
	if a == nil {
		return true
	}
	own := a.allowance.Load()
	return own == nil || own.AllowN(time.Now(), n) || a.ledger.shared.AllowN(time.Now(), n)
}

// Await waits until Take succeeds, as it does once the connection has been allowed something or closed.
func (a *Account) Await(n int) {
	for !a.Take(n) {
		time.Sleep(retry)
	}
}

// AwaitRequest waits until the relay should begin another of the connection's requests, where many may be in progress.
func (a *Account) AwaitRequest() {
	for a.Await(requestWork); a.pressed() && !a.ledger.requests.Allow(); {
		time.Sleep(retry)
	}
}

func (a *Account) pressed() (pressed bool) {
	a.change(func() {
		at := a.pool.pressedAt.Load()
		pressed = a.load > pacedFrom && !a.spared && at != nil && time.Since(*at) < pressedFor
	})
	return pressed
}
