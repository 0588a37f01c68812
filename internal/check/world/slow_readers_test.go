package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

func TestAStarvedRelayKeepsItsPromisesToSlowReaders(t *testing.T) {
	t.Parallel()
	held(t, run(t, world.Run{Scenario: "testdata/slow-readers.yaml"}))
}

// shortOfPackets is a rush of stock viewers at a relay whose card drops a large part of their packets.
func shortOfPackets(line string) crowd {
	return crowd{
		seconds: 30, edits: []string{"egress: 20Mbit", "packets: 150, links: 1%", "port: 20Mbit", ""},
		viewers: []string{"count: 60, at: [r0], channels: [radio], stock: 100%, join: 1s..2s, line: " + line},
	}
}

func TestARelayThatDropsPacketsGivesStockViewersNoStaleGroup(t *testing.T) {
	t.Parallel()
	fresh := func(t *testing.T, r *judge.Report) {
		if h := harmOf(r); h.p1+h.p3 > 0 || r.Groups < 100 || r.Missed < 100 {
			t.Fatal(r)
		}
	}
	for _, rtt := range []string{"10ms", "80ms"} {
		sweep(t, rtt, shortOfPackets("{rtt: "+rtt+"}").run(t), 3, "", fresh)
	}
	for rtt, knownBug := range map[string]string{"30ms": "", "80ms": "", "200ms": `(?s)P1 held.*P3 BREACHED\s+\d after [^\n]* at the age of 4\.[01]`} {
		twoTracks := shortOfPackets("{rtt: " + rtt + "}")
		twoTracks.edits = append(twoTracks.edits, "bitrate: 12kbit", "tracks: [v, w], bitrate: 8kbit", "count: 60", "count: 36")
		sweep(t, "two tracks/"+rtt, twoTracks.run(t), 2, knownBug, fresh)
	}
}
