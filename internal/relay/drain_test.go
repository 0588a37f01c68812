package relay

import (
	"net/http"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// An HLS player keeps the relay for 5 s, and the source comes in that time.
func TestADrainWaitsForASourceThatCameDuringIt(t *testing.T) {
	t.Parallel()
	r := start(t, "a")
	player := http.Client{Timeout: 500 * time.Millisecond}
	if answer, err := player.Get("http://" + r.Addr().String() + "/hls/tv/index.m3u8"); err == nil {
		answer.Body.Close()
	}
	drained := make(chan struct{})
	go func() {
		r.Drain(t.Context())
		close(drained)
	}()
	time.Sleep(200 * time.Millisecond)
	p := must(client.NewPublisher(client.PublisherConfig{Mesh: client.Mesh{Relays: []string{"ws://" + r.Addr().String()}}, Channel: "tv"}))
	defer p.Abort()
	receive(t, p.Accepted())
	select {
	case <-drained:
		t.Fatal("the relay left while it had a source")
	case <-time.After(6 * time.Second):
	}
	p.Abort()
	receive(t, drained)
}
