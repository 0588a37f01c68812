package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limits, well above the largest deployment that the project aims at.
const (
	maxDuration = 24 * time.Hour
	maxRelays   = 5000
	maxChannels = 100_000
	maxViewers  = 20_000_000
	maxLines    = 60_000 // each needs an address of its own
	maxSources  = 8
	maxFrames   = 16384
	maxBitrate  = 200e6
	minInterval = 10 * time.Millisecond
)

// checker collects a file's mistakes, so that all are reported at once. Names
// of relays and channels are checked when they are resolved, by package plan.
type checker struct {
	*Scenario
	prefix string
	errs   []error
}

func (c *checker) require(ok bool, key, format string, args ...any) {
	if !ok {
		c.errs = append(c.errs, c.Errorf(c.prefix+key, format, args...))
	}
}

func between[T int | time.Duration](c *checker, key string, v, low, high T) {
	c.require(low <= v && v <= high, key, "must be from %v to %v", low, high)
}

func each[T any](c *checker, key string, list []T, check func(*T)) {
	outer := c.prefix
	for i := range list {
		c.prefix = fmt.Sprintf("%s%s.%d.", outer, key, i)
		check(&list[i])
	}
	c.prefix = outer
}

func (s *Scenario) check() error {
	c := &checker{Scenario: s}
	between(c, "duration", s.Duration, time.Second, maxDuration)
	between(c, "sample", s.Sample, minInterval, maxDuration)
	between(c, "clock_error", s.ClockError, 0, time.Second)
	c.require(len(s.Mesh.Relays)+len(s.Mesh.Links) > 0 || s.Mesh.Regions != nil, "mesh", "needs relays, links or regions")
	c.require(len(s.Channels) > 0, "channels", "needs at least one entry")
	if r := s.Mesh.Regions; r != nil {
		between(c, "mesh.regions.count", r.Count, 1, maxRelays)
		between(c, "mesh.regions.relays", r.Relays, 1, maxRelays/max(r.Count, 1))
		between(c, "mesh.regions.gateways", r.Gateways, 1, r.Relays)
	}
	each(c, "mesh.links", s.Mesh.Links, func(l *Link) {
		c.require(len(l.Between) >= 2 && len(slices.Compact(slices.Clone(l.Between))) == len(l.Between), "between", "needs two different relays, or a chain of them")
	})
	c.eachLine(c.line)
	each(c, "channels", s.Channels, c.channels)
	each(c, "viewers", s.Viewers, c.viewers)
	viewers := 0
	for _, v := range s.Viewers {
		viewers += v.Count
	}
	c.require(viewers <= maxLines || !s.HasLines(), "viewers", "a scenario with lines may have %d viewers at most", maxLines)
	each(c, "faults", s.Faults, c.fault)
	return errors.Join(c.errs...)
}

func (c *checker) line(key string, l Line) {
	between(c, key+"cost", l.Cost, 1, 1<<20)
	between(c, key+"rtt", l.RTT, 0, 10*time.Second)
	between(c, key+"jitter", l.Jitter, 0, 10*time.Second)
}

func (c *checker) channels(set *Channels) {
	c.require(set.Name != "", "name", "is required")
	c.require(set.Path == "" || set.Count == 1, "path", "is for a single channel")
	c.require(set.Bitrate <= maxBitrate, "bitrate", "must be at most 200Mbit")
	for track, rate := range set.Bitrates {
		c.require(slices.Contains(set.Tracks, track), "bitrates", "%q is not among the tracks", track)
		c.require(rate > 0 && rate <= maxBitrate, "bitrates", "must be above 0, and at most 200Mbit")
	}
	between(c, "count", set.Count, 1, maxChannels)
	between(c, "group", set.Group, minInterval, 30*time.Second)
	between(c, "frames", set.Frames, 1, maxFrames)
	between(c, "keyframe", set.Keyframe, 1, 1000)
	c.require(len(set.Sources) <= maxSources, "sources", "may have %d entries at most", maxSources)
	rank := 0
	each(c, "sources", set.Sources, func(s *Source) {
		between(c, "cost", s.Cost, 0, 1<<20)
		between(c, "batch", s.Batch, 1, maxFrames)
		between(c, "jitter", s.Jitter, 0, set.Group)
		c.require(slices.IndexFunc(set.Sources, func(o Source) bool { return o.Name == s.Name }) == rank, "name", "%q is named twice", s.Name)
		c.require(!s.Guessed || !s.URL, "url", "does not go with guessed")
		c.require(!s.Stamped || s.Guessed && !s.Unstamped, "stamped", "needs guessed, and does not go with unstamped")
		c.require(!s.Unstamped || s.Guessed || s.URL, "unstamped", "needs guessed or url, since the library stamps its frames")
		rank++
		c.require(-set.Group < s.Skew.Min && s.Skew.Max <= set.Group, "skew", "must be within a group")
	})
}

