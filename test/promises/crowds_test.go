package promises

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
)

// A relay paces its sends, queues handshakes and refuses viewers only under load.
// Each of a crowd has a video track and a catalog, on any transport.
const crowdSize = 1200

var crowdChannels = []channel{
	{name: "one", first: high, small: true, library: true, declares: true},
	{name: "two", first: high, small: true},
}

// Of every ten in a crowd.
var crowdKinds = []viewer{
	{name: "lib"}, {name: "lib"}, {name: "lib"}, {name: "lib-whole", whole: true}, {name: "lib", contrary: true}, {name: "lib", contrary: true},
	{name: "lib-spare", spare: true}, {name: "lib-stream", stream: true}, {name: "lib-zaps", zaps: true}, {name: "stock", stock: true},
}

// gather brings in a crowd, within some time.
func (w *world) gather(within Time) {
	for i := range crowdSize {
		v := crowdKinds[i%len(crowdKinds)]
		v.name = fmt.Sprintf("%s-%.0f-%d", v.name, w.now().Seconds(), i)
		w.admit(v, w.channels[i/len(crowdKinds)%len(w.channels)], within)
	}
}

var loadGauge = regexp.MustCompile(`(?m)^hitless_(viewers|spare_sessions|viewers_refused|headroom|send_window|send_pace|core_use|network_jam).*`)

func (w *world) sampleLoad(relay string) {
	c := http.Client{Timeout: sec / 2}
	for sleep(w.ctx, sec/2) {
		resp, err := c.Get("http://" + w.mesh.Relay(relay).AdminAddr + "/metrics")
		if err != nil {
			continue // the relay is down
		}
		text, _ := io.ReadAll(resp.Body) // and here it went down meanwhile
		resp.Body.Close()
		for _, line := range loadGauge.FindAllString(string(text), -1) {
			w.locked(func() { w.rec.Gauges = append(w.rec.Gauges, Gauge{w.now(), relay, line}) })
		}
	}
}

// The crowd arrives from 4 s to 12 s, and four fifths of it start on the first edge.
var crowdScenarios = []struct {
	name   string
	layout layout
	flags  map[string][]string
	script func(*world)
}{
	{"edge-crashes", ladder, nil, func(w *world) { w.at(16).crash("e1"); w.at(20).restart("e1"); w.at(26).crash("e2") }},
	{"edge-pauses", ladder, nil, func(w *world) { w.at(16).pause("e1"); w.at(22).wake("e1"); w.at(27).crash("e2") }},
	{"edge-starves", ladder, nil, func(w *world) { w.at(16).starve("e1", 24*sec); w.at(28).crash("e2") }},
	{"survivor-has-been-starved", ladder, nil, func(w *world) { w.at(14).starve("e2", 20*sec); w.at(23.5).crash("e1") }},
	{"survivor-streams-over-quic", ladder, nil, func(w *world) {
		// A lone packet is acknowledged late, which an edge could take for a full network.
		for i := range 200 {
			w.admit(viewer{name: fmt.Sprint("lib-quic-", i), scheme: "moql", stream: true, contrary: true}, w.channels[0], 8*sec)
		}
		w.at(18).crash("e1")
	}},
	{"edge-is-cut-off", ladder, nil, func(w *world) {
		for _, cut := range [][2]float64{{15, 15.5}, {19, 20.2}, {24, 34}} {
			w.at(cut[0]).cut("e1-t1", true, true)
			w.cut("e1-t2", true, true)
			w.at(cut[1]).heal("e1-t1")
			w.heal("e1-t2")
		}
	}},
	{"upstream-fails", ladder, nil, func(w *world) {
		w.at(15).pause("t2")
		w.at(18).wake("t2")
		w.at(23).strike(stall, "main")
		w.at(28).ease(backlog, "main")
	}},
	{"mesh-fails-then-an-edge", ladder, nil, func(w *world) {
		w.at(16).crash("t1")
		w.crash("t2")
		w.at(26).restart("t1")
		w.at(31).crash("e2")
	}},
	{"edges-restart-in-turn", ladder, nil, func(w *world) {
		w.at(16).drain("e2")
		w.restart("e2")
		w.at(w.now().Seconds() + 4).drain("e1")
		w.restart("e1")
		w.at(w.now().Seconds() + 4).crash("e2")
	}},
	{"second-crowd-at-once", ladder, nil, func(w *world) { w.at(16).gather(sec / 10); w.at(24).crash("e1") }},
	{"only-edge-pauses", chain, nil, func(w *world) { w.at(16).pause("e1"); w.at(17.5).wake("e1"); w.at(23).pause("e1"); w.at(30).wake("e1") }},
	{"all-crash-one-returns", layout{"e-r", "r", "r", []string{"e", "r"}}, nil, func(w *world) {
		w.at(16).crash("e")
		w.crash("r")
		w.at(27).restart("r")
	}},
	{"survivor-is-too-small", ladder, map[string][]string{"e2": {"--capacity", "200Mbit/s"}}, func(w *world) {
		w.rec.Full["e2"] = []Span{{0, Forever}}
		w.at(16).crash("e1")
		w.at(28).restart("e1")
	}},
	{"edge-hardly-runs", ladder, nil, func(w *world) { w.at(16).ration("e1", 8*sec/1000, sec/2, 24*sec) }},
	{"spares-stand-ready", ladder, nil, func(w *world) { w.awaitSpares("e2"); w.pause("e1") }},
	{"spares-relay-goes-silent-first", fan, nil, func(w *world) { w.awaitSpares("e2"); w.pause("e2"); w.at(29).pause("e1") }},
	{"spares-relay-is-cut-off-first", fan, nil, func(w *world) {
		w.awaitSpares("e2")
		w.cut("e2-t1", true, true)
		w.cut("e2-t2", true, true)
		w.at(31).crash("e1")
	}},
	{"spares-relay-restarts-first", ladder, nil, func(w *world) {
		w.awaitSpares("e2")
		w.crash("e2")
		w.restart("e2")
		w.at(w.now().Seconds() + 3.2).crash("e1")
	}},
	{"only-edge-is-offered-more", chain, map[string][]string{"e1": {"--capacity", "200Mbit/s"}}, func(w *world) {
		w.rec.Full["e1"] = []Span{{0, Forever}}
		w.at(16).gather(sec)
		w.at(24)
	}},
	// In a site, each viewer lists one edge and must be told of the others.
	{"site-evens-its-load", fan, nil, func(w *world) { w.at(34) }},
	{"site-edge-crashes", fan, nil, func(w *world) { w.at(16).crash("e1"); w.at(20).restart("e1"); w.at(27).crash("e2") }},
	{"site-edge-pauses", fan, nil, func(w *world) { w.at(16).pause("e1"); w.at(22).wake("e1"); w.at(28).drain("e3") }},
}

