package socket

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"
)

func openPorts(t *testing.T, addr string, n int) (ports []Port, number uint16) {
	t.Helper()
	conns, err := ListenSteered(addr, n, 0)
	if err != nil {
		t.Skip(err) // as on a machine without IPv6
	}
	for _, conn := range conns {
		port, err := NewPort(conn)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = port.Close() })
		_ = port.SetReadDeadline(time.Now().Add(30 * time.Second))
		ports = append(ports, port)
	}
	return ports, conns[0].LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

func receive(t *testing.T, p Port) []Datagram {
	t.Helper()
	in, _, err := p.Receive()
	if len(in) == 0 {
		t.Fatalf("nothing came: %v", err)
	}
	return in
}

func TestAPortAnswersFromTheAddressThatWasAskedWithMarksAndInRuns(t *testing.T) {
	for _, c := range [][2]string{{"127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.2"}, {":0", "::1"}} {
		t.Run(c[1], func(t *testing.T) {
			ip := netip.MustParseAddr(c[1])
			server, number := openPorts(t, c[0], 1)
			client, _ := openPorts(t, netip.AddrPortFrom(ip, 0).String(), 1)
			asked := netip.AddrPortFrom(ip, number)
			client[0].Send(Datagram{Bytes: []byte("?"), Remote: asked, ECN: 3}, 1)
			d := receive(t, server[0])[0]
			d.Bytes = []byte("aabbc")
			server[0].Send(d, 2)
			for want := []string{"aa", "bb", "c"}; len(want) > 0; {
				for _, got := range receive(t, client[0]) {
					if string(got.Bytes) != want[0] || got.Remote != asked || got.ECN != 3 {
						t.Errorf("got %+v, want %q", got, want[0])
					}
					want = want[1:]
				}
			}
		})
	}
}

func TestAStormOfFirstPacketsLeavesTheOtherSocketsEmpty(t *testing.T) {
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = free.Close()
	server, number := openPorts(t, free.LocalAddr().String(), 3)
	client, _ := openPorts(t, "127.0.0.1:0", 1)
	send := func(header string) []byte {
		b := append([]byte(header), make([]byte, 1200)...)
		client[0].Send(Datagram{Bytes: b, Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), number)}, len(b))
		return b
	}
	for i := range 10_000 { // more than a buffer holds
		send("\xc0\x00\x00\x00\x01\x08" + string(rune(i%2)))
	}
	for i, header := range []string{"\x40\x04", "\xc0\x00\x00\x00\x01\x07\x05"} {
		if sent := send(header); !bytes.Equal(receive(t, server[i])[0].Bytes, sent) {
			t.Errorf("socket %d got another's packet", i)
		}
	}
}

// Each datagram is the only one on its way, so a ring that is lost stops the rally.
func TestNoRingIsLostWhileDeadlinesComeAndGo(t *testing.T) {
	server, number := openPorts(t, "127.0.0.1:0", 1)
	client, _ := openPorts(t, "127.0.0.1:0", 1)
	go func() {
		for {
			in, _, err := server[0].Receive()
			if err != nil {
				return
			}
			_ = server[0].SetReadDeadline(time.Time{})
			for _, d := range in {
				server[0].Send(d, 1)
			}
		}
	}()
	for i := range 2000 {
		if i%3 == 0 {
			_ = server[0].SetReadDeadline(time.Now().Add(time.Duration(i%50) * time.Microsecond))
		}
		client[0].Send(Datagram{Bytes: []byte("?"), Remote: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), number)}, 1)
		_ = client[0].SetReadDeadline(time.Now().Add(30 * time.Second))
		began := time.Now()
		if receive(t, client[0]); time.Since(began) > 25*time.Second {
			t.Fatal("only the deadline woke the reader")
		}
	}
}

func TestSocketsThatAreBusyOnlyTogetherNap(t *testing.T) {
	var all traffic
	for i, step := range []struct {
		at        time.Duration
		datagrams int
		busy      bool
	}{
		{10 * nap, 1, false}, {10 * nap, 1, false}, {10 * nap, 1, false}, {10 * nap, 1, true},
		{11 * nap, 1, true},  // the first to wake has not yet seen what the others have
		{10 * nap, 0, true},  // a reader that was held up after it read the clock
		{12 * nap, 1, false}, // the crowd has gone
		{12 * nap, 3, true},
		{14 * nap, 1, false},
	} {
		if got := all.busy(step.datagrams, step.at); got != step.busy {
			t.Errorf("read %d: busy is %v", i, got)
		}
	}
}
