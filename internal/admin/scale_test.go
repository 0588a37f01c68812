package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/health"
	"github.com/hitless/hitless/internal/status"
)

// Each scrape, and each refresh of the live page, asks for this.
func BenchmarkDiagnosingTenThousandChannels(b *testing.B) {
	var relay fakeRelay
	for i := range 20_000 {
		count := health.Count{At: float64(i / 2), Period: 2 * time.Second, Slack: time.Second}
		record := health.Record{Tracks: []health.Track{
			{Name: "audio", Format: "AAC 48000 Hz 2 ch", Count: count}, {Name: "video", Video: true, Format: "H.264", Count: count},
		}}
		relay.routes = append(relay.routes, status.Route{Channel: fmt.Sprint(i / 2), Source: fmt.Sprint(i % 2), Record: record.Encode(), Recorded: time.Now()})
	}
	s := server{relay: relay}
	for b.Loop() {
		if _, totals := s.channels(); totals.Sources["working"] != 20_000 || totals.AtRisk != 0 {
			b.Fatalf("%+v", totals)
		}
	}
}
