package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
)

const (
	reportedSwitches = 50
	expiryNotice     = 14 * 24 * time.Hour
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
	p, topology, links := s.process(), s.relay.Topology(), s.relay.Links()
	r := report.Report{
		Name: p.Name, Version: p.Version, State: s.state(), Started: p.Started, Now: time.Now(),
		Problems: s.problems(p), Counters: s.relay.Counters(),
		Listed: len(p.Sites) > 0, Relays: relays(topology, links, p), Peers: peers(topology, links, p),
	}
	for _, l := range topology.Links {
		r.Links = append(r.Links, report.Link(l))
	}

	r.Channels, r.Totals = s.channels()
	r.Viewers = r.Totals.Sessions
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
	return r
}

func (s *server) problems(p Process) []string {
	var list []string
	if p.ReloadError != nil {
		list = append(list, fmt.Sprintf("The last reload failed, so the earlier settings are in use: %v", p.ReloadError))
	}
	if names := s.relay.Dissenters(); len(names) > 0 {
		list = append(list, "This relay's files differ, in their relays, revoked tokens or retired keys, from those of "+strings.Join(names, ", ")+".")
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
