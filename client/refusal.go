package client

import (
	"errors"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/policy/move"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// keyPatience is how long relays get to load a token's key. Until they do, it looks like another mesh's.
	keyPatience = 5 * time.Second
	// Refusals that are further apart than this have nothing to do with each other.
	keyRefusalGap = time.Minute
)

// keyRefusals is a run of refusals from relays that lack the token's key.
type keyRefusals struct{ first, last time.Time }

// causeOf is the function of that name, except that a refusal which waiting may mend does not count against the token.
func (w *Watcher) causeOf(err error) move.Cause {
	cause := causeOf(err)
	closed, ok := errors.AsType[*transport.SessionError](err)
	switch {
	case cause != move.Rejected || !ok:
	case strings.Contains(closed.Reason, "not valid yet"):
		return move.Lost
	case strings.Contains(closed.Reason, "unknown key"):
		run := &w.keyRefusals
		if w.now.Sub(run.last) > keyRefusalGap {
			run.first = w.now
		}
		if run.last = w.now; w.now.Sub(run.first) < keyPatience {
			return move.Lost
		}
	}
	return cause
}
