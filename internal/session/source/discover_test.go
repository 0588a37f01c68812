package source_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/transport"
)

// stalled is a session whose peer allows its first stream only after a minute.
type stalled struct {
	transport.Session
	t      *testing.T
	opened bool
}

func (s *stalled) Context() context.Context { return s.t.Context() }

func (s *stalled) OpenBidi(ctx context.Context) (transport.Stream, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(time.Minute):
		s.opened = true
		return nil, errors.New("the test goes no further")
	}
}

func TestASourceThatStallsAsItConnectsIsStillAskedForItsChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := &stalled{t: t}
		source.New(source.Config{Session: conn, Version: lite.V04, Log: slog.New(slog.DiscardHandler)}).Discover()
		if !conn.opened {
			t.Error("the relay gave up asking, and left the session open")
		}
	})
}
