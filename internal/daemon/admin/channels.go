package admin

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
)

// startsWithin is how long a source that has connected may take to send a first group.
const startsWithin = 6 * time.Second

// facts is what a relay knows of one channel.
type facts struct {
	known bool // it has a source or viewers here, was lately lost, or is awaited
	lost  bool // see lostChannels
	ended bool // every source has finished
	// offDuty: it is between programmes, and the line-up does not await it, so no source is owed.
	offDuty bool
	routes  []status.Route // to its real sources
	slates  []status.Route
	tracks  []status.Track
	take    status.Take // the latest, which outlasts the routes
	failed  string      // so does the latest source that has lost its place under manual failback
}

// setRoutes takes all of a channel's, of which its slates' are the last.
func (f *facts) setRoutes(routes []status.Route) {
	f.routes = routes
	if i := slices.IndexFunc(routes, func(r status.Route) bool { return r.Slate }); i >= 0 {
		f.routes, f.slates = routes[:i:i], routes[i:]
	}
}

func (s *server) gather(own *lineup.Lineup) map[string]facts {
	all := map[string]facts{}
	note := func(name string, change func(*facts)) {
		f := all[name]
		change(&f)
		f.known = true
		all[name] = f
	}
	for _, name := range own.Awaited() {
		all[name] = facts{known: true}
	}
	for _, name := range s.lostChannels(own) {
		all[name] = facts{known: true, lost: true}
	}
	for tracks := range byChannel(s.relay.Tracks(), func(t *status.Track) string { return t.Channel }) {
		note(tracks[0].Channel, func(f *facts) { f.tracks = tracks })
	}
	for routes := range byChannel(s.relay.Routes(""), func(r *status.Route) string { return r.Channel }) {
		note(routes[0].Channel, func(f *facts) { f.setRoutes(routes) })
	}
	return all
}

// noteEnds finds the channels that are between programmes. A slate, a recorder or a take keeps such a one listed.
func (s *server) noteEnds(all map[string]facts, own *lineup.Lineup) {
	var sourceless []string
	for name, f := range all {
		if len(f.routes) == 0 {
			sourceless = append(sourceless, name)
		}
	}
	slices.Sort(sourceless)
	unfinished, awaited := s.relay.Unsupplied(slices.Clone(sourceless)), slices.Sorted(slices.Values(own.Awaited()))
	for _, name := range sourceless {
		f := all[name]
		_, isUnfinished := slices.BinarySearch(unfinished, name)
		_, isAwaited := slices.BinarySearch(awaited, name)
		f.ended, f.offDuty = !isUnfinished, !isAwaited && (!isUnfinished || !f.known)
		all[name] = f
	}
}

// lostChannels returns, sorted, those that have no source and have not finished, if they lately had one or the line-up awaits one.
func (s *server) lostChannels(own *lineup.Lineup) []string {
	lost, awaited := s.relay.LostChannels(), own.Awaited()
	if len(awaited) == 0 || !s.relay.Ready() && !s.relay.Draining() { // one that is starting knows of no source yet
		return lost
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lost, s.relay.Unsupplied(awaited)))))
}

// byChannel cuts a list that is sorted by channel into each channel's part.
func byChannel[T any](list []T, channel func(*T) string) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for from, to := 0, 1; from < len(list); to++ {
			if to < len(list) && channel(&list[to]) == channel(&list[from]) {
				continue
			}
			if !yield(list[from:to:to]) {
				return
			}
			from = to
		}
	}
}

// channels describes every channel, in no order, and totals them.
func (s *server) channels() (list []report.Channel, totals report.Totals) {
	own, now := s.process().Lineup, time.Now()
	list, totals = []report.Channel{}, report.Totals{Risks: map[report.Risk]int{}, Sources: map[string]int{"lost": s.relay.LostSources()}}
	audiences := s.relay.Audiences()
	var lacking []string
	all := s.gather(own)
	addChoices(all, s.relay.Choices(), own)
	s.noteEnds(all, own)
	for name, f := range all {
		f.take = s.relay.TakeOf(name)
		c := describeChannel(name, f, own, now)
		c.Audience = audiences[name]
		c.Viewers = c.Audience.MoQ + c.Audience.HLS
		list = append(list, c)
		if count(&totals, c, f.routes); c.Missing > 0 {
			lacking = append(lacking, name)
		}
	}
	totals.Sources["missing"] = max(totals.Sources["missing"]-s.relay.LostSourcesOf(lacking), 0)
	return list, totals
}

// describeChannel finds the risks in a channel's sources' health records, and those that its viewers here meet on any track.
func describeChannel(name string, f facts, own *lineup.Lineup, now time.Time) report.Channel {
	c, entry := report.Channel{Name: name, Sources: len(f.routes), Routes: f.routes, Up: map[string]bool{}}, entryOf(f.routes, own.Find(name))
	if len(f.routes) > 0 {
		diagnose(&c, f.routes, entry, now)
	} else if f.lost {
		c.Risks, c.Reasons = []report.Risk{report.OffAir}, []string{"No source is connected, and the channel is not known to have finished."}
	}
	c.Take, c.Choice = describeChoice(f, entry)
	if c.Ended = f.ended; f.offDuty {
		entry.Sources = nil
	}
	checkSources(&c, f, entry)
	for _, listed := range entry.Sources {
		c.Up[listed.Name] = false
	}
	for _, r := range f.routes {
		c.Up[r.Source] = c.Up[r.Source] || r.Health != "stalled" && r.Health != "blank" && (r.Record != "" || r.State != "unstable")
	}
	addWatched(&c, f.tracks, entry, now)
	if c.Routes = append(slices.Clip(c.Routes), f.slates...); len(f.slates) > 0 {
		c.Up[media.Slate] = true
	} else if c.Take.Source == media.Slate && len(f.routes) > 0 && !c.Up[media.Slate] {
		c.Risks, c.Reasons = append(c.Risks, report.SlateFailed), append(c.Reasons, "The slate is taken, but none is connected, so viewers get the programme.")
	}
	c.Risks = slices.DeleteFunc(slices.Clone(report.Risks), func(r report.Risk) bool { return !slices.Contains(c.Risks, r) })
	return c
}

