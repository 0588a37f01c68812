package transport_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// A lost packet is repeated after three such round trips, which would outlast the promise to resume.
func TestADialOnQUICDoesNotTakeARelaysPauseForTheRoundTrip(t *testing.T) {
	t.Parallel()
	const pause = 2900 * time.Millisecond // the hello is repeated after 1.4 s, and next after 3 s
	for _, scheme := range []string{"moql", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			l, _ := listen(t, transport.Config{Dev: true})
			wake := sync.OnceFunc(func() { time.Sleep(pause) })
			addr := filtered(t, l, func(bool) bool { wake(); return true })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			s, err := (&transport.Dialer{TLS: insecure}).DialFor(ctx, scheme+"://"+addr, transport.Move)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close(0, "")
			// The first measurement may follow the dial. The connection is idle, so too few come later to mend it.
			time.Sleep(100 * time.Millisecond)
			for began := time.Now(); s.RTT() > pause/4; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 2*time.Second {
					t.Fatalf("the round trip is taken to be %v", s.RTT())
				}
			}
		})
	}
}
