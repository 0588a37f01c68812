package socket

import (
	"math"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyASlowBBRIsRestartedAndItStaysBBR(t *testing.T) {
	if err := CheckBBR(); err != nil {
		t.Skip(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	c := New(raw)
	WithFile(c, PreferBBR)
	if c.RestartBelow(1) || !c.RestartBelow(math.MaxFloat64) {
		t.Error("want a restart only below the rate")
	}
	WithFile(c, func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "bbr" {
			t.Errorf("the socket was left with %q", name)
		}
	})
}
