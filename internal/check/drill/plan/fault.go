package plan

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const maxFaults = 1_000_000

// Fault is one strike of an entry in the schedule.
type Fault struct {
	*scenario.Fault
	Entry    int           // index in the scenario's faults
	At, Undo time.Duration // Undo is Never if the fault stays
	Sources  []*Source
	Relays   []int
	Links    []Way // for an isolation, the links that it cuts
	Audience *Audience
}

// Way is one direction of a link, which a one-way cut silences.
type Way struct {
	Link    int
	Reverse bool // from the link's To to its From
}

// Covers reports whether a fault of a source touches a track.
func (f *Fault) Covers(track string) bool {
	only := f.Fault.Sources.Track
	return only == "" || only == track
}

// Edge is the start or the undoing of a fault.
type Edge struct {
	At    time.Duration
	Fault *Fault
	Undo  bool
}

// Edges returns the starts and ends of the faults, in order of time.
func Edges(faults []*Fault) []Edge {
	var edges []Edge
	for _, f := range faults {
		edges = append(edges, Edge{f.At, f, false})
		if f.Undo < Never {
			edges = append(edges, Edge{f.Undo, f, true})
		}
	}
	slices.SortStableFunc(edges, func(a, b Edge) int { return cmp.Compare(a.At, b.At) })
	return edges
}

// target adds one thing to be struck to a fault.
type target func(*Fault)

func (p *Plan) addFaults() error {
	for entry := range p.Scenario.Faults {
		spec, key := &p.Scenario.Faults[entry], fmt.Sprintf("faults.%d", entry)
		targets, err := p.targets(key, spec)
		if err != nil {
			return err
		}
		if spec.To != "" && p.RelayIndex(spec.To) < 0 {
			return p.Errorf(key+".to", "no relay is called %q", spec.To)
		}
		size := len(targets)
		if spec.Separately {
			size = 1
		}
		rng := p.random(streamFault, entry)
		for some := range slices.Chunk(targets, size) {
			p.schedule(entry, some, rng)
		}
		if len(p.Faults) >= maxFaults {
			return p.Errorf(key, "makes more than %d faults in all", maxFaults)
		}
	}
	slices.SortStableFunc(p.Faults, func(a, b *Fault) int { return cmp.Compare(a.At, b.At) })
	p.Faults = slices.DeleteFunc(p.Faults, p.fileTake)
	p.Faults = slices.DeleteFunc(p.Faults, fileBlank)
	for _, f := range p.Faults {
		for _, s := range f.Sources {
			s.Faults = append(s.Faults, f)
		}
		if f.Audience != nil {
			f.Audience.Faults = append(f.Audience.Faults, f)
		}
	}
	return nil
}

// fileTake reports whether f is a take, and lists it as one if so.
func (p *Plan) fileTake(f *Fault) bool {
	if f.Do != scenario.Take {
		return false
	}
	p.Takes = append(p.Takes, f)
	for _, s := range f.Sources {
		s.Channel.Takes = append(s.Channel.Takes, f)
	}
	return true
}

// fileBlank is fileTake for a blank spell.
func fileBlank(f *Fault) bool {
	for _, s := range f.Sources {
		if f.Do == scenario.Blank && !slices.Contains(s.Channel.Blanks, f) {
			s.Channel.Blanks = append(s.Channel.Blanks, f)
		}
	}
	return f.Do == scenario.Blank
}

// Taken returns the source of a channel that the start of a take names, or nil for its end.
func (e Edge) Taken(c *Channel) *Source {
	for _, s := range slices.Backward(c.Sources) {
		if !e.Undo && slices.Contains(e.Fault.Sources, s) {
			return s
		}
	}
	return nil
}

