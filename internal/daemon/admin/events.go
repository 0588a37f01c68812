package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

// The relay is looked at this often, or less if that would take over a hundredth of a core.
const lookEvery, lookShare = 500 * time.Millisecond, 100

// A timer that is pausedAfter late shows that the relay was not running. It then has relinkWithin to find its peers
// again, before their absence counts as theirs.
const pausedAfter, relinkWithin = time.Second, 3 * time.Second

// Follow notes what changes at a relay, from when it is ready until ctx ends.
func (h *History) Follow(ctx context.Context, relay Relay, process func() Process) {
	o := &observer{server: server{relay: relay, process: process}, history: h, ticked: time.Now()}
	for {
		o.tick(time.Now())
		select {
		case <-ctx.Done():
			return
		case <-time.After(lookEvery):
		}
	}
}

func (o *observer) tick(now time.Time) {
	if gap := now.Sub(o.ticked); gap >= lookEvery+pausedAfter {
		o.history.add(report.Event{At: now, Kind: report.RelayChanged, Text: fmt.Sprintf("This relay was paused, or starved of CPU, for %v.", gap.Round(time.Second))})
		if !o.waking { // one that is paused again and again must still look
			o.due, o.waking = now.Add(relinkWithin), true
		}
	}
	if o.ticked = now; now.Before(o.due) || o.channels == nil && !o.relay.Ready() {
		return
	}
	o.look(now)
	o.due, o.waking = now.Add(min(lookShare*time.Since(now), 10*time.Second)), false
}

// An observer turns the differences between one look and the next into events.
type observer struct {
	server
	history  *History
	channels map[string]*seenChannel // nil before the first look
	relays   map[string]string       // their states
	lives    map[uint64]bool         // of the relays in reach

	ticked, due time.Time
	waking      bool // from a pause

	// What channels was drawn from.
	lineup *lineup.Lineup
	lost   []string
	digest status.Digest
}

type seenChannel struct {
	digest   status.Digest
	lost     bool
	sources  map[string]time.Time // when each "NAME at INGRESS" connected
	troubles map[trouble]told
}

type told struct {
	since time.Time
	text  string
}

// A trouble is something that lasts, and so has an event at each end.
type trouble struct {
	kind    report.EventKind
	subject string
}

func (o *observer) look(now time.Time) {
	defer o.history.flush()
	first, p := o.channels == nil, o.process()
	if first {
		o.channels, o.relays = map[string]*seenChannel{}, map[string]string{}
		o.history.add(report.Event{At: now, Kind: report.RelayChanged, Text: "This relay is ready, and knows of nothing earlier."})
	}
	o.lookAtRelays(now, first, p)
	if !first && o.lineup == p.Lineup && o.digest == o.relay.Digest() && slices.Equal(o.lost, o.lostChannels(p.Lineup)) {
		return
	}
	all := o.gather(p.Lineup)
	o.lost, o.digest = nil, 0
	for name := range o.channels {
		if !all[name].known { // one that has gone is looked at once more
			all[name] = facts{}
		}
	}
	for name, f := range all {
		if o.digest += f.digest(); f.lost {
			o.lost = append(o.lost, name)
		}
		seen := o.channels[name]
		if seen != nil && seen.lost == f.lost && seen.digest == f.digest() && f.known && o.lineup == p.Lineup {
			continue
		}
		if seen == nil {
			seen = &seenChannel{troubles: map[trouble]told{}}
			o.channels[name] = seen
		}
		seen.update(name, f, p.Lineup, now, func(kind report.EventKind, text string) {
			if !first || kind != report.SourceCame {
				o.history.add(report.Event{At: now, Channel: name, Kind: kind, Text: text})
			}
		})
		if !f.known {
			delete(o.channels, name)
		}
	}
	o.lineup = p.Lineup
	slices.Sort(o.lost)
}

func (o *observer) lookAtRelays(now time.Time, first bool, p Process) {
	tell := func(text string) { o.history.add(report.Event{At: now, Kind: report.RelayChanged, Text: text}) }
	topology, lives := o.relay.Topology(), map[uint64]bool{}
	for _, r := range topology.Relays {
		if was := o.relays[r.Name]; !o.lives[r.Life] && was != "" && was != "unreachable" {
			tell("A new process has started as relay " + r.Name + ".")
		}
		lives[r.Life] = true
	}
	o.lives = lives
	states := map[string]string{}
	for _, r := range relays(topology, o.relay.Links(), p) {
		if was := o.relays[r.Name]; was != r.State && (!first || r.State != "up") {
			tell(fmt.Sprintf("Relay %s is %s.", r.Name, r.State))
		}
		states[r.Name] = r.State
	}
	for _, name := range slices.Sorted(maps.Keys(o.relays)) {
		if states[name] == "" && p.Pools.Have(name) {
			tell("Relay " + name + " has left its pool.")
		}
	}
	o.relays = states
}

func (f facts) digest() (sum status.Digest) {
	for _, r := range f.routes {
		sum += status.SourceDigest(r.Channel, r.Source, r.Ingress(), r.Record, r.RecordDue, r.Connected)
	}
	for _, t := range f.tracks {
		sum += status.TrackDigest(t.Channel, t.Track, t.Condition)
	}
	return sum
}

