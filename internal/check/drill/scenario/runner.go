package scenario

import (
	"errors"
	"slices"
)

// CheckReal names each key that a drill of real processes can't follow.
func (s *Scenario) CheckReal() error {
	c := s.checkDrill()
	c.refuseWorld()
	return c.err()
}

func (c *checker) err() error { return errors.Join(c.errs...) }

func (c *checker) refuseWorld() {
	const why = "only a simulated world can do this; see docs/simulator.md"
	c.require(c.Mesh.Machine == Machine{}, "mesh.machine", why)
	each(c, "channels", c.Channels, func(set *Channels) { c.require(len(set.Quiet) == 0, "quiet", why) })
	each(c, "viewers", c.Viewers, func(v *Viewers) {
		c.require(!v.NoUDP, "no_udp", why)
		c.require(v.NAT == 0, "nat", why)
	})
}

// checkDrill refuses what the drill's sources, viewers and faults can't do.
func (s *Scenario) checkDrill() *checker {
	c := &checker{Scenario: s}
	refuse := func(key string, used bool) {
		c.require(!used, key, "only the simulator can do this; see docs/simulator.md")
	}
	refuse("events", s.Events)
	refuse("slates", len(s.Slates) > 0)
	c.eachLine(func(key string, l Line) { refuse(key+"free", l.Free) })
	each(c, "channels", s.Channels, func(set *Channels) {
		each(c, "sources", set.Sources, func(s *Source) {
			refuse("url", s.URL)
			refuse("unstamped", s.Unstamped)
			refuse("batch", s.Batch > 1)
			refuse("jitter", s.Jitter > 0)
		})
	})
	each(c, "viewers", s.Viewers, func(v *Viewers) { refuse("expect", v.Expect != nil) })
	each(c, "faults", s.Faults, func(f *Fault) {
		refuse("do", slices.Contains([]Action{Drop, Move, Reprice, Blank}, f.Do))
		refuse("finish", f.Finish)
		refuse("to", f.To != "" && f.Do == Twin)
	})
	return c
}

// CheckSimulated names each key that the simulator can't follow. It passes over those that
// only choose among clients and transports, since a simulated viewer is inside its relay.
func (s *Scenario) CheckSimulated() error {
	c := &checker{Scenario: s}
	refuse := func(key string, used bool) {
		c.require(!used, key, "only hitless drill can do this; see docs/drills.md")
	}
	c.refuseWorld()
	refuse("flat", s.Flat)
	refuse("over_capacity", s.OverCapacity)
	refuse("clock_error", s.ClockError > 0)
	refuse("mesh.port", s.Mesh.Port > 0)
	refuse("mesh.egress", s.Mesh.Egress > 0 && s.Mesh.Port == 0)
	each(c, "channels", s.Channels, func(set *Channels) {
		each(c, "sources", set.Sources, func(s *Source) { refuse("fallback", len(s.Fallback) > 0) })
	})
	each(c, "viewers", s.Viewers, func(v *Viewers) {
		refuse("line", v.Line != nil)
		refuse("rate", v.Rate > 0)
		refuse("hls", v.HLS > 0)
		refuse("behind", v.Behind > 0)
	})
	each(c, "faults", s.Faults, func(f *Fault) {
		refuse("viewers", f.Viewers != "")
		refuse("do", f.Do == StepClock)
	})
	return c.err()
}

// eachLine visits the settings of every link, with the prefix of their keys.
func (c *checker) eachLine(visit func(key string, l Line)) {
	if r := c.Mesh.Regions; r != nil {
		visit("mesh.regions.inside.", r.Inside)
		visit("mesh.regions.between.", r.Between)
	}
	each(c, "mesh.links", c.Mesh.Links, func(l *Link) { visit("", l.Line) })
}
