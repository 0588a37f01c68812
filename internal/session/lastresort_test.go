package session_test

import (
	"testing"

	"github.com/hitless/hitless/internal/format/lite"
)

func TestADrainingRelayLetsInOnlyANamedSourceThatAsksAgain(t *testing.T) {
	r := newRig(t, nil)
	r.server.Drain(t.Context())
	for _, target := range []string{"/news?source=main&cost=3", "/news", "/news", "/news?source=main&yield=1&leaving=1"} {
		r.dial("ws", target, lite.V05, lite.RoleBoth).expectClose(lite.CodeDraining)
	}
	r.publish("ws", lite.V05).begin()
}
