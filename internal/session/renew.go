package session

import (
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// This file ends a session when its token no longer holds, unless it has shown a later one.

// hold makes the session last as long as a grant's token does.
func (s *session) hold(grant auth.Grant) {
	s.standing.Store(&grant)
	s.closeIfRevoked() // by a reload since it was authorised
	if grant.Expires.IsZero() {
		s.after(0, nil)
		return
	}
	s.after(time.Until(grant.Expires), func() {
		s.server.unauthorized.Add(1)
		s.dismiss(lite.CodeUnauthorized, "the token has expired")
	})
}

// renew takes a later token from a source. The session keeps the rights that it began with, so the token must have them all.
func (s *session) renew(_ *viewer.Viewer, stream transport.Stream, m lite.Renewal) {
	s.renewing.Lock()
	defer s.renewing.Unlock()
	if s.source == nil || time.Since(s.renewed) < lite.RenewEvery/2 { // a signature is dear to check
		viewer.Refuse(stream, lite.CodeLimit)
		return
	}
	s.renewed = time.Now()
	grant, err := s.server.auth.Authorize(s.grant.Root, m.Token)
	if err != nil || !grant.Covers(s.grant) {
		viewer.Refuse(stream, lite.CodeUnauthorized)
		return
	}
	s.source.Log.Info("a source has renewed its token", "to", grant.Holder())
	s.hold(grant)
	s.sendOnly(stream, nil)
}

// closeIfRevoked dismisses a ready session whose token is no longer good, and ends what it may no longer watch.
func (s *session) closeIfRevoked() {
	grant := s.standing.Load()
	if grant == nil { // hold is about to check it
		return
	}
	err := grant.Revoked()
	if err == nil && s.publishes() {
		err = grant.NoSources()
	}
	if err == nil {
		s.viewer.ReviewRights()
		return
	}
	srv := s.server
	srv.unauthorized.Add(1)
	if s.publishes() || srv.complaints.Allow() {
		srv.log.With(grant.Identity()...).Warn("closing a session", "remote", s.conn.RemoteAddr().String(), "reason", err.Error())
	}
	go s.dismiss(lite.CodeUnauthorized, err.Error())
}

// Expiring returns the tokens of sources that are near their end.
func (srv *Server) Expiring() (tokens []auth.Expiry) {
	for _, s := range srv.list() {
		if grant := s.standing.Load(); grant != nil && s.publishes() {
			if e := grant.Expiry(); e.Near(time.Now()) {
				tokens = append(tokens, e)
			}
		}
	}
	return tokens
}
