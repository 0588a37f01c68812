package plan_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const minimal = "duration: 60s\nmesh: {relays: [a, b], links: [{between: [a, b]}]}\nchannels: [{name: tv}]\n"

func expand(text string) (*plan.Plan, error) {
	s, err := scenario.Parse("f.yaml", []byte(text))
	if err != nil {
		return nil, err
	}
	return plan.New(s)
}

func TestShippedScenariosExpand(t *testing.T) {
	top, _ := filepath.Glob("../../../../scenarios/*.yaml")
	nested, _ := filepath.Glob("../../../../scenarios/*/*.yaml")
	if len(top) == 0 || len(nested) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range slices.Concat(top, nested) {
		s, err := scenario.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		check := s.CheckReal
		if filepath.Base(filepath.Dir(path)) == "successors" { // some need a simulated world
			check = s.CheckWorld
		}
		_, err = plan.New(s)
		if err := errors.Join(err, check()); err != nil {
			t.Error(err)
		}
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"viewers:\n\t- count: 1":                                    `f.yaml:5: this line is indented with a tab`,
		"watchers: []":                                              `f.yaml:4: unknown key "watchers"`,
		"viewers:\n  - count: 1\n    hot: 0.4":                      `f.yaml:6: "0.4" is not a share`,
		"viewers:\n  - count: 1\n    rate: 3Mb":                     `f.yaml:6: "3Mb" is not a rate`,
		"viewers:\n  - count: 1\n    join: 5s..1s":                  `f.yaml:6: "5s..1s" is not a duration`,
		"viewers:\n  - count: 1\n    at: [c]":                       `f.yaml:6: viewers.0.at: no relay or region is called "c"`,
		"viewers:\n  - {hls: 60%, stock: 60%}":                      `f.yaml:5: viewers.0.hls: stock and hls add up`,
		"viewers:\n  - {hls: 60%, player: vlc}":                     `f.yaml:5: viewers.0.player: must be hls.js or shaka`,
		"viewers:\n  - count: -1":                                   `f.yaml:5: viewers.0.count: must be from 1`,
		"faults:\n  - relays: [a]\n    do: stall":                   `f.yaml:6: faults.0.do: must be one of [kill`,
		"faults:\n  - do: kill":                                     `f.yaml:5: faults.0.do: needs exactly one of`,
		"faults:\n  - do: cut\n    links: [[a, c]]":                 `f.yaml:6: faults.0.links: [a c] is not a link`,
		"faults:\n  - do: kill\n    sources: {first: 9}":            `f.yaml:6: faults.0.sources: matches only 1 sources`,
		"faults:\n  - do: kill\n    relays: [a]\n    at: 2m":        `f.yaml:7: faults.0.at: must be from 0s to 1m0s`,
		"faults:\n  - {do: step-clock, relays: [a]}":                `never sets a clock`,
		"faults:\n  - {do: kill, sources: {channels: [tv, -tv/0]}}": `leaves no channel`,
	} {
		if _, err := expand(minimal + text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestADrillRefusesWhatOnlyTheSimulatorHas(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	if err := os.WriteFile(path, []byte(minimal+"faults:\n  - {do: drop, sources: {name: b}, at: 9s}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := plan.Read(path); err == nil || !strings.Contains(err.Error(), "f.yaml:5: faults.0.do: only the simulator") {
		t.Error(err)
	}
}

func TestAShortScenarioIsFilledIn(t *testing.T) {
	p, err := expand(`
mesh: {links: [{between: [a, b, c]}]}
channels: [{path: news/one, sources: [{name: main}, {name: spare}]}]
viewers: [{join: 1s, leave: 5s}]
faults: [{do: kill, sources: {name: spare}, at: 6s, for: 2s}]`)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(p.Duration, len(p.Relays), len(p.Links), p.Viewer(p.Audiences[0], 0).Stays[0].To, p.Faults[0].Sources[0].Rank, " ", p.Channels[0].Path)
	if want := "40s 3 2 5s 1 news/one"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestSourceScripts(t *testing.T) {
	const s = time.Second
	const lost = -1
	// When the source sends the frames due at 11, 13, 15 and 17 s; it is struck from 10.5 s to 14.5 s.
	for fault, want := range map[string][4]time.Duration{
		"do: kill":                   {lost, lost, lost, 17 * s},
		"do: stall":                  {14500e6, 14500e6, 15 * s, 17 * s},
		"do: stall, then: jump":      {lost, lost, lost, 17 * s},
		"do: slow":                   {11500e6, 14500e6, 15 * s, 17 * s},
		"do: lag, by: 1s":            {12 * s, 14 * s, 15 * s, 17 * s},
		"do: truncate":               {lost, 13 * s, 15 * s, 17 * s},
		"do: renumber, offset: 1000": {lost, 13 * s, lost, 17 * s},
	} {
		p, err := expand(minimal + "faults: [{sources: {}, at: 10s, position: 25%, for: 4s, " + fault + "}]")
		if err != nil {
			t.Fatal(err)
		}
		var got [4]time.Duration
		for i := range got {
			var sent bool
			if got[i], sent = p.Sources[0].Emit("video", 5+i, 30); !sent {
				got[i] = lost
			}
		}
		if got != want {
			t.Errorf("%s: got %v, want %v", fault, got, want)
		}
	}
}

func TestOverlappingKillsMakeOneGap(t *testing.T) {
	p, err := expand(minimal + "faults: [{do: kill, sources: {}, at: 10s, for: 3s, every: 2s, until: 12s}, {do: exit, sources: {}, at: 30s}]")
	if err != nil {
		t.Fatal(err)
	}
	want := []plan.Life{{To: 10 * time.Second}, {From: 15 * time.Second, To: 30 * time.Second, Clean: true}}
	if got := p.Sources[0].Lives(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestShardsMakeUpTheAudienceThatWasAskedFor(t *testing.T) {
	const viewers, shards = 30000, 6
	p, err := expand(`
duration: 60s
mesh: {regions: {count: 3, relays: 4}}
channels: [{name: tv, count: 100}]
viewers: [{count: 30000, zipf: 1, hot: 40%, outside: 80%, quic: 25%}]`)
	if err != nil {
		t.Fatal(err)
	}
	seen, counts := map[int]bool{}, map[string]float64{}
	for shard := range shards {
		for v := range p.EachViewer(plan.Shard{Index: shard, Count: shards}) {
			if region := v.Relays[0] / 4; seen[v.ID] || region != shard/2 || len(v.Relays) != 5 {
				t.Fatalf("viewer %d of shard %d is a repeat, or has the wrong relays: %v", v.ID, shard, v.Relays)
			}
			seen[v.ID] = true
			c := v.Stays[0].Channel
			for name, is := range map[string]bool{"all": true, "hot": c.Index == 0, "outside": p.Outside(c, v.Relays[0]), "quic": v.Transport == plan.QUIC} {
				if is {
					counts[name]++
				}
			}
		}
	}
	for name, want := range map[string]float64{"all": 1, "hot": 0.4, "outside": 0.8, "quic": 0.25} {
		if got := counts[name] / viewers; math.Abs(got-want) > 0.02 {
			t.Errorf("%s: a share of %.3f, want %.2f", name, got, want)
		}
	}
}

func TestAShardOfOneAudienceLeavesOutTheOthers(t *testing.T) {
	p, err := expand(minimal + "viewers: [{name: near, count: 4}, {name: far, count: 4}]")
	if err != nil {
		t.Fatal(err)
	}
	var got []int
	for v := range p.EachViewer(plan.Shard{Index: 1, Count: 2, Audience: "far"}) {
		got = append(got, v.ID)
	}
	if want := []int{6, 7}; !slices.Equal(got, want) {
		t.Errorf("got viewers %v, want %v", got, want)
	}
}

func FuzzScenario(f *testing.F) {
	f.Add(minimal + "viewers: [{count: 2, zipf: 1, change: 1s..2s}]\nfaults: [{do: kill, relays: [all], pick: 1, every: 9s, position: 5%}]")
	f.Add("duration: 9s\nmesh: {regions: {count: 2, relays: 2}}\nchannels: [&a {name: a, count: 2}, {<<: *a, name: b}]")
	f.Fuzz(func(t *testing.T, text string) {
		p, err := expand(text)
		if err != nil {
			return
		}
		for _, a := range p.Audiences {
			if v := p.Viewer(a, a.Count-1); len(v.Stays) == 0 || len(v.Relays) == 0 {
				t.Errorf("a viewer has no channel or no relay: %+v", v)
			}
		}
	})
}
