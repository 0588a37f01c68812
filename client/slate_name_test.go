package client_test

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
)

func TestASlateForAChannelWhoseNameIsTooLongForOneIsRefusedAtOnce(t *testing.T) {
	for length, refused := range map[int]bool{504: false, 505: true} {
		inWorld(t, 1, func(w *world) {
			p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: strings.Repeat("n", length), Slate: true})
			if err == nil {
				p.Abort()
			}
			if (err != nil) != refused {
				t.Errorf("a name of %d bytes gives %v", length, err)
			}
		})
	}
}
