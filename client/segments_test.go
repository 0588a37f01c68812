package client_test

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// expectAFreshGroup publishes pictures that come when arrival says, and wants the fourth group whole within the default budget.
func expectAFreshGroup(t *testing.T, arrival func(due time.Duration) time.Duration) {
	inWorld(t, 1, func(w *world) {
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv"})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		in, out := io.Pipe()
		defer in.Close()
		go w.writePictures(out, 0, arrival)
		go func() {
			if reader, err := fmp4.NewReader(in); err == nil {
				_ = grouping.Publish(w.ctx, reader, grouping.Config{Publisher: p, Group: groupLength, Log: slog.New(slog.DiscardHandler)})
			}
		}()
		r := w.relays[0]
		var births []time.Time
		w.until(9 * time.Second)
		if r.with(func() { births = slices.SortedFunc(slices.Values(r.lives[0].births), time.Time.Compare) }); len(births) != 4 {
			t.Fatalf("%d groups were dated", len(births))
		}
		if w.until(births[3].Sub(w.start) + media.DefaultBudget - 100*time.Millisecond); !r.hasWhole(103) {
			t.Errorf("the group was not whole within the budget: %s", strings.TrimSpace(r.received()))
		}
		w.until(23 * time.Second) // the input has ended
	})
}

// ffmpeg reads HLS a segment at a time, and writes each picture once it has the next.
func TestAFeedOfSegmentsMeetsTheDefaultBudget(t *testing.T) {
	knownbug.Always(t, "not whole within the budget")
	expectAFreshGroup(t, func(due time.Duration) time.Duration {
		return (due + pictureLength).Truncate(groupLength) + groupLength
	})
}

// As with ffmpeg's -re.
func TestAPacedFeedOfSegmentsMeetsTheDefaultBudget(t *testing.T) {
	expectAFreshGroup(t, func(due time.Duration) time.Duration { return due + pictureLength + groupLength })
}
