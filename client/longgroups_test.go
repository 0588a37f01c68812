package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// hearGroupsOf has a relay send four groups of some length, the last of them late, and returns what a viewer is told from the first on.
func hearGroupsOf(t *testing.T, length, late time.Duration) (story []string) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		r.with(func() { r.stalled, r.open = true, nil })
		v := w.view(client.WatcherConfig{}, "audio", client.SubscribeOptions{Budget: 2 * length})
		for n := range 4 {
			delay := time.Duration(n/3) * late
			w.until(time.Second + time.Duration(n)*length + delay)
			g := &media.Group{Seq: 200 + media.Seq(n), Born: time.Now().Add(-length - delay), Frames: []media.Frame{media.AppendFrame(nil, 0, []byte("x"))}}
			r.with(func() { r.tell(func(s contract.Sink) { replay(s, g); s.Deliver(g) }) })
		}
		time.Sleep(time.Second)
		v.mu.Lock()
		defer v.mu.Unlock()
		story = slices.Clone(v.story)
	})
	return story
}

func TestPunctualGroupsOfNearlyTenSecondsBringNoSignal(t *testing.T) {
	if story := hearGroupsOf(t, 9600*time.Millisecond, 0); slices.Contains(story, "unavailable") {
		t.Errorf("the viewer got %v", story)
	}
}

func TestPunctualLongGroupsBringNoSignal(t *testing.T) {
	for _, length := range []time.Duration{7500 * time.Millisecond, 8400 * time.Millisecond} {
		t.Run(length.String(), func(t *testing.T) {
			if story := hearGroupsOf(t, length, 0); !slices.Equal(story, []string{"200@a:x", "201@a:x", "202@a:x", "203@a:x"}) {
				t.Errorf("the viewer got %v", story)
			}
		})
	}
}

func TestALongGroupThatAFailoverDelaysBringsNoSignal(t *testing.T) {
	knownbug.Always(t, `the viewer got \[.*202@a:x unavailable`)
	if story := hearGroupsOf(t, 8800*time.Millisecond, 700*time.Millisecond); slices.Contains(story, "unavailable") {
		t.Errorf("the viewer got %v", story)
	}
}
