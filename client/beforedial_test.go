package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/client"
)

func TestADialThatIsGivenUpWhileItWaitsIsNeverMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, err := client.NewWatcher(client.WatcherConfig{Mesh: client.Mesh{
			Relays:     []string{"tls://127.0.0.1:1"},
			BeforeDial: func(ctx context.Context) { <-ctx.Done() },
			Dial: func(context.Context, string, string) (net.Conn, error) {
				t.Error("it dialled")
				return nil, errors.ErrUnsupported
			},
		}})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		w.Close()
		synctest.Wait()
	})
}
