package admit_test

import (
	"net"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/hubtest"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

type addressed struct {
	transport.Session
	ip net.IP
}

func (a addressed) RemoteAddr() net.Addr { return &net.TCPAddr{IP: a.ip, Port: 1} }

// counting has connections report their bytes, as real ones do. They fill a line for 12 for some time, and each gains what its neighbour loses.
func counting(ip func(n int) net.IP, full time.Duration) func(*hubtest.Client, int) {
	return func(c *hubtest.Client, n int) {
		const share, swing, turn = 12 * hubtest.Bitrate / 8 / 30, 5000, 300 * time.Millisecond
		began := time.Now()
		c.Mu.Lock()
		defer c.Mu.Unlock()
		c.Session, c.Arrivals = addressed{ip: ip(n)}, func() (arrived uint64, inFlight int) {
			since := time.Since(began)
			if since < full {
				inFlight = 10 * swing
			}
			return uint64(share*since.Seconds()) + uint64((int(since/turn)+n)%2*swing), inFlight
		}
	}
}

func TestASharedLineWhoseBytesAreCountedHarmsNobodyElse(t *testing.T) {
	for name, audience := range map[string]struct {
		ip    func(n int) net.IP
		known bool
	}{
		"one public address": {func(int) net.IP { return net.IPv4(203, 0, 113, 1) }, false},
		"private addresses":  {func(n int) net.IP { return net.IPv4(10, 0, 0, byte(1+n)) }, true},
	} {
		t.Run(name+", newcomers", func(t *testing.T) {
			shareAPortAs(t, counting(audience.ip, time.Hour), 0, func(media.Seq) float64 { return 12 }, newcomersPlay)
		})
		t.Run(name+", an outage that ends", func(t *testing.T) {
			if audience.known {
				knownbug.Always(t, `\d+ of 30 are in`)
			}
			const last = 7
			in, playing := shareAPortAs(t, counting(audience.ip, last*hubtest.Period), 0, func(seq media.Seq) float64 {
				if seq <= last {
					return 12
				}
				return 300
			})
			if playing != in {
				t.Errorf("only %d of %d play", playing, in)
			} else if in != 30 {
				t.Errorf("%d of 30 are in", in)
			}
		})
	}
}

func TestARateThatOneNetworkShowedIsKeptOnlyForThatNetwork(t *testing.T) {
	for next, kept := range map[string]bool{"127.0.0.9": true, "192.0.2.1": false} {
		inCrowd(t, 1000, func(r *hubtest.Rig, join func(int) []*hubtest.Client, play func(int)) {
			first := join(500)
			play(6)
			for _, c := range first {
				c.Close(0, "")
			}
			play(3)
			c := r.Connect(0, false)
			c.Session = addressed{ip: net.ParseIP(next)}
			c.Watch("video", lite.Terms{})
			if play(1); (r.Hub.Stats().Pace < 100e6) != kept {
				r.Errorf("after a viewer from %s: %+v", next, r.Hub.Stats())
			}
		})
	}
}
