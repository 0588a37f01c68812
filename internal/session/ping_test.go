package session_test

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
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

// gateUplink puts a gate on what the next client sends.
func (r *rig) gateUplink() *gated {
	proxy, relay := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Dial("tcp", r.addr))
	r.Cleanup(func() { _, _ = proxy.Close(), relay.Close() })
	up := &gated{to: relay}
	go func() {
		if c, err := proxy.Accept(); err == nil {
			defer c.Close()
			go func() { _, _ = io.Copy(up, c) }()
			_, _ = io.Copy(c, relay)
		}
	}()
	r.addr = proxy.Addr().String()
	return up
}

func TestASourceThatIsPausedLeavesAPingUnanswered(t *testing.T) {
	r := newRig(t, nil)
	up := r.gateUplink()
	r.publish("ws", lite.V05)
	source := receive(t, r.pullers).(contract.Pinger)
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

func TestAGroupThatARunningSourceSendsLongAfterTheRequestIsNew(t *testing.T) {
	for scheme, version := range map[string]lite.Version{"ws": lite.V04, "tls": lite.V05, "moqt": lite.V05, "https": lite.V04} {
		t.Run(scheme, func(t *testing.T) {
			r := newRig(t, nil)
			p := r.publish(scheme, version)
			source := receive(t, r.pullers)
			for range 20 { // a busy machine may hold up the answers, which rightly leaves the group unproven
				time.Sleep(time.Second)
				_ = p.begin().Close()
				if r.expect("end 7"); source.(contract.Awaiter).Awaited("video") {
					return
				}
				source.Pull("video")
				p.answer()
			}
			t.Error("no group was found to be new")
		})
	}
}

func TestAGroupThatAStalledUplinkHeldUpIsNotNew(t *testing.T) {
	r := newRig(t, nil)
	up := r.gateUplink()
	p := r.publish("ws", lite.V04)
	time.Sleep(600 * time.Millisecond)
	up.Lock()
	group := append(lite.GroupHeader{Subscription: p.id, Seq: 7}.Append(nil), lite.FrameBytes(media.AppendFrame(nil, 5, []byte("hi")), p.version)...)
	must(must(p.OpenUni(r.Context())).Write(group))
	time.Sleep(time.Second)
	up.Unlock()
	if r.expect("begin 7"); receive(t, r.pullers).(contract.Awaiter).Awaited("video") {
		t.Error("it was found to be new")
	}
}
