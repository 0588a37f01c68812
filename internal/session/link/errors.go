package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A closeError is a reason to refuse or close a link that both ends get to know.
type closeError struct {
	wire.Goodbye
	remote bool   // the peer said it
	taken  string // the name that two relays have, if this end found that
}

func (e *closeError) Error() string {
	if e.remote {
		return fmt.Sprintf("the peer says: %q", e.Text)
	}
	return e.Text
}

func closeWith(reason wire.Reason, format string, args ...any) error {
	return &closeError{Goodbye: wire.Goodbye{Reason: reason, Text: fmt.Sprintf(format, args...)}}
}

var (
	errStopping  = closeWith(wire.Leaving, "the relay is stopping")
	errUnlisted  = closeWith(wire.Leaving, "neither relay lists the other")
	errDuplicate = closeWith(wire.Duplicate, "the relays have a link already")
	errSelf      = closeWith(wire.Duplicate, "the relay has dialled itself")
	errReplaced  = errors.New("a new link replaces this one")
	errOverflow  = errors.New("the peer is too far behind in reading")
)

func errNameTaken(name string) error {
	text := fmt.Sprintf("two live relays are named %q; rename one", name)
	return &closeError{Goodbye: wire.Goodbye{Reason: wire.NameTaken, Text: text}, taken: name}
}

// goodbye returns the message that tells a peer of err.
func goodbye(err error) wire.Goodbye {
	g := wire.Goodbye{Reason: wire.Failed, Text: err.Error()}
	if e, ok := errors.AsType[*closeError](err); ok {
		g.Reason = e.Reason
	}
	g.Text = g.Text[:min(len(g.Text), wire.MaxGoodbye)]
	return g
}

// severity is how much an operator should care that a link ended with err.
func severity(err error) slog.Level {
	switch goodbye(err).Reason {
	case wire.Duplicate:
		return slog.LevelDebug
	case wire.Leaving:
		return slog.LevelInfo
	case wire.NameTaken, wire.Mismatch:
		return slog.LevelError
	default:
		return slog.LevelWarn
	}
}

const (
	complaintInterval = time.Minute
	maxComplaints     = 1024
)

// complain logs why a link with who didn't come up. Peers redial for ever, so
// each sort of problem is logged once a minute for each.
func (m *Manager) complain(what, who string, err error) {
	key := fmt.Sprint(what, who, goodbye(err).Reason)
	m.mu.Lock()
	m.noteConflict(err)
	maps.DeleteFunc(m.complaints, func(_ string, at time.Time) bool { return time.Since(at) >= complaintInterval })
	_, skip := m.complaints[key]
	skip = skip || len(m.complaints) >= maxComplaints || m.ctx.Err() != nil
	if !skip {
		m.complaints[key] = time.Now()
	}
	m.mu.Unlock()
	if !skip {
		m.cfg.Log.Log(context.Background(), severity(err), what, "peer", who, "reason", err)
	}
}
