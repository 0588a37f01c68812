package client

import "testing"

func TestAPublisherRefusesANameWithASpaceAtItsEnd(t *testing.T) {
	for _, name := range []string{" ", "backup "} {
		if p, err := NewPublisher(PublisherConfig{Mesh: Mesh{Relays: []string{"ws://127.0.0.1:1"}}, Channel: "news", Source: name}); err == nil {
			p.Abort()
			t.Errorf("%q was accepted", name)
		}
	}
}
