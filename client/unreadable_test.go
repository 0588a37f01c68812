package client_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
)

// warnings counts the log's lines about browsers.
type warnings struct {
	slog.Handler
	count *atomic.Int64
}

func (warnings) Enabled(context.Context, slog.Level) bool { return true }

func (h warnings) Handle(_ context.Context, r slog.Record) error {
	if r.Level == slog.LevelWarn && strings.Contains(r.Message, "browser players cannot read") {
		h.count.Add(1)
	}
	return nil
}

func TestAPublisherWarnsOfGroupsThatBrowsersCannotRead(t *testing.T) {
	for _, c := range []struct {
		seq             uint64
		timestamp, want int64
	}{{1<<53 - 1, 0, 0}, {1 << 53, 0, 1}, {0, -80, 1}} {
		inWorld(t, 1, func(w *world) {
			mesh, log := w.mesh(), warnings{slog.DiscardHandler, new(atomic.Int64)}
			mesh.Logger = slog.New(log)
			_, track := w.publisherThrough(mesh)
			if err := errors.Join(track.Begin(c.seq), track.Write(c.timestamp, nil), track.Write(c.timestamp, nil), track.Finish()); err != nil {
				t.Error(err)
			}
			if got := log.count.Load(); got != c.want {
				t.Errorf("group %d at %d gave %d warnings", c.seq, c.timestamp, got)
			}
		})
	}
}
