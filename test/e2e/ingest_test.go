package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

const (
	passphrase = "0123456789ab"
	// contribution is an encoder of 2 s groups, with 60 pictures in each.
	contribution = testCard + encode + "-tune zerolatency -sc_threshold 0 "
)

func freeAddress(t *testing.T) string {
	addr, claim, err := localmesh.ReserveAddr()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { claim.Close() })
	return addr
}

// A door is a running hitless ingest, with SRT and RTMP on one port number.
type door struct {
	*localmesh.Process
	t           *testing.T
	addr, admin string
}

func openDoor(t *testing.T, m *meshtest.Mesh, name string, args ...string) door {
	d := door{t: t, addr: freeAddress(t), admin: freeAddress(t)}
	d.Process = m.Hitless(name, append([]string{"ingest", "--srt", d.addr, "--rtmp", d.addr, "--admin", d.admin}, args...)...)
	d.awaitMetric(`hitless_ingest_feeds 0`)
	return d
}

func (o *operated) openDoor(args ...string) door {
	return openDoor(o.t, o.Mesh, "ingest", append(args, "--ca", o.dir.Path(auth.CAFile), "--relay", "tls://"+o.Relay("in").Addr)...)
}

func (d door) awaitMetric(pattern string) {
	d.t.Helper()
	meshtest.Eventually(d.t, func() error {
		response, err := http.Get("http://" + d.admin + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); !regexp.MustCompile(`(?m)^` + pattern + `$`).Match(text) {
			return fmt.Errorf("no metric matches %s", pattern)
		}
		return nil
	})
}

