package auth

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// ErrUnauthorized is wrapped by every error from Authorize. No such error
// quotes the token.
var ErrUnauthorized = errors.New("unauthorized")

var (
	errNoToken = fmt.Errorf("%w: a token is needed (?jwt=)", ErrUnauthorized)
	errPool    = fmt.Errorf("%w: this relay belongs to a pool, which takes no sources", ErrUnauthorized)
)

// Grant is what one connection may do. The zero Grant allows nothing.
//
// Paths on the wire are relative to Root; Channel turns one into the channel's
// full path, which is what the other methods take.
type Grant struct {
	// Root is the connection's URL path, cleaned.
	Root string
	// Expires is when the connection must be closed. Zero means never.
	Expires time.Time

	rights           // they count only at or under Root
	public bool      // some channel under Root was, when it was granted
	token  *verified // nil without one
	store  *Store
}

// Channel returns the full path for a path that the connection sent.
func (g Grant) Channel(relative string) string {
	return media.JoinPath(g.Root, media.CleanPath(relative))
}

// CanPublish reports whether the connection may be a source of a channel.
func (g Grant) CanPublish(channel string) bool {
	return g.holds(channel) && g.publish.match(channel) && g.NoSources() == nil
}

// CanWatch reports whether the connection may see and subscribe to a channel. What is public follows every Reload.
func (g Grant) CanWatch(channel string) bool {
	return g.holds(channel) && (g.watch.match(channel) || g.store != nil && g.store.current.Load().open.match(channel))
}

// NoSources returns an error if the relay takes none, whatever the token allows.
func (g Grant) NoSources() error {
	if g.store != nil && g.store.current.Load().noSources {
		return errPool
	}
	return nil
}

// Covers reports whether the grant's token allows all that another's does.
func (g Grant) Covers(other Grant) bool { return g.contain(other.rights) }

// CanOperate reports whether the connection may take and preview a channel's sources.
func (g Grant) CanOperate(channel string) bool { return g.holds(channel) && g.operate.match(channel) }

func (g Grant) holds(channel string) bool {
	_, ok := media.CutPath(channel, g.Root)
	return ok
}

// Identity returns the token's id, by which it can be revoked, and its subject,
// as arguments for a logger. It returns none without a token.
func (g Grant) Identity() []any {
	switch {
	case g.token == nil:
		return nil
	case g.token.claims.Subject == "":
		return []any{"token", g.token.id}
	default:
		return []any{"token", g.token.id, "subject", g.token.claims.Subject}
	}
}

// Holder is Identity in a few words, of at most 256 bytes.
func (g Grant) Holder() string {
	switch {
	case g.token == nil:
		return "an operator"
	case g.token.claims.Subject == "":
		return fmt.Sprintf("token %.40s", g.token.id)
	}
	holder := fmt.Sprintf("%.64s (token %.40s)", g.token.claims.Subject, g.token.id)
	return strings.ToValidUTF8(holder[:min(len(holder), 256)], "")
}

// Seats returns the token's id, and how many subscriptions its holders may have at this relay. 0 means any number.
func (g Grant) Seats() (id string, most int) {
	if g.token == nil {
		return "", 0
	}
	return g.token.id, g.token.seats
}

// Revoked returns an error if a Reload has taken away the token or its key.
func (g Grant) Revoked() error {
	if g.token == nil {
		return nil
	}
	return cmp.Or(g.store.current.Load().honours(g.token), g.store.revokedElsewhere(g.token))
}

// Publishes reports whether there is any channel that the connection may publish.
func (g Grant) Publishes() bool { return len(g.publish) > 0 }

// Watches reports whether there is any channel that the connection may watch.
func (g Grant) Watches() bool { return len(g.watch) > 0 || g.public }

// Authorize decides what a connection to a URL path may do with a token, which
// may be empty. Public prefixes are added to what a valid token allows.
func (s *Store) Authorize(path, token string) (Grant, error) {
	return s.authorize(path, token, (*credentials).verify)
}

// AuthorizeRequest is Authorize for clients that show their token with every
// request, as HLS players do. It takes a Session too, and remembers good signatures until the next Reload.
func (s *Store) AuthorizeRequest(path, token string) (Grant, error) {
	return s.authorize(path, token, s.verifyOnce)
}

func (s *Store) authorize(path, token string, verify func(*credentials, string) (*verified, error)) (Grant, error) {
	if len(path) > media.MaxPath+1 {
		return Grant{}, fmt.Errorf("%w: the path is over %d bytes", ErrUnauthorized, media.MaxPath)
	}
	if HoldsToken(path) {
		// It would become part of channels' names, which are logged and shown.
		return Grant{}, fmt.Errorf("%w: the URL's path holds a token, which belongs after ?jwt=", ErrUnauthorized)
	}
	g := Grant{Root: media.CleanPath(path), store: s}
	if s.dev {
		all := subtrees("", []string{""})
		g.publish, g.watch, g.operate = all, all, all
		return g, nil
	}
	c := s.current.Load()
	g.public = len(c.open.reaching(g.Root)) > 0
	if token == "" {
		if !g.Watches() {
			return Grant{}, errNoToken
		}
		return g, nil
	}
	var err error
	if g.token, err = verify(c, token); err == nil {
		err = s.revokedElsewhere(g.token)
	}
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	g.publish, g.operate = g.token.publish.reaching(g.Root), g.token.operate
	g.watch = g.token.watch.reaching(g.Root)
	if expiry := g.token.claims.ExpiresAt; expiry != nil {
		g.Expires = expiry.Time
	}
	if c.noSources && g.Publishes() {
		if g.publish = nil; !g.Watches() {
			return Grant{}, errPool
		}
	}
	if !g.Publishes() && !g.Watches() {
		return Grant{}, fmt.Errorf("%w: the token allows nothing under %q", ErrUnauthorized, "/"+g.Root)
	}
	return g, nil
}
