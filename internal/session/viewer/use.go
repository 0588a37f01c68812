package viewer

import (
	"sync/atomic"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/send"
	"github.com/hitless/hitless/internal/transport"
)

// use is what entitles a session to its file and its memory when the relay is short of them.
// Admission and tokens bound each of those grounds, so they leave out state tracks, which neither counts.
type use struct {
	tracks atomic.Int32 // subscriptions to other tracks than state
	asks   atomic.Bool  // it has a subscription of any kind, so it is not parked
	// stranded says that it lost its latest seat because the channel became unavailable.
	stranded atomic.Bool
}

// Use reports whether the session is watching, is parked, or is waiting for the channel that it watched to return.
// It also returns how many of its requests are being served. It takes no lock.
func (v *Viewer) Use() (watching, parked bool, requests int) {
	u := &v.use
	return v.peer.Admitted() && u.tracks.Load() > 0 || u.stranded.Load(), v.Spare && !u.asks.Load(), int(v.requests.Load())
}

// noteStart and noteEnd follow a change of v.subs, with v.mu held.
func (v *Viewer) noteStart(sub *send.Subscription) {
	if !sub.IsState() {
		v.use.tracks.Add(1)
	}
	if !v.use.asks.Swap(true) && v.Spare {
		transport.AccountOf(v.Session).IdleAgain()
	}
}

func (v *Viewer) noteEnd(sub *send.Subscription, code lite.Code) {
	if v.use.asks.Store(len(v.subs) > 0); sub.IsState() {
		return
	}
	if sub.WasSeated() {
		v.use.stranded.Store(code == lite.CodeUnavailable && !sub.Flows())
	}
	if v.use.tracks.Add(-1) == 0 && sub.WasSeated() {
		transport.AccountOf(v.Session).IdleAgain()
	} else {
		transport.AccountOf(v.Session).Idle()
	}
}
