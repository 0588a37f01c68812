package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	reportedSwitches = 50
	expiryNotice     = 14 * 24 * time.Hour
	// failureNoticed is how far apart a switch and routing can be in noticing one failure.
	// A splicer leaves a silent path at once, and its link takes seconds to go down.
	failureNoticed = 5 * time.Second
)

// query is what a request for /status asks for.
type query struct {
	match   string // part of a channel's name, in any case
	limit   int
	channel string // to describe whether it matches or not
}

func (q query) excludes(channel string) bool {
	return !strings.Contains(strings.ToLower("/"+channel+"/"), strings.ToLower(q.match))
}

func (s *server) report(q query) report.Report {
	p, topology := s.process(), s.relay.Topology()
	r := report.Report{
		Name: p.Name, Version: p.Version, State: s.state(), Started: p.Started, Now: time.Now(),
		Problems: s.problems(p), Viewers: s.relay.Viewers().Viewers, Counters: s.relay.Counters(), Relays: relays(topology, p),
	}
	for _, l := range topology.Links {
		r.Links = append(r.Links, report.Link(l))
	}
	for _, l := range s.relay.Links() {
		r.Peers = append(r.Peers, report.Peer{Name: peerName(l), State: linkState(l), Cost: l.Cost, RTT: l.RTT, Error: l.Error})
	}

	r.Channels, r.Totals = s.channels()
	for _, c := range r.Channels {
		if c.Name == q.channel {
			r.Chosen = &c
		}
	}
	r.Channels = slices.DeleteFunc(r.Channels, func(c report.Channel) bool { return q.excludes(c.Name) })
	slices.SortFunc(r.Channels, byUrgency)
	r.Matching, r.Channels = len(r.Channels), r.Channels[:min(q.limit, len(r.Channels))]

	r.Switches = slices.DeleteFunc(slices.Clone(s.relay.Switches()), func(sw status.Switch) bool { return q.excludes(sw.Channel) })
	slices.SortStableFunc(r.Switches, func(a, b status.Switch) int { return b.At.Compare(a.At) })
	r.Switches = r.Switches[:min(reportedSwitches, len(r.Switches))]
	for i, sw := range r.Switches {
		r.Switches[i].Failed = failedPart(sw, topology.Failures)
	}
	return r
}

// failedPart names the relay of a switch's old route that failed at about that time, or else
// the link. Of several it takes the nearest, since the rest may only have been behind it.
func failedPart(sw status.Switch, failures map[route.Part]time.Time) string {
	failed := func(part route.Part) bool {
		return sw.Cause != "failback" && failures[part].Sub(sw.At).Abs() < failureNoticed
	}
	hops := sw.From.Hops
	if i := slices.IndexFunc(hops, func(hop string) bool { return failed(route.Part{A: hop}) }); i >= 0 {
		return "relay " + hops[i]
	}
	for i := 1; i < len(hops); i++ {
		if part := (route.Part{A: min(hops[i-1], hops[i]), B: max(hops[i-1], hops[i])}); failed(part) {
			return "link " + part.A + " to " + part.B
		}
	}
	return ""
}

func (s *server) problems(p Process) []string {
	var list []string
	if p.ReloadError != nil {
		list = append(list, fmt.Sprintf("The last reload failed, so the earlier settings are in use: %v", p.ReloadError))
	}
	for _, name := range s.relay.Conflicts() {
		list = append(list, fmt.Sprintf("Two live relays are named %s.", name))
	}
	for _, expiry := range slices.Compact([]time.Time{p.MeshExpiry, p.PublicExpiry}) {
		if !expiry.IsZero() && time.Until(expiry) < expiryNotice {
			list = append(list, "A certificate of this relay is valid only until "+expiry.Format(time.DateTime)+" UTC.")
		}
	}
	return list
}

// relays lists those that are within reach, those that the mesh file lists, and those that vanished lately.
func relays(topology route.Topology, p Process) (list []report.Relay) {
	reached := map[string]bool{}
	for _, r := range topology.Relays {
		state := "up"
		if r.Draining {
			state = "draining"
		}
		reached[r.Name] = true
		list = append(list, report.Relay{Name: r.Name, Site: p.Sites[r.Name], State: state, Sources: r.Sources})
	}
	expected := topology.Lost
	if len(p.Sites) > 0 { // dropping a relay from the mesh file says that it is not missed
		expected = slices.Collect(maps.Keys(p.Sites))
	}
	for _, name := range expected {
		if !reached[name] {
			list = append(list, report.Relay{Name: name, Site: p.Sites[name], State: "unreachable"})
		}
	}
	slices.SortFunc(list, func(a, b report.Relay) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

func peerName(l link.Status) string { return cmp.Or(l.Peer, l.Addr) }

func linkState(l link.Status) string {
	switch {
	case !l.Up:
		return "down"
	case l.Quiet:
		return "quiet"
	}
	return "up"
}
