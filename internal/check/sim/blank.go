package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// WithBlanks adds one to three blank spells to a draft: of one source or of the programme, at any time or beside
// one of its faults. One draft in four loses its faults, so that the time of the switch can be judged.
func WithBlanks(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	const stream = 39
	g, c := newGenerator(seed, stream), draft.Channels[0]
	if expectNothing(draft); g.IntN(4) == 0 {
		draft.Faults = nil
	}
	faults := draft.Faults
	for range pick(g, 1, 1, 2, 3) {
		at := g.between(4*time.Second, 40*time.Second)
		if len(faults) > 0 && g.IntN(2) == 0 {
			f := pick(g, faults...)
			at = max(f.At+pick(g, 0, f.For.Max)-g.between(0, 14*time.Second), time.Second)
		}
		one := scenario.SourceSelector{Name: pick(g, c.Sources...).Name}
		sources := pick(g, one, one, scenario.SourceSelector{Role: scenario.Both})
		sources.Track = pick(g, append([]string{""}, c.Tracks...)...)
		draft.Faults = append(draft.Faults, scenario.Fault{
			Do: scenario.Blank, Sources: &sources, At: at, For: pick(g, scenario.Span{}, exactly(g.between(time.Second, 12*time.Second)), exactly(g.between(12*time.Second, 30*time.Second))),
		})
	}
	return draft
}

// scheduleBlanks has the run last until each spell has had its effect. Sources read the spells from the plan.
func (w *world) scheduleBlanks() {
	for _, c := range w.channels {
		for _, e := range plan.Edges(c.spec.Blanks) {
			w.at(e.At, func() { w.logf("> %s (end: %v)", e.Fault.Name, e.Undo) })
		}
	}
}

// blank reports whether a track is blank throughout a group. The two sources show one programme, whatever their skew.
func (s *source) blank(t, group int) bool {
	from := time.Duration(group) * s.period
	return slices.ContainsFunc(s.spec.Blanks, func(f *plan.Fault) bool {
		return slices.Contains(f.Sources, s.Source) && f.Covers(s.names[t]) && f.At <= from && from+s.period <= f.Undo
	})
}

// stampBox holds a frame's stamp where boxes follow it.
const stampBox = "free"

// withLook returns a group's first payload as our publisher has it, in a channel that has blank spells.
func (s *source) withLook(t, group int, payload []byte) []byte {
	if len(s.spec.Blanks) == 0 || !s.usesLibrary() || t == s.catalog {
		return payload
	}
	var looks media.Looks
	var look media.Look
	for earlier := max(s.oldest/s.frames, group-int(time.Minute/s.period)); earlier < group; earlier++ {
		content := media.Lively
		if s.blank(t, earlier) {
			content = media.Empty
		}
		look = looks.Add(content, 0)
	}
	box := append(binary.BigEndian.AppendUint32(nil, uint32(8+len(payload))), stampBox...)
	return fmp4.WithLook(append(box, payload...), look)
}

// outshone reports whether a source has been blank on some track for the line-up's time and so many groups more, up to
// a group, while another that judges its groups has had no spell of its own and has shown something on every track.
func (s *source) outshone(group, more int) bool {
	for t := range s.catalog {
		after := lineup.Blank{}.After(s.spec.Listed && !plan.IsSound(s.names[t]))
		first := group - more - max(int((after+s.period-1)/s.period), 2)
		throughout := func(holds func(group int) bool) bool {
			for g := first; g <= group; g++ {
				if !holds(g) {
					return false
				}
			}
			return true
		}
		shows := func(other *source) bool {
			return other.usesLibrary() && other.begins-s.begins <= maxSkew && !slices.ContainsFunc(s.spec.Blanks, func(f *plan.Fault) bool {
				return slices.Contains(f.Sources, other.Source) && f.At < time.Duration(group+1)*s.period
			})
		}
		if first > 0 && s.usesLibrary() && throughout(func(g int) bool { return s.blank(t, g) }) && slices.ContainsFunc(s.sources, shows) {
			return true
		}
	}
	return false
}

// checkShown fails a group that should have come from another source, if nothing else has happened to the channel.
func (v *viewer) checkShown(s *source, group int) {
	const groups = 2
	// After that time the run ends the sources, with faults of its own.
	calm := v.Elapsed() < v.lastEvent+scenario.Aftermath && !slices.ContainsFunc(slices.Concat(v.plan.Faults, v.plan.Takes), func(f *plan.Fault) bool { return f.At <= v.Elapsed() })
	if len(v.spec.Blanks) > 0 && len(v.sources) == 2 && calm && v.track != v.catalog && v.last != nil && s.outshone(group, groups) {
		v.breach("blank", "%v: group %d is from %s, which has been blank for too long", v, group, s.Name)
	}
}

// checkNobodyEndsBlank checks where viewers have settled, if no fault lasts.
func (c *channel) checkNobodyEndsBlank() {
	if c.lasting > 0 || len(c.plan.Faults) > 3 || len(c.spec.Takes) > 0 {
		return // after more failures, a hold may outlast the run
	}
	for _, r := range c.working() {
		for _, v := range r.seats[c.spec.Index].viewers {
			if v.track != v.catalog && v.last != nil && c.sources[v.last.Source].outshone(int(v.last.Group), int(10*time.Second/c.period)) {
				c.breach("blank", "%v ends on %s, which is blank", v, c.sources[v.last.Source].Name)
			}
		}
	}
}