// addWatched adds what the splicers here know, and takes the routes of the track most at risk.
func addWatched(c *report.Channel, tracks []status.Track, entry lineup.Entry, now time.Time) {
	routes, most := c.Routes, -1
	for _, t := range tracks {
		if withdrawn(t, routes, entry) {
			continue
		}
		t.NoStandby = t.NoStandby && !meantToBeAlone(entry)
		risks := trackRisks(t)
		if len(risks) > most && len(t.Feeds) > 0 {
			c.Routes, most = describeFeeds(t.Feeds, routes, now), len(risks)
		}
		if t.LateStandby != "" && slices.Contains(risks, report.NoStandby) && !slices.Contains(c.Risks, report.NoStandby) {
			c.Reasons = append(c.Reasons, "Source "+t.LateStandby+" trails too far for the latency budget of a viewer here.")
		}
		c.Risks = append(c.Risks, risks...)
	}
}

// withdrawn reports whether a track has stopped because no source has it any more, and nobody here misses it.
// The relay watches such a track for some minutes. HLS puts something in its place while there is a picture,
// and silence in place of sound beside any track. A line-up that lists tracks says which are owed.
func withdrawn(t status.Track, routes []status.Route, entry lineup.Entry) bool {
	if t.Condition == "flowing" || t.Viewers > t.Taps || len(routes) == 0 {
		return false
	}
	if len(entry.Tracks) > 0 {
		owed, listed := entry.Track(t.Track)
		return !listed || !owed.Continuous()
	}
	picture := false
	for i := range routes {
		s := newSource(&routes[i])
		if _, listed := s.track(t.Track); listed || len(s.tracks) == 0 && !s.waiting {
			return false
		}
		picture = picture || slices.ContainsFunc(s.tracks, func(k health.Track) bool { return k.Video })
	}
	return t.Viewers == 0 || picture || t.Sound
}

// describeFeeds gives each feed its source's health, and tells a second path to the active source from a standby source.
func describeFeeds(feeds, routes []status.Route, now time.Time) []status.Route {
	feeds = slices.Clone(feeds)
	for i, f := range feeds {
		if f.State == "standby" && slices.ContainsFunc(feeds, func(a status.Route) bool { return a.State == "active" && a.Source == f.Source }) {
			feeds[i].State = "spare_path"
		}
		for _, r := range routes {
			if r.Source == f.Source && r.Ingress() == f.Ingress() {
				feeds[i].Health, feeds[i].Timing, feeds[i].Preferred = r.Health, cmp.Or(r.Timing, f.Timing), r.Preferred
				if f.State == "failed" && now.Sub(r.Connected) < startsWithin && !newSource(&r).hasBegun() {
					feeds[i].State = "starting"
				}
			}
		}
	}
	// The search for a way round tries many paths, and none of them is to blame for a source that has stalled.
	shown := map[[2]string]bool{}
	return slices.DeleteFunc(feeds, func(f status.Route) bool {
		source := [2]string{f.Source, f.Ingress()}
		again := shown[source]
		shown[source] = true
		return again && f.State == "failed" && f.Health == "stalled"
	})
}

func trackRisks(t status.Track) []report.Risk {
	var risks []report.Risk
	switch {
	case t.Condition == "ended":
		return nil
	case t.Condition != "flowing":
		risks = append(risks, report.OffAir)
	case t.NoStandby:
		risks = append(risks, report.NoStandby)
	case t.SharedPath:
		risks = append(risks, report.SharedPath)
	}
	if t.SlateFailed {
		risks = append(risks, report.SlateFailed)
	}
	if t.Misaligned {
		risks = append(risks, report.Misaligned)
	}
	if slices.ContainsFunc(t.Feeds, func(f status.Route) bool { return f.Timing == "contradicted" }) {
		risks = append(risks, report.Contradicted)
	}
	return risks
}

func count(t *report.Totals, c report.Channel, routes []status.Route) {
	t.Channels++
	t.Sessions += c.Audience.MoQ
	t.Players += c.Audience.HLS
	t.Sources["missing"] += c.Missing
	t.Watched += min(c.Viewers, 1)
	t.AtRisk += min(len(c.Risks), 1)
	for _, risk := range c.Risks {
		t.Risks[risk]++
	}
	for _, r := range routes {
		if t.Sources[r.Health]++; r.Timing == "guessed" || r.Timing == "contradicted" {
			t.Guessed++
		}
	}
}

// byUrgency puts the channels at risk first, then those with a take, and then those that most people watch.
func byUrgency(a, b report.Channel) int {
	return cmp.Or(urgency(a)-urgency(b), min(len(b.Take.Source), 1)-min(len(a.Take.Source), 1), b.Viewers-a.Viewers, cmp.Compare(a.Name, b.Name))
}

func urgency(c report.Channel) int {
	if len(c.Risks) == 0 {
		return len(report.Risks)
	}
	return slices.Index(report.Risks, c.Risks[0])
}
