package tsout

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestUDPGoesThroughATunnelAndSaysWhenItCannotBeSent(t *testing.T) {
	if os.Getenv("IN_NETWORK") == "" {
		if out, err := exec.Command("unshare", "--net", "ip", "link").CombinedOutput(); err != nil {
			t.Skipf("no network namespace: %v: %s", err, out)
		}
		if out, err := exec.Command("unshare", "--net", "env", "IN_NETWORK=1", os.Args[0], "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	ip := func(args string) { must(t, exec.Command("ip", strings.Fields(args)...).Run()) }
	ip("link set lo up mtu 1280")
	for address, prefix := range map[string]string{"10.9.0.1:5000": "10.9.0.1/32", "[fd00::1]:5000": "fd00::1/128 nodad"} {
		if err := exec.Command("ip", strings.Fields("address add dev lo "+prefix)...).Run(); err != nil && address[0] == '[' {
			continue // this kernel has no IPv6
		}
		receiver, err := net.ListenPacket("udp", address)
		must(t, err)
		var log bytes.Buffer
		to, err := Open("udp://"+address, "", slog.New(slog.NewTextHandler(&log, nil)))
		must(t, err)
		arrives := func() {
			must(t, to.send(bytes.Repeat(paddingPacket, 21)))
			must(t, receiver.SetReadDeadline(time.Now().Add(10*time.Second)))
			for range 3 {
				n, _, err := receiver.ReadFrom(make([]byte, 2*datagramSize))
				must(t, err)
				want(t, "a datagram's size", n, datagramSize)
			}
			want(t, "receivers", to.receivers(), 1)
		}
		arrives()
		want(t, "the log", log.String(), "")
		if address[0] != '[' { // an IPv6 address comes and goes a moment later
			ip("address del dev lo " + prefix)
			must(t, to.send(paddingPacket))
			want(t, "receivers with no route", to.receivers(), 0)
			want(t, "a warning", strings.Contains(log.String(), "network is unreachable"), true)
			ip("address add dev lo " + prefix)
			arrives()
		}
		to.Close()
		receiver.Close()
	}
}
