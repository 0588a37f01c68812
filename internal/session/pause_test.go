package session_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

func TestAPauseClosesOnlyTheQUICViewersThatCannotHaveWaitedItOut(t *testing.T) {
	r := newRig(t, nil)
	watch := func(scheme, channel string) (*peer, transport.Stream) {
		p := r.dial(scheme, "/", lite.V05, lite.RoleSubscriber)
		control := p.subscribe(0, channel, "video")
		r.expect("watch " + channel)
		return p, control
	}
	source := r.publish("moqt", lite.V05)
	overTCP, _ := watch("tls", "tcp")
	raw, control := watch("moqt", "raw")
	web, _ := watch("https", "web")
	library, _ := watch("moqt", "library")
	idle := r.dial("moqt", "/", lite.V05, lite.RoleSubscriber)
	for _, p := range []*peer{library, idle} {
		p.subscribe(1, lite.NoticePath, lite.NoticeTrack)
		receive(t, p.groups)
	}
	paused := time.Now()
	afterwards, _ := watch("moqt", "afterwards")

	r.server.Woke(paused, transport.QUICIdle-time.Millisecond)
	library.expectClose(lite.CodeTimeout)
	for name, p := range map[string]*peer{"raw again": raw, "idle again": idle} {
		p.subscribe(2, name, "video")
		r.expect("watch " + name)
	}

	r.server.Woke(paused, 2*transport.QUICIdle)
	r.expectReset(control, lite.CodeTimeout)
	raw.expectClose(lite.CodeTimeout)
	web.expectClose(lite.CodeTimeout)
	for name, p := range map[string]*peer{"tcp again": overTCP, "afterwards again": afterwards} {
		p.subscribe(2, name, "video")
		r.expect("watch " + name)
	}
	source.subscribe(2, "two", "video")
	r.expect("watch news/two")
}

func TestACrowdOnQUICThatStillAnswersIsKeptThroughAPause(t *testing.T) {
	r := newRigWith(t, viewer.Options{Crowded: 1}, nil)
	library := r.dial("moqt", "/?park=1", lite.V05, lite.RoleSubscriber)
	library.subscribe(0, "news", "video")
	r.expect("watch news")
	library.subscribe(1, lite.NoticePath, lite.NoticeTrack)
	receive(t, library.groups)
	for !r.hub.Crowded() {
		time.Sleep(time.Millisecond)
	}

	r.server.Woke(time.Now(), 10*time.Second)
	time.Sleep(transport.QUICIdle + time.Second) // by when it must have answered
	library.subscribe(2, "sport", "video")
	r.expect("watch sport")

	r.server.Woke(time.Now(), transport.ViewerIdle)
	library.expectClose(lite.CodeTimeout)
}

func TestAStockViewerThatHasWaitedOutAPauseIsNotClosed(t *testing.T) {
	r := newRig(t, nil)
	p := r.dial("moqt", "/", lite.V05, lite.RoleSubscriber)
	p.subscribe(0, "news", "video")
	r.expect("watch news")
	r.server.Woke(time.Now(), 7600*time.Millisecond)
	select {
	case <-p.Context().Done():
		t.Error("a viewer that was still there was closed")
	case <-time.After(20 * time.Second):
	}
}

func TestAStockViewerThatHasGoneInAPauseIsClosedBeforeItsIdleTimeout(t *testing.T) {
	r := newRig(t, nil)
	line, relay := must(net.ListenPacket("udp", "127.0.0.1:0")), must(net.ResolveUDPAddr("udp", r.addr))
	go func() {
		var client net.Addr
		for b := make([]byte, 2048); ; {
			switch n, from, err := line.ReadFrom(b); {
			case err != nil:
				return
			case from.String() == relay.String():
				_, _ = line.WriteTo(b[:n], client)
			default:
				client = from
				_, _ = line.WriteTo(b[:n], relay)
			}
		}
	}()
	r.addr = line.LocalAddr().String()
	r.dial("moqt", "/", lite.V05, lite.RoleSubscriber).subscribe(0, "news", "video")
	r.expect("watch news")
	conn := r.server.Conn()
	_ = line.Close()
	r.server.Woke(time.Now(), 7600*time.Millisecond)
	receive(t, conn.Context().Done())
	var closed *transport.SessionError
	if _, err := conn.OpenUni(t.Context()); !errors.As(err, &closed) || uint32(closed.Code) != lite.CodeTimeout.Closing() {
		t.Errorf("the session ended with %v", err)
	}
}
