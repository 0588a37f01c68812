package tsout

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestAFileThatWasCutShortIsAddedToInWholePackets(t *testing.T) {
	name := filepath.Join(t.TempDir(), "news.ts")
	must(t, os.WriteFile(name, bytes.Repeat(paddingPacket, 2)[:packetSize+50], 0o600))
	for range 2 {
		to, err := Open(name, "", slog.Default())
		must(t, err)
		must(t, to.send(paddingPacket))
		to.Close()
	}
	got, err := os.ReadFile(name)
	must(t, err)
	want(t, "the file", got, bytes.Repeat(paddingPacket, 4))
}

func TestAFileLosesNothingWhileItsDiskStalls(t *testing.T) {
	c := encode(t, "16", plain)
	s := broadcast(t, Config{}, func(s *studio) {
		s.like.Store(new(file{}.pace()))
		s.list(c)
		s.play(c, epoch, 0, 4)
		s.stall.Store(int64(10 * time.Second))
		s.play(c, epoch, 4, 16)
	})
	a := analyse(t, s.ts)
	want(t, "pictures", len(a.frames[picturePID]), 16*25)
	want(t, "pauses", a.pauses(firstSoundPID, 0.05), nil)
}

// connectSRT returns a listener that has a receiver with some latency.
func connectSRT(t *testing.T, latency time.Duration) Destination {
	to, _ := connectReceiver(t, latency)
	return to
}

func connectReceiver(t *testing.T, latency time.Duration) (Destination, srt.Conn) {
	address, claim, err := localmesh.ReserveAddr()
	must(t, err)
	t.Cleanup(func() { claim.Close() })
	to, err := Open("srt://"+address+"?mode=listener", "", slog.Default())
	must(t, err)
	t.Cleanup(to.Close)
	cfg := srt.DefaultConfig()
	cfg.Latency = latency
	receiver, err := srt.DialWithContext(meshtest.Context(t), "srt", address, cfg)
	must(t, err)
	t.Cleanup(func() { receiver.Close() })
	meshtest.Eventually(t, func() error { return map[bool]error{true: os.ErrNotExist}[to.receivers() == 0] })
	return to, receiver
}

func TestTheProgrammesEndWaitsForAnSRTReceiversLatency(t *testing.T) {
	c, slow := encode(t, "3", plain), connectSRT(t, 4*time.Second).pace()
	var took time.Duration
	broadcast(t, Config{}, func(s *studio) {
		s.like.Store(&slow)
		s.pass = func([]byte) { took = time.Since(s.start) }
		s.list(c)
		s.play(c, epoch, 0, 3)
	})
	if lastShown := 3*time.Second + 4700*time.Millisecond; took < lastShown+4*time.Second {
		t.Errorf("the last datagram left after %v", took)
	}
}

func TestAnSRTReceiverOutlastsTheLongestBurst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // as machine.Frugal sets it
	to := connectSRT(t, 120*time.Millisecond)
	must(t, to.send(make([]byte, 3000*datagramSize))) // half a second of 63 Mbit/s
	want(t, "receivers", to.receivers(), 1)
}

func TestAnSRTReceiverThatLeavesBeforeTheProgrammeIsNotCounted(t *testing.T) {
	to, receiver := connectReceiver(t, 120*time.Millisecond)
	receiver.Close()
	meshtest.Eventually(t, func() error { return map[bool]error{true: os.ErrExist}[to.receivers() > 0] })
}
