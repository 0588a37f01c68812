package transport

import (
	"context"
	"crypto/tls"
	"sync/atomic"
)

// Ticket keeps a client's latest session ticket, for whichever relay it dials next. crypto/tls
// offers it only to a relay that the first one's certificate names too.
type Ticket struct {
	latest atomic.Pointer[tls.ClientSessionState]
}

// Get implements tls.ClientSessionCache.
func (t *Ticket) Get(string) (*tls.ClientSessionState, bool) {
	session := t.latest.Load()
	return session, session != nil
}

// Put implements tls.ClientSessionCache.
func (t *Ticket) Put(_ string, session *tls.ClientSessionState) { t.latest.Store(session) }

type ticketKey struct{}

// WithTicket returns a context for a dial that uses t, unless t is nil or the Dialer has a cache of its own.
func WithTicket(ctx context.Context, t *Ticket) context.Context {
	return context.WithValue(ctx, ticketKey{}, t)
}

func useTicket(ctx context.Context, conf *tls.Config) {
	if t, _ := ctx.Value(ticketKey{}).(*Ticket); t != nil && conf.ClientSessionCache == nil {
		conf.ClientSessionCache = t
	}
}
