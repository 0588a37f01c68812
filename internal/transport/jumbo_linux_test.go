package transport_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport"
)

// inNetwork runs the test again in a network of its own, with the address 10.9.0.1. It reports whether this is that run.
func inNetwork(t *testing.T, mtu int) bool {
	t.Helper()
	if os.Getenv("IN_NETWORK") != "" {
		return true
	}
	setUp := fmt.Sprintf("ip link set lo up mtu %d gso_max_segs 1 && ip address add 10.9.0.1/32 dev lo", mtu)
	if out, err := exec.Command("unshare", "--net", "sh", "-c", setUp).CombinedOutput(); err != nil {
		t.Skipf("no network namespace: %v: %s", err, out)
	}
	again := exec.Command("unshare", "--net", "sh", "-c", setUp+` && IN_NETWORK=1 exec "$@"`, "sh", os.Args[0], "-test.run", "^"+t.Name()+"$")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return false
}

// meanPacket returns the bytes that the loopback link has carried, over its packets.
func meanPacket() int {
	counts := regexp.MustCompile(`lo: *(\d+) +(\d+)`).FindStringSubmatch(string(must(os.ReadFile("/proc/net/dev"))))
	return must(strconv.Atoi(counts[1])) / must(strconv.Atoi(counts[2]))
}

func TestAViewerGetsJumboDatagramsOnlyWhereTheLinkHasRoom(t *testing.T) {
	for _, mtu := range []int{9000, 1500, 1280} {
		t.Run(strconv.Itoa(mtu), func(t *testing.T) {
			if !inNetwork(t, mtu) {
				return
			}
			sessions := make(chan transport.Session)
			l := must(transport.Listen("10.9.0.1:0", transport.Config{Dev: true, OnSession: func(s transport.Session) { sessions <- s }}))
			for _, scheme := range []string{"moqt", "https"} {
				viewer := must((&transport.Dialer{TLS: insecure}).DialFor(t.Context(), scheme+"://"+l.Addr().String(), transport.Join))
				got, relay := make(chan []byte), await(t, sessions)
				viewer.Accept(func(s transport.RecvStream) { got <- must(io.ReadAll(s)) }, nil)
				for i := range 40 {
					group := make([]byte, 1000+i*2017)
					must(rand.NewChaCha8([32]byte{byte(i)}).Read(group))
					if must(0, must(relay.OpenUni(t.Context())).WriteFrames(group, nil, true)); !bytes.Equal(await(t, got), group) {
						t.Fatalf("%s: group %d is wrong", scheme, i)
					}
					time.Sleep(time.Millisecond)
				}
			}
			if size := meanPacket(); size > 2000 != (mtu == 9000) {
				t.Errorf("packets have %d bytes on average", size)
			}
		})
	}
}
