package promises

import (
	"fmt"
	"slices"
	"time"
)

// How soon a source shows as stalled (docs/runbook.md), with a margin for the news to travel.
const (
	noticed = 7*time.Second + margin  // an encoder that hangs
	noInput = 10*time.Second + margin // one that never starts
)

// judgeHealth checks what each relay's /routes said of each source against what that source had sent.
func judgeHealth(r *Record) (findings []Finding) {
	told := map[string]bool{}
	for _, route := range r.Routes {
		recently := Span{route.At - noticed, route.At}
		i := slices.IndexFunc(r.Lives, func(l *Life) bool {
			return l.Channel == route.Channel && l.Name == route.Source && l.From+noInput < route.At && l.To > recently.To
		})
		if i < 0 || !r.Lives[i].Declared || !r.connected(r.Lives[i].Relay, route.Hops[:1], recently) {
			continue
		}
		silent, punctual := r.Lives[i].condition(recently)
		what := ""
		switch {
		case silent && route.Health == "working":
			what = fmt.Sprintf("is working, though a track has brought no group for %v", noticed)
		case punctual && route.Health == "stalled":
			what = fmt.Sprintf("is stalled, though it has been on time for %v", noticed)
		case punctual && route.Timing == "contradicted":
			what = "is contradicted, though it keeps to its declaration"
		}
		who := fmt.Sprintf("source %s %s at %s", route.Channel, route.Source, route.Hops[0])
		if what != "" && !told[who] {
			void := r.explains(margin, recently)
			told[who] = !void
			findings = append(findings, Finding{Promise: "health", At: route.At, Who: who, What: what, Void: void})
		}
	}
	return findings
}

// condition reports whether some track finished no group during s, and whether all kept time throughout it.
func (l *Life) condition(s Span) (silent, punctual bool) {
	punctual = true
	for track, all := range l.Sent {
		if track == Catalog {
			continue
		}
		var last Sent
		if n, _ := slices.BinarySearchFunc(all, s.To, func(g Sent, t Time) int { return int(g.To - t) }); n > 0 && s.has(all[n-1].To) {
			last = all[n-1]
		}
		silent = silent || last.To == 0
		punctual = punctual && last.To > s.To-resume && last.Steadily <= s.From && last.From < last.Due+l.Skew+crossing
	}
	return silent, punctual
}
