package session_test

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
)

// gated passes nothing on while it is locked.
type gated struct {
	sync.Mutex
	to io.Writer
}

func (g *gated) Write(b []byte) (int, error) {
	g.Lock()
	defer g.Unlock()
	return g.to.Write(b)
}

func TestASourceThatIsPausedLeavesAPingUnanswered(t *testing.T) {
	r := newRig(t, nil)
	proxy, relay := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Dial("tcp", r.addr))
	defer proxy.Close()
	defer relay.Close()
	up := &gated{to: relay}
	go func() {
		if c, err := proxy.Accept(); err == nil {
			defer c.Close()
			go func() { _, _ = io.Copy(up, c) }()
			_, _ = io.Copy(c, relay)
		}
	}()
	r.addr = proxy.Addr().String()
	r.publish("ws", lite.V05)
	source := receive(t, r.pullers).(port.Pinger)
	until := func(what string, is func(unanswered time.Duration) bool) {
		for limit := time.Now().Add(20 * time.Second); !is(source.Ping()); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatal("the source never", what)
			}
		}
	}
	up.Lock()
	until("fell silent", func(d time.Duration) bool { return d > 500*time.Millisecond })
	up.Unlock()
	until("answered", func(d time.Duration) bool { return d == 0 })
}
