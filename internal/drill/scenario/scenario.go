// Package scenario reads the files that describe a drill: a mesh, its channels,
// its viewers and a schedule of faults. docs/drills.md explains every key.
package scenario

import (
	"slices"
	"time"
)

// Scenario is one file. Times count from the drill's start.
type Scenario struct {
	About    string        `yaml:"about"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	// Sample is how often each relay's admin port is read.
	Sample time.Duration `yaml:"sample"`
	// ClockError is how far the machines' clocks may disagree. It is forgiven in ages.
	ClockError time.Duration `yaml:"clock_error"`
	// OverCapacity declares more viewers than the relays can take, so newcomers may be refused.
	OverCapacity bool `yaml:"over_capacity"`
	// Flat fails the drill if a relay's memory or goroutines grow.
	Flat bool `yaml:"flat"`
	// Metrics are the prefixes of the relays' metrics to report.
	Metrics  []string   `yaml:"metrics"`
	Mesh     Mesh       `yaml:"mesh"`
	Channels []Channels `yaml:"channels"`
	Viewers  []Viewers  `yaml:"viewers"`
	Faults   []Fault    `yaml:"faults"`

	// Path is the file that it was read from.
	Path string `yaml:"-"`
	// Digest identifies the file's contents, so that records of others aren't merged in.
	Digest string `yaml:"-"`
	lines  map[string]int
}

// Mesh lists relays and links, or generates them, or both.
type Mesh struct {
	Relays  []string `yaml:"relays"`
	Links   []Link   `yaml:"links"`
	Regions *Regions `yaml:"regions"`
	// Egress is the rate at which one relay can send to its viewers; 0 is unlimited.
	Egress Rate `yaml:"egress"`
	// Port puts each relay's viewers behind a real port of this rate, on one machine.
	Port Rate `yaml:"port"`
	// Public gives every relay a public address, so that viewers follow its neighbours' referrals.
	Public bool `yaml:"public"`
	// Direct links relays without proxies, so with no delay, faults or byte counts.
	Direct bool `yaml:"direct"`
}

// Line is what a link costs and how it behaves.
type Line struct {
	Cost   int           `yaml:"cost"`
	RTT    time.Duration `yaml:"rtt"`
	Jitter time.Duration `yaml:"jitter"`
	Loss   Share         `yaml:"loss"`
	Rate   Rate          `yaml:"rate"`
}

// Link joins two relays. The first dials the second.
type Link struct {
	Between []string `yaml:"between"`
	Line    `yaml:",inline"`
}

// Regions generates Count regions r0, r1, ... of Relays relays r0-0, r0-1, ...
// The first Gateways of a region link to all its relays, and each to the
// gateway with the same number in every other region.
type Regions struct {
	Count    int  `yaml:"count"`
	Relays   int  `yaml:"relays"`
	Gateways int  `yaml:"gateways"`
	Inside   Line `yaml:"inside"`
	Between  Line `yaml:"between"`
}

// Channels is a set of like channels, NAME/0, NAME/1, ...
type Channels struct {
	Name    string        `yaml:"name"`
	Count   int           `yaml:"count"`
	Tracks  []string      `yaml:"tracks"`
	Bitrate Rate          `yaml:"bitrate"`
	Group   time.Duration `yaml:"group"`
	Frames  int           `yaml:"frames"`
	// Keyframe is how many times larger a group's first frame is than the others.
	Keyframe int `yaml:"keyframe"`
	// Stagger spreads the channels' group boundaries evenly, so that one fault
	// meets every position in the group.
	Stagger bool     `yaml:"stagger"`
	Sources []Source `yaml:"sources"`
}

// Source describes one source of each channel in a set.
type Source struct {
	// At lists relays or regions, over which the channels are spread. Empty is every relay.
	At []string `yaml:"at"`
	// Fallback lists the relays that the source moves to when its own fails.
	Fallback []string `yaml:"fallback"`
	Cost     int      `yaml:"cost"`
	// Skew is how much later than the channel's clock the source emits.
	Skew Span `yaml:"skew"`
	// Process runs the source as a process of its own, which faults signal.
	Process bool `yaml:"process"`
	// Guessed has the source declare nothing, so that its ingress must estimate its timing.
	Guessed bool `yaml:"guessed"`
}

// Viewers is a set of like viewers.
type Viewers struct {
	Name  string `yaml:"name"`
	Count int    `yaml:"count"`
	// At lists relays or regions, over which the viewers are spread. Empty is every relay.
	At []string `yaml:"at"`
	// Fallback lists the other relays that a viewer knows. Empty picks two of
	// At in its own region and two elsewhere.
	Fallback []string `yaml:"fallback"`
	// Channels lists sets or channels, most popular first. Empty is every channel.
	Channels []string `yaml:"channels"`
	// Zipf is the exponent of popularity; 0 deals the channels out evenly.
	Zipf float64 `yaml:"zipf"`
	// Hot is the share of the viewers on the first channel.
	Hot Share `yaml:"hot"`
	// Outside is the least share of viewers outside their first source's region.
	Outside Share `yaml:"outside"`
	// Stock is the share that speaks plain moq-lite, without the viewer library.
	Stock Share `yaml:"stock"`
	// QUIC, WebSocket and WebTransport are the shares on those transports; the rest use TLS.
	QUIC         Share `yaml:"quic"`
	WebSocket    Share `yaml:"websocket"`
	WebTransport Share `yaml:"webtransport"`
	// Spare has the library keep an idle connection to a second relay always, or never.
	// Unset, it does when its relay is crowded.
	Spare *bool `yaml:"spare"`
	// Delivery is "whole" or "stream"; empty leaves it to the library.
	Delivery string        `yaml:"delivery"`
	Join     Span          `yaml:"join"`
	Change   Span          `yaml:"change"`
	Budget   time.Duration `yaml:"budget"`
	// Rate is the speed at which the viewer reads each TCP connection; 0 is unlimited.
	Rate Rate `yaml:"rate"`
	// Line is what all of a viewer's packets cross. Nil is a perfect one.
	Line *ViewerLine `yaml:"line"`
	// Behind makes the viewer ask to start this many groups in the past.
	Behind int `yaml:"behind"`
}

// ViewerLine is one viewer's line. Rate is towards the viewer, and Loss is each way.
type ViewerLine struct {
	Rate   Rate          `yaml:"rate"`
	RTT    time.Duration `yaml:"rtt"`
	Jitter time.Duration `yaml:"jitter"`
	Loss   Share         `yaml:"loss"`
}

// Transfer returns how long so many bytes take over a viewer's line, without its delay.
func (v *Viewers) Transfer(bytes int) time.Duration {
	if v.Line == nil {
		return v.Rate.Time(bytes)
	}
	return max(v.Rate.Time(bytes), v.Line.Rate.Time(bytes))
}

// RTT returns the round trip of a viewer's line.
func (v *Viewers) RTT() time.Duration {
	if v.Line == nil {
		return 0
	}
	return v.Line.RTT
}

// HasLines reports whether any viewer has a line.
func (s *Scenario) HasLines() bool {
	return slices.ContainsFunc(s.Viewers, func(v Viewers) bool { return v.Line != nil })
}

// Fault is one entry of the schedule, which may strike many times.
type Fault struct {
	Name string `yaml:"name"`
	Do   Action `yaml:"do"`

	// Exactly one of these says what is struck.
	Sources *SourceSelector `yaml:"sources"`
	Relays  []string        `yaml:"relays"`
	Links   [][]string      `yaml:"links"`
	Viewers string          `yaml:"viewers"`

	At time.Duration `yaml:"at"`
	// Position delays each strike to this share of the way through a group of
	// the first source struck, or of the first channel.
	Position *Share `yaml:"position"`
	// For is the time until the fault is undone; 0 is never.
	For Span `yaml:"for"`
	// Every repeats the fault until Until, or the end.
	Every Span          `yaml:"every"`
	Until time.Duration `yaml:"until"`
	// Pick draws this many of the targets for each strike.
	Pick int `yaml:"pick"`
	// InTurn strikes one target after another, once each.
	InTurn bool `yaml:"in_turn"`
	// Separately gives each target a schedule of its own.
	Separately bool `yaml:"separately"`
	// Outside declares a fault that something other than the drill applies.
	Outside bool `yaml:"outside"`

	// Then is how a source that fell behind recovers: "backlog" or "jump".
	Then string `yaml:"then"`
	// Speed is a slow source's pace, or a starved relay's share of the time.
	Speed Share `yaml:"speed"`
	// By is a source's lag, or the delay added each way to a slow link.
	By time.Duration `yaml:"by"`
	// Rate is the speed of a slow link or viewer.
	Rate Rate `yaml:"rate"`
	// Offset is added to a renumbered source's numbers; 0 restarts them from 0.
	Offset int64 `yaml:"offset"`
}

// SourceSelector picks sources. Every key that is present narrows it.
type SourceSelector struct {
	Channels []string `yaml:"channels"`
	// Role is "active" (a channel's first source, the default), "standby" or "both".
	Role  string   `yaml:"role"`
	At    []string `yaml:"at"`
	First int      `yaml:"first"`
	// Track confines a stall to one track.
	Track string `yaml:"track"`
}

// Action is what a fault does.
type Action string

// The actions. docs/drills.md says what each does to each kind of target.
const (
	Kill      Action = "kill"
	Pause     Action = "pause"
	Exit      Action = "exit"
	Stall     Action = "stall"
	Slow      Action = "slow"
	Lag       Action = "lag"
	Truncate  Action = "truncate"
	Renumber  Action = "renumber"
	Omit      Action = "omit"
	PowerOff  Action = "power-off"
	Drain     Action = "drain"
	Starve    Action = "starve"
	Twin      Action = "twin"
	StepClock Action = "step-clock"
	Isolate   Action = "isolate"
	Cut       Action = "cut"
	CutOneWay Action = "cut-one-way"
	Reset     Action = "reset"
)

// StarvePeriod is the cycle in which a starved relay runs and is stopped.
const StarvePeriod = 200 * time.Millisecond

// How a source that fell behind recovers.
const (
	Backlog = "backlog"
	Jump    = "jump"
)

// The roles that a SourceSelector can name.
const (
	Active  = "active"
	Standby = "standby"
	Both    = "both"
)