func (c *checker) viewers(v *Viewers) {
	between(c, "count", v.Count, 1, maxViewers)
	between(c, "budget", v.Budget, time.Millisecond, 30*time.Second)
	between(c, "behind", v.Behind, 0, 1000)
	c.require(v.Zipf >= 0 && v.Zipf <= 10, "zipf", "must be from 0 to 10")
	c.require(v.QUIC+v.WebSocket+v.WebTransport <= 1, "quic", "quic, websocket and webtransport add up to more than 100%%")
	c.require(v.Stock+v.HLS <= 1, "hls", "stock and hls add up to more than 100%%")
	c.require(slices.Contains([]string{"", HLSJS, Shaka}, v.Player), "player", "must be %s or %s", HLSJS, Shaka)
	c.require(v.HLS > 0 || v.Player == "", "player", "needs hls")
	c.require(v.HLS > 0 || !v.Tuned, "tuned", "needs hls")
	c.require(v.HLS > 0 || !v.Parts, "parts", "needs hls")
	c.require(v.HLS == 0 || v.Behind == 0, "behind", "does not go with hls, whose players choose where to start")
	c.require(v.QUIC+v.WebTransport == 0 || v.Rate == 0, "rate", "slows only TCP; use line instead")
	if l := v.Line; l != nil {
		between(c, "line.rtt", l.RTT, 0, 10*time.Second)
		between(c, "line.jitter", l.Jitter, 0, 10*time.Second)
	}
	c.require(slices.Contains([]string{"", "whole", "stream"}, v.Delivery), "delivery", "must be whole or stream")
	c.require(v.Join.Min >= 0 && v.Join.Max < c.Duration, "join", "must fall within the drill")
	c.require(v.Leave == 0 || v.Leave > v.Join.Max, "leave", "must come after join")
	c.require(v.Change == Span{} || v.Change.Min >= minInterval, "change", "must be at least %v", minInterval)
}

func (c *checker) fault(f *Fault) {
	var allowed []Action
	targets := 0
	for _, kind := range []struct {
		chosen  bool
		actions []Action
	}{
		{f.Sources != nil, []Action{Kill, Pause, Exit, Stall, Slow, Lag, Truncate, Renumber, Omit, Drop, Move, Take, Blank}},
		{len(f.Relays) > 0, []Action{Kill, Pause, PowerOff, Drain, Starve, Twin, StepClock, Isolate}},
		{len(f.Links) > 0, []Action{Cut, CutOneWay, Reset, Slow, Reprice}},
		{f.Viewers != "", []Action{Pause, Slow}},
	} {
		if kind.chosen {
			allowed = kind.actions
			targets++
		}
	}
	c.require(targets == 1, "do", "needs exactly one of sources, relays, links and viewers")
	c.require(targets != 1 || slices.Contains(allowed, f.Do), "do", "must be one of %v for this target", allowed)
	between(c, "at", f.At, 0, c.Duration)
	between(c, "by", f.By, 0, maxDuration)
	between(c, "pick", f.Pick, 0, maxChannels)
	between(c, "cost", f.Cost, 0, 1<<20)
	c.require(f.Do != Move && f.Do != Take || f.To != "", "to", "is required for a %s", f.Do)
	c.require(f.To == "" || f.Do == Move || f.Do == Twin || f.Do == Take, "to", "goes with move, twin or take")
	c.require(f.For.Min >= 0, "for", "must not be negative")
	c.require(f.Every == Span{} || f.Every.Min >= minInterval, "every", "must be at least %v", minInterval)
	c.require(!f.InTurn || f.Every != Span{}, "in_turn", "needs every")
	c.require(f.Then == Backlog || f.Then == Jump, "then", "must be backlog or jump")
	c.require(f.Do != Lag || f.By > 0, "by", "is required for a lag")
	c.require(f.Do != Slow || f.Sources != nil || f.Rate > 0 || f.By > 0, "rate", "rate or by is required")
	c.require(f.Do != StepClock || f.Outside, "do", "the drill never sets a clock: step it yourself, and add outside: true")
	onLinks := len(f.Links) > 0 || f.Do == Isolate
	c.require(!onLinks || !c.Mesh.Direct || f.Outside, "do", "needs proxies, which mesh.direct turns off")
	if s := f.Sources; s != nil {
		c.require(slices.Contains([]string{Active, Standby, Both}, s.Role), "sources.role", "must be active, standby or both")
		c.require(s.Track == "" || f.Do == Stall || f.Do == Omit || f.Do == Blank, "sources.track", "goes with stall, omit or blank")
		c.require(s.Track != "" || f.Do != Omit, "sources.track", "is required for omit")
		c.require(!f.Outside, "outside", "faults of sources are always the drill's own")
		between(c, "sources.first", s.First, 0, maxChannels)
	}
}
