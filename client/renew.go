package client

import (
	"io"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// SetToken replaces the publisher's token with no break in what it sends. The old one may then expire or be revoked.
// A relay takes the new one on an open connection only if it allows all that the old one did, and otherwise when that connection ends.
func (p *Publisher) SetToken(token string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if token != p.token {
		p.token = token
		p.renewed.signal()
	}
}

// currentToken also returns a channel that is closed when that changes.
func (p *Publisher) currentToken() (string, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.token, p.renewed.wait()
}

// keepTokenFresh shows the relay each later token than the one that the uplink dialled with, until it takes that or the uplink ends.
func (u *uplink) keepTokenFresh() {
	taken, refused := u.token, ""
	for {
		token, changed := u.p.currentToken()
		var again <-chan time.Time
		if token != taken {
			switch err := u.renew(token); {
			case err == nil:
				taken = token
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

// outdated reports whether the uplink dialled with a token that has since been replaced. Its rejection says nothing of the new one.
func (u *uplink) outdated() bool {
	token, _ := u.p.currentToken()
	return token != u.token
}
