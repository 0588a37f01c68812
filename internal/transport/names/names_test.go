package names

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func parse(addrs string) (all []netip.Addr) {
	for addr := range strings.FieldsSeq(addrs) {
		all = append(all, netip.MustParseAddr(addr))
	}
	return all
}

func TestTheTwoFamiliesAreTheSameRelays(t *testing.T) {
	for _, c := range []struct{ answer, tcp, udp string }{
		{"::1 127.0.0.1", "[[::1 127.0.0.1]]", "[[127.0.0.1 ::1]]"},
		{"::2 ::1", "[[::1] [::2]]", "[[::1] [::2]]"},
		{"10.0.0.2 ::ffff:10.0.0.2 10.0.0.1 ::1", "[[10.0.0.1 ::1] [10.0.0.2 ::1]]", "[[10.0.0.1 ::1] [10.0.0.2 ::1]]"},
		{"::1 10.0.0.1 10.0.0.2", "[[::1 10.0.0.1] [10.0.0.2 ::1]]", "[[10.0.0.1 ::1] [10.0.0.2 ::1]]"},
	} {
		a := NewAnswer(parse(c.answer))
		if tcp, udp := fmt.Sprint(a.Relays(false)), fmt.Sprint(a.Relays(true)); tcp != c.tcp || udp != c.udp {
			t.Errorf("%s gives %s on TCP and %s on UDP", c.answer, tcp, udp)
		}
	}
}

func TestEachTryOfOneRelayBeginsAtAnotherAddress(t *testing.T) {
	a := NewAnswer(parse("10.0.0.2 10.0.0.1 ::1"))
	if got := fmt.Sprint(a.All(false, 0), a.All(false, 1)); got != "[10.0.0.2 ::1 10.0.0.1] [10.0.0.1 ::1 10.0.0.2]" {
		t.Error(got)
	}
}

func TestLookUpsArePacedAndEndWithTheLastFollower(t *testing.T) {
	for _, failure := range []error{nil, errors.New("SERVFAIL")} {
		synctest.Test(t, func(t *testing.T) {
			var lookups, changes atomic.Int32
			name := NewBook(func(context.Context, string) ([]netip.Addr, error) {
				n := lookups.Add(1)
				if n > 1 && failure != nil {
					return nil, failure
				}
				return parse("10.0.0.1 10.0.0.2 10.0.0.1")[n%2:][:2], nil // it rotates
			}).Follow("site.test", func() { changes.Add(1) })
			expect := func(when string, least, most int32, pass func()) {
				before := lookups.Load()
				if pass(); lookups.Load()-before < least || lookups.Load()-before > most {
					t.Errorf("%d look-ups %s, want %d to %d", lookups.Load()-before, when, least, most)
				}
			}
			expect("in ten quiet minutes", 9, 26, func() { time.Sleep(10 * time.Minute) })
			expect("for 1,000 dials in 10 s", 9, 11, func() {
				for range 1000 {
					if answer, err := name.ForDial(t.Context()); len(answer) != 2 {
						t.Fatal(answer, err)
					}
					time.Sleep(10 * time.Millisecond)
				}
			})
			synctest.Wait()
			name.Close()
			expect("with no follower", 0, 0, func() { time.Sleep(time.Hour) })
			if changes.Load() != 1 {
				t.Errorf("told of %d changes", changes.Load())
			}
		})
	}
}
