package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// FirstSeq is the number of the group that begins as the drill starts. It is
// large, so that a restart from 0 is far off.
const FirstSeq = 1_000_000

// MinFrame is the size of the smallest frame: just its label.
const MinFrame = 24

// Channel is one channel of a set. A group's index counts from the drill's start.
type Channel struct {
	*scenario.Channels
	Index   int
	Path    string
	Phase   time.Duration
	CMAF    bool // HLS viewers may watch it
	Sources []*Source
	Takes   []*Fault // in order of time
	Blanks  []*Fault // likewise. They excuse no skip, and are not among any Faults.
}

// Steers returns the takes, and the blank spells that some source does not share. Each start or end may move viewers.
func (c *Channel) Steers() []*Fault {
	shared := func(f *Fault) bool {
		return !slices.ContainsFunc(c.Sources, func(s *Source) bool { return !slices.Contains(f.Sources, s) })
	}
	return slices.Concat(c.Takes, slices.DeleteFunc(slices.Clone(c.Blanks), shared))
}

// Rate returns a track's bitrate. A catalog, which follows the listed tracks, counts as the usual one.
func (c *Channel) Rate(track int) scenario.Rate {
	if track >= len(c.Tracks) {
		return c.Bitrate
	}
	return cmp.Or(c.Bitrates[c.Tracks[track]], c.Bitrate)
}

// FrameSize returns the length of the i-th frame in a track's group.
func (c *Channel) FrameSize(track, i int) int {
	unit := float64(c.Rate(track)) / 8 * c.Group.Seconds() / float64(c.Keyframe+c.Frames-1)
	if i == 0 {
		unit *= float64(c.Keyframe)
	}
	return max(int(unit), MinFrame)
}

// FrameSizeIn is FrameSize in one group, which may be a quiet one.
func (c *Channel) FrameSizeIn(track, group, i int) int {
	for _, q := range c.Quiet {
		if at := time.Duration(group) * c.Group; q.During.Min <= max(at, 0) && at < q.During.Max {
			return max(int(float64(q.Share)*float64(c.FrameSize(track, i))), MinFrame)
		}
	}
	return c.FrameSize(track, i)
}

// GroupSize returns the sum of the frames' lengths in a track's group.
func (c *Channel) GroupSize(track int) int {
	size := c.FrameSize(track, 0) + (c.Frames-1)*c.FrameSize(track, 1)
	if c.CMAF {
		size += c.Frames * fragmentSize
	}
	return size
}

// PeriodSize returns the size of one group of every track.
func (c *Channel) PeriodSize() (size int) {
	for track := range c.Tracks {
		size += c.GroupSize(track)
	}
	return size
}

// GroupAt returns the index of the group in progress at t, on the channel's
// own clock, and how far through it t is.
func (c *Channel) GroupAt(t time.Duration) (index int, position float64) {
	t += c.Group - c.Phase
	return int(t/c.Group) - 1, float64(t%c.Group) / float64(c.Group)
}

// Source is one publisher of a channel, through all its lives.
type Source struct {
	*scenario.Source
	Index   int // in Plan.Sources
	Rank    int // in Channel.Sources
	Channel *Channel
	Relays  []int         // its ingress, then its fallbacks
	Skew    time.Duration // as drawn
	Faults  []*Fault      // in order of time
}

func (p *Plan) addChannels() error {
	paths := map[string]bool{}
	for i := range p.Scenario.Channels {
		set, key := &p.Scenario.Channels[i], fmt.Sprintf("channels.%d", i)
		if slices.ContainsFunc(p.Channels, func(c *Channel) bool { return c.Name == set.Name }) {
			return p.Errorf(key+".name", "%q is named twice", set.Name)
		}
		first := len(p.Channels)
		for n := range set.Count {
			c := &Channel{Channels: set, Index: first + n, Path: cmp.Or(set.Path, fmt.Sprintf("%s/%d", set.Name, n))}
			if paths[c.Path] {
				return p.Errorf(key+".path", "%q is named twice", c.Path)
			}
			paths[c.Path] = true
			if set.Stagger {
				// A fault at a round time finds the first channel at the worst
				// position: just before its group's last frame.
				worst := set.Group * 3 / time.Duration(2*set.Frames)
				c.Phase = (worst + set.Group*time.Duration(n)/time.Duration(set.Count)) % set.Group
			}
			p.Channels = append(p.Channels, c)
		}
		for rank, spec := range set.Sources {
			if err := p.addSources(fmt.Sprintf("%s.sources.%d", key, rank), spec, p.Channels[first:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSources gives each channel one more source.
func (p *Plan) addSources(key string, spec scenario.Source, channels []*Channel) error {
	relays, err := p.relaysNamed(key+".at", spec.At)
	if err != nil {
		return err
	}
	var fallback []int
	if len(spec.Fallback) > 0 {
		if fallback, err = p.relaysNamed(key+".fallback", spec.Fallback); err != nil {
			return err
		}
	}
	for _, c := range channels {
		rank := len(c.Sources)
		ingress := p.place(c, relays)
		s := &Source{
			Source: &spec, Index: len(p.Sources), Rank: rank, Channel: c, Relays: []int{ingress},
			Skew: spec.Skew.Draw(p.random(streamSkew, len(p.Sources))),
		}
		for i := range fallback {
			if r := fallback[(c.Index+i)%len(fallback)]; r != ingress && len(s.Relays) < 3 {
				s.Relays = append(s.Relays, r)
			}
		}
		c.Sources = append(c.Sources, s)
		p.Sources = append(p.Sources, s)
	}
	return nil
}

// place picks the ingress of a channel's next source: the candidates in turn,
// away from the regions of its other sources if possible, else from their relays.
func (p *Plan) place(c *Channel, candidates []int) int {
	start := c.Index + len(c.Sources)*(len(candidates)/2+1)
	for _, near := range []func(a, b int) bool{
		func(a, b int) bool { return p.Relays[a].Region == p.Relays[b].Region },
		func(a, b int) bool { return a == b },
	} {
		for i := range candidates {
			r := candidates[(start+i)%len(candidates)]
			if !slices.ContainsFunc(c.Sources, func(s *Source) bool { return near(s.Relays[0], r) }) {
				return r
			}
		}
	}
	return candidates[start%len(candidates)]
}

// Runner identifies the process that plays the source. Unless it has its own, it shares one with all others at its first relay.
func (s *Source) Runner() int {
	if s.Process {
		return -1 - s.Index
	}
	return s.Relays[0]
}
