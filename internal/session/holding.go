package session

import (
	"fmt"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// This file counts what a session holds, against its own limits and in the relay's ledger.

// A stream that its client has cancelled no longer counts against the transport's limit, though its handler
// may still wait for the setup or for its turn. So handlers have limits of their own. The larger is above
// what the transport lets a client keep open.
const maxHandlers, maxBeforeSetup = 9000, 600

// What a handler holds: a stack, and for a request its message.
const uniHandlerCost, bidiHandlerCost = 4 << 10, 16 << 10

const (
	// fewRequests are those of a player, which the cost of its connection covers.
	fewRequests = 8
	// groupsPerChannel are those of a picture and its sound, each overlapping the next.
	groupsPerChannel = 4
)

// enter counts a stream's handler, which must leave in any case. It reports false if the session is being closed.
func (s *session) enter(cost int64) bool {
	limit := int32(maxHandlers)
	if !s.isReady() {
		limit = maxBeforeSetup
	}
	n := s.handlers.Add(1)
	if n > limit && s.conn.Context().Err() == nil {
		s.fail(fmt.Errorf("%w: over %d streams wait to be served", source.ErrLimit, limit))
	}
	return s.account.Add(cost) && n <= limit
}

func (s *session) leave(cost int64) {
	s.handlers.Add(-1)
	s.account.Add(-cost)
}

// Use implements ledger.Holder. Admission bounds viewers with seats and spares, and the table of sources bounds those with channels.
func (s *session) Use() (inUse bool, covered int64) {
	if !s.isReady() {
		return false, 0
	}
	inUse, parked, requests := s.viewer.Use()
	if !inUse {
		requests = min(requests, fewRequests)
	}
	channels := 0
	if s.source != nil {
		channels = s.source.Channels()
	}
	// Groups are covered before their handlers have run, since a flood is what keeps those waiting.
	groups := groupsPerChannel * channels
	// HTTP/3 keeps a request and three streams of its own.
	covered = int64((requests+1)*ledger.BidiCost + 3*ledger.UniCost + groups*(ledger.UniCost+uniHandlerCost))
	return inUse || parked || channels > 0, covered
}

// GiveWay implements ledger.Holder.
func (s *session) GiveWay() {
	const reason = "this relay is short of memory or files, and this connection held them without using them"
	if s.server.complaints.Allow() {
		s.server.log.Warn("closing a session", "remote", s.conn.RemoteAddr().String(), "reason", reason)
	}
	s.conn.Close(transport.Code(lite.CodeOverloaded), reason)
}
