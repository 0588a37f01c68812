// Package lineup holds what an operator states about channels, so that relays need not guess it:
// their period, their tracks, the sources that should exist, and where each may enter.
//
// Its values are never changed once made, so any goroutine may read them.
package lineup

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/pattern"
)

// MaxTracks is the most tracks that an entry may list, so that it fits in a health record beside theirs.
const MaxTracks = 48

// MaxPeriod is the longest period that a line-up may state. It leaves a failover 3 s of the 10 s within which a viewer is owed a group or a signal.
const MaxPeriod = 7 * time.Second

// Timing says what an ingress does with a picture or sound track that has no clock.
type Timing uint8

// The timings.
const (
	Unstated Timing = iota // it guesses, with a warning
	Guess                  // it guesses
	Declared               // it refuses the track
)

// ParseTiming reads the value of a timing key.
func ParseTiming(text string) (Timing, error) {
	switch text {
	case "guess":
		return Guess, nil
	case "declared":
		return Declared, nil
	}
	return Unstated, fmt.Errorf("%q is not declared or guess", text)
}

// Entry is what is stated about a channel. The zero value states nothing.
// It travels as JSON in each source's health record, so the keys are short, and are part of the mesh protocol.
type Entry struct {
	Period  time.Duration `json:"p,omitempty"`
	Timing  Timing        `json:"-"`
	Sources []Source      `json:"s,omitempty"` // if there are none, any source may enter anywhere
	Tracks  []Track       `json:"t,omitempty"`
	Prefer  string        `json:"prefer,omitempty"` // the source that ranks first while no other is taken
	// Manual lets a failover stand until an operator ends it, which spares viewers a source that comes back black. It is off so
	// that a mesh recovers unattended. Turn it on where operators watch. It has no gain to measure. See journal/master-control.md.
	Manual bool `json:"manual,omitempty"`
	// Encoders is told to each source by its ingress. Its groups then carry it to edges and libraries. "separate" keeps a change of source from
	// repeating pictures, and "shared" from skipping up to 2.5 s. It is unstated because publishers mostly judge that rightly.
	// State it for two encoders on RTMP, or two that start together and count from 0. See journal/two-encoders.md.
	Encoders media.Encoders `json:"e,omitempty"`
	// Blank is for the ingress, which states in a source's record what has been blank for that long.
	Blank Blank `json:"-"`
	// Bridge is the tracks that any viewer may have from the standby. Each edge goes by its own line-up.
	// It cuts a low-latency player's freeze at a source's failure from up to 2.6 s to under 0.07 s. It is off because each such
	// viewer then takes those tracks too, at a second relay, and can see a source that is not on the air. Turn it on, with a
	// small rendition, for channels that are watched at low latency. See journal/low-latency.md.
	Bridge []string `json:"-"`
	// LowDelay has the HLS index lead to playlists with parts. Each edge goes by its own line-up. It halves players' delay. It is off
	// because a player that changes relay within a group can then join two sources' copies of it, and makes four times the requests.
	// Turn it on where delay matters more than up to one group of damaged picture at such a change. See journal/hls-parts.md.
	LowDelay bool `json:"-"`
}

// Source is a source that should exist.
type Source struct {
	Name   string   `json:"n"`
	Relays []string `json:"r"` // at which it may enter
}

// IsZero reports whether the entry states nothing that matters beyond an ingress.
func (e Entry) IsZero() bool {
	return e.Period == 0 && e.Sources == nil && e.Tracks == nil && e.Prefer == "" && !e.Manual && e.Encoders == media.UnstatedEncoders
}

// HasPartner reports whether the channel should have two sources or more.
func (e Entry) HasPartner() bool { return len(e.Sources) > 1 }

// Track returns a track, if it is listed.
func (e Entry) Track(name string) (Track, bool) {
	if i := slices.IndexFunc(e.Tracks, func(t Track) bool { return t.Name == name }); i >= 0 {
		return e.Tracks[i], true
	}
	return Track{}, false
}

// Declaration returns what the entry declares on a source's behalf. That is nothing for a track that
// may rest. Where tracks are listed it is nothing for any other, which might be one of events.
func (e Entry) Declaration(track string) media.Declaration {
	switch t, listed := e.Track(track); {
	case len(e.Tracks) == 0:
		return media.Declaration{Period: e.Period}
	case listed && t.Continuous() && t.Period > 0:
		return media.Declaration{Period: t.Period, Frames: t.Frames}
	}
	return media.Declaration{}
}

// Rule gives an entry to the channels that match.
type Rule struct {
	Match pattern.Pattern
	Entry
}

// Lineup finds channels' entries. A nil one lists nothing.
type Lineup struct {
	timing Timing
	rules  []Rule
	byStem map[string][]int // the rules, in order, by their patterns' stems, so that a search tries few
}

// New returns a line-up in which the first rule that matches applies. Timing is for channels whose entries state none.
func New(timing Timing, rules ...Rule) *Lineup {
	l := &Lineup{timing: timing, rules: rules, byStem: map[string][]int{}}
	for i, r := range rules {
		stem, _ := r.Match.Stem()
		l.byStem[stem] = append(l.byStem[stem], i)
	}
	return l
}

// Find returns a channel's entry.
func (l *Lineup) Find(channel string) (e Entry) {
	if l == nil || media.IsSlate(channel) {
		return e
	}
	if i := l.first(channel, func(p pattern.Pattern) bool { return p.Matches(channel) }); i < len(l.rules) {
		e = l.rules[i].Entry
	}
	if e.Timing == Unstated {
		e.Timing = l.timing
	}
	return e
}

// first returns the index of the first rule whose stem begins a text and whose pattern passes a test, or else the number of rules.
func (l *Lineup) first(text string, passes func(pattern.Pattern) bool) int {
	first := len(l.rules)
	for end := range len(text) + 1 {
		for _, i := range l.byStem[text[:end]] {
			if i > first || passes(l.rules[i].Match) {
				first = min(first, i)
				break
			}
		}
	}
	return first
}

// Awaited returns the channels that an entry names without a wildcard, and lists sources for.
func (l *Lineup) Awaited() (channels []string) {
	if l == nil {
		return nil
	}
	for _, r := range l.rules {
		if path, exact := r.Match.Stem(); exact && len(r.Sources) > 0 {
			channels = append(channels, path)
		}
	}
	return channels
}

// Hidden returns an earlier rule that matches every channel that rule i does, if there is one.
func (l *Lineup) Hidden(i int) (by int, hidden bool) {
	own := l.rules[i].Match
	stem, _ := own.Stem()
	by = l.first(stem, func(p pattern.Pattern) bool { return p.Contains(own) })
	return by, by < i
}

// Match returns a text that stands for the pattern of a channel's entry, or "" if it has none.
func (l *Lineup) Match(channel string) string {
	if l != nil {
		if i := l.first(channel, func(p pattern.Pattern) bool { return p.Matches(channel) }); i < len(l.rules) {
			return fmt.Sprint(l.rules[i].Match)
		}
	}
	return ""
}

// Drops reports whether an earlier line-up had an entry for a channel, and this one has none, or only a wider one.
func (l *Lineup) Drops(earlier *Lineup, channel string) bool {
	if earlier == nil {
		return false
	}
	i := earlier.first(channel, func(p pattern.Pattern) bool { return p.Matches(channel) })
	return i < len(earlier.rules) && (l == nil || l.first(channel, func(p pattern.Pattern) bool {
		return p.Matches(channel) && earlier.rules[i].Match.Contains(p)
	}) == len(l.rules))
}
