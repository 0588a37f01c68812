package promises

import (
	"strings"
	"time"
)

// The scripts strike at even seconds, which is 50, 150 and 400 ms into these channels' groups. With the
// standby's lag, a slow line then has too little of P2's 3 s left for a group that starts when it is whole.
var slowChannels = []channel{
	{name: "declared", first: high, library: true, declares: true, heavy: true, fixed: true, phase: 1950 * time.Millisecond, skew: slowSkew},
	{name: "plain", first: high, heavy: true, fixed: true, phase: 1850 * time.Millisecond, skew: slowSkew},
	{name: "legacy", legacy: true, heavy: true, fixed: true, phase: 1600 * time.Millisecond, skew: slowSkew},
}

const slowSkew = 450 * time.Millisecond

// stockResumesLate matches a stock viewer on a slow line, who has no head start, and resumes late by less than a group takes on that line.
func stockResumesLate(f Finding) bool {
	return f.Promise == "P2" && strings.HasPrefix(f.Who, "stock-slow-") && strings.HasSuffix(f.What, "nothing that ended after the fault had come") && f.By < sec
}

var slowViewers = []viewer{
	{name: "stock-slow-ws", stock: true, slow: true, scheme: "ws"},
	{name: "stock-slow-tls", stock: true, slow: true, scheme: "tls"},
	{name: "stock-slow-quic", stock: true, slow: true, scheme: "moql"},
	{name: "stock-slow-04", stock: true, slow: true, legacy: true, scheme: "https"},
	{name: "lib-slow", slow: true},
	{name: "lib-slow-whole", slow: true, whole: true},
	// A session's first messages share packets on QUIC, so one loss takes several.
	{name: "stock-far-zaps", stock: true, far: true, zaps: true, scheme: "https"},
	{name: "lib-far-zaps", far: true, zaps: true, scheme: "moql"},
	{name: "stock", stock: true},
}

var slowScenarios = []struct {
	name     string
	script   func(*world)
	knownBug func(Finding) bool
}{
	{"slow-lines-source-crashes", func(w *world) { w.at(16).strike(kill, "main") }, stockResumesLate},
	{"slow-lines-source-stalls", func(w *world) { w.at(16).strike(stall, "main") }, stockResumesLate},
	{"slow-lines-standby-fails-in-a-head-start", func(w *world) {
		w.at(16).strike(stall, "main")
		w.at(18.2).strike(kill, "backup")
		w.ease(backlog, "main")
	}, nil},
}