// schedule adds every strike of an entry on some targets.
func (p *Plan) schedule(entry int, targets []target, rng *rand.Rand) {
	spec := &p.Scenario.Faults[entry]
	at := spec.At
	if spec.Separately {
		at += scenario.Span{Max: spec.Every.Max}.Draw(rng)
	}
	for round := 0; at <= spec.Until && len(p.Faults) < maxFaults; round++ {
		struck := targets
		switch {
		case spec.InTurn && round == len(targets):
			return
		case spec.InTurn:
			struck = targets[round : round+1]
		case spec.Pick > 0:
			rng.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
			struck = targets[:min(spec.Pick, len(targets))]
		}
		f := &Fault{Fault: spec, Entry: entry, At: at}
		for _, add := range struck {
			add(f)
		}
		p.complete(f, rng)
		p.Faults = append(p.Faults, f)
		if spec.Every.Max == 0 {
			return
		}
		at += spec.Every.Draw(rng)
	}
}

// complete works out a fault's exact times, and the links of an isolation.
func (p *Plan) complete(f *Fault, rng *rand.Rand) {
	if f.Position != nil {
		s := p.Sources[0]
		if len(f.Sources) > 0 {
			s = f.Sources[0]
		}
		group := s.Channel.Group
		wait := (s.Nominal(0, 0) + time.Duration(float64(*f.Position)*float64(group)) - f.At) % group
		f.At += (wait + group) % group
	}
	switch {
	case f.Do == scenario.Truncate || f.Do == scenario.Reset:
		f.Undo = f.At + time.Nanosecond
	case f.For.Max == 0:
		f.Undo = Never
	default:
		f.Undo = f.At + f.For.Draw(rng)
	}
	if f.Do == scenario.Isolate {
		for i, l := range p.Links {
			if slices.Contains(f.Relays, l.From) != slices.Contains(f.Relays, l.To) {
				f.Links = append(f.Links, Way{Link: i})
			}
		}
	}
}

func (p *Plan) targets(key string, spec *scenario.Fault) (targets []target, err error) {
	switch {
	case spec.Sources != nil:
		return p.sourceTargets(key+".sources", spec.Sources)
	case spec.Viewers != "":
		i := slices.IndexFunc(p.Audiences, func(a *Audience) bool { return a.Name == spec.Viewers })
		if i < 0 || p.Audiences[i].QUIC+p.Audiences[i].WebTransport > 0 {
			return nil, p.Errorf(key+".viewers", "no set of viewers without quic is called %q", spec.Viewers)
		}
		return []target{func(f *Fault) { f.Audience = p.Audiences[i] }}, nil
	case len(spec.Relays) > 0:
		relays, err := p.relaysNamed(key+".relays", spec.Relays)
		for _, r := range relays {
			targets = append(targets, func(f *Fault) { f.Relays = append(f.Relays, r) })
		}
		return targets, err
	}
	for _, ends := range spec.Links {
		link := -1
		if len(ends) == 2 {
			link = p.LinkIndex(p.RelayIndex(ends[0]), p.RelayIndex(ends[1]))
		}
		if link < 0 {
			return nil, p.Errorf(key+".links", "%v is not a link", ends)
		}
		way := Way{link, p.Links[link].To == p.RelayIndex(ends[0])}
		targets = append(targets, func(f *Fault) { f.Links = append(f.Links, way) })
	}
	return targets, nil
}

func (p *Plan) sourceTargets(key string, sel *scenario.SourceSelector) (targets []target, err error) {
	channels, err := p.channelsNamed(key+".channels", sel.Channels)
	if err != nil {
		return nil, err
	}
	relays, err := p.relaysNamed(key+".at", sel.At)
	if err != nil {
		return nil, err
	}
	for _, c := range channels {
		for _, s := range p.Channels[c].Sources {
			inRole := sel.Role == scenario.Both || (s.Rank == 0) == (sel.Role == scenario.Active)
			hasTrack := sel.Track == "" || slices.Contains(s.Channel.Tracks, sel.Track)
			if inRole && hasTrack && cmp.Or(sel.Name, s.Name) == s.Name && slices.Contains(relays, s.Relays[0]) {
				targets = append(targets, func(f *Fault) { f.Sources = append(f.Sources, s) })
			}
		}
	}
	if len(targets) < max(sel.First, 1) {
		return nil, p.Errorf(key, "matches only %d sources", len(targets))
	}
	return targets[:cmp.Or(sel.First, len(targets))], nil
}
