// Package plan expands a scenario into every relay, link, source, viewer and
// fault. The expansion depends on the file alone, so machines that share the
// file and a start time act together without talking to each other.
package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Never is a time after every drill's end. It is safe to add durations to.
const Never = time.Duration(math.MaxInt64 / 4)

// Plan is an expanded scenario. It is not changed once built.
type Plan struct {
	*scenario.Scenario
	Relays    []Relay
	Links     []Link
	Channels  []*Channel
	Sources   []*Source
	Audiences []*Audience
	Faults    []*Fault // in order of time
	Takes     []*Fault // likewise. They harm nothing, and so excuse nothing, and are not among Faults.
}

// Relay is one relay process.
type Relay struct{ Name, Region string }

// Link joins two relays, by index. From dials To.
type Link struct {
	From, To int
	scenario.Line
}

// Read reads a scenario file for a drill of real processes, and expands it.
func Read(path string) (*Plan, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Read for a file whose text is at hand.
func Parse(path string, text []byte) (*Plan, error) {
	s, err := scenario.Parse(path, text)
	if err != nil {
		return nil, err
	}
	if err := s.CheckReal(); err != nil {
		return nil, err
	}
	return New(s)
}

// New expands a scenario.
func New(s *scenario.Scenario) (*Plan, error) {
	p := &Plan{Scenario: s}
	for _, step := range []func() error{p.addMesh, p.addChannels, p.addAudiences, p.addFaults} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// The independent streams of random numbers that a seed gives.
const (
	streamSkew = iota + 1
	streamViewer
	streamFault
)

func (p *Plan) random(stream, index int) *rand.Rand {
	// The multiplier spreads neighbouring indexes over the generator's state.
	return rand.New(rand.NewPCG(p.Seed<<8|uint64(stream), uint64(index+1)*0x9e3779b97f4a7c15))
}

func (p *Plan) addMesh() error {
	if r := p.Mesh.Regions; r != nil {
		p.addRegions(r)
	}
	for _, name := range p.Mesh.Relays {
		if name == "" || p.RelayIndex(name) >= 0 {
			return p.Errorf("mesh.relays", "%q is empty or named twice", name)
		}
		p.Relays = append(p.Relays, Relay{Name: name})
	}
	listed := len(p.Relays) > 0 // otherwise the links name them
	for i, l := range p.Mesh.Links {
		for n, name := range l.Between {
			if !listed && name != "" && p.RelayIndex(name) < 0 {
				p.Relays = append(p.Relays, Relay{Name: name})
			}
			if n == 0 {
				continue
			}
			from, to := p.RelayIndex(l.Between[n-1]), p.RelayIndex(name)
			if from < 0 || to < 0 || p.LinkIndex(from, to) >= 0 {
				return p.Errorf(fmt.Sprintf("mesh.links.%d.between", i), "%v names an unknown relay, or is linked twice", l.Between)
			}
			p.Links = append(p.Links, Link{from, to, l.Line})
		}
	}
	for i, l := range p.Links {
		if l.Free {
			p.Links[i].Cost = 0
		}
	}
	return nil
}

func (p *Plan) addRegions(r *scenario.Regions) {
	for region := range r.Count {
		first := region * r.Relays
		for i := range r.Relays {
			p.Relays = append(p.Relays, Relay{fmt.Sprintf("r%d-%d", region, i), fmt.Sprintf("r%d", region)})
			for gateway := range min(i, r.Gateways) {
				p.Links = append(p.Links, Link{first + i, first + gateway, r.Inside})
			}
		}
		for other := range region {
			for gateway := range r.Gateways {
				p.Links = append(p.Links, Link{first + gateway, other*r.Relays + gateway, r.Between})
			}
		}
	}
}

// RelayIndex returns the index of the relay with that name, or -1.
func (p *Plan) RelayIndex(name string) int {
	return slices.IndexFunc(p.Relays, func(r Relay) bool { return r.Name == name })
}

// LinkIndex returns the index of the link between two relays, or -1.
func (p *Plan) LinkIndex(a, b int) int {
	return slices.IndexFunc(p.Links, func(l Link) bool { return l.From == a && l.To == b || l.From == b && l.To == a })
}

// relaysNamed resolves names of relays and regions, and "all". A name after a
// minus sign is left out again. No names means every relay.
func (p *Plan) relaysNamed(key string, names []string) ([]int, error) {
	return resolve(p, key, "relay or region", names, p.Relays, func(r Relay, name string) bool {
		return r.Name == name || r.Region == name
	})
}

// channelsNamed is the same for names of channels and their sets.
func (p *Plan) channelsNamed(key string, names []string) ([]int, error) {
	return resolve(p, key, "channel or set of channels", names, p.Channels, func(c *Channel, name string) bool {
		return c.Path == name || c.Name == name
	})
}

func resolve[T any](p *Plan, key, what string, names []string, all []T, is func(T, string) bool) ([]int, error) {
	if len(names) == 0 {
		names = []string{"all"}
	}
	var found []int
	for _, name := range names {
		name, minus := strings.CutPrefix(name, "-")
		var matches []int
		for i, item := range all {
			if name == "all" || name != "" && is(item, name) {
				matches = append(matches, i)
			}
		}
		if len(matches) == 0 {
			return nil, p.Errorf(key, "no %s is called %q", what, name)
		}
		found = slices.DeleteFunc(found, func(i int) bool { _, ok := slices.BinarySearch(matches, i); return ok })
		if !minus {
			found = append(found, matches...)
		}
	}
	if len(found) == 0 {
		return nil, p.Errorf(key, "leaves no %s", what)
	}
	return found, nil
}

// Shard is one of Count equal, consecutive parts of the relays or the viewers.
type Shard struct {
	Index, Count int
	// Audience, if set, leaves out all viewers but those of that name.
	Audience string
}

// Range returns the shard's part of n items, as [from, to).
func (s Shard) Range(n int) (from, to int) {
	return s.Index * n / s.Count, (s.Index + 1) * n / s.Count
}

func (s Shard) String() string {
	return strings.TrimSpace(fmt.Sprintf("%d/%d %s", s.Index, s.Count, s.Audience))
}

// Set reads a shard written as I/N, counting from 0. It implements pflag.Value.
func (s *Shard) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.Index, &s.Count); err != nil || s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("%q is not I/N with I from 0 to N-1", text)
	}
	return nil
}

// Type implements pflag.Value.
func (*Shard) Type() string { return "I/N" }
