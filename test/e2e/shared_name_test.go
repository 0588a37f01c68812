package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

func TestAnEncoderThatWasReplacedDoesNotTakeItsNameBack(t *testing.T) {
	t.Parallel()
	for _, ingests := range []int{1, 2} {
		t.Run(fmt.Sprint(ingests, " ingests"), func(t *testing.T) {
			t.Parallel()
			m := meshtest.Start(t, "a")
			open := func(name string) door {
				return openDoor(t, m, name, "--relay", m.Relay("a").URL(), "--source", "main")
			}
			first := open("ingest")
			second := first
			if ingests == 2 {
				second = open("other-ingest")
			}
			send := func(name string, d door) *localmesh.Process {
				return m.Exec(name, ffmpegtest.Command(t, contribution+"-f flv rtmp://"+d.addr+"/tv"))
			}
			send("first", first)
			video := watchVideo(t, client.Mesh{Relays: []string{m.Relay("a").URL()}}, "tv")
			video.awaitGroup()
			holder := send("second", second)
			awaitOutput(t, first.Process, "a sender is off the air")
			send("first-again", first)
			awaitOutput(t, first.Process, "two senders share this source's name")
			for refused := time.Now(); time.Since(refused) < 4*time.Second; { // the budget, beyond which no group is the first's
				video.awaitGroup()
			}
			if cuts := strings.Count(second.Log(), "a sender is off the air"); cuts != 2-ingests {
				t.Errorf("the second encoder was cut off:\n%s", second.Log())
			}
			if holder.Kill(); ingests == 1 { // another ingest keeps the sender waiting
				send("first-once-more", first)
			}
			for killed := time.Now(); time.Since(killed) < 5*time.Second; {
				video.awaitGroup()
			}
		})
	}
}

func TestAListenerForOneChannelKeepsTheSenderThatIsOnTheAir(t *testing.T) {
	t.Parallel()
	m, addr := meshtest.Start(t, "a"), freeAddress(t)
	publisher := m.Hitless("publish", "publish", "--relay", m.Relay("a").URL(), "--input", "srt://"+addr+"?mode=listener", "tv")
	m.WaitRoutes("a", "tv", 1)
	if _, err := call(t, addr, "", ""); err != nil {
		t.Fatal(err)
	}
	holder := m.Exec("encoder", ffmpegtest.Command(t, contribution+"-f mpegts srt://"+addr))
	watchVideo(t, client.Mesh{Relays: []string{m.Relay("a").URL()}}, "tv").awaitGroup()
	for range 3 {
		if _, err := call(t, addr, "", ""); err == nil || !strings.Contains(err.Error(), "1409") {
			t.Fatalf("the sender that was replaced got %v", err)
		}
	}
	holder.Kill()
	meshtest.Eventually(t, func() error {
		_, err := call(t, addr, "", "")
		return err
	})
	if taken := strings.Count(publisher.Log(), "a sender has connected"); taken > 3 {
		t.Errorf("a handshake that had been refused was taken:\n%s", publisher.Log())
	}
}

// flow sends half-second groups of video until the session ends, and then returns why it did.
func (p *stockSource) flow(t *testing.T) <-chan error {
	id, over := p.await(t, "video").ID, make(chan error, 1)
	go func() {
		defer func() { over <- context.Cause(p.Context()) }()
		for tick := time.Tick(500 * time.Millisecond); p.Context().Err() == nil; <-tick {
			now := time.Now().UnixMilli()
			group := lite.GroupHeader{Subscription: id, Seq: media.Seq(now / 500)}.Append(nil)
			_ = sendUni(p, append(group, media.AppendFrame(nil, now, []byte("frame"))...)) // a failure ends the session
		}
	}()
	return over
}

func TestAStockSourceThatWasReplacedIsRefusedWhileTheOtherSends(t *testing.T) {
	o := operate(t, "", "a,b")
	target := "/?source=main&period=500ms&jwt=" + o.run("token", "--publish", "news")
	o.follow("news", o.reach(o.run("token", "--watch", "news"), "b"))
	connect := func() (*stockSource, <-chan error) {
		p := o.stockSource("tls", "a", target, 1000, "news")
		return p, p.flow(t)
	}
	expect := func(over <-chan error, want lite.Code) {
		t.Helper()
		if closed, ok := errors.AsType[*transport.SessionError](<-over); !ok || lite.ClosedWith(uint32(closed.Code)) != want {
			t.Fatalf("got %v, want %v", closed, want)
		}
	}
	_, first := connect()
	time.Sleep(2 * time.Second)
	holder, _ := connect()
	expect(first, lite.CodeReplaced)
	for range 2 {
		_, again := connect()
		expect(again, lite.CodeNameInUse)
	}
	o.awaitLog("a", "two senders share this source's name")
	holder.Close(0, "")
	_, last := connect()
	select {
	case err := <-last:
		t.Errorf("once the other had gone, it got %v", err)
	case <-time.After(2 * time.Second):
	}
}