func call(t *testing.T, addr, id, passphrase string) (srt.Conn, error) {
	cfg := srt.DefaultConfig()
	cfg.StreamId, cfg.Passphrase, cfg.PayloadSize = id, passphrase, 1316
	conn, err := srt.Dial("srt", addr, cfg)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

// A screen follows a channel's video.
type screen struct {
	t *testing.T
	*client.Subscription
}

func watchVideo(t *testing.T, mesh client.Mesh, channel string) screen {
	w, err := client.NewWatcher(client.WatcherConfig{Mesh: mesh})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { w.Close() })
	video, err := w.Subscribe(channel, "video", client.SubscribeOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return screen{t, video}
}

// until reads events until one is wanted. Every group must have all its pictures.
func (s screen) until(wanted func(client.Event) bool) {
	s.t.Helper()
	for ctx := meshtest.Context(s.t); ; {
		event, err := s.Next(ctx)
		if err != nil {
			s.t.Fatal(err)
		}
		if g, ok := event.(*client.Group); ok && len(g.Frames) != 60 {
			s.t.Fatalf("group %d has %d pictures", g.Seq, len(g.Frames))
		}
		if wanted(event) {
			return
		}
	}
}

func (s screen) awaitGroup() (g *client.Group) {
	s.t.Helper()
	s.until(func(e client.Event) (ok bool) { g, ok = e.(*client.Group); return ok })
	return g
}

func (s screen) awaitSignal(want client.SignalKind) {
	s.t.Helper()
	s.until(func(e client.Event) bool {
		signal, ok := e.(client.Signal)
		if ok && signal.Kind != want {
			s.t.Fatalf("got %+v, want %v", signal, want)
		}
		return ok
	})
}

func TestOnlyASenderWhoseTokenAllowsItGoesOnAir(t *testing.T) {
	o := operate(t, "", "in,edge")
	keys := o.dir.Path("keys.yaml")
	key := o.run("token", "--publish", "news/two", "--source", "main", "--stream-key", keys)
	token, viewer := o.run("token", "--publish", "news/one"), o.run("token", "--watch", "news")
	d := o.openDoor("--srt-passphrase", passphrase, "--keys", keys)

	for range 5 { // a balancer's check
		probe, err := net.Dial("tcp", d.addr)
		o.check(err)
		probe.Close()
	}
	d.awaitMetric(`hitless_ingest_refusals_total\{reason="empty"\} 5`)
	if strings.Contains(d.Log(), "refusing") {
		t.Errorf("empty connections were logged:\n%s", d.Log())
	}
	for _, c := range []struct {
		id, passphrase string
		want           srt.RejectionReason
	}{
		{"publish:news/one:main:" + token, "", srt.REJ_UNSECURE},
		{"publish:news/one:main:" + token, "another passphrase", srt.REJ_BADSECRET},
		{"", passphrase, srt.REJX_BAD_REQUEST},
		{"publish:news/one:" + token, passphrase, srt.REJX_BAD_REQUEST},
		{"publish:news/one", passphrase, srt.REJX_UNAUTHORIZED},
		{"publish:news/one:main:" + token[:200], passphrase, srt.REJX_UNAUTHORIZED},
		{"publish:news/one:main:" + viewer, passphrase, srt.REJX_UNAUTHORIZED},
		{"publish:news/two:main:" + token, passphrase, srt.REJX_UNAUTHORIZED},
		{"publish:news/one:main:" + key, passphrase, srt.REJX_UNAUTHORIZED},
		{key[:16], passphrase, srt.REJX_UNAUTHORIZED},
	} {
		if _, err := call(t, d.addr, c.id, c.passphrase); err == nil || !strings.Contains(err.Error(), packet.HandshakeType(c.want).String()) {
			t.Errorf("%q got %v, want the code %d", auth.Redact(c.id), err, c.want)
		}
	}
	o.WaitRoutes("edge", "", 0)

	old, err := call(t, d.addr, "#!::m=publish,r=news/one,u=main,s="+token, passphrase)
	o.check(err)
	_, err = call(t, d.addr, key, passphrase)
	o.check(err)
	o.WaitRoutes("edge", "", 2)
	if _, err := call(t, d.addr, "publish:news/one:main:"+viewer, passphrase); err == nil || old.CloseReason() != nil {
		t.Errorf("a stranger got %v, and the sender %v", err, old.CloseReason())
	}
	_, err = call(t, d.addr, "publish:news/one:main:"+token, passphrase)
	o.check(err)
	o.check(old.SetReadDeadline(time.Now().Add(meshtest.Patience)))
	if _, err := old.Read(make([]byte, 1)); !errors.Is(old.CloseReason(), srt.ErrPeerShutdown) {
		t.Errorf("the old connection was not replaced: %v", err)
	}
	d.awaitMetric(`hitless_ingest_feeds 2`)
	if log := d.Log(); strings.Contains(log, token[:60]) || strings.Contains(log, key[:16]) {
		t.Errorf("the log has a secret:\n%s", log)
	}
}

func TestEncodersPublishThroughAnIngest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		output string
		end    client.SignalKind
	}{
		"SRT":   {"-f mpegts srt://ADDR?passphrase=" + passphrase + "&streamid=#!::r=news/one,s=TOKEN,hitless_finish=1", client.Ended},
		"RTMP":  {"-f flv rtmp://ADDR/news/one?source=main&jwt=TOKEN", client.Unavailable},
		"RTMPS": {"-f flv rtmps://ADDR/news/one?jwt=TOKEN&finish=1", client.Ended},
	} {
		t.Run(name, func(t *testing.T) {
			ffmpegtest.Command(t, "")
			o := operate(t, "", "in,edge")
			token, relay := o.run("token", "--publish", "news", "--watch", "news"), o.dir.RelayDir("in")
			d := o.openDoor("--srt-passphrase", passphrase, "--rtmp-cert", relay+"/"+auth.CertFile, "--rtmp-key", relay+"/"+auth.KeyFile)
			encoder := o.Exec("encoder", ffmpegtest.Command(t, contribution+strings.NewReplacer("ADDR", d.addr, "TOKEN", token).Replace(c.output)))
			o.WaitRoutes("edge", "news/one", 1)
			video := watchVideo(t, o.reach(token, "edge"), "news/one")
			video.awaitGroup()
			d.awaitMetric(`hitless_ingest_groups_total\{channel="news/one",source=".*"\} [1-9]\d*`)
			_ = encoder.Stop(meshtest.Context(t)) // ffmpeg exits with 255 at a signal
			video.awaitSignal(c.end)
		})
	}
}

