package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

// One token may publish any number of sources to its channel, and every relay diagnoses them.
func TestAChannelWithManyUnlikeSourcesHasFewReasons(t *testing.T) {
	var relay fakeRelay
	for i := range 300 {
		record := health.Record{Tracks: []health.Track{{Name: "audio", Format: fmt.Sprint("format ", i)}}}
		relay.routes = append(relay.routes, status.Route{Channel: "news", Source: fmt.Sprint(i), Record: record.Encode()})
	}
	list, totals := (&server{process: func() Process { return Process{} }, relay: relay}).channels()
	if n := len(list[0].Reasons); n != maxCompared*(maxCompared-1)/2 || totals.Risks[report.Mismatched] != 1 {
		t.Errorf("%d reasons, and the risks %v", n, list[0].Risks)
	}
}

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
