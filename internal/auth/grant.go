package auth

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/media"
)

// ErrUnauthorized is wrapped by every error from Authorize. No such error
// quotes the token.
var ErrUnauthorized = errors.New("unauthorized")

// Grant is what one connection may do. The zero Grant allows nothing.
//
// Paths on the wire are relative to Root; Channel turns one into the channel's
// full path, which is what the other methods take.
type Grant struct {
	// Root is the connection's URL path, cleaned.
	Root string
	// Expires is when the connection must be closed. Zero means never.
	Expires time.Time

	publish, watch []string // full prefixes, all at or under Root
}

// Channel returns the full path for a path that the connection sent.
func (g Grant) Channel(relative string) string {
	return media.JoinPath(g.Root, media.CleanPath(relative))
}

// CanPublish reports whether the connection may be a source of a channel.
func (g Grant) CanPublish(channel string) bool { return underAny(channel, g.publish) }

// CanWatch reports whether the connection may see and subscribe to a channel.
func (g Grant) CanWatch(channel string) bool { return underAny(channel, g.watch) }

// Publishes reports whether there is any channel that the connection may publish.
func (g Grant) Publishes() bool { return len(g.publish) > 0 }

// Watches reports whether there is any channel that the connection may watch.
func (g Grant) Watches() bool { return len(g.watch) > 0 }

// Authorize decides what a connection to a URL path may do with a token, which
// may be empty. Public prefixes are added to what a valid token allows.
func (s *Store) Authorize(path, token string) (Grant, error) {
	return s.authorize(path, token, (*credentials).verify)
}

// AuthorizeRequest is Authorize for clients that show their token with every
// request, as HLS players do. It remembers good signatures until the next Reload.
func (s *Store) AuthorizeRequest(path, token string) (Grant, error) {
	return s.authorize(path, token, (*credentials).verifyOnce)
}

func (s *Store) authorize(path, token string, verify func(*credentials, string) (*Claims, error)) (Grant, error) {
	if len(path) > media.MaxPath+1 {
		return Grant{}, fmt.Errorf("%w: the path is over %d bytes", ErrUnauthorized, media.MaxPath)
	}
	g := Grant{Root: media.CleanPath(path)}
	if s.dev {
		g.publish, g.watch = []string{g.Root}, []string{g.Root}
		return g, nil
	}
	c := s.current.Load()
	g.watch = narrow(c.open, g.Root)
	if token == "" {
		if !g.Watches() {
			return Grant{}, fmt.Errorf("%w: a token is needed (?jwt=)", ErrUnauthorized)
		}
		return g, nil
	}
	claims, err := verify(c, token)
	if err != nil {
		return Grant{}, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	g.publish = narrow(cleanAll(claims.Root, claims.Publish), g.Root)
	g.watch = append(g.watch, narrow(cleanAll(claims.Root, claims.Watch), g.Root)...)
	if claims.ExpiresAt != nil {
		g.Expires = claims.ExpiresAt.Time
	}
	if !g.Publishes() && !g.Watches() {
		return Grant{}, fmt.Errorf("%w: the token allows nothing under %q", ErrUnauthorized, "/"+g.Root)
	}
	return g, nil
}

func cleanAll(root string, paths []string) []string {
	full := make([]string, len(paths))
	for i, p := range paths {
		full[i] = media.JoinPath(media.CleanPath(root), media.CleanPath(p))
	}
	return full
}

func under(path, prefix string) bool {
	_, ok := media.CutPath(path, prefix)
	return ok
}

func underAny(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return under(path, prefix) })
}

// narrow returns the part of prefixes that lies under root.
func narrow(prefixes []string, root string) []string {
	var kept []string
	for _, prefix := range prefixes {
		switch {
		case under(root, prefix):
			return []string{root}
		case under(prefix, root):
			kept = append(kept, prefix)
		}
	}
	return kept
}
