package site_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/site"
)

func TestOneViewerAtAnIngressLeavesTheReserveAsItWas(t *testing.T) {
	reserve := func(public bool, monitors int) float64 {
		s := site.New(site.Config{Name: "edge1", Send: func(string, []byte) {}})
		edge := site.Member{Name: "edge2", Address: "edge2:4443", Public: public, Movers: true, Viewers: 25, PortNeeded: 8000, PortFree: 11_000}
		ingress := site.Member{Name: "in", Address: "in:4443", Movers: true, Viewers: monitors, PortNeeded: 320 * monitors, PortFree: 19_000}
		s.Tick(time.Now(), edge, map[string]time.Duration{"edge2": time.Millisecond, "in": time.Millisecond}, func() []site.Track { return nil })
		for _, m := range []site.Member{edge, ingress} {
			report, _ := json.Marshal([]site.Member{m})
			if err := s.Receive(m.Name, report); err != nil {
				t.Fatal(err)
			}
		}
		if n := s.Neighbours(); n != 1 {
			t.Errorf("the audience is shared with %d neighbours", n)
		}
		rate, _ := s.Reserve()
		return rate / 1e6
	}
	if with, without := reserve(true, 1), reserve(true, 0); with < without {
		t.Errorf("the reserve is %.0f Mbit/s with a viewer at the ingress, and %.0f without", with, without)
	}
	if with, without := reserve(false, 1), reserve(false, 0); with < without-0.33 {
		t.Errorf("with no public relay, one viewer takes the reserve from %.1f Mbit/s to %.1f", without, with)
	}
}
