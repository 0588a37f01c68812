package network

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const serverAddr = "10.0.0.1:443"

func withHosts(t *testing.T, test func(t *testing.T, server, client *Host)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := New(t.Context(), 1)
		test(t, n.Add(netip.MustParseAddr("10.0.0.1")), n.Add(netip.MustParseAddr("10.0.0.2")))
	})
}

// connect returns both ends of a new connection.
func connect(l net.Listener, client *Host) (accepted, dialled net.Conn) {
	dialled = must(client.Dial(context.Background(), "tcp", serverAddr))
	return must(l.Accept()), dialled
}

func TestTCPCarriesEveryByteAtAboutTheLinesRate(t *testing.T) {
	sent := make([]byte, 10e6) // 8 s
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	for _, loss := range []float64{0, 0.01, 0.05} {
		withHosts(t, func(t *testing.T, server, client *Host) {
			client.Up = &Line{Delay: 40 * time.Millisecond, Loss: loss}
			client.Down = &Line{Bits: 10e6, Queue: 100 * time.Millisecond, Delay: 40 * time.Millisecond, Loss: loss}
			near, far := connect(must(server.Listen(443)), client)
			began := time.Now()
			go func() {
				must(near.Write(sent))
				near.Close()
			}()
			got := must(io.ReadAll(far))
			if took := time.Since(began); !bytes.Equal(got, sent) || took < 8*time.Second || took > 11*time.Second {
				t.Errorf("at a loss of %v, %d bytes came in %v", loss, len(got), took)
			}
		})
	}
}

func TestAReaderThatStopsHoldsUpItsWriter(t *testing.T) {
	withHosts(t, func(t *testing.T, server, client *Host) {
		near, far := connect(must(server.Listen(443)), client)
		_ = near.SetWriteDeadline(time.Now().Add(time.Minute))
		written, err := near.Write(make([]byte, 3*buffer))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("wrote %d bytes, with %v", written, err)
		}
		near.Close()
		if read := must(io.Copy(io.Discard, far)); read != int64(written) {
			t.Errorf("read %d of %d bytes", read, written)
		}
	})
}

func TestACrashClosesConnectionsAndALossOfPowerIsSilent(t *testing.T) {
	for power, want := range map[bool]error{true: io.EOF, false: os.ErrDeadlineExceeded} {
		withHosts(t, func(t *testing.T, server, client *Host) {
			_, far := connect(must(server.Listen(443)), client)
			server.SetPower(power)
			server.Exit()
			server.SetPower(true)
			_ = far.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := far.Read(make([]byte, 1)); !errors.Is(err, want) {
				t.Errorf("with power %v, a read ended with %v", power, err)
			}
			must(far.Write([]byte("anybody?")))
			if _, err := client.Dial(t.Context(), "tcp", serverAddr); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Errorf("a dial ended with %v", err)
			}
			if _, err := far.Write([]byte("again")); err == nil {
				t.Error("a write drew no reset")
			}
		})
	}
}

func TestAConnectionWaitsForAFile(t *testing.T) {
	withHosts(t, func(t *testing.T, server, client *Host) {
		server.MaxFiles = 2
		l := must(server.Listen(443))
		first, _ := connect(l, client)
		must(client.Dial(t.Context(), "tcp", serverAddr))
		if _, err := l.Accept(); !errors.Is(err, syscall.EMFILE) {
			t.Fatalf("accepted with %v", err)
		}
		first.Close()
		if use := must(l.Accept()).(*Conn).FileUse(); use != 0.5 {
			t.Errorf("the second has the file at %v of the limit", use)
		}
	})
}

// drain returns who sent each datagram that comes within a second.
func drain(conn net.PacketConn) (senders []string) {
	for _ = conn.SetReadDeadline(time.Now().Add(time.Second)); ; {
		_, from, err := conn.ReadFrom(make([]byte, 1))
		if err != nil {
			return senders
		}
		senders = append(senders, from.String())
	}
}

func TestPacketsBeyondTheQueueAreDropped(t *testing.T) {
	withHosts(t, func(t *testing.T, server, client *Host) {
		server.In = &Line{Packets: 1000, Queue: 20 * time.Millisecond}
		near, far := must(server.ListenPacket(443)), must(client.ListenPacket(0))
		for range 100 {
			must(far.WriteTo([]byte("x"), near.LocalAddr()))
		}
		if got := len(drain(near)); got != 20 {
			t.Errorf("%d of a burst of 100 came", got)
		}
	})
}

func TestANATForgetsOnlyWhatIsSilent(t *testing.T) {
	for silence, forgotten := range map[time.Duration]bool{15 * time.Second: false, 25 * time.Second: true} {
		withHosts(t, func(t *testing.T, server, client *Host) {
			client.NAT = 20 * time.Second
			nearUDP, farUDP := must(server.ListenPacket(443)), must(client.ListenPacket(0))
			near, far := connect(must(server.Listen(443)), client)
			for range 2 {
				must(farUDP.WriteTo([]byte("x"), nearUDP.LocalAddr()))
				must(near.Write([]byte("x")))
				time.Sleep(silence)
			}
			if from := drain(nearUDP); (from[0] != from[1]) != forgotten {
				t.Errorf("after %v, datagrams came from %v", silence, from)
			}
			if n := must(far.Read(make([]byte, 2))); (n == 1) != forgotten {
				t.Errorf("after %v, %d of 2 bytes came", silence, n)
			}
		})
	}
}
