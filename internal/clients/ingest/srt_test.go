package ingest

import (
	"encoding/binary"
	"fmt"
	"net"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
)

func TestASecondIngestCannotShareThePort(t *testing.T) {
	first, err := listenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	second, err := listenSRT(first[0].Addr().String())
	for _, listener := range append(first, second...) {
		if listener.Addr().String() != first[0].Addr().String() {
			t.Errorf("one socket is at %v, and another at %v", first[0].Addr(), listener.Addr())
		}
		defer listener.Close()
	}
	if err == nil {
		t.Error("it listens too, and would get some of the first one's senders")
	}
}

type oldHandshake struct{ srt.ConnRequest }

func (oldHandshake) Version() uint32 { return 4 }

func TestSRTsOldHandshakeIsRefused(t *testing.T) {
	if no := checkSRT(oldHandshake{}, ""); no == nil || no.code != srt.REJ_VERSION {
		t.Errorf("the answer is %v", no)
	}
}

// nearTheWrap returns an address that leads to target, and sets the sender's clock to wrap a second after it starts.
func nearTheWrap(t *testing.T, target net.Addr) string {
	sock, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sock.Close() })
	go func() {
		var sender net.Addr
		b := make([]byte, 1500)
		for n, from, err := sock.ReadFrom(b); err == nil; n, from, err = sock.ReadFrom(b) {
			to := sender
			if from.String() != target.String() {
				sender, to = from, target
				binary.BigEndian.PutUint32(b[8:], binary.BigEndian.Uint32(b[8:])-1_000_000)
			}
			_, _ = sock.WriteTo(b[:n], to)
		}
	}()
	return sock.LocalAddr().String()
}

func TestAnSRTFeedOutlastsItsKeysAndTheWrapOfItsClock(t *testing.T) {
	const passphrase = "0123456789"
	listener, err := srt.Listen("srt", "127.0.0.1:0", srtConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan srt.Conn, 1)
	go func() {
		if req, err := listener.Accept2(); err == nil && checkSRT(req, passphrase) == nil {
			conn, _ := req.Accept() // the dial reports a failure
			accepted <- conn
		}
	}()
	cfg := srt.DefaultConfig()
	cfg.Passphrase, cfg.KMRefreshRate, cfg.KMPreAnnounce, cfg.ConnectionTimeout = passphrase, 100, 45, time.Minute
	out, err := srt.Dial("srt", nearTheWrap(t, listener.Addr()), cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	in := <-accepted
	defer time.AfterFunc(time.Minute, func() { in.Close() }).Stop()
	for burst := range 20 { // each takes SRT's latency of 120 ms
		for i := range 20 {
			fmt.Fprint(out, burst, i)
		}
		for i := range 20 {
			if p, err := in.ReadPacket(); err != nil || string(p.Data()) != fmt.Sprint(burst, i) {
				t.Fatalf("packet %d of burst %d is lost or garbled: %v", i, burst, err)
			}
		}
	}
}
