package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
)

func TestOnlyARefusalForWantOfATokenAdvisesOne(t *testing.T) {
	for reason, want := range map[string]bool{"unauthorized: no token": true, "unauthorized: channel news: track video is in h265": false} {
		if err := advise(client.Mesh{}, fmt.Errorf("%w: %s", client.ErrRefused, reason)); strings.Contains(err.Error(), "--token") != want {
			t.Errorf("%s: got %v", reason, err)
		}
	}
}
