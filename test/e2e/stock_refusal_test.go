package e2e

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// To a stock player a failed handshake is a bare disconnect, which P4 does not take for a signal.
func TestARelayThatIsOutOfFilesTellsEveryStockViewerSo(t *testing.T) {
	knownbug.Sometimes(t, "had only a failed handshake") // on a busy machine they may come too slowly to be a rush
	const crowd, files = 400, 128
	o := operateAlone(t, "public: [free]", "a,b")
	o.check(unix.Prlimit(o.Relay("a").Pid(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	dialer := &transport.Dialer{TLS: o.reach("").TLS}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var untold atomic.Int64
	var all sync.WaitGroup
	for range crowd {
		all.Go(func() {
			s, err := dialer.Dial(ctx, "tls://"+o.Relay("a").Addr)
			if err == nil {
				t.Cleanup(func() { s.Close(0, "") })
				_ = sendUni(s, lite.Setup{Role: lite.RoleSubscriber, Path: "/"}.Append(nil)) // a refusal may have ended it
			} else if errors.Is(err, transport.ErrBusy) {
				untold.Add(1)
			}
		})
	}
	if all.Wait(); untold.Load() > 0 {
		t.Errorf("%d of %d had only a failed handshake", untold.Load(), crowd)
	}
}