// split sends one encoder's MPEG-TS on, in datagrams of seven packets.
func split(s studio, args string, to ...func([]byte)) {
	r, w, err := os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	cmd := ffmpegtest.Command(s.t, args+"-f mpegts -flush_packets 1 -")
	cmd.Stdout = w
	s.Exec("encoder", cmd)
	w.Close()
	go func() {
		defer r.Close()
		for datagram := make([]byte, 1316); ; {
			if _, err := io.ReadFull(r, datagram); err != nil {
				return
			}
			for _, send := range to {
				send(datagram)
			}
		}
	}()
}

func (s studio) call(addr, id string) func([]byte) {
	conn, err := call(s.t, addr, id, "")
	if err != nil {
		s.t.Fatal(err)
	}
	return func(b []byte) { _, _ = conn.Write(b) } // the test may have killed its receiver
}

func TestTwoIngestsOfOneFeedAreAPair(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	main := openDoor(t, s.Mesh, "main-ingest", "--relay", s.Relay("main").URL(), "--source", "main")
	standby := openDoor(t, s.Mesh, "standby-ingest", "--relay", s.Relay("standby").URL(), "--source", "standby", "--cost", "10")
	split(s, contribution+onUnixTime(), s.call(main.addr, "tv"), s.call(standby.addr, "tv"))
	s.playThrough(main.Kill)
}

// lossyLine carries SRT to an address. From when it is told to, it never lets through the next 16 data packets:
// 112 of MPEG-TS's, which its counters can't show if all are video.
func lossyLine(t *testing.T, to string) (addr string, lose func()) {
	near, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close() })
	far, err := net.ResolveUDPAddr("udp", to)
	if err != nil {
		t.Fatal(err)
	}
	var toLose atomic.Int32
	go func() {
		var sender net.Addr
		lost := map[string]bool{}
		for b := make([]byte, 2048); ; {
			n, from, err := near.ReadFrom(b)
			if err != nil {
				return
			}
			next := sender
			if from.String() != to {
				sender, next = from, far
				if isData := b[0] < 0x80; isData && !lost[string(b[:4])] && toLose.Load() > 0 {
					toLose.Add(-1)
					lost[string(b[:4])] = true
				}
			}
			if !lost[string(b[:4])] {
				_, _ = near.WriteTo(b[:n], next)
			}
		}
	}()
	return near.LocalAddr().String(), func() { toLose.Store(16) }
}

func TestAGroupThatSRTCouldNotRepairComesFromTheStandby(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	main := openDoor(t, s.Mesh, "main-ingest", "--relay", s.Relay("main").URL(), "--source", "main")
	standby := openDoor(t, s.Mesh, "standby-ingest", "--relay", s.Relay("standby").URL(), "--source", "standby", "--cost", "10")
	line, lose := lossyLine(t, main.addr)
	split(s, contribution+"-an -b:v 2M -minrate 2M -maxrate 2M -bufsize 1M -x264-params nal-hrd=cbr "+onUnixTime(), s.call(line, "tv"), s.call(standby.addr, "tv"))
	s.WaitRoutes("edge", "tv", 2)
	video := watchVideo(t, client.Mesh{Relays: []string{s.Relay("edge").URL()}}, "tv")
	last := video.awaitGroup()
	for last.Source != "main" {
		last = video.awaitGroup()
	}
	lose()
	for last.Source == "main" {
		next := video.awaitGroup()
		if next.Seq != last.Seq+1 {
			t.Fatalf("group %d followed %d", next.Seq, last.Seq)
		}
		last = next
	}
	main.awaitMetric(`hitless_ingest_lost_packets_total\{.*\} (1[6-9]|[2-9]\d|\d{3,})`)
}

