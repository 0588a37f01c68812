package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func TestTracksAreDeclaredHoweverLateTheRelayAnswers(t *testing.T) {
	for freezeAt := time.Duration(0); freezeAt < 10*oneWay; freezeAt += oneWay / 2 {
		inWorld(t, 1, func(w *world) {
			r := w.relays[0]
			r.with(func() { r.stalled = true }) // it pulls nothing
			p, _ := w.publisher()
			if _, err := p.AddTrack(client.TrackConfig{Name: "timed", Period: 2 * time.Second}); err != nil {
				t.Fatal(err)
			}
			w.until(freezeAt)
			r.freeze(600 * time.Millisecond)
			w.until(5 * time.Second)
			w.expectReceived(0, "timed:declared")
		})
	}
}