// awaitSpares waits until the last of the crowd has had a group and 12 s more. By then
// each library viewer on the first edge, which is crowded, must have a spare at the next.
func (w *world) awaitSpares(relay string) {
	want, got := 0, 0
	for _, v := range crowdKinds {
		if !v.stock && !v.contrary {
			want += crowdSize / len(crowdKinds)
		}
	}
	w.at(27).locked(func() {
		for _, g := range w.rec.Gauges {
			if g.Relay == relay {
				_, _ = fmt.Sscanf(g.Line, "hitless_spare_sessions %d", &got) // other gauges don't match
			}
		}
	})
	if got < want {
		w.t.Errorf("%s holds %d spare connections, want %d", relay, got, want)
	}
}

// These come near the limits of an edge's cores, so they run on two and on four.
var nearTheLimits = []string{
	"survivor-streams-over-quic", "second-crowd-at-once", "survivor-is-too-small",
	"spares-stand-ready", "spares-relay-goes-silent-first", "spares-relay-is-cut-off-first", "spares-relay-restarts-first",
}

// TestCrowds runs one scenario at a time, since each takes thousands of open files.
func TestCrowds(t *testing.T) {
	if !*faults && !*long {
		t.Skip("needs -faults or -long")
	}
	meshtest.Binary(t)
	for i, s := range crowdScenarios {
		run := func(t *testing.T, name, cores string) {
			t.Helper()
			t.Setenv("GOMAXPROCS", cores) // for the relays, which judge their load by their cores
			r := record(t, s.layout, cast{channels: crowdChannels, flags: s.flags, site: strings.HasPrefix(s.name, "site-")}, *seed<<8+uint64(i), func(w *world) {
				w.at(4).gather(8 * sec)
				s.script(w)
				sleep(w.ctx, 12*sec)
			})
			report(t, "crowd-"+name, r, Judge(r))
		}
		t.Run(s.name, func(t *testing.T) { run(t, s.name, "2") })
		if name := s.name + "-on-four-cores"; slices.Contains(nearTheLimits, s.name) {
			t.Run(name, func(t *testing.T) { run(t, name, "4") })
		}
	}
}