func (c *seenChannel) update(name string, f facts, own *lineup.Lineup, now time.Time, tell func(report.EventKind, string)) {
	sources, troubles := map[string]time.Time{}, map[trouble]string{}
	compared := comparedSources(f.routes)
	for _, s := range compared {
		source := s.name + " at " + s.route.Ingress()
		sources[source] = s.route.Connected
		if what := s.blankness(compared); what != "" {
			troubles[trouble{report.SourceBlank, source}] = fmt.Sprintf("Source %s is blank: %s.", source, what)
		}
		stall := trouble{report.SourceStalled, source}
		var stalled []string
		for _, t := range s.tracks {
			if t.Stalled {
				stalled = append(stalled, t.Name)
			}
		}
		if stalled != nil {
			troubles[stall] = fmt.Sprintf("Source %s has stalled on %s.", source, strings.Join(stalled, ", "))
		} else if was, stands := c.troubles[stall]; stands && !s.hasBegun() { // to list no track is no recovery
			troubles[stall] = was.text
		}
	}
	described := describeChannel(name, facts{routes: f.routes, lost: f.lost}, own, now)
	if f.known && slices.Contains(described.Risks, report.OffAir) {
		why := slices.DeleteFunc(described.Reasons, func(reason string) bool { return !strings.HasPrefix(reason, "No source") })
		troubles[trouble{kind: report.WentOffAir}] = strings.Join(append([]string{"The channel is off the air."}, why...), " ")
	}
	for _, t := range f.tracks {
		if t.Viewers > 0 && slices.Contains(trackRisks(t), report.OffAir) && !withdrawn(t, f.routes, entryOf(f.routes, own.Find(name))) {
			troubles[trouble{report.TrackStopped, t.Track}] = fmt.Sprintf("Viewers here get nothing of %s: %s.", t.Track, strings.ReplaceAll(t.Condition, "_", " "))
		}
	}

	for _, source := range slices.Sorted(maps.Keys(c.sources)) {
		connected, present := sources[source]
		if !present {
			delete(c.troubles, trouble{report.SourceStalled, source})
			delete(c.troubles, trouble{report.SourceBlank, source})
		}
		if !present || !connected.Equal(c.sources[source]) {
			delete(c.sources, source)
			tell(report.SourceWent, "Source "+source+" has gone.")
		}
	}
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		if _, known := c.sources[source]; !known {
			tell(report.SourceCame, "Source "+source+" has connected.")
		}
	}
	c.digest, c.lost, c.sources = f.digest(), f.lost, sources
	for _, t := range slices.SortedFunc(maps.Keys(troubles), trouble.compare) {
		if was := c.troubles[t]; was.text != troubles[t] {
			c.troubles[t] = told{cmp.Or(was.since, now), troubles[t]}
			tell(t.kind, troubles[t])
		}
	}
	for _, t := range slices.SortedFunc(maps.Keys(c.troubles), trouble.compare) {
		if troubles[t] == "" {
			if kind, text := t.over(f); text != "" {
				tell(kind, fmt.Sprintf("%s, after %v.", text, now.Sub(c.troubles[t].since).Round(time.Second)))
			}
			delete(c.troubles, t)
		}
	}
}

var causeBeforeEffect = []report.EventKind{report.SourceStalled, report.SourceBlank, report.WentOffAir, report.TrackStopped}

func (t trouble) compare(other trouble) int {
	return cmp.Or(slices.Index(causeBeforeEffect, t.kind)-slices.Index(causeBeforeEffect, other.kind), cmp.Compare(t.subject, other.subject))
}

// over describes a trouble's recovery, or returns no text if it has only ceased to matter.
func (t trouble) over(f facts) (report.EventKind, string) {
	switch {
	case t.kind == report.SourceStalled:
		return report.SourceResumed, "Source " + t.subject + " is sending again"
	case t.kind == report.SourceBlank:
		return report.SourceShows, "Source " + t.subject + " no longer counts as blank"
	case t.kind == report.WentOffAir && len(f.routes) > 0:
		return report.CameOnAir, "The channel is back on the air"
	case t.kind == report.TrackStopped && slices.ContainsFunc(f.tracks, func(k status.Track) bool { return k.Track == t.subject && k.Condition == "flowing" }):
		return report.TrackResumed, "Viewers here get " + t.subject + " again"
	}
	return "", ""
}

var causeTexts = map[string]string{
	"source_lost": "the source was lost", "source_ended": "the source finished", "path_broken": "the path broke",
	"silent": "nothing came", "late": "groups came late", "incomplete": "a group was not whole",
	"misaligned": "the group numbers disagreed", "failback": "that route now ranked first", "reroute": "a better path was found",
	"take": "that source was taken", "blank": "the first was blank",
}

func describeSwitch(sw status.Switch) report.Event {
	change := fmt.Sprintf("changed from source %s to %s", sw.From.Source, sw.To.Source)
	if sw.From.Source == sw.To.Source {
		change = fmt.Sprintf("took another path to source %s, through %s", sw.To.Source, strings.Join(sw.To.Hops, ", "))
	}
	why := cmp.Or(causeTexts[sw.Cause], sw.Cause)
	if sw.Cause == "failback" && sw.From.Slate {
		why = "the slate was no longer needed"
	}
	if sw.Failed != "" {
		why += " (" + sw.Failed + " failed)"
	} else if sw.Paused {
		why += " (this relay had been paused)"
	}
	text := fmt.Sprintf("Here %s %s, as %s. Group %d was %v late.", sw.Track, change, why, sw.Group, sw.Hit.Round(time.Millisecond))
	return report.Event{At: sw.At, Channel: sw.Channel, Kind: report.Switched, Text: text}
}
