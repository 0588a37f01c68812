package client

import (
	"io"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// tokens are a Publisher's, under its lock. A new one may be a slip, so the last that a relay took is not given up for it.
type tokens struct {
	latest, taken string
	lapsed        bool      // taken has been refused since latest was
	renewed       broadcast // latest has changed
}

// SetToken replaces the publisher's token with no break in what it sends. The old one may expire or be revoked once a relay has taken the new.
// A relay does that on an open connection only if it allows all that the old one did, and otherwise when the old one is refused.
func (p *Publisher) SetToken(token string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if token != p.tokens.latest {
		p.tokens.latest = token
		p.tokens.renewed.signal()
	}
}

// latestToken also returns a channel that is closed when that changes.
func (p *Publisher) latestToken() (string, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tokens.latest, p.tokens.renewed.wait()
}

func (p *Publisher) tokenToDial() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tokens.lapsed {
		return p.tokens.latest
	}
	return p.tokens.taken
}

func (p *Publisher) tokenTaken(token string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if token == p.tokens.latest {
		p.tokens.taken, p.tokens.lapsed = token, false
	}
}

// tokenRefused has the next dial try the other token, and reports whether this was the latest. The refusal of another says nothing of that.
func (p *Publisher) tokenRefused(token string) (latest bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tokens.lapsed = token != p.tokens.latest
	return !p.tokens.lapsed
}

// keepTokenFresh shows the relay each later token than the one that the uplink dialled with, until it takes that or the uplink ends.
func (u *uplink) keepTokenFresh() {
	taken, refused := u.token, ""
	for {
		token, changed := u.p.latestToken()
		var again <-chan time.Time
		if token != taken {
			switch err := u.renew(token); {
			case err == nil:
				taken = token
				u.p.tokenTaken(token)
			case codeOf(err) == lite.CodeUnauthorized && refused != token:
				refused = token // the relay may have yet to get its key
				u.p.cfg.directory.logger(u.relay).Warn("the relay refuses the new token, and keeps to the old one; still trying", "channel", u.p.cfg.Channel)
				fallthrough
			default:
				again = time.After(lite.RenewEvery)
			}
		}
		select {
		case <-u.ctx.Done():
			return
		case <-changed:
		case <-again:
		}
	}
}

func (u *uplink) renew(token string) error {
	stream, err := u.sess.request(u.ctx, lite.Renewal{Token: token}.Append(nil), true)
	if err != nil {
		return err
	}
	defer abandon(stream, lite.CodeCancel)
	_, err = io.Copy(io.Discard, stream)
	return err
}