func TestPublishTakesEachNetworkInputAndOutlivesItsSender(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ input, output string }{
		"SRT listener": {"srt://ADDR?mode=listener&streamid=tv&passphrase=" + passphrase, "-f mpegts srt://ADDR?streamid=tv&passphrase=" + passphrase},
		"SRT caller":   {"srt://ADDR?latency=200&passphrase=" + passphrase, "-f mpegts srt://ADDR?mode=listener&passphrase=" + passphrase},
		"RTP":          {"udp://ADDR", "-f rtp_mpegts rtp://ADDR"},
		"multicast":    {"udp://239.255.77.1:PORT?interface=lo", "-f mpegts udp://239.255.77.1:PORT?localaddr=127.0.0.1&ttl=0&pkt_size=1316"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, addr := newStudio(t), freeAddress(t)
			fill := strings.NewReplacer("ADDR", addr, "PORT", addr[strings.LastIndex(addr, ":")+1:]).Replace
			publisher := s.Hitless("publish", "publish", "--relay", s.Relay("main").URL(), "--source", "main", "--input", fill(c.input), "tv")
			s.WaitRoutes("edge", "tv", 1)
			video := watchVideo(t, client.Mesh{Relays: []string{s.Relay("edge").URL()}}, "tv")
			first := s.Exec("first", ffmpegtest.Command(t, contribution+fill(c.output)))
			video.awaitGroup()
			first.Kill()
			s.Exec("second", ffmpegtest.Command(t, contribution+fill(c.output)))
			for killed := time.Now(); time.Since(killed) < 4*time.Second; { // the budget, beyond which no group is the first's
				video.awaitGroup()
			}
			if err := publisher.Stop(meshtest.Context(t)); err != nil {
				t.Error(err)
			}
			video.awaitSignal(client.Ended)
		})
	}
}

func TestAListenerForOneChannelRefusesAnotherStreamID(t *testing.T) {
	t.Parallel()
	m, addr := meshtest.Start(t, "a"), freeAddress(t)
	publisher := m.Hitless("publish", "publish", "--relay", m.Relay("a").URL(), "--input", "srt://"+addr+"?mode=listener&streamid=tv", "tv")
	m.WaitRoutes("a", "tv", 1)
	if _, err := call(t, addr, "radio", ""); err == nil || !strings.Contains(err.Error(), "1401") {
		t.Errorf("another stream id got %v", err)
	}
	for range 3 { // senders that bring nothing are harmless
		conn, err := call(t, addr, "tv", "")
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	meshtest.Eventually(t, func() error {
		if strings.Count(publisher.Log(), "waiting for the next sender") == 0 {
			return errors.New("the publisher is not waiting")
		}
		return nil
	})
}

func TestAReceiverThatStartsAfterTheWrapJoinsItsPartner(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	main := openDoor(t, s.Mesh, "main-ingest", "--relay", s.Relay("main").URL(), "--source", "main")
	standby := openDoor(t, s.Mesh, "standby-ingest", "--relay", s.Relay("standby").URL(), "--source", "standby", "--cost", "10")
	var late atomic.Pointer[func([]byte)]
	// The 33 bits run out at 95,443.7 s, and ffmpeg adds 1.4.
	split(s, contribution+"-output_ts_offset 95438.6 ", s.call(main.addr, "tv"), func(b []byte) {
		if send := late.Load(); send != nil {
			(*send)(b)
		}
	})
	s.WaitRoutes("edge", "tv", 1)
	video := watchVideo(t, client.Mesh{Relays: []string{s.Relay("edge").URL()}}, "tv")
	for g := video.awaitGroup(); g.Frames[0].Timestamp < 1<<33; {
		g = video.awaitGroup()
	}
	late.Store(new(s.call(standby.addr, "tv")))
	standby.awaitMetric(`hitless_ingest_groups_total\{.*\} ([4-9]|\d\d+)`)
	s.playThrough(main.Kill)
}
